//! Stops a cluster that a restore has replaced from a location other than its archive, where no fence reaches it.
//!
//! The restore leaves a marker there, and waits for [`super::LEASE_DURATION`]. Each node polls for it, and what waits for the
//! archive also waits for a recent poll. A location that fails or stays silent blocks nothing, because the cluster does
//! not depend on it. So the restore also stores the marker's id at the cluster's other locations.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use homestate_backup::Repository;
use homestate_consensus::ClusterChange;
use homestate_core::system::{self, SystemValue};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{OnceCell, watch},
    time::{Instant, sleep_until, timeout},
};

use super::{
    ArchivePhase, LeaseExpiry, REPLACEMENT_REMEDY, open_repository,
    poll_timer::{POLL_INTERVAL, PollTimer},
};
use crate::{Node, NodeError, NodeResult};

/// Followed by the id in a marker, or by the location of a marker whose content is unread.
const REPLACEMENT_RECORD_PREFIX: &str = "replacement/";
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// `stop-archive` is the remedy for a silent archive, so it must fit in one attempt of the client.
const DISMISSAL_READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ReplacementRecord {
    location: String,
    /// The operator has chosen to continue with this cluster.
    is_dismissed: bool,
}

impl SystemValue for ReplacementRecord {}

#[derive(Default)]
pub(super) struct Replacements {
    /// For each polled location, until when no restore from there can serve unnoticed.
    expiries: watch::Sender<BTreeMap<String, LeaseExpiry>>,
    /// By record key, the location of each marker that this node has read. The metadata group may have no leader.
    markers: Mutex<BTreeMap<String, String>>,
    /// The keys of the restore records that their own location has contradicted. It may be unreadable at the next check.
    invalid_keys: Mutex<BTreeSet<String>>,
}

fn format_record_key(suffix: impl std::fmt::Display) -> String {
    format!("{REPLACEMENT_RECORD_PREFIX}{suffix}")
}

/// Reports whether a record of the cluster map is that of a dismissed replacement.
pub(super) fn is_dismissal(key: &str, value: &[u8]) -> bool {
    decode_dismissed_location(key, value).is_some()
}

/// Returns the location of a record for which [`is_dismissal`] holds.
pub(crate) fn decode_dismissed_location(key: &str, value: &[u8]) -> Option<String> {
    key.strip_prefix(REPLACEMENT_RECORD_PREFIX)?;
    let record: ReplacementRecord = system::decode_value(value).ok()?;
    record.is_dismissed.then_some(record.location)
}

/// Returns the marker id of a record for which [`is_dismissal`] holds.
pub(crate) fn decode_dismissed_id(key: &str, value: &[u8]) -> Option<u64> {
    key.strip_prefix(REPLACEMENT_RECORD_PREFIX)?.parse().ok().filter(|_| is_dismissal(key, value))
}

impl Node {
    /// Returns the cluster's locations, without that of a running archive.
    pub(super) fn list_unfenced_locations(&self) -> Vec<String> {
        let Some(setting) = self.get_archive_setting() else { return Vec::new() };
        let mut locations = self.list_backup_locations();
        locations.retain(|location| *location != setting.location);
        locations.extend((setting.phase == ArchivePhase::Stopped).then_some(setting.location));
        locations
    }

    /// Returns the record key and the location of each replacement that the operator has not dismissed.
    pub(super) fn list_replacements(&self) -> BTreeMap<String, String> {
        let (mut found, map) = (self.archive.replacements.markers.lock().clone(), self.consensus.get_cluster_map());
        for key in map.records.keys().filter(|key| key.starts_with(REPLACEMENT_RECORD_PREFIX)) {
            let Some(ReplacementRecord { location, is_dismissed }) = self.get_setting(key) else { continue };
            _ = if is_dismissed { found.remove(key) } else { found.insert(key.clone(), location) };
        }
        found
    }

