//! The threads that block: one for the WAL, one for checkpoints, and [those of transfers](super::shard_workers).

use std::{
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tokio::sync::mpsc::UnboundedSender;

use super::{
    event_loop::Event,
    scheduling::{RAFT_TIME_SLICE, set_time_slice},
    shard_workers::ShardWorkers,
    shared::Shared,
    wal::Wal,
    wal_erasure::{ErasureSchedule, POLL_INTERVAL},
};
use crate::{
    Error, Result, StateMachine,
    node::{Task, TaskRunner, WalOperation},
};

/// The time without writes after which the WAL deletes its surplus files.
const IDLE_DELAY: Duration = Duration::from_secs(1);
/// The WAL's spare files take this fraction (1/n) of the state machine's size, up to `MAX_SPARE_BYTES`.
const SPARE_BYTES_DIVISOR: u64 = 8;
const MAX_SPARE_BYTES: u64 = 256 << 20;
const SPARE_UPDATE_INTERVAL: Duration = Duration::from_secs(10);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The channels need no bound: the node has one write, one checkpoint and one task per transfer outstanding.
/// Dropping this waits for the threads.
pub(super) struct Workers {
    pub writes: mpsc::Sender<Vec<WalOperation>>,
    checkpoints: mpsc::Sender<Task>,
    shards: ShardWorkers,
    /// Last, so that the channels close first.
    _threads: [Worker; 2],
}

struct Worker(Option<JoinHandle<()>>);

impl Drop for Worker {
    fn drop(&mut self) {
        // A panic has already been reported, and has stopped the node.
        let _ = self.0.take().map(JoinHandle::join);
    }
}

/// Stops the node when a worker exits, which is early only after a panic or a fatal error.
struct ExitGuard(UnboundedSender<Event>);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        let _ = self.0.send(Event::Stop);
    }
}

fn spawn_worker<T: Send + 'static>(
    name: &str,
    events: &UnboundedSender<Event>,
    run: impl FnOnce(mpsc::Receiver<T>, &UnboundedSender<Event>) + Send + 'static,
) -> Result<(mpsc::Sender<T>, Worker)> {
    let (sender, receiver) = mpsc::channel();
    let guard = ExitGuard(events.clone());
    let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
        let guard = guard;
        run(receiver, &guard.0);
    });
    let thread = thread.map_err(|error| Error::InvalidConfig(format!("cannot start thread {name}: {error}")))?;
    Ok((sender, Worker(Some(thread))))
}

impl Workers {
    pub fn start(
        wal: Wal,
        state_machine: &Arc<dyn StateMachine>,
        shared: &Arc<Shared>,
        events: &UnboundedSender<Event>,
    ) -> Result<Self> {
        let shards = ShardWorkers::new(state_machine.clone(), events.clone());
        let checkpointed = state_machine.clone();
        let checkpoints = spawn_worker("raft-checkpoint", events, move |tasks, events| {
            for result in tasks.iter().filter_map(|task| TaskRunner::default().run_task(task, &*checkpointed)) {
                let _ = events.send(Event::TaskCompleted(result));
            }
        })?;
        let (shared, state_machine) = (shared.clone(), state_machine.clone());
        let wal = spawn_worker("raft-wal", events, move |writes, events| {
            run_writes(wal, &*state_machine, &shared, writes, events)
        })?;
        Ok(Self { writes: wal.0, checkpoints: checkpoints.0, shards, _threads: [wal.1, checkpoints.1] })
    }

    pub fn submit_task(&mut self, task: Task) {
        match task {
            Task::Checkpoint => _ = self.checkpoints.send(task),
            task => self.shards.submit_task(task),
        }
    }
}

fn run_writes(
    mut wal: Wal,
    state_machine: &dyn StateMachine,
    shared: &Shared,
    writes: mpsc::Receiver<Vec<WalOperation>>,
    events: &UnboundedSender<Event>,
) {
    set_time_slice(RAFT_TIME_SLICE);
    wal.use_huge_pages();
    let (mut is_idle, mut erasures) = (false, ErasureSchedule::new(Instant::now()));
    let mut spare_time = Instant::now();
    loop {
        let now = Instant::now();
        if now >= spare_time {
            spare_time = now + SPARE_UPDATE_INTERVAL;
            wal.set_spare_bytes(match state_machine.get_disk_allowance() {
                None => MAX_SPARE_BYTES.min(state_machine.get_stored_bytes() / SPARE_BYTES_DIVISOR),
                Some(_) => 0,
            });
        }
        let received = match (wal.has_work(), is_idle) {
            (false, _) => writes.recv_timeout(POLL_INTERVAL),
            (true, false) => writes.recv_timeout(IDLE_DELAY),
            (true, true) => writes.recv_timeout(Duration::ZERO),
        };
        is_idle = received.is_err();
        match received {
            Ok(operations) => write_until_durable(&mut wal, &operations, shared, events),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let result = wal.reclaim_space(is_idle);
        if let Err(error) = erasures.advance(&mut wal, &shared.erasure_requests, Instant::now()).and(result) {
            tracing::warn!(%error, "cannot reclaim WAL space");
            is_idle = false;
        }
    }
}

fn write_until_durable(wal: &mut Wal, operations: &[WalOperation], shared: &Shared, events: &UnboundedSender<Event>) {
    let mut has_failed = false;
    while let Err(error) = wal.write_operations(operations) {
        if !std::mem::replace(&mut has_failed, true) {
            tracing::error!(%error, "cannot write the WAL; retrying");
        }
        if events.is_closed() {
            return;
        }
        thread::sleep(WRITE_RETRY_INTERVAL);
    }
    let sync_delay = shared.faults.read().sync_delay;
    if !sync_delay.is_zero() {
        thread::sleep(sync_delay);
    }
    let _ = events.send(Event::WriteCompleted);
}
