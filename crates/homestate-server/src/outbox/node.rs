//! Tells the dispatcher of a node which households may have pending effects or scheduled actions.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use futures::future::BoxFuture;
use homestate_consensus::{Priority, ShardId};
use homestate_core::{
    HouseholdId, Principal, Role,
    batch::find_entries,
    contract::{self, HoldIndex, OUTBOX_KEY, SCHEDULE_MARKER_KEY},
    record::Append,
    request::{Request, Response},
};
use homestate_storage::{OutboxCandidates, ShardChange};
use tokio_util::task::AbortOnDropHandle;

use super::{OutboxAuthority, Target};
use crate::{Node, archive::LeaseExpiry, household::wakeups::activate_households, state_machine::Entry};

/// A new leader reads the outboxes that were written within about this time, apart from those with pending effects.
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// The first sweep after an upgrade loads every household, so it reads one of a shard in this time.
const UNINDEXED_READ_INTERVAL: Duration = Duration::from_millis(5);
const MAX_CLEARED_PER_ENTRY: usize = 4096;
const LEASE_RETRY_DELAY_MS: u64 = 100;

struct NodeAuthority(Arc<Node>);

impl OutboxAuthority for NodeAuthority {
    fn submit_request(
        &self,
        household: HouseholdId,
        request: contract::Request,
    ) -> BoxFuture<'_, Result<contract::Response>> {
        Box::pin(async move {
            use contract::EffectState::{AwaitingArchive, Pending, Started};
            use contract::Request::{DeferEffect, FinishEffect, GetOutbox, ReleaseEffect, RenewAttempt};
            // The end of an attempt is recorded through whichever node leads. Only the leader starts one.
            let is_outcome = matches!(
                request,
                FinishEffect { .. } | ReleaseEffect { .. } | RenewAttempt { .. } | DeferEffect { .. }
            );
            ensure!(is_outcome || matches!(request, GetOutbox) || !is_outbox_paused(&self.0), "the outbox is paused");
            let (operator, request) = (Principal::for_cloud(Role::Owner), Request::Contract(request));
            let response = match is_outcome {
                true => self.0.submit_request(household, operator, request).await?,
                false => self.0.submit_at_leader(household, operator, request).await?,
            };
            let Response::Contract(mut response) = response else { bail!("the authority answered {response:?}") };
            // The dispatcher's timer is replaced by a wait that ends as soon as the archive has the commit.
            if let contract::Response::Effect(contract::EffectState::AwaitingArchive { retry_after_ms }) = &mut response
            {
                let head = self.0.storage.get_household(household).map_or(0, |handle| handle.get_head().position);
                let time_limit = Duration::from_millis(std::mem::take(retry_after_ms));
                let _ = tokio::time::timeout(time_limit, self.0.wait_until_archived(household, head)).await;
            }
            if let contract::Response::Effect(state @ (Pending { .. } | Started(_))) = &mut response
                && !self.0.acquire_archive_lease(household).await
            {
                // After an error the dispatcher takes its start record back.
                ensure!(matches!(state, Pending { .. }), "a restore may have replaced this cluster");
                *state = AwaitingArchive { retry_after_ms: LEASE_RETRY_DELAY_MS };
            }
            // The pause may have been confirmed while the start record was committing.
            let is_start = !is_outcome && matches!(response, contract::Response::Effect(Started(_)));
            ensure!(!is_start || !is_outbox_paused(&self.0), "the outbox is paused");
            Ok(response)
        })
    }

    fn get_led_term(&self, household: HouseholdId) -> Option<u64> {
        self.0.storage.get_household(household).and_then(|_| self.0.require_led_term(household.shard).ok())
    }

    fn get_send_deadline(&self, household: HouseholdId) -> Option<LeaseExpiry> {
        self.0.get_lease_expiry(household)
    }

    fn wait_until_resumed(&self, household: HouseholdId) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            let (mut led_shards, mut maps) =
                (self.0.consensus.watch_led_shards(), self.0.consensus.watch_cluster_map());
            let mut digests = self.0.settings.digest.subscribe();
            while is_outbox_paused(&self.0) && self.is_leader(household) {
                let change = tokio::select! {
                    change = led_shards.changed() => change,
                    change = maps.changed() => change,
                    change = digests.changed() => change,
                };
                if change.is_err() {
                    return;
                }
            }
        })
    }
}

fn dispatch_effects(node: &Arc<Node>, household: HouseholdId) {
    // The caller may be on the data path, where webhooks do not run.
    let _runtime = node.runtime.enter();
    node.outbox.dispatch_effects(Arc::new(NodeAuthority(node.clone())), household);
}

/// Called with each entry that the leader proposes. The dispatcher's requests are evaluated after it.
pub(crate) fn observe_append(node: &Arc<Node>, household: HouseholdId, append: &Append) {
    let has_write = |expected: &str| {
        let batches = append.records.iter().map(|record| &record.batch);
        batches
            .filter(|batch| batch.keys.may_contain(expected))
            .any(|batch| find_entries(&batch.versions, &batch.keys, |key| key == expected.as_bytes()).next().is_some())
    };
    // It is a prefix of both keys, so most entries need only this search.
    if append.records.iter().any(|record| record.batch.keys.may_contain(OUTBOX_KEY)) {
        if has_write(OUTBOX_KEY) {
            dispatch_effects(node, household);
        }
        if has_write(SCHEDULE_MARKER_KEY) {
            node.households.wakeups.add_household(household, i64::MIN);
        }
    }
}