    /// Returns until when the cluster is known not to be replaced from [`Self::list_unfenced_locations`]. `None` is no limit.
    pub(super) fn get_replacement_expiry(&self) -> Option<LeaseExpiry> {
        self.get_archive_setting()?;
        let (locations, expired) =
            (self.list_unfenced_locations(), Some(LeaseExpiry::compute_from_now(Duration::ZERO)));
        let get_expiry = |location| self.archive.replacements.expiries.borrow().get(location).copied();
        let expiries = locations.iter().filter_map(|location| get_expiry(location).or(expired));
        let expiry = expiries.reduce(LeaseExpiry::select_earlier);
        // A poll stores its marker before its expiry.
        if self.list_replacements().is_empty() { expiry } else { expired }
    }

    pub(super) fn may_be_replaced(&self) -> bool {
        self.get_replacement_expiry().is_some_and(LeaseExpiry::has_passed)
    }

    /// Reports whether only the lack of a recent poll blocks the archive.
    pub(super) fn is_awaiting_poll(&self) -> bool {
        self.may_be_replaced() && self.list_replacements().is_empty()
    }

    /// Waits for a recent poll of each location, and fails if a restore has replaced the cluster.
    pub(crate) async fn check_cluster_not_replaced(&self) -> NodeResult<()> {
        self.wait_for_polls().await?;
        let Some((_, location)) = self.list_replacements().pop_first() else { return Ok(()) };
        Err(NodeError::Conflict(format!("a restore has replaced this cluster from {location}; {REPLACEMENT_REMEDY}")))
    }

    /// Waits for a recent poll of each location, or for a replacement.
    pub(super) async fn wait_for_polls(&self) -> NodeResult<()> {
        let mut polls = self.archive.replacements.expiries.subscribe();
        while self.is_awaiting_poll() {
            let build_timeout =
                |_| NodeError::from_unavailable("cannot confirm that no restore has replaced this cluster");
            let _ = timeout(CHECK_TIMEOUT, polls.changed()).await.map_err(build_timeout)?;
        }
        Ok(())
    }

    /// Fences the cluster if `repository` records a restore from another location, which may be unreadable or unlisted.
    /// If this cluster reads that location, the marker there can invalidate the record.
    pub(crate) async fn record_replacement_from(&self, repository: &Repository) -> NodeResult<()> {
        let Some((record_key, location)) = self.read_restore_record(repository).await? else { return Ok(()) };
        let Replacements { markers, invalid_keys, .. } = &self.archive.replacements;
        if invalid_keys.lock().contains(&record_key) || self.get_setting::<ReplacementRecord>(&record_key).is_some() {
            return Ok(());
        }
        let key = match timeout(CHECK_TIMEOUT, self.resolve_record_key(&record_key, &location)).await {
            Ok(Ok(key)) => key,
            _ => Some(record_key.clone()),
        };
        markers.lock().extend(key.clone().map(|key| (key, location.clone())));
        if key.as_ref() != Some(&record_key) {
            invalid_keys.lock().insert(record_key);
        }
        if let Some(key) = key {
            try_insert_record(self, key, &location, false).await;
        }
        Ok(())
    }

    /// Returns the record key and the location of the restore that, according to `repository`, has replaced this cluster.
    async fn read_restore_record(&self, repository: &Repository) -> NodeResult<Option<(String, String)>> {
        let record = repository.read_restore_location(self.get_cluster_id().await?).await?;
        Ok(record.and_then(|record| Some((format_record_key(record.replacement_id?), record.location))))
    }

    /// Returns the key of the marker at `location`, which is that of the restore's last attempt, or else `record_key`.
    /// `None` if this cluster owns `location` without a marker: a restore writes that first, so it was from a copy.
    async fn resolve_record_key(&self, record_key: &str, location: &str) -> NodeResult<Option<String>> {
        let (repository, cluster) = (open_repository(location).await?, self.get_cluster_id().await?);
        // An empty mount point has no marker either, so the owner is read before and after the marker.
        let was_owner = repository.read_owner().await?.1 == Some(cluster);
        Ok(match repository.read_replacement(cluster, || ()).await? {
            Some(id) => Some(format_record_key(id)),
            None if was_owner && repository.read_owner().await?.1 == Some(cluster) => None,
            None => Some(record_key.to_owned()),
        })
    }

