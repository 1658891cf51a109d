//! The continuous archive on a node: what waits for it, and the tasks that write it.
//!
//! The cluster map says where the archive is, and each shard's replicated record says how far it has got. Only the
//! record decides what is archived, so a leader with an outdated map never confirms too much.

mod answers;
mod awaited_restore;
mod cluster_state;
mod commit_times;
mod deactivation;
mod host;
mod lease;
mod led_shard;
mod lineage;
mod location;
mod predecessor;
mod reachability;
mod setting;
mod setting_versions;
mod stop_marks;
mod supervisor;
mod writer;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use homestate_backup::BackupError;
use homestate_consensus::ShardId;
use homestate_core::{Error, HouseholdId, Position, restore::ArchiveProgress};
use homestate_storage::ShardPhase;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};

pub(crate) use homestate_backup::{ArchivePhase, ArchiveSetting};

use self::setting::get_archive_phase;
pub(crate) use self::{
    answers::wait_for_archived_head,
    awaited_restore::{
        announce_restore, cancel_awaited_restore, check_route_open, clear_awaited_restore, get_restore_marker_path,
    },
    cluster_state::{
        ClusterState, SettingsSource, check_backup_residency, check_no_retired_credential, encode_cluster_state,
        inherit_settings, read_stored_state, recover_settings, write_archive_summary,
    },
    host::{NodeArchive, confirm_register},
    lease::{LEASE_DURATION, LeaseExpiry},
    led_shard::NodeShard,
    lineage::{
        abandon_effects, complete_lineage, decode_lineage_id, get_first_lineage_id, has_lineage_record,
        insert_lineage_record, join_lineage, record_unswept_shards, record_webhook_secrets,
    },
    location::{is_same_location, open_repository, open_responsive_repository, watch_location},
    predecessor::succeed_cluster,
    reachability::report_reachability,
    setting::{
        get_cluster_archive, get_cluster_id, get_running_archive, has_sealed_directory, may_lack_enrollments,
        read_archive_setting, record_lost_enrollments, recover_cluster_id, set_sealed_directory, try_confirm_map,
    },
    supervisor::{PING_TIMEOUT, end_outdated_session, supervise_archive},
};
use crate::{Node, NodeError, NodeResult};

