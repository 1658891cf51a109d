//! One household's metadata over time, with the write mix of `weeks-offline.toml`, 50 application
//! launches a day, and a device that never returns (which the server does not wait for).
//!
//! Metadata is counted directly: every stored byte outside the value columns, except the keys of
//! the live user items, plus the values of system items. A compressed key column is shared between
//! the two in proportion to their uncompressed bytes.

use std::path::Path;

use anyhow::{Context, Result};
use homestate_core::{batch::Operation, log::HouseholdLog, system::is_system_key};
use postcard::experimental::serialized_size;
use rand::Rng;

use crate::{
    engines::{Engine, build_household_id, open_storage},
    measure::{get_directory_bytes, list_files},
    workload::{Generator, ItemClass},
};

const LAUNCHES_PER_DAY: usize = 50;
const WRITES_PER_LAUNCH: usize = 30;
const LAUNCHES_PER_ACTION: usize = 5;
const ACTION_RECORD_BYTES: usize = 100;
/// A frame's prefix and the fixed fields of its header.
const FRAME_BYTES: u64 = 29;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 365)]
    day_count: u32,
}

#[derive(Default)]
struct LogSizes {
    /// The value columns as stored, and the part of them that is system values.
    value_bytes: u64,
    system_value_bytes: u64,
    /// The frame prefixes, positions and version columns.
    header_bytes: u64,
    /// The key columns before compression, and the part of them that is live user keys.
    key_column_bytes: u64,
    state_key_bytes: u64,
}

fn measure_log(log: &mut dyn HouseholdLog) -> Result<LogSizes> {
    let (mut sizes, mut after, live_positions) = (LogSizes::default(), 0, log.get_live_positions()?);
    loop {
        let records = log.read_records(after, 1 << 20)?;
        let Some(last_record) = records.last() else { return Ok(sizes) };
        after = last_record.positions.get_last();
        for record in &records {
            sizes.value_bytes += record.batch.values.get_stored_bytes().len() as u64;
            sizes.header_bytes += FRAME_BYTES + serialized_size(&(&record.positions, &record.batch.versions))? as u64;
            sizes.key_column_bytes += serialized_size(&record.batch.keys)? as u64;
            for (position, entry) in record.iter_entries() {
                if is_system_key(entry.header.key) {
                    sizes.system_value_bytes += entry.value_range.len() as u64;
                } else if entry.header.operation == Operation::Put && live_positions.contains(position) {
                    sizes.state_key_bytes += entry.header.key.len() as u64;
                }
            }
        }
    }
}

fn format_row(directory: &Path, log: &mut dyn HouseholdLog, state_bytes: u64) -> Result<String> {
    let (stored_bytes, sizes) = (get_directory_bytes(directory)?, measure_log(log)?);
    let index_paths =
        list_files(directory)?.into_iter().filter(|path| path.extension().is_none_or(|name| name != "log"));
    let index_bytes = index_paths.map(|path| Ok(path.metadata()?.len())).sum::<Result<u64>>()?;
    let other_bytes = index_bytes + sizes.header_bytes + sizes.system_value_bytes;
    let stored_key_bytes = stored_bytes - index_bytes - sizes.header_bytes - sizes.value_bytes;
    let key_metadata_bytes = sizes.key_column_bytes - sizes.state_key_bytes;
    let [stored_percent, plain_percent] =
        [key_metadata_bytes * stored_key_bytes / sizes.key_column_bytes, key_metadata_bytes]
            .map(|key_bytes| 100.0 * (other_bytes + key_bytes) as f64 / state_bytes as f64);
    Ok(format!("{state_bytes},{stored_bytes},{index_bytes},{stored_percent:.1},{plain_percent:.1}"))
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (mut storage, mut generator) = (open_storage(directory.path())?, Generator::new(1));
    // Inserts and deletes balance, so that the state stays near 50 MB.
    let mut classes = [
        (ItemClass::new("preference", 96, 0.65, 0.02, 0.02), 2000, 0.05),
        (ItemClass::new("memory", 344, 0.42, 0.08, 0.08), 128_000, 0.15),
        (ItemClass::new("status", 453, 0.85, 0.1, 0.1), 3000, 0.8),
    ];
    for (class, item_count, _) in &mut classes {
        while class.items.len() < *item_count {
            (0..500).for_each(|_| generator.push_insert(class));
            Engine::apply(&mut storage, 1, generator.finish_append())?;
        }
    }
    storage.settle()?;
    let household = storage.get_household(build_household_id(1)).context("the household is missing")?;
    println!("day,state_bytes,stored_bytes,index_bytes,metadata_percent,metadata_percent_with_plain_key_columns");
    for day in 0..=arguments.day_count {
        if day % 5 == 0 {
            let items = classes.iter().flat_map(|(class, _, _)| &class.items);
            let state_bytes: u64 = items.map(|(_, _, value_bytes)| 32 + u64::from(*value_bytes)).sum();
            println!("{day},{}", format_row(directory.path(), &mut household.lock()?, state_bytes)?);
        }
        for launch in 0..LAUNCHES_PER_DAY {
            generator.start_actor();
            for tombstone in household.lock()?.find_purgeable_tombstones(2000)? {
                generator.push_write(Operation::Retire, &tombstone.key, Some(tombstone.version), &[]);
            }
            for _ in 0..WRITES_PER_LAUNCH {
                let mut choice: f64 = generator.rng.random();
                let class_index = classes.iter().position(|(_, _, share)| {
                    choice -= share;
                    choice < 0.0
                });
                generator.push_random_write(&mut classes[class_index.unwrap_or(2)].0);
            }
            if launch % LAUNCHES_PER_ACTION == 0 {
                let key = format!("\0action/{:032x}\u{1}{:016x}", generator.rng.random::<u128>(), 1);
                let value: [u8; ACTION_RECORD_BYTES] = generator.rng.random();
                generator.push_write(Operation::Put, &key, None, &value);
            }
            Engine::apply(&mut storage, 1, generator.finish_append())?;
        }
        storage.settle()?;
        // The server erases superseded values weekly.
        if day % 7 == 6 {
            storage.compact_household(&household)?;
        }
    }
    Ok(())
}
