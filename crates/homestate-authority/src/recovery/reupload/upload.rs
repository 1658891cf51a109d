//! Stores the upload of a rewound device as private items, which take no effect yet.

use homestate_core::{
    DeviceId, Position, Result, Version,
    batch::Batch,
    encoding::decode_positions,
    item::LiveVersion,
    knowledge::VersionVector,
    membership,
    restore::RestoreId,
    sync::manifest::collect_knowledge,
    system::SystemKey,
    view::ItemView,
    wire::{ReuploadActor, resumption::PrefixHash},
};
use serde::{Deserialize, Serialize};

use super::{read_private, require_private, write_private};
use crate::overlay::Overlay;

/// Keeps an item far below the size limit of a batch.
pub(super) const MAX_ACTORS_PER_ITEM: usize = 10_000;

/// What is stored of one device's upload.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Progress {
    fork: Position,
    batch_count: u64,
    actor_item_count: usize,
    /// The last version of each actor in the batches.
    last_versions: VersionVector,
}

impl homestate_core::system::SystemValue for Progress {}

/// One session's upload.
#[derive(Debug)]
pub struct Upload {
    device: DeviceId,
    /// The last restore that the device has seen.
    pub(super) restore_id: RestoreId,
    actors: Vec<ReuploadActor>,
    /// Of the manifest that `actors` are from.
    manifest_hash: Option<PrefixHash>,
    progress: Progress,
    /// The versions of the progress item when this session last read or wrote it.
    progress_versions: Vec<Version>,
    has_stored_batch: bool,
    /// The device is not told which writes the log has. Its report may bring a policy or a removal, whose recheck needs the
    /// values that the log has only as superseded versions.
    pub includes_duplicates: bool,
}

fn build_key(device: DeviceId, name: impl std::fmt::Display) -> String {
    format!("{}{device}/{name}", SystemKey::Upload.get_prefix())
}

fn build_progress_key(device: DeviceId) -> String {
    build_key(device, "progress")
}

/// The item holds every version that the uploader had seen.
fn build_knowledge_key(device: DeviceId) -> String {
    build_key(device, "knowledge")
}

/// The item holds the hash of the manifest whose upload was finished last. It outlasts the upload.
fn build_finished_key(device: DeviceId) -> String {
    format!("{}{device}", SystemKey::FinishedUpload.get_prefix())
}

/// Reports whether the log has the whole upload of the manifest with `manifest_hash`. Its device is then still rewound
/// only because its catch-up has not ended.
pub fn is_upload_finished(overlay: &mut Overlay<'_>, device: DeviceId, manifest_hash: PrefixHash) -> Result<bool> {
    Ok(read_private(overlay, &build_finished_key(device))? == Some(manifest_hash))
}

fn build_batch_key(device: DeviceId, index: u64) -> String {
    build_key(device, format_args!("writes/{index}"))
}

fn build_actors_key(device: DeviceId, index: usize) -> String {
    build_key(device, format_args!("actors/{index}"))
}

/// Treats the writes of each device whose enrollment the uploader lacks as if they never had a position, unless the uploader
/// has seen the last restore. A replaced cluster that still runs accepts them, but it does not know their author's rights.
fn unposition_unknown_authors(
    overlay: &mut Overlay<'_>,
    restore_id: RestoreId,
    actors: &mut [ReuploadActor],
) -> Result<()> {
    let (state, seen) = (homestate_core::restore::get_state(overlay)?, collect_knowledge(actors));
    for record in membership::list_devices(overlay)? {
        // The uploader may have an earlier version of a record that has changed since the enrollment.
        let is_unseen_enrollment = |live: &LiveVersion| {
            !seen.contains(live.version)
                && (record.enrolled_at_ms > state.start_time_ms || record.enrolled_at_ms == live.timestamp_ms)
        };
        if restore_id < state.id
            && membership::get_device_item(overlay, record.device)?.versions.iter().all(is_unseen_enrollment)
        {
            actors
                .iter_mut()
                .filter(|entry| entry.device == record.device)
                .for_each(|entry| entry.positioned_sequence = 0);
        }
    }
    Ok(())
}

impl Upload {
    /// Resumes the device's stored upload, unless that came from a copy of its store which had seen
    /// more: the stored batches may then depend on writes that this session will not deliver.
    pub fn open(
        overlay: &mut Overlay<'_>,
        device: DeviceId,
        restore_id: RestoreId,
        fork: Position,
        mut actors: Vec<ReuploadActor>,
        manifest_hash: Option<PrefixHash>,
    ) -> Result<Self> {
        unposition_unknown_authors(overlay, restore_id, &mut actors)?;
        actors.iter().try_for_each(|entry| decode_positions(&entry.live_sequences).map(drop))?;
        super::report_merge::build_placeholders(actors.iter(), 0).map_or(Ok(()), |batch| batch.validate())?;
        let mut progress = Progress { fork, ..Progress::default() };
        if let Some(knowledge) = read_private(overlay, &build_knowledge_key(device))?
            && collect_knowledge(&actors).contains_all(&knowledge)
        {
            progress = require_private(overlay, &build_progress_key(device))?;
            progress.fork = progress.fork.min(fork);
        }
        let progress_versions = overlay.get_item(&build_progress_key(device))?.get_version_ids();
        let is_held = homestate_core::restore::get_state(overlay)?.is_held();
        let mut includes_duplicates = match is_held {
            true => super::later_rules::has_rule_after(overlay, fork)?,
            false => super::later_rules::may_have_forbidden_write(overlay, fork)?,
        };
        if is_held {
            for entry in actors.iter().filter(|entry| entry.device == DeviceId::CLOUD) {
                includes_duplicates |= entry.sequence > overlay.get_highest_sequence(entry.actor)?;
            }
        }
        let mut upload = Self {
            device,
            restore_id,
            actors,
            manifest_hash,
            progress,
            progress_versions,
            has_stored_batch: false,
            includes_duplicates,
        };
        upload.request_skipped_writes(overlay).map(|()| upload)
    }

