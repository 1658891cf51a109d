//! Cloud restores, without I/O. `docs/restore.md` has the rules.
//!
//! A restore loses the part of the log that was not archived. Only *active* stores have received any of it
//! ([`Activations`]), so the household is *held* until each of them has reported ([`RestoreState`]).
//!
//! A store's report is its ordinary upload, followed by [`Request::Report`]: it rewinds to the fork, uploads the lost
//! writes and system items, and writes the decisions that it knows only from replies. Concurrent versions of a system
//! item merge, so the authority's state is the union of the archive and the reports, whatever their order.

mod activation;
mod archive;
mod copied;
mod incomplete;
mod last_change;
mod leaf_reports;
mod overwritten;
mod repaired;
mod reuploads;
mod rule_history;
mod skipped;
mod state;

use serde::{Deserialize, Serialize};

pub use self::{
    activation::{
        ACTIVATIONS_KEY, Activation, Activations, Observation, REPLACED_STORES_KEY, ReplacedStores,
        find_next_deactivation_ms, list_active_devices, list_active_stores, read_activations,
    },
    archive::{ArchiveProgress, DEFAULT_STORE_IDLE_TIMEOUT_MS},
    copied::{
        CopyOriginals, find_copies, find_late_copies, find_originals_of_replaced_copies, find_replaced_originals,
        find_substitute_copy, may_have_copies, record_copy,
    },
    incomplete::{list_incomplete_reports, record_incomplete_report},
    last_change::LastChange,
    leaf_reports::{
        LeafReportBuilder, LeafReportPart, ReportExtent, ReturnedWrite, StagedLeaves, StagedWritesRequest,
        SupersededWrites, has_predecessors, is_reported_record, list_leaf_blockers,
    },
    overwritten::OverwrittenWrites,
    repaired::FormerKnowledge,
    reuploads::Reuploads,
    rule_history::{RuleMarkers, RuleOrigins},
    skipped::{SkippedWrites, get_copy_version, get_relinked_copy_version, may_be_copy_version},
    state::{Generation, Input, RestoreId, RestoreSource, RestoreState, StoreId},
};
use crate::{
    DeviceId, Position, Result,
    id::HolderId,
    item::Item,
    membership,
    model::{Cause, Reason},
    system::{self, SystemKey},
    view::ItemView,
};

pub const RESTORE_KEY: &str = SystemKey::Restore.get_key();

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// From a device: its earlier writes contain everything that the store `holder` had from before the restore `id`.
    Report { id: RestoreId, holder: HolderId },
    /// Operator only. Ends the hold without the missing reports.
    OverrideHold,
}

pub fn get_state(view: &mut (impl ItemView + ?Sized)) -> Result<RestoreState> {
    Ok(system::read_value(view, RESTORE_KEY, RestoreState::merge)?.unwrap_or_default())
}

/// Returns the last restore that `view` shows. A store rejects every cluster of a lower generation.
pub fn get_restore_id(view: &mut (impl ItemView + ?Sized)) -> Result<RestoreId> {
    Ok(get_state(view)?.id)
}

/// Returns the end of the log that the last restore kept, or `None` before the first.
pub fn get_restore_position(view: &mut dyn ItemView) -> Result<Option<Position>> {
    let state = get_state(view)?;
    Ok((state.id != RestoreId::default()).then_some(state.start_position))
}

/// Returns the devices whose reports the household awaits, or `None` if it is not held.
pub fn get_awaited_devices(view: &mut dyn ItemView) -> Result<Option<Vec<DeviceId>>> {
    Ok(Some(get_state(view)?.list_awaited_devices()).filter(|devices| !devices.is_empty()))
}

/// Reports whether `item`, which is that of [`RESTORE_KEY`], shows a hold. The log must not be compacted then.
pub fn is_hold_item(item: &Item) -> bool {
    matches!(system::decode_item(item, RestoreState::merge), Ok(Some(state)) if state.is_held())
}

/// As [`is_hold_item`], but a store that an override has waived counts too.
pub fn has_missing_report(item: &Item) -> Result<bool> {
    Ok(system::decode_item(item, RestoreState::merge)?.is_some_and(|state| state.has_missing_report()))
}

/// Reports whether a put of `value` at `key` removes a device whose report `restore_item` shows as missing.
pub fn is_unreported_removal(restore_item: &Item, key: &str, value: &[u8]) -> Result<bool> {
    if !key.starts_with(membership::DeviceRecord::KEY_PREFIX) || value.is_empty() {
        return Ok(false);
    }
    let record: membership::DeviceRecord = system::decode_value(value)?;
    let state = system::decode_item(restore_item, RestoreState::merge)?;
    Ok(record.is_removed() && state.is_some_and(|state| state.lacks_device_report(record.device)))
}

/// Returns why the gate decides nothing, if the household is held.
pub fn get_hold_cause(view: &mut dyn ItemView) -> Result<Option<Cause>> {
    Ok(get_awaited_devices(view)?.map(|devices| {
        let devices: Vec<String> = devices.iter().map(DeviceId::to_string).collect();
        Cause::new(Reason::CloudRestored, format!("waiting for these devices to synchronize: {}", devices.join(", ")))
    }))
}

/// Returns the position after which no write is confirmed, if the household is held. An older cluster may still commit
/// an awaited store's action without those writes.
pub fn get_confirmation_limit(view: &mut (impl ItemView + ?Sized)) -> Result<Option<Position>> {
    let state = get_state(view)?;
    Ok(state.is_held().then_some(state.start_position))
}

/// Returns the restore to which the store `holder` of `device` has yet to report.
pub fn find_due_report(view: &mut dyn ItemView, device: DeviceId, holder: HolderId) -> Result<Option<RestoreId>> {
    let state = get_state(view)?;
    Ok(state.lacks_report(device, holder).then_some(state.id))
}
