//! The continuous archive on a node: what waits for it, and the tasks that write it.
//!
//! The cluster map says where the archive is, and each shard's replicated record says how far it has got. Only the
//! record decides what is archived, so a leader with an outdated map never confirms too much.

mod deactivation;
mod lease;
mod led_shard;
mod setting;
mod supervisor;
mod writer;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use homestate_backup::{BackupError, Repository};
use homestate_consensus::ShardId;
use homestate_core::{Error, HouseholdId, Position, restore::ArchiveProgress};
use homestate_storage::ShardPhase;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};

pub(crate) use self::{
    lease::LEASE_DURATION,
    led_shard::NodeShard,
    setting::{ArchivePhase, ArchiveSetting, ClusterState},
    supervisor::{PING_TIMEOUT, supervise_archive},
};
use crate::{Node, NodeError, NodeResult};

/// Bounds the commit times of one household that wait for a segment. The last one is replaced beyond it.
const MAX_COMMIT_TIME_COUNT: usize = 64;

/// Heads of one log in increasing order, each with the cluster time of its commit.
type CommitTimes = Vec<(Position, u64)>;

#[derive(Default)]
pub(crate) struct Archive {
    /// Changes whenever a wait for the archive may have ended.
    progress: watch::Sender<()>,
    is_flush_requested: AtomicBool,
    flush_request: Notify,
    /// The archive has everything that this node had committed by this time. `None` while no writer runs.
    current_at: Mutex<Option<Instant>>,
    /// The led shards that a restore elsewhere has replaced.
    fenced_shard_count: AtomicU64,
    /// Each household's unarchived heads. `None` while no writer runs.
    commit_times: Mutex<Option<FxHashMap<HouseholdId, CommitTimes>>>,
    leases: lease::Leases,
    shard_locks: Mutex<FxHashMap<ShardId, Arc<tokio::sync::Mutex<()>>>>,
}

impl Archive {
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

    fn take_commit_times(&self, household: HouseholdId, head: Position) -> CommitTimes {
        let mut table = self.commit_times.lock();
        let Some(table) = table.as_mut() else { return Vec::new() };
        let mut times = table.remove(&household).unwrap_or_default();
        let later_times = times.split_off(times.partition_point(|(position, _)| *position <= head));
        table.extend((!later_times.is_empty()).then_some((household, later_times)));
        times
    }
}

impl Node {
    /// A shard that was added later, or that the archive's first backup missed, has archived nothing until its own.
    pub(crate) fn get_archive_progress(&self, household: HouseholdId) -> ArchiveProgress {
        let is_running = || self.get_archive_setting().is_some_and(|setting| setting.phase == ArchivePhase::Running);
        match self.storage.get_archive_progress(household) {
            ArchiveProgress::Disabled if is_running() => ArchiveProgress::Through(0),
            progress => progress,
        }
    }

    /// Resolves once the archive has `household` through `position` or through its deletion, or the shard has no
    /// archive. Only at the leader: it does not resolve when the leader changes.
    pub(crate) async fn wait_until_archived(&self, household: HouseholdId, position: Position) {
        let (mut progress, mut is_requested) = (self.archive.progress.subscribe(), false);
        while self.get_archive_progress(household).get_position() < position && !self.storage.is_deleted(household)
            || self.storage.is_deletion_unarchived(household)
        {
            // Every flush that starts from now on continues until it has the position.
            if !std::mem::replace(&mut is_requested, true) {
                self.archive.request_flush();
            }
            let _ = progress.changed().await;
        }
    }

    /// Records when the log reached `head`, so that an export as of a time is exact within a segment.
    pub(crate) fn record_commit_time(&self, household: HouseholdId, head: Position) {
        if let Some(table) = self.archive.commit_times.lock().as_mut() {
            let times = table.entry(household).or_default();
            if times.last().is_none_or(|(last_head, _)| *last_head < head) {
                times.truncate(MAX_COMMIT_TIME_COUNT - 1);
                times.extend(self.consensus.get_cluster_time_ms().map(|time_ms| (head, time_ms)));
            }
        }
    }

    /// Reports whether `shard` has a session that has written its manifest.
    fn is_shard_archived(&self, shard: ShardId) -> bool {
        let session = self.storage.get_shard_status(shard).session;
        session.is_some() && session == self.storage.get_established_session(shard)
    }

    /// Fails while `shard` is being restored.
    pub(crate) fn check_serving(&self, shard: ShardId) -> NodeResult<()> {
        match self.storage.get_shard_status(shard).phase {
            ShardPhase::Serving => Ok(()),
            _ => Err(NodeError::Unavailable(format!("shard {shard} is being restored"))),
        }
    }

    /// Returns the name, description and value of each of the archive's gauges.
    pub(crate) fn sample_archive_metrics(&self) -> [(&'static str, &'static str, u64); 5] {
        let led_shards: Vec<_> = self.consensus.watch_led_shards().borrow().keys().copied().collect();
        let statuses: Vec<_> = led_shards.iter().map(|shard| self.storage.get_shard_status(*shard)).collect();
        let restoring_count = statuses.iter().filter(|status| status.phase != ShardPhase::Serving).count() as u64;
        let unarchived_count = led_shards.iter().filter(|shard| !self.is_shard_archived(**shard)).count() as u64;
        let is_enabled = self.get_archive_setting().is_some_and(|setting| setting.phase != ArchivePhase::Stopped);
        let lag = self.archive.current_at.lock().map_or(Duration::ZERO, |time| time.elapsed());
        [
            ("archive_enabled", "1 from the first backup until the archive is stopped", is_enabled.into()),
            (
                "archive_lag_milliseconds",
                "The archive may lack what was committed this recently",
                lag.as_millis() as u64,
            ),
            (
                "archive_fenced_shards",
                "Led shards that were restored elsewhere",
                self.archive.fenced_shard_count.load(Relaxed),
            ),
            ("unarchived_shards", "Led shards that have no archive", unarchived_count),
            ("restoring_shards", "Led shards that serve nothing until their restore ends", restoring_count),
        ]
    }
}

pub(crate) async fn open_repository(location: &str) -> NodeResult<Repository> {
    let environment =
        std::env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let (location, environment) = (location.to_owned(), environment.collect::<Vec<_>>());
    let result = tokio::task::spawn_blocking(move || Repository::open(&location, environment)).await;
    Ok(result.map_err(NodeError::from_unavailable)??)
}

impl From<BackupError> for NodeError {
    fn from(error: BackupError) -> Self {
        use BackupError::*;
        match error {
            InvalidLocation { .. } => Self::from_invalid_input(error),
            NotFound(_) | UnknownHousehold(_) | TooEarly { .. } => Error::NotFound(error.to_string()).into(),
            Interrupted { .. } => Self::from_unavailable(error),
            ForeignCluster(_) | Fenced { .. } | MissingShard(_) => Self::Conflict(error.to_string()),
            _ => Self::from_storage(error),
        }
    }
}
