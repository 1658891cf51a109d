//! How long a small synced append, such as the Raft log's, waits while a storm is checkpointed.

use std::{
    fs::File,
    io::Write,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

use crate::{
    engines::{Engine, open_storage},
    workload::{Generator, ItemClass},
};

const HOUSEHOLD_COUNT: u64 = 200;
const APPEND_INTERVAL: Duration = Duration::from_millis(1);

pub fn run_benchmark() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut storage = open_storage(&directory.path().join("storage"))?;
    let (mut generator, mut class) = (Generator::new(1), ItemClass::new("memory", 246, 0.42, 1.0, 0.0));
    (0..5000).for_each(|_| generator.push_insert(&mut class));
    let append = generator.finish_append();
    (0..HOUSEHOLD_COUNT).try_for_each(|household| Engine::apply(&mut storage, household, append.clone()))?;

    let mut log = File::create(directory.path().join("log"))?;
    let (start, mut latencies) = (Instant::now(), Vec::new());
    let checkpoint = thread::spawn(move || storage.checkpoint().map(|()| start.elapsed()));
    // Appends are due at a fixed rate, so that a stall counts once for each append that it delays.
    let mut due_time = start;
    while !checkpoint.is_finished() {
        thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let sync_start = Instant::now();
        log.write_all(&[1; 1000])?;
        log.sync_data()?;
        while due_time <= sync_start {
            latencies.push(due_time.elapsed());
            due_time += APPEND_INTERVAL;
        }
    }
    let checkpoint_time = checkpoint.join().expect("the checkpoint does not panic")?;
    latencies.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let slow_count = latencies.iter().filter(|latency| **latency > Duration::from_millis(10)).count();
    println!(
        "checkpoint {checkpoint_time:.0?}; appends: median {median:.1?}, p99 {p99:.1?}, max {max:.1?}, {slow_count} over 10 ms"
    );
    Ok(())
}
