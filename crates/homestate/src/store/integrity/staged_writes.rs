//! A repair's part in the [reports of leaves](homestate_core::restore::LeafReportPart): a damaged leaf's own report, and the
//! request of a store that waits for a leaf's.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position,
    leaf::PrefixSet,
    restore::{self, LeafReportBuilder, StagedLeaves, StagedWritesRequest, SupersededWrites},
};

use super::{
    arrivals::{self, Arrivals},
    former_log::{self, FormerLog},
    lost_log::{read_sequences, visit_positioned_writes},
    replay::visit_independent_writes,
    salvage::{self, Salvage},
};
use crate::{Result, StoreTransaction};

/// Has the prefixes that the former log was complete for, once a reload has activated others.
const PREFIXES_DOCUMENT: &str = "repair/log/prefixes";

/// Call it before a leaf under repair replaces its `active` prefixes.
pub(in crate::store) fn save_former_prefixes(transaction: &StoreTransaction<'_>, active: &PrefixSet) -> Result<()> {
    match transaction.read_document::<PrefixSet>(PREFIXES_DOCUMENT)? {
        Some(_) => Ok(()),
        None => transaction.write_document(PREFIXES_DOCUMENT, active),
    }
}

/// Adds a damaged leaf's intact writes to `report`, and returns what its former log had superseded.
pub(in crate::store) fn report_salvaged_writes(
    transaction: &mut StoreTransaction<'_>,
    report: &mut LeafReportBuilder,
    fork: Position,
    active: &PrefixSet,
) -> Result<SupersededWrites> {
    let device = transaction.store.get_principal().device;
    let log: FormerLog = transaction.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
    let salvage: Salvage = transaction.read_document(salvage::DOCUMENT_NAME)?.unwrap_or_default();
    let arrivals: Arrivals = transaction.read_document(arrivals::DOCUMENT_NAME)?.unwrap_or_default();
    visit_positioned_writes(transaction.connection, &log, |_, header, value| {
        if header.device == device {
            report.add_write(header, value);
        }
        Ok(())
    })?;
    let reported = report.get_last_versions().clone();
    visit_independent_writes(transaction, &salvage, &arrivals, &reported, |header, value| {
        report.add_write(&header, value)
    })?;
    // Only the whole index shows that a write was not live.
    if !log.has_all_blocks {
        return Ok(SupersededWrites::default());
    }
    let prefixes = transaction
        .read_document::<PrefixSet>(PREFIXES_DOCUMENT)?
        .map_or(active.clone(), |former| former.intersect(active));
    let rows = log.read_index(transaction.connection, salvage.head.unwrap_or(Position::MAX))?;
    let live_versions = rows.values().flat_map(|row| &row.entries).map(|entry| entry.version);
    Ok(SupersededWrites::new(fork, prefixes, &log.positioned, live_versions))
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
