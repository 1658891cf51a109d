//! Selects the markers of an uploaded batch.
//!
//! A marker of an unauthorized write copies a value that the write supersedes, so a batch of a few deletes may need more
//! markers than one round holds. The batch then waits while earlier rounds commit them. Until it follows, such an item
//! has its value twice, and no reader sees the write without its markers. The log itself shows which values are
//! copied, so another session or leader continues.

use bytes::Bytes;
use homestate_core::{
    DeviceId, Error, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    restore::RuleMarkers,
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{marker_origins::record_origins, overlay::Overlay, quota_enforcer::count_write_bytes};

/// The versions that have a marker for the batch that is waiting. It only spares later rounds their lookups.
pub(super) type CopiedVersions = FxHashSet<Version>;

/// A write that may need a marker.
pub(super) struct Candidate {
    pub version: Version,
    pub key: String,
    pub supersedes: Vec<Version>,
    pub operation: Operation,
    /// Its device was removed, or the policy does not let it write the key.
    pub is_unauthorized: bool,
    pub is_removed: bool,
    /// It may be concurrent with a purged delete.
    pub may_hide_delete: bool,
    /// The index in the batch of the first write of its transaction.
    pub transaction_index: usize,
}

/// A marker that precedes the transaction at `index` of a batch, or is its last write.
struct ConflictSibling<'a> {
    index: usize,
    /// The transaction also has the value that the marker copies, as after a relay has merged several.
    ends_transaction: bool,
    key: &'a str,
    value: Option<Bytes>,
    /// The write that the marker copies, or `None` for a delete.
    origin: Option<Version>,
}

/// Appends `batch` with the markers of its `candidates`. Returns `false` if the round has room only for markers.
pub(super) fn append_with_markers(
    overlay: &mut Overlay<'_>,
    batch: Batch,
    candidates: &[Candidate],
    copied_versions: &mut CopiedVersions,
) -> Result<bool> {
    // The items are read first, because a read costs more with each write of the round.
    let mut reused_markers = Vec::new();
    let (mut markers, is_complete) =
        copy_logged_values(overlay, &batch, candidates, copied_versions, &mut reused_markers)?;
    if is_complete {
        let batch_values = find_overwritten_values(&batch, candidates)?;
        markers.extend(select_markers(overlay, candidates, &batch_values, std::mem::take(copied_versions))?);
        markers.sort_by_key(|marker| (marker.index, marker.ends_transaction));
    }
    let purged_keys: FxHashSet<_> = candidates
        .iter()
        .filter(|candidate| candidate.may_hide_delete)
        .map(|candidate| candidate.key.as_str())
        .collect();
    let versions = markers.iter().zip(insert_markers(overlay, is_complete.then_some(batch), &markers)?);
    let rule_markers = versions.filter(|(marker, _)| marker.value.is_some() || !purged_keys.contains(marker.key));
    let rule_markers = Vec::from_iter(rule_markers);
    record_rule_markers(overlay, &Vec::from_iter(rule_markers.iter().map(|(_, version)| *version)))?;
    // No device flags a removed one's writes itself, and those would displace the others.
    let forbidden = candidates.iter().filter(|candidate| candidate.is_unauthorized && !candidate.is_removed);
    let forbidden_keys: FxHashSet<_> = forbidden.map(|candidate| candidate.key.as_str()).collect();
    let recorded = rule_markers.iter().filter(|(marker, _)| forbidden_keys.contains(marker.key));
    let flagged_puts = group_flagged_puts(candidates);
    let origins = Vec::from_iter(recorded.filter_map(|(marker, version)| {
        let origins = marker.origin.map(|origin| vec![origin]).or_else(|| flagged_puts.get(marker.key).cloned())?;
        Some((*version, origins))
    }));
    record_origins(overlay, &origins, &reused_markers)?;
    Ok(is_complete)
}

