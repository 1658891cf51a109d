//! Bounds the effects that have a task. The others exist only in their households' outboxes.
//!
//! Up to a limit for each target, every pending effect has a task. Beyond it a household has a few for that target, and its
//! effects take turns. So one target's outage costs neither memory nor CPU time for each effect, and delays no other target.

use std::collections::{BTreeMap, HashMap};

use homestate_core::{
    HouseholdId,
    contract::{ActionId, OutboxEntry},
};

pub(super) const MAX_TASKS_PER_TARGET: usize = 4096;
/// A household has this many for a target, even beyond that target's limit.
pub(super) const MIN_TASKS_PER_QUEUE: usize = 4;

/// The index of a target, or `None` for the kinds that have none.
pub(super) type TargetIndex = Option<usize>;

/// The effects of one household for one target.
#[derive(Default)]
struct Queue {
    task_count: usize,
    /// The effects without a task, as of the last listing.
    waiting_count: usize,
    oldest_waiting_ms: Option<i64>,
    /// The next task is for the effect that follows it.
    last_started: Option<ActionId>,
    /// Of the last task that gave up its turn. The next one continues that backoff.
    failed_attempt_count: u32,
}

pub(super) struct Backlog {
    pub max_tasks_per_target: usize,
    task_counts: BTreeMap<TargetIndex, usize>,
    /// A household has few targets, and each of its queues has a task or a waiting effect.
    queues: HashMap<HouseholdId, Vec<(TargetIndex, Queue)>>,
}

impl Backlog {
    pub fn new() -> Self {
        Self { max_tasks_per_target: MAX_TASKS_PER_TARGET, task_counts: BTreeMap::new(), queues: HashMap::new() }
    }

    /// Calls `start_task` for those of `waiting` that get a task, with the failures that its backoff starts from.
    /// `waiting` has all of the household's effects without a task, each target's in the order of their ids.
    pub fn start_tasks(
        &mut self,
        household: HouseholdId,
        waiting: BTreeMap<TargetIndex, Vec<(ActionId, OutboxEntry)>>,
        mut start_task: impl FnMut(ActionId, OutboxEntry, u32),
    ) {
        let queues = self.queues.entry(household).or_default();
        queues.iter_mut().for_each(|(_, queue)| (queue.waiting_count, queue.oldest_waiting_ms) = (0, None));
        for (target, mut effects) in waiting {
            let index = queues.iter().position(|(other, _)| *other == target).unwrap_or_else(|| {
                queues.reserve_exact(1);
                queues.push((target, Queue::default()));
                queues.len() - 1
            });
            let (queue, task_count) = (&mut queues[index].1, self.task_counts.entry(target).or_default());
            let first_index = effects.partition_point(|(id, _)| Some(id) <= queue.last_started.as_ref());
            effects.rotate_left(first_index);
            for (id, entry) in effects {
                if queue.task_count < MIN_TASKS_PER_QUEUE || *task_count < self.max_tasks_per_target {
                    (queue.task_count, *task_count) = (queue.task_count + 1, *task_count + 1);
                    queue.last_started = Some(id.clone());
                    start_task(id, entry, queue.failed_attempt_count);
                } else {
                    queue.waiting_count += 1;
                    queue.oldest_waiting_ms = queue.oldest_waiting_ms.into_iter().chain(entry.committed_at_ms).min();
                }
            }
        }
        self.remove_empty_queues(household);
    }

    pub fn has_waiting_effects(&self, household: HouseholdId, target: TargetIndex) -> bool {
        let mut queues = self.queues.get(&household).into_iter().flatten();
        queues.any(|(other, queue)| *other == target && queue.waiting_count > 0)
    }

    /// `failed_attempt_count` is 0 unless the task has given up its turn.
    pub fn finish_task(&mut self, household: HouseholdId, target: TargetIndex, failed_attempt_count: u32) {
        let mut queues = self.queues.get_mut(&household).into_iter().flatten();
        let (_, queue) = queues.find(|(other, _)| *other == target).expect("the task was counted");
        (queue.task_count, queue.failed_attempt_count) = (queue.task_count - 1, failed_attempt_count);
        *self.task_counts.entry(target).or_default() -= 1;
        self.remove_empty_queues(household);
    }

    /// Returns the number of effects without a task, and the earliest of their commits.
    pub fn summarize_waiting_effects(&self) -> (usize, Option<i64>) {
        let iter_queues = || self.queues.values().flatten().map(|(_, queue)| queue);
        (
            iter_queues().map(|queue| queue.waiting_count).sum(),
            iter_queues().filter_map(|queue| queue.oldest_waiting_ms).min(),
        )
    }

    fn remove_empty_queues(&mut self, household: HouseholdId) {
        let queues = self.queues.entry(household).or_default();
        queues.retain(|(_, queue)| queue.task_count + queue.waiting_count > 0);
        if queues.is_empty() {
            self.queues.remove(&household);
        }
    }
}
