//! The checkpoints of a node that holds many households, of which few change.

use std::time::Instant;

use anyhow::{Result, ensure};
use homestate_core::HouseholdId;

use crate::{
    engines::open_storage,
    measure::{get_cpu_time, get_disk_bytes},
    workload::{Generator, ItemClass},
};

const HOUSEHOLD_COUNT: usize = 20_000;
const SHARD_COUNT: usize = 100;
const CHECKPOINT_COUNT: u32 = 20;

pub fn run_benchmark() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let storage = open_storage(directory.path())?;
    let mut generators: Vec<_> = (0..HOUSEHOLD_COUNT as u64).map(Generator::new).collect();
    let (mut class, mut household_indexes) =
        (ItemClass::new("memory", 246, 0.42, 1.0, 0.0), (0..HOUSEHOLD_COUNT).cycle());
    let mut write_checkpoint = |changed_count: usize| {
        for index in household_indexes.by_ref().take(changed_count) {
            let id = HouseholdId { shard: (index % SHARD_COUNT) as u32, suffix: index as u64 };
            generators[index].push_insert(&mut class);
            let append = generators[index].finish_append();
            ensure!(storage.apply(id.shard, storage.get_applied_index(id.shard) + 1, id, append)?);
        }
        Ok(storage.checkpoint()?)
    };
    write_checkpoint(HOUSEHOLD_COUNT)?;
    for changed_count in [1, 100, 1000] {
        let (start, start_cpu, start_bytes) = (Instant::now(), get_cpu_time(), get_disk_bytes()?[1]);
        (0..CHECKPOINT_COUNT).try_for_each(|_| write_checkpoint(changed_count))?;
        println!(
            "{changed_count} of {HOUSEHOLD_COUNT} households changed: {:.2?} of CPU, {:.2?} elapsed, {} KB written",
            (get_cpu_time() - start_cpu) / CHECKPOINT_COUNT,
            start.elapsed() / CHECKPOINT_COUNT,
            (get_disk_bytes()?[1] - start_bytes) / u64::from(CHECKPOINT_COUNT) / 1000,
        );
    }
    Ok(())
}