fn dispatch_stored_effects(node: &Arc<Node>, household: HouseholdId) {
    let stored = node.with_log(household, |log| contract::get_outbox(log));
    let _runtime = node.runtime.enter();
    node.outbox.dispatch_stored_effects(Arc::new(NodeAuthority(node.clone())), household, stored.map_err(Into::into));
}

/// Called when a household becomes active. A node with no target has nothing to send and its sweep
/// dispatches nothing, so this is where it ends the effects that an earlier leader left.
pub(crate) fn observe_activation(node: &Arc<Node>, household: HouseholdId) {
    if !node.outbox.has_targets() {
        dispatch_stored_effects(node, household);
    }
}

/// Sweeps each shard for as long as this node leads it.
pub(crate) async fn sweep_shards(node: Arc<Node>) {
    let (mut led_shards, mut maps) = (node.consensus.watch_led_shards(), node.consensus.watch_cluster_map());
    let mut sweeps = BTreeMap::new();
    let _wakeups =
        AbortOnDropHandle::new(tokio::spawn(node.supervisor.supervise_task(activate_households(node.clone()))));
    loop {
        if is_outbox_paused(&node) {
            node.outbox.targets.values().for_each(Target::end_suspension);
        }
        let terms = led_shards.borrow_and_update().clone();
        sweeps.retain(|(shard, term), _| terms.get(shard) == Some(term));
        for (shard, term) in terms {
            let start_sweep = || {
                AbortOnDropHandle::new(tokio::spawn(node.supervisor.supervise_task(sweep_shard(
                    node.clone(),
                    shard,
                    term,
                ))))
            };
            sweeps.entry((shard, term)).or_insert_with(start_sweep);
        }
        if tokio::select! { change = led_shards.changed() => change, change = maps.changed() => change }.is_err() {
            return;
        }
    }
}

/// Finds the effects that an earlier leader left, and from then on removes the empty outboxes from the shard's index. A
/// pause does not stop it: the effects' tasks wait, so a resume finds them ready.
async fn sweep_shard(node: Arc<Node>, shard: ShardId, term: u64) {
    let (mut is_first_sweep, wakeups) = (true, &node.households.wakeups);
    loop {
        let (OutboxCandidates { index, households }, mut cleared) =
            (node.storage.list_outbox_candidates(shard), Vec::new());
        for (household, is_unindexed) in households {
            if !is_first_sweep && wakeups.has_household(household) {
                continue;
            }
            let stored = read_pending_work(&node, household);
            let next_ms = stored.as_ref().ok().and_then(|stored| stored.as_ref()?.1);
            next_ms.into_iter().for_each(|next_ms| wakeups.add_household(household, next_ms));
            let stored = stored.map(|stored| stored.map(|(outbox, _)| outbox));
            if stored.as_ref().is_ok_and(|stored| stored.as_ref().is_some_and(contract::Outbox::is_empty)) {
                // It stays in the index until its last schedule, for the next leader.
                cleared.extend(next_ms.is_none().then_some(household));
            } else if is_first_sweep
                && node.outbox.has_targets()
                && let Some(stored) = stored.transpose()
            {
                node.outbox.dispatch_stored_effects(Arc::new(NodeAuthority(node.clone())), household, stored);
            }
            match is_unindexed {
                true => tokio::time::sleep(UNINDEXED_READ_INTERVAL).await,
                false => tokio::task::yield_now().await,
            }
        }
        for households in cleared.chunks(MAX_CLEARED_PER_ENTRY) {
            let entry = Entry::ChangeShard(ShardChange::ClearOutboxes(index, households.to_vec())).encode();
            if let Err(error) = node.consensus.propose(shard, term, entry, Priority::Bulk).await {
                tracing::debug!(shard, %error, "the next sweep clears the empty outboxes");
            }
        }
        is_first_sweep = false;
        tokio::time::sleep(SWEEP_INTERVAL).await;
    }
}

/// Returns the outbox and the next schedule, or `None` while a restore hides the household. One that does not exist has neither.
fn read_pending_work(node: &Node, household: HouseholdId) -> Result<Option<(contract::Outbox, Option<i64>)>> {
    if node.storage.has_partial_restore(household) {
        return Ok(None);
    }
    let Some(handle) = node.storage.get_household(household) else { return Ok(Some(Default::default())) };
    let mut log = handle.lock()?;
    Ok(Some((contract::get_outbox(&mut log)?, HoldIndex::load(&mut log)?.get_next_schedule_ms())))
}

/// Also true while this node's webhook targets are not the cluster's, so that it neither sends nor ends an effect.
fn is_outbox_paused(node: &Node) -> bool {
    node.settings.is_outbox_paused_by_operator() || node.settings.has_different_settings() || node.is_drill()
}