/// Returns by key the unauthorized puts that no unauthorized candidate supersedes. One delete marker flags all of a key.
fn group_flagged_puts(candidates: &[Candidate]) -> FxHashMap<&str, Vec<Version>> {
    let unauthorized = || candidates.iter().filter(|candidate| candidate.is_unauthorized);
    let superseded: FxHashSet<_> = unauthorized().flat_map(|candidate| &candidate.supersedes).collect();
    let mut puts = FxHashMap::<_, Vec<_>>::default();
    for put in unauthorized().filter(|write| write.operation == Operation::Put && !superseded.contains(&write.version))
    {
        puts.entry(put.key.as_str()).or_default().push(put.version);
    }
    puts
}

/// See [`RuleMarkers::record_markers`].
pub(super) fn record_rule_markers(overlay: &mut Overlay<'_>, versions: &[Version]) -> Result<()> {
    overlay.run_transaction(DeviceId::CLOUD, |overlay| RuleMarkers::record_markers(overlay, versions))
}

/// Appends the sorted `markers` and `batch`, and returns the version of each marker.
fn insert_markers(
    overlay: &mut Overlay<'_>,
    batch: Option<Batch>,
    markers: &[ConflictSibling<'_>],
) -> Result<Vec<Version>> {
    let add_marker = |overlay: &mut Overlay<'_>, marker: &ConflictSibling<'_>| {
        overlay
            .run_transaction(DeviceId::CLOUD, |overlay| overlay.add_marker(marker.key.to_owned(), marker.value.clone()))
    };
    let has_inner_marker = markers.iter().any(|marker| marker.index > 0 || marker.ends_transaction);
    let Some(batch) = batch.as_ref().filter(|_| has_inner_marker) else {
        let versions = markers.iter().map(|marker| add_marker(overlay, marker)).collect::<Result<_>>()?;
        batch.into_iter().for_each(|batch| overlay.append_batch(batch));
        return Ok(versions);
    };
    let (mut markers, mut builder, mut versions) = (markers.iter().peekable(), BatchBuilder::default(), Vec::new());
    batch.visit_writes(|entry, value| {
        while let Some(marker) = markers.next_if(|marker| marker.index == entry.index && !marker.ends_transaction) {
            if !builder.is_empty() {
                overlay.append_batch(std::mem::take(&mut builder).finish_for_transfer());
            }
            versions.push(add_marker(overlay, marker)?);
        }
        builder.push(&WriteHeader { ends_transaction: false, ..entry.header }, value);
        if entry.header.ends_transaction {
            while let Some(ConflictSibling { key, value, .. }) = markers.next_if(|marker| marker.index <= entry.index) {
                versions.push(overlay.add_marker_to_batch(&mut builder, key, value.as_deref().unwrap_or_default())?);
            }
            builder.end_transaction();
        }
        Ok::<_, Error>(())
    })?;
    overlay.append_batch(builder.finish_for_transfer());
    Ok(versions)
}

/// Returns a marker for each value of the log that an unauthorized write supersedes, as far as the round has room, and
/// whether all then have one. `reused_markers` gets each earlier marker that has such a value, with that write.
fn copy_logged_values<'a>(
    overlay: &mut Overlay<'_>,
    batch: &Batch,
    candidates: &'a [Candidate],
    copied_versions: &mut CopiedVersions,
    reused_markers: &mut Vec<(Version, Version)>,
) -> Result<(Vec<ConflictSibling<'a>>, bool)> {
    let (mut markers, mut free_bytes) = (Vec::new(), overlay.count_free_bytes());
    let mut unauthorized = candidates.iter().filter(|candidate| candidate.is_unauthorized).peekable();
    if unauthorized.peek().is_none() {
        return Ok((markers, true));
    }
    let batch_supersedes: FxHashSet<_> = batch.iter_entries().flat_map(|entry| entry.header.supersedes).collect();
    for Candidate { key, supersedes, .. } in unauthorized {
        if supersedes.iter().all(|version| copied_versions.contains(version)) {
            continue;
        }
        let versions = overlay.get_versions(key)?.versions;
        let mut logged_markers = Vec::new();
        for live in &versions {
            // The service's own write is no copy, because its next put supersedes it.
            if live.device == DeviceId::CLOUD
                && !batch_supersedes.contains(&live.version)
                && !overlay.is_requested_write(live.version, live.device, live.position)?
            {
                logged_markers.push(live);
            }
        }
        for original in versions.iter().filter(|live| supersedes.contains(&live.version)) {
            if copied_versions.contains(&original.version) {
                continue;
            }
            let Some(value) = overlay.load_value(key, original)? else { continue };
            let later_markers = logged_markers.iter().copied().filter(|live| live.position > original.position);
            if let Some(marker) = overlay.find_equal_value(key, later_markers, &value)? {
                reused_markers.push((marker, original.version));
            } else {
                if free_bytes == 0 {
                    return Ok((markers, false));
                }
                free_bytes = free_bytes.saturating_sub(count_write_bytes(key, value.len()));
                markers.push(ConflictSibling {
                    index: 0,
                    ends_transaction: false,
                    key,
                    value: Some(value),
                    origin: Some(original.version),
                });
            }
            copied_versions.insert(original.version);
        }
    }
    Ok((markers, true))
}

