//! The lease under which a shard sends webhooks: a recent read of the location showed that no restore has replaced it.
//!
//! A fence stops only what has yet to be archived. A webhook whose commit precedes the fence needs this lease.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::StreamExt;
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

use super::{ArchiveSetting, open_repository};
use crate::{Node, NodeResult};

/// A restore waits this long after it has taken a location from another cluster.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(5);
const RENEWAL_CONCURRENCY: usize = 16;

#[derive(Default)]
pub(super) struct Leases {
    /// For each shard, the start of the last successful renewal, and the session that it was for.
    renewals: watch::Sender<FxHashMap<ShardId, (ArchiveSession, Instant)>>,
    requested_shards: Mutex<BTreeSet<ShardId>>,
    renewal_request: Notify,
}

impl Node {
    /// Reports whether the shard of `household` has no archive, or has a lease for the time of the call.
    pub(crate) async fn acquire_archive_lease(&self, household: HouseholdId) -> bool {
        let (leases, shard, requested_at) = (&self.archive.leases, household.shard, Instant::now());
        let Some(session) = self.storage.get_shard_status(shard).session else {
            return self.get_archive_progress(household) == ArchiveProgress::Disabled;
        };
        let is_within = |renewals: &FxHashMap<_, (_, Instant)>, max_age| {
            renewals.get(&shard).is_some_and(|(other, time)| *other == session && *time + max_age > requested_at)
        };
        let mut renewals = leases.renewals.subscribe();
        // A busy shard renews its lease before that expires.
        if !is_within(&renewals.borrow(), LEASE_DURATION / 2) {
            leases.requested_shards.lock().insert(shard);
            leases.renewal_request.notify_one();
        }
        let renewal = renewals.wait_for(|renewals| is_within(renewals, LEASE_DURATION));
        matches!(timeout(RENEWAL_TIMEOUT, renewal).await, Ok(Ok(_)))
    }
}

/// One task does all the reads, so a location that hangs blocks a bounded number of threads.
pub(super) async fn renew_leases(node: Arc<Node>, setting: ArchiveSetting) {
    let (repository, mut is_failing) = (OnceCell::new(), false);
    loop {
        node.archive.leases.renewal_request.notified().await;
        let result = renew_requested_leases(&node, &setting, &repository).await;
        if let (false, Err(error)) = (std::mem::replace(&mut is_failing, result.is_err()), result) {
            tracing::error!(%error, "cannot confirm that no restore has replaced this cluster; its webhooks wait");
        }
        if is_failing {
            sleep(LEASE_DURATION / 4).await;
        }
    }
}

async fn renew_requested_leases(
    node: &Node,
    setting: &ArchiveSetting,
    repository: &OnceCell<Repository>,
) -> NodeResult<()> {
    let leases = &node.archive.leases;
    let (shards, started_at) = (std::mem::take(&mut *leases.requested_shards.lock()), Instant::now());
    let repository = repository.get_or_try_init(|| open_repository(&setting.location)).await?;
    repository.check_mounted().await?;
    repository.check_ownership(node.get_cluster_id().await?).await?;
    let checks = futures::stream::iter(shards).map(|shard| async move {
        let generation = node.storage.get_shard_status(shard).generation;
        repository.check_generation(shard, generation).await?;
        let session = ArchiveSession { archive_id: setting.id, generation };
        leases.renewals.send_modify(|renewals| _ = renewals.insert(shard, (session, started_at)));
        Ok(())
    });
    checks.buffer_unordered(RENEWAL_CONCURRENCY).collect::<Vec<_>>().await.into_iter().collect()
}
