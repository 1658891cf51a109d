//! Applies committed entries and sends the replies that depend on them: in order within a shard, and in parallel across
//! shards.
//!
//! The event loop queues these steps, and whoever takes a shard's lock next runs them. That is the event loop itself for
//! a small batch, and a task of the executor for a large one. The node counts a queued entry as applied, so the event
//! loop calls [`Applier::run_all_steps`] before any output that could show the difference.

use std::sync::Arc;

use homestate_executor::Executor;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::{CommittedEntry, Error, Result, ShardId, StateMachine, node::Reply};

/// A smaller batch takes less time than the wakeup of another thread.
const MIN_PARALLEL_STEP_COUNT: usize = 64;
/// With more queued bytes in a shard the event loop applies them itself, so that a slow state machine slows the log.
const MAX_QUEUED_BYTES: usize = 1 << 20;

enum Step {
    Apply(Vec<CommittedEntry>),
    Reply(oneshot::Sender<Result<Reply>>, Result<Reply>),
}

#[derive(Default)]
struct Steps {
    steps: Vec<Step>,
    byte_count: usize,
}

struct ShardQueue {
    shard: ShardId,
    state_machine: Arc<dyn StateMachine>,
    /// Held while steps run. After a failure no entry is applied, and no request succeeds.
    has_failed: Mutex<bool>,
    queued: Mutex<Steps>,
    /// Shared by all shards. A shard is added when its `has_failed` is set.
    failed_shards: Arc<Mutex<Vec<ShardId>>>,
}

impl ShardQueue {
    /// Returns once every step that was queued before the call has run.
    fn run_steps(&self) {
        let (shard, mut has_failed) = (self.shard, self.has_failed.lock());
        let steps = std::mem::take(&mut *self.queued.lock()).steps;
        for step in steps {
            match step {
                Step::Apply(_) if *has_failed => {}
                Step::Apply(entries) => {
                    // It stays set after a panic.
                    *has_failed = true;
                    match self.state_machine.apply(shard, &entries) {
                        Ok(()) => *has_failed = false,
                        Err(error) => {
                            tracing::error!(shard, %error, "cannot apply committed entries");
                            self.failed_shards.lock().push(shard);
                        }
                    }
                }
                Step::Reply(sender, Ok(_)) if *has_failed => _ = sender.send(Err(Error::OutcomeUnknown { shard })),
                Step::Reply(sender, result) => _ = sender.send(result),
            }
        }
    }
}

pub(super) struct Applier {
    state_machine: Arc<dyn StateMachine>,
    executor: Executor,
    /// The steps that no queue has yet.
    batch: FxHashMap<ShardId, Steps>,
    /// The entries and replies in `batch`.
    batch_step_count: usize,
    /// Every shard that has had steps since the last [`Self::run_all_steps`], or has failed.
    queues: FxHashMap<ShardId, Arc<ShardQueue>>,
    failed_shards: Arc<Mutex<Vec<ShardId>>>,
}

impl Applier {
    pub fn new(state_machine: Arc<dyn StateMachine>, executor: Executor) -> Self {
        let (batch, queues, failed_shards) = Default::default();
        Self { state_machine, executor, batch, batch_step_count: 0, queues, failed_shards }
    }

    pub fn queue_entries(&mut self, shard: ShardId, entries: Vec<CommittedEntry>) {
        self.batch_step_count += entries.len();
        let batch = self.batch.entry(shard).or_default();
        batch.byte_count += entries.iter().map(|entry| size_of_val(entry) + entry.data.len()).sum::<usize>();
        batch.steps.push(Step::Apply(entries));
    }

    /// Sends `result` after the shard's earlier entries are applied.
    pub fn queue_reply(&mut self, shard: ShardId, sender: oneshot::Sender<Result<Reply>>, result: Result<Reply>) {
        self.batch_step_count += 1;
        let batch = self.batch.entry(shard).or_default();
        batch.byte_count += size_of::<Step>();
        batch.steps.push(Step::Reply(sender, result));
    }

    /// Runs the steps since the previous call, or leaves them to other threads.
    pub fn start_steps(&mut self) {
        let is_parallel = std::mem::take(&mut self.batch_step_count) >= homestate_executor::knob!("APPLY", MIN_PARALLEL_STEP_COUNT);
        for (shard, mut batch) in self.batch.drain() {
            let queue = self.queues.entry(shard).or_insert_with(|| {
                let (state_machine, failed_shards) = (self.state_machine.clone(), self.failed_shards.clone());
                let (has_failed, queued) = Default::default();
                Arc::new(ShardQueue { shard, state_machine, has_failed, queued, failed_shards })
            });
            let mut queued = queue.queued.lock();
            let has_task = !queued.steps.is_empty();
            queued.steps.append(&mut batch.steps);
            queued.byte_count += batch.byte_count;
            let is_full = queued.byte_count > MAX_QUEUED_BYTES;
            drop(queued);
            if is_full || !is_parallel && !has_task && !queue.has_failed.is_locked() {
                queue.run_steps();
            } else if !has_task {
                let queue = queue.clone();
                self.executor.spawn_on_lane(shard as u64, true, async move { queue.run_steps() });
            }
        }
    }

    /// Returns once every step has run.
    pub fn run_all_steps(&mut self) {
        self.batch_step_count = 0;
        self.start_steps();
        self.queues.retain(|_, queue| {
            queue.run_steps();
            *queue.has_failed.lock()
        });
    }

    pub fn list_failed_shards(&self) -> Vec<ShardId> {
        self.failed_shards.lock().clone()
    }

    /// Returns the shards whose entries could not be applied. The caller must have them rebuilt, because their next
    /// entries are applied again.
    pub fn take_failed_shards(&mut self) -> Vec<ShardId> {
        if self.failed_shards.lock().is_empty() {
            return Vec::new();
        }
        self.run_all_steps();
        self.queues.clear();
        std::mem::take(&mut self.failed_shards.lock())
    }
}
