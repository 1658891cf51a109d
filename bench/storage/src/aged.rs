//! Ages households by weeks of writes, each with its erase, and then reads them cold.
//!
//! It evicts nothing from the page cache before the writes, so run it under a memory limit for data beyond memory.

use std::time::Instant;

use anyhow::{Result, ensure};
use homestate_core::record::Append;
use homestate_storage::Storage;
use rand::seq::SliceRandom;

use crate::{
    engines::{Engine, open_storage},
    measure::{evict_page_cache, get_cpu_time, get_directory_bytes, get_disk_bytes},
    workload::{Generator, ItemClass},
};

const UPLOAD_WRITE_COUNT: usize = 1000;
const DOWNLOAD_WRITE_COUNT: u64 = 4000;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 10)]
    household_count: u64,
    #[arg(long, default_value_t = 100_000)]
    item_count: usize,
    #[arg(long, default_value_t = 12)]
    week_count: usize,
    /// Uploads of 1,000 writes a week, of which 30% insert, 20% delete and 50% update.
    #[arg(long, default_value_t = 10)]
    upload_count: usize,
    /// Makes each of those writes a record of its own, as from a device that is online.
    #[arg(long)]
    live: bool,
}

/// Prints the cost of `operation` for each of `household_count` households.
fn measure_step(name: &str, household_count: u64, operation: impl FnOnce() -> Result<()>) -> Result<()> {
    let (start, start_cpu, start_bytes) = (Instant::now(), get_cpu_time(), get_disk_bytes()?);
    operation()?;
    let [cpu, elapsed] = [get_cpu_time() - start_cpu, start.elapsed()].map(|time| time / household_count as u32);
    let end_bytes = get_disk_bytes()?;
    let [read_kb, written_kb] = [0, 1].map(|index| (end_bytes[index] - start_bytes[index]) / household_count / 1000);
    println!("{name}: {cpu:.2?} of CPU, {elapsed:.2?} elapsed, {read_kb} KB read, {written_kb} KB written");
    Ok(())
}

fn copy_shard(source: &Storage) -> Result<()> {
    let (directory, export) = (tempfile::tempdir()?, source.export_shard(0)?);
    let mut import = open_storage(directory.path())?.import_shard(0);
    while import.get_offset() < export.get_length() {
        import.write_chunk(import.get_offset(), &export.read_chunk(import.get_offset(), 256 << 10)?)?;
    }
    Ok(import.finish().map(drop)?)
}

pub fn run_benchmark(
    &Arguments { household_count, item_count, week_count, upload_count, live }: &Arguments,
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut storage = open_storage(directory.path())?;
    let (mut generator, mut class) = (Generator::new(0), ItemClass::new("memory", 246, 0.42, 0.3, 0.2));
    let apply_upload = |storage: &mut Storage, appends: &[Append]| {
        for household in 0..household_count {
            appends.iter().try_for_each(|append| Engine::apply(storage, household, append.clone()))?;
        }
        storage.settle()
    };
    let erase_all = |storage: &mut Storage| (0..household_count).try_for_each(|index| storage.erase_superseded(index));
    while class.items.len() < item_count {
        (0..UPLOAD_WRITE_COUNT).for_each(|_| generator.push_insert(&mut class));
        apply_upload(&mut storage, &[generator.finish_append()])?;
    }
    // Otherwise the oldest records would hold all the popular items.
    class.items.shuffle(&mut generator.rng);
    for week in 0..=week_count {
        let is_printed = week < 2 || week == week_count;
        match is_printed {
            true => measure_step(&format!("erase {week}"), household_count, || erase_all(&mut storage))?,
            false => erase_all(&mut storage)?,
        }
        if week == week_count {
            println!("stored {} KB", get_directory_bytes(directory.path())? / household_count / 1000);
        }
        let record_write_count = if live { 1 } else { UPLOAD_WRITE_COUNT };
        let mut generate_upload = || {
            generator.start_actor();
            let generate_append = |_| {
                (0..record_write_count).for_each(|_| generator.push_random_write(&mut class));
                generator.finish_append()
            };
            (0..UPLOAD_WRITE_COUNT / record_write_count).map(generate_append).collect::<Vec<_>>()
        };
        let uploads: Vec<_> = (0..upload_count).map(|_| generate_upload()).collect();
        let mut apply_all = || uploads.iter().try_for_each(|appends| apply_upload(&mut storage, appends));
        match week == week_count {
            true => measure_step(&format!("writes and indexing {week}"), household_count, apply_all)?,
            false => apply_all()?,
        }
    }
    measure_step("copy to another replica, without the network", household_count, || copy_shard(&storage))?;
    drop(storage);

    let read_cold = |name: &str, read: &dyn Fn(&mut Storage, u64) -> Result<()>| {
        let mut storage = open_storage(directory.path())?;
        evict_page_cache(directory.path())?;
        measure_step(name, household_count, || (0..household_count).try_for_each(|index| read(&mut storage, index)))
    };
    for (name, index) in [("cold read of the most written key", 0), ("cold read of another key", class.items.len() / 8)]
    {
        let (number, version, _) = class.items[index];
        read_cold(name, &|storage, household| {
            ensure!(storage.find_version(household, &class.format_key(number))? == Some(version));
            Ok(())
        })?;
    }
    read_cold("cold download", &|storage, household| {
        let records = Engine::read_records(storage, household, generator.head - DOWNLOAD_WRITE_COUNT)?;
        ensure!(records.last().map(|record| record.positions.get_last()) == Some(generator.head));
        Ok(())
    })
}
