//! Repeats the storm of `storm-capacity.toml` on one replica, with a cold page cache each round.
//!
//! In a round each household takes 5 uploads of 1,000 writes, checks 3 actions of 8 reads for each,
//! and serves the 5 downloads. Three replicas do the writes and the deferred work; one does the reads.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use homestate_core::{Position, record::Append, token::SelectorSet};

use crate::{
    engines::{Engine, EngineKind, open_engine},
    measure::{add_cpu_time, evict_page_cache, get_cpu_time, get_directory_bytes, get_disk_bytes},
    workload::{Generator, ItemClass},
};

const DEVICE_COUNT: usize = 5;
const UPLOAD_WRITE_COUNT: usize = 1000;
const ACTION_COUNT: usize = 3;
const READ_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "files")]
    engine: EngineKind,
    #[arg(long, default_value_t = 100)]
    household_count: u64,
    #[arg(long, default_value_t = 20_000)]
    item_count: usize,
    /// Several rounds include the deferred work that one round is too small to trigger.
    #[arg(long, default_value_t = 8)]
    round_count: usize,
    /// Runs the weekly erase after every this many rounds, and counts it as writes.
    #[arg(long)]
    erase_round_count: Option<usize>,
}

struct Storm {
    cursor: Position,
    uploads: Vec<Append>,
    read_keys: Vec<String>,
}

fn generate_storm(generator: &mut Generator, class: &mut ItemClass) -> Storm {
    let cursor = generator.head;
    let read_keys = (0..DEVICE_COUNT * ACTION_COUNT * READ_COUNT)
        .map(|_| class.format_key(class.items[class.draw_index(&mut generator.rng)].0))
        .collect();
    let uploads = (0..DEVICE_COUNT).map(|_| {
        generator.start_actor();
        (0..UPLOAD_WRITE_COUNT).for_each(|_| generator.push_random_write(class));
        generator.finish_append()
    });
    Storm { cursor, uploads: uploads.collect(), read_keys }
}

fn run_storm(engine: &mut dyn Engine, household: u64, storm: Storm, read_time: &mut Duration) -> Result<()> {
    let mut read_sets = storm.read_keys.chunks(READ_COUNT);
    for (device_index, upload) in storm.uploads.into_iter().enumerate() {
        engine.apply(household, upload)?;
        add_cpu_time(read_time, || {
            for keys in read_sets.by_ref().take(ACTION_COUNT) {
                let selectors = SelectorSet { keys: keys.iter().map(String::as_bytes).collect(), prefixes: vec![] };
                std::hint::black_box(engine.count_changes(household, storm.cursor, &selectors)?);
            }
            ensure!(engine.find_version(household, "\0policy")?.is_none());
            let records = engine.read_records(household, storm.cursor)?;
            let write_count: usize = records.iter().map(|record| record.batch.get_write_count()).sum();
            ensure!(write_count == (device_index + 1) * UPLOAD_WRITE_COUNT, "read {write_count} writes");
            Ok(())
        })?;
    }
    Ok(())
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut engine = open_engine(arguments.engine, directory.path())?;
    let mut households = Vec::new();
    for household in 0..arguments.household_count {
        let (mut generator, mut class) = (Generator::new(household), ItemClass::new("memory", 246, 0.42, 0.6, 0.0));
        while class.items.len() < arguments.item_count {
            (0..UPLOAD_WRITE_COUNT).for_each(|_| generator.push_insert(&mut class));
            engine.apply(household, generator.finish_append())?;
        }
        households.push((generator, class));
        if household % 20 == 19 {
            engine.settle()?;
        }
    }
    engine.settle()?;

    let reconnect_count = (households.len() * DEVICE_COUNT) as f64;
    let mut rounds = Vec::new();
    for round in 1..=arguments.round_count {
        let storms: Vec<_> = households.iter_mut().map(|(generator, class)| generate_storm(generator, class)).collect();
        drop(engine);
        engine = open_engine(arguments.engine, directory.path())?;
        engine.settle()?;
        evict_page_cache(directory.path())?;
        let (start_time, start_bytes, mut read_time) = (get_cpu_time(), get_disk_bytes()?, Duration::ZERO);
        for (household, storm) in (0..).zip(storms) {
            run_storm(&mut *engine, household, storm, &mut read_time)?;
        }
        engine.settle()?;
        if arguments.erase_round_count.is_some_and(|count| round.is_multiple_of(count)) {
            (0..arguments.household_count).try_for_each(|household| engine.erase_superseded(household))?;
        }
        let (write_time, end_bytes) = (get_cpu_time() - start_time - read_time, get_disk_bytes()?);
        let [read_ms, write_ms] = [read_time, write_time].map(|time| time.as_secs_f64() * 1e3);
        let [read_kb, written_kb] = [0, 1].map(|index| (end_bytes[index] - start_bytes[index]) as f64 / 1e3);
        rounds
            .push([read_ms + 3.0 * write_ms, read_ms, write_ms, read_kb, written_kb].map(|sum| sum / reconnect_count));
    }
    println!(
        "{:?}, per reconnect: CPU ms on 3 replicas | reads ms | writes ms | disk read KB | written KB",
        arguments.engine
    );
    let mean = std::array::from_fn::<_, 5, _>(|index| {
        rounds.iter().map(|round| round[index]).sum::<f64>() / rounds.len() as f64
    });
    println!("first round {:.2?}\nmean        {mean:.2?}", rounds[0]);

    drop(engine);
    let stored_mb = get_directory_bytes(directory.path())? as f64 / 1e6;
    println!("stored {stored_mb:.0} MB");
    let has_index = !matches!(arguments.engine, EngineKind::FjallLogOnly | EngineKind::SqliteLogOnly);
    for (name, divisor) in [("a user key", 8), ("the most written key", usize::MAX)] {
        let mut engine = open_engine(arguments.engine, directory.path())?;
        evict_page_cache(directory.path())?;
        let start = Instant::now();
        for (household, (_, class)) in (0..).zip(&households) {
            let (number, version, _) = class.items[class.items.len() / divisor];
            ensure!(engine.find_version(household, &class.format_key(number))? == has_index.then_some(version));
        }
        println!("cold lookup of {name} {:.2?}", start.elapsed() / households.len() as u32);
    }
    Ok(())
}
