//! Activates a household when its next scheduled action is due or a waiting one expires, because an inactive household has no timer.
//!
//! The queue is only in memory. A new leader fills it in its [sweep](crate::outbox::sweep_shards) of the shard's outboxes.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use homestate_consensus::ShardId;
use homestate_core::{
    HouseholdId, Principal, Role,
    contract::{self, HoldIndex},
    request::Request,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::Node;

/// Shard time may be stepped, so it is polled while a household is queued.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After an activation that failed, or that left the action due because the clock is unconfirmed.
const RETRY_DELAY_MS: i64 = 1000;
/// Many households schedule for the same full hour.
const MAX_CONCURRENT_ACTIVATIONS: usize = 64;

#[derive(Default)]
struct Queue {
    by_household: HashMap<HouseholdId, i64>,
    by_time: BTreeSet<(i64, HouseholdId)>,
}

#[derive(Default)]
pub(crate) struct Wakeups {
    queues: Mutex<HashMap<ShardId, Queue>>,
    additions: Notify,
}

impl Wakeups {
    /// Activates `household` at the shard time `time_ms`, unless it is queued for an earlier time.
    pub fn add_household(&self, household: HouseholdId, time_ms: i64) {
        let mut queues = self.queues.lock();
        let Queue { by_household, by_time } = queues.entry(household.shard).or_default();
        let queued_ms = by_household.entry(household).or_insert(time_ms);
        by_time.remove(&(*queued_ms, household));
        *queued_ms = time_ms.min(*queued_ms);
        by_time.insert((*queued_ms, household));
        self.additions.notify_one();
    }

    pub fn has_household(&self, household: HouseholdId) -> bool {
        self.queues.lock().get(&household.shard).is_some_and(|queue| queue.by_household.contains_key(&household))
    }

    /// Also drops the shards that `node` does not lead.
    fn take_due_households(&self, node: &Node) -> Vec<HouseholdId> {
        let mut due = Vec::new();
        self.queues.lock().retain(|&shard, Queue { by_household, by_time }| {
            let now_ms = node.get_time_ms(shard).unwrap_or(i64::MIN);
            while let Some(&(_, household)) = by_time.first().filter(|(time_ms, _)| *time_ms <= now_ms) {
                by_time.pop_first();
                by_household.remove(&household);
                due.push(household);
            }
            !by_time.is_empty() && node.get_led_term(shard).is_some()
        });
        due
    }
}

pub(crate) async fn activate_households(node: Arc<Node>) {
    let (wakeups, permits) = (&node.households.wakeups, Arc::new(Semaphore::new(MAX_CONCURRENT_ACTIVATIONS)));
    loop {
        for household in wakeups.take_due_households(&node) {
            let (node, permit) = (node.clone(), permits.clone().acquire_owned().await);
            tokio::spawn(async move {
                activate_household(&node, household).await;
                drop(permit);
            });
        }
        if wakeups.queues.lock().is_empty() {
            wakeups.additions.notified().await;
        } else {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Any request makes the authority evaluate what is due. The household is then queued for its next schedule.
async fn activate_household(node: &Arc<Node>, household: HouseholdId) {
    let (operator, request) = (Principal::for_cloud(Role::Owner), Request::Contract(contract::Request::GetOutbox));
    let result = node.submit_at_leader(household, operator, request).await;
    let next_ms = result.and_then(|_| node.with_log(household, |log| Ok(HoldIndex::load(log)?.get_next_schedule_ms())));
    let next_ms = next_ms.unwrap_or_else(|error| {
        tracing::debug!(%household, %error, "cannot activate the household for its scheduled actions");
        node.storage.get_household(household).map(|_| i64::MIN)
    });
    let now_ms = node.get_time_ms(household.shard).unwrap_or(i64::MIN);
    if let Some(next_ms) = next_ms {
        let time_ms = if next_ms > now_ms { next_ms } else { now_ms.saturating_add(RETRY_DELAY_MS) };
        node.households.wakeups.add_household(household, time_ms);
    }
}
