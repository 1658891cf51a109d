//! Applies committed entries and sends the replies that depend on them: in order within a shard, and in parallel across
//! shards.
//!
//! The event loop queues these steps, and whoever takes a shard's lock next runs them. That is the event loop itself for
//! a small batch, and a task of the executor for a large one. The node counts a queued entry as applied, so the event
//! loop calls [`Applier::run_all_steps`] before any output that could show the difference.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use homestate_executor::Executor;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc::UnboundedSender, oneshot};

use super::event_loop::Event;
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
    /// Changed under the lock of `has_failed`, so whoever takes that lock sees it set only after a panic.
    is_applying: AtomicBool,
    queued: Mutex<Steps>,
    /// Shared by all shards, and set with `has_failed`.
    has_any_failed: Arc<AtomicBool>,
}

impl ShardQueue {
    /// Returns once every step that was queued before the call has run. After a panic in one it panics too, so that the
    /// event loop starts no snapshot of a partly applied entry.
    fn run_steps(&self) {
        let (shard, mut has_failed) = (self.shard, self.has_failed.lock());
        assert!(!self.is_applying.load(SeqCst), "the application of an entry of shard {shard} has panicked");
        let steps = std::mem::take(&mut *self.queued.lock()).steps;
        for step in steps {
            match step {
                Step::Apply(_) if *has_failed => {}
                Step::Apply(entries) => {
                    // It stays set after a panic.
                    *has_failed = true;
                    self.is_applying.store(true, SeqCst);
                    let result = self.state_machine.apply(shard, &entries);
                    self.is_applying.store(false, SeqCst);
                    match result {
                        Ok(()) => *has_failed = false,
                        Err(error) => {
                            tracing::error!(shard, %error, "cannot apply committed entries");
                            self.has_any_failed.store(true, SeqCst);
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
    events: UnboundedSender<Event>,
    /// The steps that no queue has yet.
    batch: FxHashMap<ShardId, Steps>,
    /// The entries and replies in `batch`.
    batch_step_count: usize,
    /// Every shard that has had steps since the last [`Self::run_all_steps`], or has failed.
    queues: FxHashMap<ShardId, Arc<ShardQueue>>,
    has_any_failed: Arc<AtomicBool>,
}

impl Applier {
    pub fn new(state_machine: Arc<dyn StateMachine>, executor: Executor, events: UnboundedSender<Event>) -> Self {
        let (batch, queues, has_any_failed) = Default::default();
        Self { state_machine, executor, events, batch, batch_step_count: 0, queues, has_any_failed }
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
        let is_parallel = std::mem::take(&mut self.batch_step_count) >= MIN_PARALLEL_STEP_COUNT;
        for (shard, mut batch) in self.batch.drain() {
            let queue = self.queues.entry(shard).or_insert_with(|| {
                let (state_machine, has_any_failed) = (self.state_machine.clone(), self.has_any_failed.clone());
                let (has_failed, is_applying, queued) = Default::default();
                Arc::new(ShardQueue { shard, state_machine, has_failed, is_applying, queued, has_any_failed })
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
                let (queue, events) = (queue.clone(), self.events.clone());
                let run = async move {
                    // A panic stops the node, as it does in the event loop.
                    if catch_unwind(AssertUnwindSafe(|| queue.run_steps())).is_err() {
                        let _ = events.send(Event::Stop);
                    }
                };
                self.executor.spawn_critical(run).detach();
            }
        }
    }

    /// Returns once every step has run, with the shards that have failed.
    pub fn run_all_steps(&mut self) -> Vec<ShardId> {
        self.batch_step_count = 0;
        self.start_steps();
        self.queues.retain(|_, queue| {
            queue.run_steps();
            *queue.has_failed.lock()
        });
        self.queues.keys().copied().collect()
    }

    /// Returns the shards whose entries could not be applied. The caller must have them rebuilt, because their next
    /// entries are applied again.
    pub fn take_failed_shards(&mut self) -> Vec<ShardId> {
        if !self.has_any_failed.load(SeqCst) {
            return Vec::new();
        }
        let shards = self.run_all_steps();
        self.queues.clear();
        self.has_any_failed.store(false, SeqCst);
        shards
    }
}

/// Nothing is applied after the node has stopped.
impl Drop for Applier {
    fn drop(&mut self) {
        for queue in self.queues.values() {
            *queue.has_failed.lock() = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{num::NonZeroUsize, ops::RangeInclusive};

    use bytes::Bytes;

    use super::*;
    use crate::memory::MemoryStateMachine;

    fn start_applier() -> (Applier, MemoryStateMachine) {
        let (state_machine, events) = (MemoryStateMachine::default(), tokio::sync::mpsc::unbounded_channel().0);
        let executor = Executor::start(NonZeroUsize::new(4).unwrap(), || ()).unwrap();
        (Applier::new(Arc::new(state_machine.clone()), executor, events), state_machine)
    }

    /// Returns the reply for the last entry.
    fn queue_batch(
        applier: &mut Applier,
        shard: ShardId,
        indexes: RangeInclusive<u64>,
    ) -> oneshot::Receiver<Result<Reply>> {
        let ((sender, receiver), reply) = (oneshot::channel(), Reply::Index(*indexes.end()));
        applier.queue_entries(shard, indexes.map(|index| CommittedEntry { index, data: Bytes::new() }).collect());
        applier.queue_reply(shard, sender, Ok(reply));
        receiver
    }

    #[tokio::test]
    async fn reply_follows_the_entries_of_its_shard_in_small_and_large_batches() {
        let ((mut applier, state_machine), mut last_index) = (start_applier(), 0);
        for round in 0..300 {
            let mut replies = Vec::new();
            for entry_count in [100, 1, 70, 2].into_iter().cycle().skip(round).take(3) {
                let indexes = last_index + 1..=last_index + entry_count;
                last_index += entry_count;
                replies
                    .extend((0..4).map(|shard| (shard, last_index, queue_batch(&mut applier, shard, indexes.clone()))));
                applier.start_steps();
            }
            if round % 5 == 0 {
                assert!(applier.run_all_steps().is_empty());
                assert!((0..4).all(|shard| state_machine.get_applied_index(shard) == last_index));
            }
            for (shard, index, reply) in replies.into_iter().rev() {
                assert_eq!(reply.await.unwrap().unwrap(), Reply::Index(index));
                assert!(state_machine.get_applied_index(shard) >= index);
            }
        }
    }

    #[tokio::test]
    async fn panic_in_a_task_stops_the_node_before_its_next_snapshot() {
        let (state_machine, (sender, mut events)) =
            (MemoryStateMachine::default(), tokio::sync::mpsc::unbounded_channel());
        let executor = Executor::start(NonZeroUsize::MIN, || ()).unwrap();
        let mut applier = Applier::new(Arc::new(state_machine), executor, sender);
        // The state machine panics at index 0, which no log has.
        let reply = queue_batch(&mut applier, 0, 0..=100);
        applier.start_steps();
        assert!(matches!(events.recv().await, Some(Event::Stop)) && reply.await.is_err());
        assert!(catch_unwind(AssertUnwindSafe(|| applier.run_all_steps())).is_err());
    }

    #[tokio::test]
    async fn failure_stops_only_its_shard_until_it_is_taken() {
        let (mut applier, state_machine) = start_applier();
        let mut run_batch = async |shard, indexes| {
            let reply = queue_batch(&mut applier, shard, indexes);
            applier.start_steps();
            reply.await.unwrap()
        };
        assert!(matches!(run_batch(0, 2..=100).await, Err(Error::OutcomeUnknown { shard: 0 })));
        assert!(matches!(run_batch(0, 1..=1).await, Err(Error::OutcomeUnknown { shard: 0 })));
        assert_eq!(run_batch(1, 1..=100).await.unwrap(), Reply::Index(100));
        assert_eq!((applier.run_all_steps(), state_machine.get_applied_index(0)), (vec![0], 0));
        assert_eq!((applier.take_failed_shards(), applier.take_failed_shards()), (vec![0], vec![]));
        let reply = queue_batch(&mut applier, 0, 1..=1);
        applier.start_steps();
        assert_eq!(reply.await.unwrap().unwrap(), Reply::Index(1));
    }
}
