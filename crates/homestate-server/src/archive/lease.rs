//! The lease under which a shard sends webhooks: a recent read of the location showed that no restore has replaced it.
//!
//! A fence stops only what has yet to be archived. A webhook whose commit precedes the fence needs this lease.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{FutureExt, StreamExt, TryFutureExt};
use homestate_backup::Repository;
use homestate_consensus::ShardId;
use homestate_core::{HouseholdId, restore::ArchiveProgress};
use homestate_storage::ArchiveSession;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, OnceCell, watch},
    time::{Instant, sleep, timeout},
};

use super::{
    ArchivePhase, ArchiveSetting, cluster_state::find_unrecovered_archive, host::confirm_register, open_repository,
    setting::get_archive_phase,
};
use crate::{Node, NodeError, NodeResult};

/// It counts from the start of the renewal. A restore waits this long after it has taken a location.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(3);
/// At a slow location the lease doubles up to this. The location has the duration first, and a restore waits for it.
const MAX_LEASE_DURATION: Duration = Duration::from_secs(48);
/// An attempt needs a lease that lasts as long as one of [`LEASE_DURATION`] that started at most this long before it,
/// which leaves it time to send.
const MAX_RENEWAL_AGE: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);
const RENEWAL_CONCURRENCY: usize = 16;

/// The end of a lease on both clocks: the monotonic one stops while the host is suspended, and the other may be set back.
#[derive(Clone, Copy, PartialEq)]
pub struct LeaseExpiry(Instant, SystemTime);

impl LeaseExpiry {
    pub(crate) fn compute_from_now(duration: Duration) -> Self {
        Self(Instant::now() + duration, SystemTime::now() + duration)
    }

    pub(crate) fn has_passed(self) -> bool {
        Instant::now() >= self.0 || SystemTime::now() >= self.1
    }
}

#[derive(Default)]
pub(super) struct Leases {
    /// For each shard, the session and the result of the last successful renewal.
    renewals: watch::Sender<FxHashMap<ShardId, (ArchiveSession, LeaseExpiry)>>,
    requested_shards: Mutex<BTreeSet<ShardId>>,
    renewal_request: Notify,
}

impl Node {
    /// Reports whether the shard of `household` needs no lease, or has one for the time of the call.
    pub(crate) async fn acquire_archive_lease(&self, household: HouseholdId) -> bool {
        if !get_archive_phase(self).is_none_or(ArchivePhase::allows_confirmation)
            || self.has_unswept_effects(household.shard)
            || self.consensus.with_cluster_map(|map| find_unrecovered_archive(map).is_some())
        {
            return false;
        }
        let (leases, shard, requested_at) = (&self.archive.leases, household.shard, Instant::now());
        let Some(session) = self.storage.get_shard_status(shard).session else {
            return self.get_archive_progress(household) == ArchiveProgress::Disabled;
        };
        let is_within = |renewals: &FxHashMap<_, (_, LeaseExpiry)>, max_age| {
            let is_recent = |expiry: LeaseExpiry| expiry.0 + max_age > requested_at + LEASE_DURATION;
            renewals.get(&shard).is_some_and(|(other, expiry)| *other == session && is_recent(*expiry))
        };
        let mut renewals = leases.renewals.subscribe();
        // A busy shard renews its lease before that expires.
        if !is_within(&renewals.borrow(), MAX_RENEWAL_AGE / 2) {
            leases.requested_shards.lock().insert(shard);
            leases.renewal_request.notify_one();
        }
        let renewal = renewals.wait_for(|renewals| is_within(renewals, MAX_RENEWAL_AGE));
        matches!(timeout(RENEWAL_TIMEOUT, renewal).await, Ok(Ok(_)))
    }

    /// Returns `None` if the shard of `household` needs no lease, and the present if it has none.
    pub(crate) fn get_lease_expiry(&self, household: HouseholdId) -> Option<LeaseExpiry> {
        if self.get_archive_progress(household) == ArchiveProgress::Disabled {
            return None;
        }
        let session = self.storage.get_shard_status(household.shard).session;
        let renewal = self.archive.leases.renewals.borrow().get(&household.shard).copied();
        let renewal = renewal.filter(|(other, _)| Some(*other) == session);
        Some(renewal.map_or(LeaseExpiry::compute_from_now(Duration::ZERO), |(_, expiry)| expiry))
    }
}

/// One task does all the reads, so a location that hangs blocks a bounded number of threads.
pub(super) async fn renew_leases(node: Arc<Node>, setting: ArchiveSetting) {
    let (repository, mut is_failing, mut duration) = (OnceCell::new(), false, LEASE_DURATION);
    loop {
        node.archive.leases.renewal_request.notified().await;
        let result = renew_requested_leases(&node, &setting, &repository, &mut duration).await;
        if let (false, Err(error)) = (std::mem::replace(&mut is_failing, result.is_err()), result) {
            tracing::error!(%error, "cannot confirm that no restore has replaced this cluster; its webhooks wait");
        }
        if is_failing {
            sleep(MAX_RENEWAL_AGE / 4).await;
        }
    }
}

async fn renew_requested_leases(
    node: &Node,
    setting: &ArchiveSetting,
    repository: &OnceCell<Repository>,
    duration: &mut Duration,
) -> NodeResult<()> {
    let leases = &node.archive.leases;
    let shards = std::mem::take(&mut *leases.requested_shards.lock());
    let repository = repository.get_or_try_init(|| open_repository(&setting.location)).await?;
    let (started_at, current_duration) = (Instant::now(), *duration);
    let expiry = LeaseExpiry::compute_from_now(current_duration);
    let record = &confirm_register(node, repository, setting).shared();
    let checks = futures::stream::iter(shards).map(|shard| async move {
        let generation = node.storage.get_shard_status(shard).generation;
        tokio::try_join!(record.clone(), homestate_backup::check_generation(repository, shard, generation).err_into())?;
        // An empty mount point has no later generation either.
        repository.check_mounted().await?;
        let session = ArchiveSession { archive_id: setting.id, generation };
        if !expiry.has_passed() {
            leases.renewals.send_modify(|renewals| _ = renewals.insert(shard, (session, expiry)));
        }
        NodeResult::Ok(())
    });
    checks.buffer_unordered(RENEWAL_CONCURRENCY).collect::<Vec<_>>().await.into_iter().collect::<NodeResult<()>>()?;
    let has_expired = expiry.has_passed();
    // The rest of the lease must suffice for a start record and a connection.
    if started_at.elapsed() > current_duration * 2 / 3 && current_duration < MAX_LEASE_DURATION {
        repository.announce_lease(current_duration * 2).await?;
        *duration = current_duration * 2;
        tracing::warn!(?duration, "the backup location is slow; lengthened the lease under which webhooks leave");
    }
    match has_expired {
        true => Err(NodeError::Unavailable(format!("the location did not answer within {current_duration:?}"))),
        false => Ok(()),
    }
}
