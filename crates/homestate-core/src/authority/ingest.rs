//! Gives uploaded writes their positions.
//!
//! A saved write is never rejected. One that must not take effect silently gets a marker: a
//! concurrent write by the authority, placed just before it, so that the item is in conflict.

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::overlay::Overlay;
use crate::{
    DeviceId, Error, Position, Result, Version,
    batch::{Batch, Operation},
    sync::get_seen,
    system::is_system_key,
};

/// What decides whether a write needs a marker.
#[derive(Clone, Debug, Default)]
pub(super) struct MarkerRules {
    pub purge_horizon: Position,
    pub removed_devices: Vec<DeviceId>,
}

/// A write that may need a marker.
struct Candidate {
    key: String,
    supersedes: Vec<Version>,
    operation: Operation,
    is_from_removed_device: bool,
}

/// Appends the writes of `batch` that the log lacks, and returns the system keys among them.
pub(super) fn ingest_batch(overlay: &mut Overlay<'_>, rules: &MarkerRules, batch: Batch) -> Result<Vec<String>> {
    let seen = get_seen(overlay, &batch.versions.iter_last_versions().collect())?;
    if batch.versions.iter_last_versions().all(|version| seen.contains(version)) {
        return Ok(Vec::new());
    }
    let has_duplicates =
        batch.versions.get_actors().iter().any(|range| range.first_sequence <= seen.get_sequence(range.actor));
    let batch = if has_duplicates { batch.filter(|entry| !seen.contains(entry.header.version))? } else { Some(batch) };
    let Some(batch) = batch else { return Ok(Vec::new()) };

    let (mut system_keys, mut system_values, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
    batch.visit_writes(|entry, value| {
        let header = entry.header;
        let is_from_removed_device = rules.removed_devices.contains(&header.device);
        if is_system_key(header.key) {
            system_keys.push(header.key.to_owned());
            system_values.push((header.version, Bytes::copy_from_slice(value)));
        } else if is_from_removed_device
            || (header.operation != Operation::Delete && header.read_position < rules.purge_horizon)
        {
            let (key, supersedes) = (header.key.to_owned(), header.supersedes.to_vec());
            candidates.push(Candidate { key, supersedes, operation: header.operation, is_from_removed_device });
        }
        Ok::<_, Error>(())
    })?;
    overlay.run_transaction(DeviceId::CLOUD, |overlay| add_markers(overlay, &candidates))?;
    overlay.append_batch(batch);
    overlay.system_values.extend(system_values);
    system_keys.sort_unstable();
    system_keys.dedup();
    Ok(system_keys)
}

fn add_markers(overlay: &mut Overlay<'_>, candidates: &[Candidate]) -> Result<()> {
    let mut settled_keys = FxHashSet::default();
    let mut markers = Vec::new();
    for candidate in candidates {
        if settled_keys.contains(&candidate.key) {
            continue;
        }
        let marker_value = match overlay.find_superseded_value(&candidate.key, &candidate.supersedes)? {
            // The value that a removed device overwrote or deleted stays beside its write.
            Some(value) => candidate.is_from_removed_device.then_some(Some(value)),
            // The put may bring back an item whose tombstone was purged.
            None if candidate.operation == Operation::Put => Some(None),
            None => continue,
        };
        settled_keys.insert(&candidate.key);
        markers.extend(marker_value.map(|value| (candidate.key.clone(), value)));
    }
    markers.into_iter().try_for_each(|(key, value)| overlay.add_marker(key, value))
}
