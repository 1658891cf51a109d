//! The task that writes the WAL and reclaims its space.
//!
//! A fast disk's write takes little longer than handing it to another thread and back, so an executor that has nothing
//! else to do waits for it. Whatever arrives meanwhile would have to wait for the next write anyway.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use homestate_executor::{run_blocking, run_briefly_blocking};
use tokio::{
    sync::mpsc::{UnboundedReceiver, UnboundedSender},
    time::{sleep, timeout},
};

use super::{event_loop::Event, shared::Shared, wal::Wal, workers::ExitGuard};
use crate::node::WalOperation;

/// The time without writes after which the WAL deletes its surplus files.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// Freed entries leave the files this long after a start, and then at every `ERASE_INTERVAL`.
const FIRST_ERASE_DELAY: Duration = Duration::from_secs(600);
const ERASE_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// While the mean write takes longer, another thread always takes over the executor's tasks.
const MAX_BRIEF_WRITE: Duration = Duration::from_millis(1);
/// A write has one part in this many of the moving mean.
const MEAN_WEIGHT_DIVISOR: u32 = 8;

/// `writes` needs no bound, because the node has one write outstanding.
pub(super) async fn run_writes(
    mut wal: Wal,
    shared: Arc<Shared>,
    mut writes: UnboundedReceiver<Vec<WalOperation>>,
    events: UnboundedSender<Event>,
) {
    let _guard = ExitGuard(events.clone());
    let (mut is_idle, mut erase_time, mut mean_write) = (false, Instant::now() + FIRST_ERASE_DELAY, Duration::ZERO);
    loop {
        let delay = match (wal.has_surplus_files(), is_idle) {
            (false, _) => erase_time.saturating_duration_since(Instant::now()),
            (true, false) => IDLE_DELAY,
            (true, true) => Duration::ZERO,
        };
        let Some(operations) = timeout(delay, writes.recv()).await.map_or(Some(None), |write| write.map(Some)) else {
            return;
        };
        is_idle = operations.is_none();
        if let Some(operations) = operations {
            let start_time = Instant::now();
            write_until_durable(&mut wal, &operations, &shared, mean_write <= MAX_BRIEF_WRITE).await;
            mean_write = (mean_write * (MEAN_WEIGHT_DIVISOR - 1) + start_time.elapsed()) / MEAN_WEIGHT_DIVISOR;
            let _ = events.send(Event::WriteCompleted);
        }
        let result = if Instant::now() >= erase_time {
            erase_time = Instant::now() + ERASE_INTERVAL;
            run_blocking(|| wal.start_erasure())
        } else if is_idle {
            run_blocking(|| wal.reclaim_space(true))
        } else {
            // It usually does nothing. Otherwise the executor's monitor bounds the delay.
            wal.reclaim_space(false)
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot reclaim WAL space");
            is_idle = false;
        }
    }
}

async fn write_until_durable(wal: &mut Wal, operations: &[WalOperation], shared: &Shared, is_brief: bool) {
    let mut has_failed = false;
    loop {
        let write = || {
            let sync_delay = shared.faults.read().sync_delay;
            wal.write_operations(operations).inspect(|()| std::thread::sleep(sync_delay))
        };
        let Err(error) = (if is_brief { run_briefly_blocking(write) } else { run_blocking(write) }) else { return };
        if !std::mem::replace(&mut has_failed, true) {
            tracing::error!(%error, "cannot write the WAL; retrying");
        }
        sleep(WRITE_RETRY_INTERVAL).await;
    }
}
