//! Gives uploaded writes their positions.
//!
//! A saved write is never rejected. One that must not take effect silently gets a marker: a
//! concurrent write by the authority, placed just before it, so that the item is in conflict.

use std::{cell::OnceCell, collections::hash_map::Entry};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};

use super::overlay::Overlay;
use crate::{
    DeviceId, Error, Position, Principal, Result, Version,
    batch::{Batch, Operation, WriteHeader},
    contract::{self, Policy},
    membership,
    sync::get_seen,
    system::is_system_key,
};

/// What decides whether a write needs a marker.
#[derive(Clone, Debug, Default)]
pub(super) struct MarkerRules {
    pub purge_horizon: Position,
    pub removed_devices: Vec<DeviceId>,
    /// Loaded by the first upload, and cleared when the policy changes.
    pub policy: OnceCell<Policy>,
}

/// Checks the writes of one batch against the policy's `writers`, of which their device may have had an older copy.
struct WriterCheck<'a> {
    policy: &'a Policy,
    /// Loaded by the first restricted key. `None` for the cloud, and for a device that a restored cloud does not list yet.
    principals: FxHashMap<DeviceId, Option<Principal>>,
    /// The allowed puts of restricted keys, which a later write of the batch may supersede.
    allowed_values: FxHashMap<Version, Bytes>,
}

impl WriterCheck<'_> {
    fn is_forbidden(&mut self, overlay: &mut Overlay<'_>, header: &WriteHeader<'_>, value: &[u8]) -> Result<bool> {
        if !self.policy.is_restricted(header.key) {
            return Ok(false);
        }
        if let Entry::Vacant(entry) = self.principals.entry(header.device) {
            entry.insert(membership::get_device(overlay, header.device)?.map(|record| record.get_principal()));
        }
        let is_delete = header.operation == Operation::Delete;
        let principal = self.principals[&header.device].as_ref();
        let violation =
            principal.and_then(|principal| self.policy.find_write_violation(principal, header.key, is_delete));
        if violation.is_none() && header.operation == Operation::Put {
            self.allowed_values.insert(header.version, Bytes::copy_from_slice(value));
        }
        Ok(violation.is_some())
    }
}

/// A write that may need a marker.
struct Candidate {
    key: String,
    supersedes: Vec<Version>,
    operation: Operation,
    /// Its device was removed, or the policy does not let it write the key.
    is_unauthorized: bool,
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

    let policy = match rules.policy.get() {
        Some(policy) => policy,
        None => contract::get_policy(overlay).map(|policy| rules.policy.get_or_init(|| policy))?,
    };
    let mut writers = WriterCheck { policy, principals: FxHashMap::default(), allowed_values: FxHashMap::default() };
    let (mut system_keys, mut system_values, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
    batch.visit_writes(|entry, value| {
        let header = entry.header;
        if is_system_key(header.key) {
            system_keys.push(header.key.to_owned());
            system_values.push((header.version, Bytes::copy_from_slice(value)));
            return Ok(());
        }
        let is_unauthorized =
            rules.removed_devices.contains(&header.device) || writers.is_forbidden(overlay, &header, value)?;
        if is_unauthorized || (header.operation != Operation::Delete && header.read_position < rules.purge_horizon) {
            let (key, supersedes) = (header.key.to_owned(), header.supersedes.to_vec());
            candidates.push(Candidate { key, supersedes, operation: header.operation, is_unauthorized });
        }
        Ok::<_, Error>(())
    })?;
    overlay.run_transaction(DeviceId::CLOUD, |overlay| add_markers(overlay, &candidates, &writers.allowed_values))?;
    overlay.append_batch(batch);
    overlay.system_values.extend(system_values);
    system_keys.sort_unstable();
    system_keys.dedup();
    Ok(system_keys)
}

fn add_markers(
    overlay: &mut Overlay<'_>,
    candidates: &[Candidate],
    batch_values: &FxHashMap<Version, Bytes>,
) -> Result<()> {
    let mut settled_keys = FxHashSet::default();
    let mut markers = Vec::new();
    for candidate in candidates {
        if settled_keys.contains(&(&candidate.key, candidate.is_unauthorized)) {
            continue;
        }
        let mut superseded_value = overlay.find_superseded_value(&candidate.key, &candidate.supersedes)?;
        if candidate.is_unauthorized && superseded_value.is_none() {
            superseded_value = candidate.supersedes.iter().find_map(|version| batch_values.get(version)).cloned();
        }
        let marker_value = match superseded_value {
            // The value that an unauthorized write supersedes stays beside it.
            Some(value) => candidate.is_unauthorized.then_some(Some(value)),
            // The put may bring back an item whose tombstone was purged.
            None if candidate.operation == Operation::Put => Some(None),
            None => continue,
        };
        settled_keys.insert((&candidate.key, candidate.is_unauthorized));
        markers.extend(marker_value.map(|value| (candidate.key.clone(), value)));
    }
    markers.into_iter().try_for_each(|(key, value)| overlay.add_marker(key, value))
}
