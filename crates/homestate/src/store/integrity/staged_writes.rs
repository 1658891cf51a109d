//! A repair's part in the [reports of leaves](homestate_core::restore::LeafReportPart): a damaged leaf's own report, and the
//! request of a store that waits for a leaf's.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position,
    batch::WriteHeader,
    knowledge::VersionVector,
    leaf::PrefixSet,
    restore::{self, StagedLeaves, StagedWritesRequest, SupersededWrites},
};

use super::{
    arrivals::{self, Arrivals},
    former_log::{self, FormerLog},
    lost_log::{read_sequences, visit_positioned_writes},
    replay::visit_independent_writes,
    salvage::{self, Salvage},
};
use crate::{Result, StoreTransaction, store::pending};

/// Has the prefixes that the former log was complete for, once a reload has activated others.
pub(super) const PREFIXES_DOCUMENT: &str = "repair/log/prefixes";

/// Call it before a leaf under repair replaces its `active` prefixes.
pub(in crate::store) fn save_former_prefixes(transaction: &StoreTransaction<'_>, active: &PrefixSet) -> Result<()> {
    match transaction.read_document::<PrefixSet>(PREFIXES_DOCUMENT)? {
        Some(_) => Ok(()),
        None => transaction.write_document(PREFIXES_DOCUMENT, active),
    }
}

fn read_salvage(transaction: &StoreTransaction<'_>) -> Result<(FormerLog, Salvage)> {
    let log = transaction.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
    Ok((log, transaction.read_document(salvage::DOCUMENT_NAME)?.unwrap_or_default()))
}

/// Calls `visit` with a damaged leaf's intact writes that had a position in any log, and with the pending ones that follow
/// no lost write. A write may occur twice.
pub(in crate::store) fn visit_salvaged_writes(
    transaction: &mut StoreTransaction<'_>,
    mut visit: impl FnMut(&WriteHeader<'_>, &[u8]),
) -> Result<()> {
    let ((log, salvage), device) = (read_salvage(transaction)?, transaction.store.get_principal().device);
    let (downloaded, mut visited) = (read_sequences(transaction, salvage.pending.iter())?, VersionVector::default());
    let mut visit_own = |header: &WriteHeader<'_>, value: &[u8]| {
        if header.device == device {
            visited.insert(header.version);
            visit(header, value);
        }
        Ok(())
    };
    visit_positioned_writes(transaction.connection, &log, |_, header, value| visit_own(header, value))?;
    pending::scan_salvaged(transaction.connection, |row| match downloaded.contains(row.version) {
        true => visit_own(&row.decode_header()?, &row.value),
        false => Ok(()),
    })?;
    let arrivals: Arrivals = transaction.read_document(arrivals::DOCUMENT_NAME)?.unwrap_or_default();
    visit_independent_writes(transaction, &salvage, &arrivals, &visited, |header, value| visit(&header, value))
}

/// Returns what a damaged leaf's former log had superseded.
pub(in crate::store) fn list_salvaged_superseded(
    transaction: &StoreTransaction<'_>,
    fork: Position,
    active: &PrefixSet,
) -> Result<SupersededWrites> {
    let (log, salvage) = read_salvage(transaction)?;
    // Only the whole index shows that a write was not live.
    if !log.has_all_blocks {
        return Ok(SupersededWrites::default());
    }
    let prefixes = transaction
        .read_document::<PrefixSet>(PREFIXES_DOCUMENT)?
        .map_or(active.clone(), |former| former.intersect(active));
    let rows = log.read_index(transaction.connection, salvage.head.unwrap_or(Position::MAX))?;
    let live_versions = rows.values().flat_map(|row| &row.entries).map(|entry| entry.version);
    Ok(SupersededWrites::new(fork, prefixes, &log.positioned, live_versions, &Default::default()))
}

/// Returns the request for what the store lacks of the staged reports, and the one that the store shows.
fn build_request(
    transaction: &mut StoreTransaction<'_>,
    arrivals: &Arrivals,
) -> Result<(StagedWritesRequest, Option<StagedWritesRequest>)> {
    let (restore_id, device) = (restore::get_restore_id(transaction)?, transaction.store.get_principal().device);
    // A leaf that nothing blocks synchronizes as any device, and may have written since its report.
    let leaves = match restore::list_leaf_blockers(transaction)?.is_empty() {
        true => BTreeSet::new(),
        false => StagedLeaves::load(transaction)?.devices,
    };
    let (mut seen, held) = (arrivals.known.clone(), read_sequences(transaction, arrivals.known.iter())?);
    seen.retain(|last| !held.contains(last));
    let request = StagedWritesRequest { restore_id, leaves, seen, is_answered: false };
    Ok((request, StagedWritesRequest::load(transaction, device)?))
}

/// Returns the leaves whose staged writes the store has received, as far as it had seen them.
pub(super) fn list_delivered_leaves(
    transaction: &mut StoreTransaction<'_>,
    arrivals: &Arrivals,
) -> Result<BTreeSet<DeviceId>> {
    let (needed, stored) = build_request(transaction, arrivals)?;
    let is_delivered = stored.is_some_and(|stored| stored.is_answered && stored.includes(&needed));
    Ok(if is_delivered { needed.leaves } else { BTreeSet::new() })
}

/// Returns the request that ends the wait for `devices`, or `None` unless each is a leaf whose report is staged.
pub(super) fn plan_request(
    transaction: &mut StoreTransaction<'_>,
    devices: &BTreeSet<DeviceId>,
    arrivals: &Arrivals,
) -> Result<Option<StagedWritesRequest>> {
    let (request, _) = build_request(transaction, arrivals)?;
    Ok((!devices.is_empty() && devices.is_subset(&request.leaves)).then_some(request))
}

/// Saves `request` unless an earlier one includes it.
pub(super) fn save_request(transaction: &mut StoreTransaction<'_>, request: &StagedWritesRequest) -> Result<()> {
    let device = transaction.store.get_principal().device;
    match StagedWritesRequest::load(transaction, device)? {
        Some(stored) if stored.includes(request) => Ok(()),
        _ => Ok(request.save(transaction, device)?),
    }
}