    /// Sets [`Self::includes_duplicates`] if the device has a live write that the log only counts as seen.
    pub fn request_skipped_writes(&mut self, view: &mut dyn ItemView) -> Result<()> {
        self.includes_duplicates |= !super::skipped::list_live_writes(view, &self.actors)?.is_empty();
        Ok(())
    }

    pub fn get_last_versions(&self) -> &VersionVector {
        &self.progress.last_versions
    }

    /// Reports whether another session of the device has changed the stored upload.
    pub fn is_replaced(&self, overlay: &mut Overlay<'_>) -> Result<bool> {
        Ok(overlay.get_item(&build_progress_key(self.device))?.get_version_ids() != self.progress_versions)
    }

    /// Reports whether no other device has stored more batches.
    pub fn is_largest(&self, overlay: &mut Overlay<'_>) -> Result<bool> {
        for record in membership::list_devices(overlay)? {
            let other = read_private::<Progress>(overlay, &build_progress_key(record.device))?;
            if record.device != self.device && other.is_some_and(|other| other.batch_count > self.progress.batch_count)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn store_batch(&mut self, overlay: &mut Overlay<'_>, batch: &Batch) -> Result<()> {
        batch.validate()?;
        self.discard_unresumed_upload(overlay)?;
        if !std::mem::replace(&mut self.has_stored_batch, true) {
            write_private(overlay, &build_knowledge_key(self.device), &collect_knowledge(&self.actors))?;
        }
        write_private(overlay, &build_batch_key(self.device, self.progress.batch_count), batch)?;
        self.progress.batch_count += 1;
        self.progress.last_versions.extend(batch.versions.iter_last_versions());
        write_private(overlay, &build_progress_key(self.device), &self.progress)?;
        self.progress_versions = overlay.get_item(&build_progress_key(self.device))?.get_version_ids();
        Ok(())
    }

    /// Stores the actor table, and returns the fork and the number of batches.
    pub(super) fn finish(mut self, overlay: &mut Overlay<'_>) -> Result<(Position, u64)> {
        self.discard_unresumed_upload(overlay)?;
        for actors in self.actors.chunks(MAX_ACTORS_PER_ITEM) {
            write_private(overlay, &build_actors_key(self.device, self.progress.actor_item_count), &actors.to_vec())?;
            self.progress.actor_item_count += 1;
        }
        write_private(overlay, &build_progress_key(self.device), &self.progress)?;
        if let Some(manifest_hash) = self.manifest_hash {
            write_private(overlay, &build_finished_key(self.device), &manifest_hash)?;
        }
        Ok((self.progress.fork, self.progress.batch_count))
    }

    fn discard_unresumed_upload(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        if self.progress.batch_count == 0 { discard_upload(overlay, self.device) } else { Ok(()) }
    }
}

pub(super) fn read_batch(overlay: &mut Overlay<'_>, device: DeviceId, index: u64) -> Result<Batch> {
    require_private(overlay, &build_batch_key(device, index))
}

pub(super) fn find_batch(overlay: &mut Overlay<'_>, device: DeviceId, index: u64) -> Result<Option<Batch>> {
    read_private(overlay, &build_batch_key(device, index))
}

pub(super) fn delete_batch(overlay: &mut Overlay<'_>, device: DeviceId, index: u64) -> Result<()> {
    overlay.replace_authority_only_item(&build_batch_key(device, index), None)
}

/// Deletes the remaining batches while the round has room, and returns whether none is left.
pub(super) fn delete_batches(overlay: &mut Overlay<'_>, device: DeviceId, batch_count: u64) -> Result<bool> {
    for index in 0..batch_count {
        if overlay.has_capacity() {
            delete_batch(overlay, device, index)?;
        } else if !overlay.get_item(&build_batch_key(device, index))?.is_absent() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the actor table of a finished upload.
pub(super) fn read_actors(overlay: &mut Overlay<'_>, device: DeviceId) -> Result<Vec<ReuploadActor>> {
    let progress: Progress = require_private(overlay, &build_progress_key(device))?;
    let mut actors = Vec::new();
    for index in 0..progress.actor_item_count {
        actors.extend(require_private::<Vec<ReuploadActor>>(overlay, &build_actors_key(device, index))?);
    }
    Ok(actors)
}

pub(super) fn discard_upload(overlay: &mut Overlay<'_>, device: DeviceId) -> Result<()> {
    let Some(progress) = read_private::<Progress>(overlay, &build_progress_key(device))? else { return Ok(()) };
    let batch_keys = (0..progress.batch_count).map(|index| build_batch_key(device, index));
    let actor_keys = (0..progress.actor_item_count).map(|index| build_actors_key(device, index));
    let mut keys = batch_keys.chain(actor_keys).chain([build_knowledge_key(device), build_progress_key(device)]);
    keys.try_for_each(|key| overlay.replace_authority_only_item(&key, None))
}

pub fn discard_uploads(overlay: &mut Overlay<'_>, devices: &[DeviceId]) -> Result<()> {
    devices.iter().try_for_each(|device| discard_upload(overlay, *device))?;
    crate::recovery::discard_leaf_reports(overlay, |device| devices.contains(&device))
}
