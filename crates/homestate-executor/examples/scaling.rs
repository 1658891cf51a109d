//! Measures how the executor's throughput follows its thread limit, when its queue is as short as admission control
//! keeps it.
//!
//! `cargo run --release -p homestate-executor --example scaling`

use std::{
    io,
    num::NonZeroUsize,
    time::{Duration, Instant},
};

use homestate_executor::{Executor, yield_before_bulk_step};

const RUN_DURATION: Duration = Duration::from_millis(500);

/// Returns the time spent in steps, in cores.
async fn measure_used_cores(thread_count: NonZeroUsize, step: Duration) -> io::Result<f64> {
    let (executor, start_time) = (Executor::start(thread_count, || ())?, Instant::now());
    let run_steps = async move || {
        let mut step_count = 0;
        while start_time.elapsed() < RUN_DURATION {
            yield_before_bulk_step().await;
            let step_start = Instant::now();
            while step_start.elapsed() < step {}
            step_count += 1;
        }
        step_count
    };
    let mut step_count = 0;
    for task in
        (0..2 * thread_count.get()).map(|_| executor.spawn(async move { run_steps().await })).collect::<Vec<_>>()
    {
        step_count += task.await;
    }
    Ok((step * step_count).div_duration_f64(start_time.elapsed()))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    println!("| Threads | Step | Cores in steps |\n|---|---|---|");
    for thread_count in [1, 2, 4, 8].into_iter().filter_map(NonZeroUsize::new) {
        for step in [20, 200].map(Duration::from_micros) {
            println!("| {thread_count} | {step:?} | {:.2} |", measure_used_cores(thread_count, step).await?);
        }
    }
    Ok(())
}