/// Bounds the delay of a segment by one shard. A leader without a quorum steps down sooner.
const LEADERSHIP_CHECK_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Archive {
    /// Changes whenever a wait for the archive may have ended.
    progress: watch::Sender<()>,
    is_flush_requested: AtomicBool,
    flush_request: Notify,
    /// Without an archive, the supervisor ends such a wait by discarding the log.
    deletion_wait: Notify,
    /// The archive has everything that this node had committed by this time. `None` while no writer runs.
    current_at: Mutex<Option<Instant>>,
    /// The led shards that a restore elsewhere has replaced.
    fenced_shards: Mutex<Vec<ShardId>>,
    /// Each household's unarchived heads. `None` while no writer runs.
    commit_times: Mutex<Option<FxHashMap<HouseholdId, commit_times::CommitTimes>>>,
    leases: lease::Leases,
    /// Whether the data directory has the marker of an awaited restore.
    restore_marker: OnceLock<AtomicBool>,
    /// The start of the writer's first flush since its last successful one.
    flush_started_at: Mutex<Option<Instant>>,
    shard_locks: Mutex<FxHashMap<ShardId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Archive {
    pub fn watch_progress(&self) -> watch::Receiver<()> {
        self.progress.subscribe()
    }

    fn request_flush(&self) {
        if !self.is_flush_requested.swap(true, Relaxed) {
            self.flush_request.notify_one();
        }
    }

    fn record_current_time(&self, time: Option<Instant>) {
        if let (Some(current_at), Some(time)) = (self.current_at.lock().as_mut(), time) {
            *current_at = time;
        }
    }
}

impl Node {
    /// A shard that was added later, or that the archive's first backup missed, has archived nothing until its own.
    pub(crate) fn get_archive_progress(&self, household: HouseholdId) -> ArchiveProgress {
        self.get_progress_in_phase(household, || get_archive_phase(self))
    }

    fn get_progress_in_phase(
        &self,
        household: HouseholdId,
        get_phase: impl Fn() -> Option<ArchivePhase>,
    ) -> ArchiveProgress {
        match self.storage.get_archive_progress(household) {
            ArchiveProgress::Disabled if get_phase().is_some_and(ArchivePhase::blocks_unarchived_shards) => {
                ArchiveProgress::Through(0)
            }
            progress => progress,
        }
    }

    /// Returns a function that gives the position through which no restore can lose a household's log.
    pub(crate) fn build_confirmation_lookup(&self) -> impl Fn(HouseholdId) -> Position {
        let phase = get_archive_phase(self);
        move |household| match phase.is_none_or(ArchivePhase::allows_confirmation) {
            true => self.get_progress_in_phase(household, || phase).get_position(),
            false => 0,
        }
    }

    /// Resolves once the archive has `household` through `position` or through its deletion, or the shard has no
    /// archive. Only at the leader: it does not resolve when the leader changes.
    pub(crate) async fn wait_until_archived(&self, household: HouseholdId, position: Position) {
        let (mut progress, mut is_requested) = (self.archive.progress.subscribe(), false);
        while self.get_archive_progress(household).get_position() < position && !self.storage.is_deleted(household)
            || self.storage.is_deletion_unarchived(household)
            || !get_archive_phase(self).is_none_or(ArchivePhase::allows_confirmation)
        {
            // Every flush that starts from now on continues until it has the position.
            if !std::mem::replace(&mut is_requested, true) {
                self.archive.request_flush();
                self.archive.deletion_wait.notify_one();
            }
            let _ = progress.changed().await;
        }
    }

    /// Fails while `shard` is being restored, or awaits the restore of the cluster.
    pub(crate) fn check_serving(&self, shard: ShardId) -> NodeResult<()> {
        let status = self.storage.get_shard_status(shard);
        match status.phase {
            ShardPhase::Serving if status.generation.0 > 0 => self.check_restored_shard_open(),
            ShardPhase::Serving if status.session.is_some() => Ok(()),
            ShardPhase::Serving => self.check_unrestored_shard_open(),
            _ => Err(NodeError::Unavailable(format!("shard {shard} is being restored"))),
        }
    }

    /// Returns the name, description and value of each of the archive's gauges.
    pub(crate) fn sample_archive_metrics(&self) -> [(&'static str, &'static str, u64); 5] {
        let led_shards: Vec<_> = self.consensus.watch_led_shards().borrow().keys().copied().collect();
        let restoring_count = led_shards.iter().filter(|shard| self.check_serving(**shard).is_err()).count() as u64;
        // New households are refused until the restore's last step.
        let restoring_count = restoring_count.max(self.check_restore_complete().is_err().into());
        let unarchived_count = led_shards.iter().filter(|shard| !is_shard_archived(self, **shard)).count() as u64;
        let is_replaced = get_archive_phase(self) == Some(ArchivePhase::Replaced);
        let fenced_count = if is_replaced { led_shards.len() } else { self.archive.fenced_shards.lock().len() };
        let is_enabled = self.has_active_archive();
        let lag = self.archive.current_at.lock().map_or(Duration::ZERO, |time| time.elapsed());
        [
            ("archive_enabled", "1 from the first backup until the archive is stopped", is_enabled.into()),
            (
                "archive_lag_milliseconds",
                "The archive may lack what was committed this recently",
                lag.as_millis() as u64,
            ),
            ("archive_fenced_shards", "Led shards that were restored elsewhere", fenced_count as u64),
            ("unarchived_shards", "Led shards that have no archive", unarchived_count),
            (
                "restoring_shards",
                "Led shards that await their restore; at least 1 until the cluster's is complete",
                restoring_count,
            ),
        ]
    }
}

/// Returns the shards in `terms` whose quorum does not confirm that this node still leads them in that term.
async fn list_unconfirmed_shards(node: &Node, terms: BTreeMap<ShardId, u64>) -> Vec<ShardId> {
    let checks = terms.into_iter().map(|(shard, term)| async move {
        let result = timeout(LEADERSHIP_CHECK_TIMEOUT, node.consensus.read_barrier(shard, term)).await;
        (!matches!(result, Ok(Ok(())))).then_some(shard)
    });
    futures::future::join_all(checks).await.into_iter().flatten().collect()
}

/// Reports whether `shard` has a session that has written its manifest.
fn is_shard_archived(node: &Node, shard: ShardId) -> bool {
    let session = node.storage.get_shard_status(shard).session;
    session.is_some() && session == node.storage.get_established_session(shard)
}

impl From<BackupError> for NodeError {
    fn from(error: BackupError) -> Self {
        use BackupError::*;
        match error {
            InvalidLocation { .. } => Self::from_invalid_input(error),
            NotFound(_) | UnknownHousehold(_) | TooEarly { .. } => Error::NotFound(error.to_string()).into(),
            Register(refusal) => refusal.into(),
            Interrupted { .. } => Self::from_unavailable(error),
            _ if error.is_cancelled() => Self::from_unavailable("the node is shutting down"),
            NoSpace { .. } => Error::QuotaExceeded(error.to_string()).into(),
            ForeignCluster(_)
            | Fenced { .. }
            | MissingShard(_)
            | InexactTime { .. }
            | UnknownErasures(_)
            | RecreatedHousehold(_) => Self::Conflict(error.to_string()),
            _ => Self::from_storage(error),
        }
    }
}
