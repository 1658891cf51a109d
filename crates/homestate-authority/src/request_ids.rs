//! The [index of request ids](RequestIdEntry) of the submitters that have no store.

use homestate_core::{
    DeviceId, Result,
    contract::{self, ActionId},
    scope::{RequestIdEntry, ScopeId},
    system,
};

use super::overlay::Overlay;

/// Returns the actions of named scopes that `request` of `device` submits without a store.
pub(super) fn list_scoped_ids(request: &contract::Request, device: DeviceId) -> Vec<ActionId> {
    let actions = match request {
        contract::Request::SubmitAction(action) => std::slice::from_ref(action),
        contract::Request::SubmitGroup(group) => &group.actions,
        _ => &[],
    };
    let scoped = actions.iter().filter(|action| ScopeId::from_name(&action.request_id).is_some());
    scoped.map(|action| ActionId::new(&action.request_id, device)).collect()
}

fn write_entry(overlay: &mut Overlay<'_>, entry: RequestIdEntry) -> Result<()> {
    overlay.replace_authority_only_item(&entry.key, Some(system::encode_value(&entry.stored_id)?))
}

pub(super) fn record_request_id(overlay: &mut Overlay<'_>, stored_id: &ActionId) -> Result<()> {
    RequestIdEntry::find_missing(overlay, stored_id)?.map_or(Ok(()), |entry| write_entry(overlay, entry))
}

/// Adds the entries of the next page of records of the scope `id`, which is being deleted. Returns whether it was the last.
pub(super) fn record_scope_request_ids(
    overlay: &mut Overlay<'_>,
    id: ScopeId,
    after_key: &mut Option<String>,
) -> Result<bool> {
    let devices = homestate_core::membership::list_devices(overlay)?;
    let has_no_store = |submitter: DeviceId| devices.iter().all(|record| record.device != submitter);
    for entry in RequestIdEntry::list_missing(overlay, id, after_key, has_no_store)? {
        write_entry(overlay, entry)?;
    }
    Ok(after_key.is_none())
}