/// Returns the authorized puts of `batch` that one of its unauthorized writes supersedes, each with its index.
fn find_overwritten_values(batch: &Batch, candidates: &[Candidate]) -> Result<FxHashMap<Version, (usize, Bytes)>> {
    let unauthorized = || candidates.iter().filter(|candidate| candidate.is_unauthorized);
    let mut versions: FxHashSet<_> = unauthorized().flat_map(|candidate| &candidate.supersedes).collect();
    unauthorized().for_each(|candidate| _ = versions.remove(&candidate.version));
    let mut values = FxHashMap::default();
    if !versions.is_empty() {
        batch.visit_writes(|entry, value| {
            if entry.header.operation == Operation::Put && versions.contains(&entry.header.version) {
                values.insert(entry.header.version, (entry.index, Bytes::copy_from_slice(value)));
            }
            Ok::<_, Error>(())
        })?;
    }
    Ok(values)
}

/// Returns the markers that copy `batch_values` or have no value. Together they are about as large as the batch at most.
fn select_markers<'a>(
    overlay: &mut Overlay<'_>,
    candidates: &'a [Candidate],
    batch_values: &FxHashMap<Version, (usize, Bytes)>,
    mut copied_versions: CopiedVersions,
) -> Result<Vec<ConflictSibling<'a>>> {
    let (mut settled_keys, mut markers) = (FxHashSet::default(), Vec::new());
    let unauthorized = candidates.iter().filter(|candidate| candidate.is_unauthorized);
    let unauthorized_versions: FxHashSet<_> = unauthorized.map(|candidate| candidate.version).collect();
    let mut deleted_keys = FxHashSet::default();
    for Candidate { key, supersedes, operation, is_unauthorized, transaction_index, .. } in candidates {
        // Every value that an unauthorized write supersedes stays beside it.
        for version in supersedes.iter().filter(|_| *is_unauthorized) {
            if let Some((value_index, value)) = batch_values.get(version).filter(|_| copied_versions.insert(*version)) {
                // At the start of the batch, the copy would be visible before the dependencies of its original.
                let ends_transaction = value_index >= transaction_index;
                markers.push(ConflictSibling {
                    index: *transaction_index,
                    ends_transaction,
                    key,
                    value: Some(value.clone()),
                    origin: Some(*version),
                });
            }
        }
        // An authorized delete may have followed the key's earlier unauthorized write.
        let may_hide_new_delete = *is_unauthorized
            && !deleted_keys.contains(key)
            && supersedes.iter().any(|version| !unauthorized_versions.contains(version));
        if settled_keys.contains(&(key, is_unauthorized)) && !may_hide_new_delete {
            continue;
        }
        let supersedes_value = match is_unauthorized {
            true => supersedes.iter().any(|version| copied_versions.contains(version)),
            false => overlay.has_superseded_value(key, supersedes)?,
        };
        if !supersedes_value {
            if *operation != Operation::Put {
                // An authorized predecessor of this delete may retire the key's earlier copies.
                settled_keys.remove(&(key, is_unauthorized));
                continue;
            }
            // The put may bring back an item whose tombstone was purged.
            markers.push(ConflictSibling { index: 0, ends_transaction: false, key, value: None, origin: None });
            deleted_keys.insert(key);
        }
        settled_keys.insert((key, is_unauthorized));
    }
    Ok(markers)
}
