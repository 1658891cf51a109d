//! Deactivates the idle stores of households that have no activity, so that a restore does not await them.
//!
//! A shard's replicated record has the time of each household's next deactivation. So a household is read only when that
//! time has come, and no longer once it has no active store.

use std::{sync::Arc, time::Duration};

use homestate_consensus::{Priority, ShardId};
use homestate_core::{
    HouseholdId, Principal, Role, contract,
    request::Request,
    restore::{self, DEFAULT_STORE_IDLE_TIMEOUT_MS},
};
use homestate_storage::{IdleCheck, ShardChange, ShardPhase};

use crate::{Node, NodeError, NodeResult, state_machine::Entry};

const MAX_POLL_INTERVAL_MS: u64 = 60_000;
/// The checks whose results share one Raft entry.
const MAX_CHECKS_PER_ENTRY: usize = 256;

/// It handles one household at a time, which bounds its load when many are due.
pub(super) async fn deactivate_idle_stores(node: Arc<Node>) {
    let poll_interval = Duration::from_millis(MAX_POLL_INTERVAL_MS.min(node.get_store_idle_timeout_ms() / 8));
    loop {
        tokio::time::sleep(poll_interval).await;
        let led_shards = node.consensus.watch_led_shards().borrow().clone();
        for (shard, term) in led_shards {
            if let Err(error) = check_due_households(&node, shard, term).await {
                tracing::debug!(shard, %error, "cannot deactivate idle stores; retrying");
            }
        }
    }
}

impl Node {
    pub(crate) fn get_store_idle_timeout_ms(&self) -> u64 {
        let timeout_s = self.config.store_idle_timeout_s;
        timeout_s.map_or(DEFAULT_STORE_IDLE_TIMEOUT_MS, |timeout_s| u64::from(timeout_s.get()) * 1000)
    }
}

async fn check_due_households(node: &Arc<Node>, shard: ShardId, term: u64) -> NodeResult<()> {
    let (status, now_ms) = (node.storage.get_shard_status(shard), node.get_time_ms(shard)?);
    while status.phase == ShardPhase::Serving && status.session.is_some() {
        let households = node.storage.list_due_idle_checks(shard, now_ms, MAX_CHECKS_PER_ENTRY);
        if households.is_empty() {
            break;
        }
        let (is_last_batch, mut checks) = (households.len() < MAX_CHECKS_PER_ENTRY, Vec::new());
        for household in households {
            // A household that fails must not keep the following ones from their turn.
            let retry = IdleCheck { household, head: 0, next_time_ms: Some(now_ms + MAX_POLL_INTERVAL_MS as i64) };
            checks.push(check_household(node, household, now_ms).await.unwrap_or(retry));
        }
        let entry = Entry::ChangeShard(ShardChange::RecordIdleChecks(checks)).encode();
        node.consensus.propose(shard, term, entry, Priority::Bulk).await.map_err(NodeError::from_unavailable)?;
        if is_last_batch {
            break;
        }
    }
    Ok(())
}

/// Runs a round in `household` if a deactivation is due. The result's time is after `now_ms`.
async fn check_household(node: &Arc<Node>, household: HouseholdId, now_ms: i64) -> NodeResult<IdleCheck> {
    let read_check = || {
        node.read_replica(household, |log| {
            let next_time_ms = restore::find_next_deactivation_ms(log, node.get_store_idle_timeout_ms())?;
            Ok(IdleCheck { household, head: log.get_head()?.position, next_time_ms })
        })
    };
    let mut check = read_check()?;
    if check.next_time_ms.is_some_and(|time_ms| time_ms <= now_ms) {
        let request = Request::Contract(contract::Request::GetOutbox);
        node.submit_at_leader(household, Principal::for_cloud(Role::Owner), request).await?;
        check = read_check()?;
    }
    Ok(IdleCheck { next_time_ms: check.next_time_ms.map(|time_ms| time_ms.max(now_ms + 1)), ..check })
}
