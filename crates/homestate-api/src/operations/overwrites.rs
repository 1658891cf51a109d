//! Refuses a write that names no read and would supersede another writer's version.

use homestate_core::{
    DeviceId, Principal, Version, contract,
    item::LiveVersion,
    limits,
    scope::{ScopeId, Scopes},
    token::{Coverage, ReadToken, Selector, SelectorSet},
    view::ItemView,
};

use crate::{Action, ActionStatus, Error, ErrorCode, Item, Report, Result};

/// Fails if the only version of `key` is a put of a writer other than `principal`, or one that `is_foreign` selects.
/// A write that the policy forbids gets that error, because no read would help it.
pub(crate) fn check_overwrite(
    view: &mut dyn ItemView,
    key: &str,
    is_delete: bool,
    principal: &Principal,
    is_foreign: &dyn Fn(Version) -> bool,
    token_field: Option<&str>,
) -> Result<()> {
    let (item, device) = (view.get_versions(key)?, principal.device);
    // In a conflict, the write supersedes only the versions of `device`.
    let [live @ LiveVersion { value: Some(_), .. }] = &item.versions[..] else { return Ok(()) };
    // The authority's copy of a device's write has the cloud's device id too.
    if live.device == device
        && !is_foreign(live.version)
        && (device != DeviceId::CLOUD || view.is_requested_write(live.version, device, live.position)?)
    {
        return Ok(());
    }
    if let Some(violation) = contract::get_policy(view)?.find_write_violation(principal, key, is_delete) {
        return Err(homestate_core::Error::PermissionDenied(violation).into());
    }
    let remedy = token_field.map_or(String::new(), |field| format!("pass the token of a read in `{field}`, or "));
    let message = format!("key {key:?} has another writer's version; {remedy}set `overwrite`");
    let (item, point) = (view.get_item(key)?, view.get_read_point()?);
    let item =
        Scopes::load(view)?.find_scope(ScopeId::from_key(key)).and_then(|scope| Item::decode(scope, item, point));
    Err(Error { item: item.map(Into::into), ..Error::new(ErrorCode::Conflict, message) })
}

/// Reports whether `lookup`, a status request for `request_id`, has found the action that `device` saved under exactly that
/// id. It also finds another device's action, and reads `DEVICE:ID` as the action `ID`.
pub fn is_saved_action(lookup: Result<ActionStatus>, request_id: &str, device: DeviceId) -> Result<bool> {
    match lookup {
        Ok(status) => Ok(status.device == device && status.request_id == request_id),
        Err(error) if matches!(error.code, ErrorCode::Unavailable | ErrorCode::Internal) => Err(error),
        Err(_) => Ok(false),
    }
}

/// Returns the refusal of the first write of the stored `action` that no read covers and that would supersede another writer's put. It
/// does not apply to a retry.
pub fn find_overwrite(
    view: &mut dyn ItemView,
    action: &Action,
    session_reads: &[ReadToken],
    principal: &Principal,
    is_foreign: &dyn Fn(Version) -> bool,
) -> Result<Option<Error>> {
    limits::validate_transaction(action.iter_writes().map(|write| (write.key.as_str(), write.value.as_deref())))?;
    let reads = action.reads.iter().chain(session_reads).map(|token| &token.read);
    let reads =
        reads.filter(|read| read.coverage != Coverage::NoItems || matches!(read.selector, Selector::Key { .. }));
    let read_keys = SelectorSet::for_reads(reads);
    let mut unread = action.iter_writes().filter(|write| !read_keys.matches(write.key.as_bytes()));
    match unread.try_for_each(|write| {
        check_overwrite(view, &write.key, write.value.is_none(), principal, is_foreign, Some("reads"))
    }) {
        Err(error) if error.item.is_some() => Ok(Some(error)),
        // The submission gets that refusal as its decision.
        Err(error) if error.code == ErrorCode::PermissionDenied => Ok(None),
        result => result.map(|()| None),
    }
}

/// Fails if a write of the stored `report` on `request_id` would supersede another writer's put, unless it is a retry.
pub fn check_report_overwrites(
    view: &mut dyn ItemView,
    request_id: &str,
    report: &Report,
    principal: &Principal,
    is_foreign: &dyn Fn(Version) -> bool,
) -> Result<()> {
    match contract::resolve_action(view, request_id, principal.device) {
        Ok((id, _)) if report.has_receipt(view, &id)? => return Ok(()),
        Ok(_) | Err(homestate_core::Error::NotFound(_)) => {}
        Err(error) => return Err(error.into()),
    }
    let mut writes = report.writes.iter();
    writes.try_for_each(|write| check_overwrite(view, &write.key, write.value.is_none(), principal, is_foreign, None))
}
