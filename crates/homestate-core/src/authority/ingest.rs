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
}

impl WriterCheck<'_> {
    fn is_forbidden(&mut self, overlay: &mut Overlay<'_>, header: &WriteHeader<'_>) -> Result<bool> {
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
        Ok(violation.is_some())
    }
}

/// A write that may need a marker.
struct Candidate {
    version: Version,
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
    let mut writers = WriterCheck { policy, principals: FxHashMap::default() };
    let (mut system_keys, mut system_values, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
    batch.visit_writes(|entry, value| {
        let header = entry.header;
        if is_system_key(header.key) {
            system_keys.push(header.key.to_owned());
            system_values.push((header.version, Bytes::copy_from_slice(value)));
            return Ok(());
        }
        let is_unauthorized =
            rules.removed_devices.contains(&header.device) || writers.is_forbidden(overlay, &header)?;
        if is_unauthorized || (header.operation != Operation::Delete && header.read_position < rules.purge_horizon) {
            let (key, supersedes) = (header.key.to_owned(), header.supersedes.to_vec());
            let (version, operation) = (header.version, header.operation);
            candidates.push(Candidate { version, key, supersedes, operation, is_unauthorized });
        }
        Ok::<_, Error>(())
    })?;
    let batch_values = find_overwritten_values(&batch, &candidates)?;
    overlay.run_transaction(DeviceId::CLOUD, |overlay| add_markers(overlay, &candidates, &batch_values))?;
    overlay.append_batch(batch);
    overlay.system_values.extend(system_values);
    system_keys.sort_unstable();
    system_keys.dedup();
    Ok(system_keys)
}

/// Returns the authorized puts of `batch` that one of its unauthorized writes supersedes.
fn find_overwritten_values(batch: &Batch, candidates: &[Candidate]) -> Result<FxHashMap<Version, Bytes>> {
    let unauthorized = || candidates.iter().filter(|candidate| candidate.is_unauthorized);
    let mut versions: FxHashSet<_> = unauthorized().flat_map(|candidate| &candidate.supersedes).collect();
    unauthorized().for_each(|candidate| _ = versions.remove(&candidate.version));
    let mut values = FxHashMap::default();
    if !versions.is_empty() {
        batch.visit_writes(|entry, value| {
            if entry.header.operation == Operation::Put && versions.contains(&entry.header.version) {
                values.insert(entry.header.version, Bytes::copy_from_slice(value));
            }
            Ok::<_, Error>(())
        })?;
    }
    Ok(values)
}

fn add_markers(
    overlay: &mut Overlay<'_>,
    candidates: &[Candidate],
    batch_values: &FxHashMap<Version, Bytes>,
) -> Result<()> {
    let (mut settled_keys, mut kept_versions, mut markers) = (FxHashSet::default(), FxHashSet::default(), Vec::new());
    for Candidate { key, supersedes, operation, is_unauthorized, .. } in candidates {
        let is_settled = settled_keys.contains(&(key, is_unauthorized));
        if is_settled && !is_unauthorized {
            continue;
        }
        let mut superseded = overlay.find_superseded_values(key, supersedes)?;
        if *is_unauthorized {
            superseded.extend(supersedes.iter().filter_map(|id| Some((*id, batch_values.get(id)?.clone()))));
            // Every value that an unauthorized write supersedes stays beside it.
            let unkept = superseded.iter().filter(|(version, _)| kept_versions.insert(*version));
            markers.extend(unkept.map(|(_, value)| (key.clone(), Some(value.clone()))));
        }
        if superseded.is_empty() {
            if is_settled || *operation != Operation::Put {
                continue;
            }
            // The put may bring back an item whose tombstone was purged.
            markers.push((key.clone(), None));
        }
        settled_keys.insert((key, is_unauthorized));
    }
    markers.into_iter().try_for_each(|(key, value)| overlay.add_marker(key, value))
}
