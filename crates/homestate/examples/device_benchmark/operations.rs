//! The CPU time of each store operation, user and kernel, with real disk syncs and without a network.

use std::{collections::BTreeMap, path::Path, time::Duration};

use homestate::{DeviceId, Principal, Role, Store, Write};
use homestate_core::{batch::Batch, log::Replica, wire::LogChunk};
use rustix::time::ClockId;

use crate::{
    Result, build_options,
    generator::{LogGenerator, format_key},
    get_cpu_time,
};

const ROUND_COUNT: usize = 9;
const UPLOAD_WRITE_COUNT: usize = 1000;
const LIVE_WRITE_COUNT: usize = 100;
const INSERT_SHARE: f64 = 0.6;

/// The CPU time of each call, by operation.
#[derive(Default)]
struct Timings(BTreeMap<&'static str, Vec<Duration>>);

impl Timings {
    fn measure<T>(&mut self, name: &'static str, operation: impl FnOnce() -> T) -> T {
        let start = get_cpu_time(ClockId::ThreadCPUTime);
        let result = operation();
        self.0.entry(name).or_default().push(get_cpu_time(ClockId::ThreadCPUTime) - start);
        result
    }
}

fn read_upload(store: &Store) -> Result<Batch> {
    let batch = store.read(|transaction| Ok(transaction.read_unpositioned(&Default::default(), usize::MAX)?))?;
    Ok(batch.ok_or("no write is pending")?)
}

fn apply_chunks(store: &Store, chunks: &[LogChunk]) -> Result {
    Ok(store.write_without_maintenance(|transaction| {
        Ok(chunks.iter().try_for_each(|chunk| transaction.apply_chunk(chunk))?)
    })?)
}

fn run_maintenance(store: &Store) {
    while store.run_maintenance_step() {}
}

fn measure_reconnect(store: &Store, generator: &mut LogGenerator, timings: &mut Timings) -> Result {
    let mut draw_write = |_| Write::put(format_key(generator.draw_key_index(INSERT_SHARE)), generator.draw_value());
    let writes: Vec<Write> = (0..UPLOAD_WRITE_COUNT).map(&mut draw_write).collect();
    timings.measure("offline: save 1,000 writes in one commit", || {
        store.write(|transaction| writes.chunks(1).try_for_each(|write| transaction.save_transaction(write).map(drop)))
    })?;
    let batch = timings.measure("reconnect 1: read 1,000 pending writes", || read_upload(store))?;
    let assignment = generator.assign_positions(&batch);
    timings.measure("reconnect 2: assign their positions", || apply_chunks(store, &[assignment]))?;
    let chunks = [(); 4].map(|()| generator.generate_chunk(1000, INSERT_SHARE));
    timings.measure("reconnect 3: apply 4,000 writes", || apply_chunks(store, &chunks))?;
    timings.measure("reconnect 4: maintenance", || run_maintenance(store));
    Ok(())
}

fn measure_live_writes(store: &Store, generator: &mut LogGenerator, timings: &mut Timings) -> Result {
    for _ in 0..LIVE_WRITE_COUNT {
        let (key, value) = (format_key(generator.draw_key_index(INSERT_SHARE)), generator.draw_value());
        timings.measure("live: put", || store.put(&key, value))?;
        let assignment = generator.assign_positions(&read_upload(store)?);
        timings.measure("live: assign one position", || apply_chunks(store, &[assignment]))?;
        let chunk = generator.generate_chunk(1, INSERT_SHARE);
        timings.measure("live: apply one write", || apply_chunks(store, &[chunk]))?;
        timings.measure("live: maintenance", || run_maintenance(store));
        timings.measure("live: empty step", || apply_chunks(store, &[]).and_then(|()| Ok(store.read(|_| Ok(()))?)))?;
        let key = format_key(generator.draw_key_index(0.0));
        assert!(!timings.measure("live: get", || store.get(&key))?.item.is_absent(), "{key} is absent");
        timings.measure("live: get again", || store.get(&key))?;
    }
    Ok(())
}

/// Reads uniformly random items, while their records are split and the item cache grows.
fn measure_frequent_reads(store: &Store, generator: &mut LogGenerator, timings: &mut Timings) -> Result {
    for round in 0..110 {
        let keys: Vec<String> = (0..1000).map(|_| format_key(generator.draw_key_index(0.0))).collect();
        let read_all = || keys.iter().try_for_each(|key| store.get(key).map(drop));
        let name = match round {
            0 => "planning 1: the first 1,000 gets",
            5..10 => "planning 2: 1,000 gets after 5,000",
            100.. => "planning 3: 1,000 gets after 100,000",
            _ => "planning: other rounds",
        };
        timings.measure(name, read_all)?;
        run_maintenance(store);
    }
    Ok(())
}

/// Each round starts from a new store of `item_count` items.
pub fn measure_operations(directory: &Path, item_count: usize) -> Result {
    let mut timings = Timings::default();
    for round in 0..ROUND_COUNT {
        let (directory, mut generator) = (tempfile::tempdir_in(directory)?, LogGenerator::new());
        let principal = Principal { device: DeviceId(1), member: format!("member-{round}"), role: Role::Owner };
        let store = Store::create(directory.path(), principal, &build_options(false))?;
        generator.append_writes(&store, item_count, 1.0)?;
        store.set_sync_to_disk(true)?;
        measure_reconnect(&store, &mut generator, &mut timings)?;
        measure_live_writes(&store, &mut generator, &mut timings)?;
        measure_frequent_reads(&store, &mut generator, &mut timings)?;
        assert_eq!(store.get_status()?.conflict_count, 0);
    }
    for (name, mut times) in timings.0 {
        times.sort_unstable();
        let (median, mean) = (times[times.len() / 2], times.iter().sum::<Duration>() / times.len() as u32);
        println!("{name:42} median {:6} us, mean {:6} us", median.as_micros(), mean.as_micros());
    }
    Ok(())
}