    /// Lets the cluster continue after every restore that has replaced it so far.
    pub(crate) async fn dismiss_replacements(&self) -> NodeResult<()> {
        let mut replacements = BTreeMap::new();
        // The nodes poll the archive's location once the archive has left it.
        if let Some(location) = self.get_archive_setting().map(|setting| setting.location) {
            let repository = &OnceCell::new();
            let read_record = async {
                self.read_restore_record(repository.get_or_try_init(|| open_repository(&location)).await?).await
            };
            let (marker, record) = tokio::join!(
                timeout(DISMISSAL_READ_TIMEOUT, self.read_marker(&location, repository, || ())),
                timeout(DISMISSAL_READ_TIMEOUT, read_record)
            );
            if let Ok(Ok(record)) = record {
                replacements.extend(record);
            }
            if let Ok(Ok(Some(key))) = marker {
                replacements.insert(key, location);
            }
        }
        replacements.extend(self.list_replacements());
        for (key, location) in replacements {
            self.set_setting(&key, &ReplacementRecord { location, is_dismissed: true }).await?;
        }
        Ok(())
    }

    /// Returns the record key for this cluster's marker at `location`, if that has one.
    async fn read_marker(
        &self,
        location: &str,
        repository: &OnceCell<Repository>,
        on_found: impl FnOnce(),
    ) -> NodeResult<Option<String>> {
        let repository = repository.get_or_try_init(|| open_repository(location)).await?;
        Ok(repository.read_replacement(self.get_cluster_id().await?, on_found).await?.map(format_record_key))
    }

    /// Reports whether the cluster map has a replacement from `location`, which may be dismissed.
    fn has_replacement_record(&self, location: &str) -> bool {
        let map = self.consensus.get_cluster_map();
        let keys = map.records.keys().filter(|key| key.starts_with(REPLACEMENT_RECORD_PREFIX));
        keys.filter_map(|key| self.get_setting::<ReplacementRecord>(key)).any(|record| record.location == location)
    }
}

/// `was_archive` is as in [`PollTimer::new`].
pub(super) async fn poll_replacement_marker(node: Arc<Node>, location: String, was_archive: bool) {
    let (replacements, repository) = (&node.archive.replacements, OnceCell::new());
    let (mut timer, unread_key) = (PollTimer::new(was_archive), format_record_key(&location));
    let publish_expiry = |expiry| {
        replacements.expiries.send_modify(|expiries| _ = expiries.insert(location.clone(), expiry));
        node.archive.progress.send_replace(());
    };
    // The marker's existence fences the node, however long the read of its content takes.
    let insert_unread_marker = || {
        if !node.has_replacement_record(&location) {
            replacements.markers.lock().insert(unread_key.clone(), location.clone());
        }
    };
    loop {
        let next_poll_at = Instant::now() + POLL_INTERVAL;
        let read = node.read_marker(&location, &repository, insert_unread_marker);
        let (result, expiry) = timer.run_poll(read, publish_expiry).await;
        let key = {
            let mut markers = replacements.markers.lock();
            let is_unread = markers.remove(&unread_key).is_some() && !node.has_replacement_record(&location);
            let key = result.unwrap_or_else(|_| is_unread.then(|| unread_key.clone()));
            markers.extend(key.clone().map(|key| (key, location.clone())));
            key
        };
        if let Some(key) = key {
            if !node.get_setting::<ReplacementRecord>(&key).is_some_and(|record| record.is_dismissed) {
                try_insert_record(&node, key, &location, false).await;
            } else if !node.has_replacement_record(&location) {
                // The dismissal has the restore's name for the location, which differs from the cluster's.
                try_insert_record(&node, unread_key.clone(), &location, true).await;
            }
        }
        publish_expiry(expiry);
        sleep_until(next_poll_at).await;
    }
}

/// After a failure, the next read of the marker repeats it.
async fn try_insert_record(node: &Node, key: String, location: &str, is_dismissed: bool) {
    if node.consensus.get_cluster_map().records.contains_key(&key) {
        return;
    }
    let insertion = async {
        let value = system::encode_value(&ReplacementRecord { location: location.to_owned(), is_dismissed })?.into();
        node.change_cluster(ClusterChange::InsertRecord { key, value }).await
    };
    if matches!(timeout(CHECK_TIMEOUT, insertion).await, Ok(Ok(()))) && !is_dismissed {
        tracing::error!(location, "recorded that a restore has replaced this cluster; its webhooks and grants wait");
    }
}
