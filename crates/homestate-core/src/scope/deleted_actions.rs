//! Lets a caller name, report and refund an action whose scope is deleted, because its record and its charge remain.
//!
//! The submitter finds any such action through its [index](super::request_ids). Another device finds those of a shared scope,
//! whose stored form needs no key.

use super::{Scope, ScopeId, Scopes, request_ids::find_deleted_id};
use crate::{
    DeviceId, Error, Result,
    erasure::{self, DeletedScope},
    model::{ActionId, ActionRecord, ActionStatus, Report, action::compute_hash, validate_name},
    scope_id::NAME_MARKER,
    view::ItemView,
};

/// Starts the stored refund id of a deleted private scope. No ciphertext has it.
const HASH_MARKER: char = '#';

/// The stored forms that the name of an action may have in deleted scopes.
#[derive(Debug, Default)]
pub struct DeletedForms(Vec<(String, String)>);

impl DeletedForms {
    /// `name` is the `REQUEST_ID` or `DEVICE:REQUEST_ID` by which `device` names an action, or its stored form.
    pub fn load(view: &mut dyn ItemView, name: &str, device: DeviceId) -> Result<Self> {
        let mut forms = Self::default();
        if erasure::get_horizon(view)? == 0 {
            return Ok(forms);
        }
        let is_deleted = |view: &mut dyn ItemView, stored_name: &str| -> Result<bool> {
            find_scope_id(stored_name).map_or(Ok(false), |id| Ok(DeletedScope::load(view, id)?.is_some()))
        };
        if name.contains(NAME_MARKER) {
            forms.0.extend(is_deleted(view, name)?.then(|| (name.to_owned(), name.to_owned())));
            return Ok(forms);
        }
        // The cloud service may not have been in a shared scope's audience.
        let shared = if view.is_device() { erasure::list_deleted_scopes(view)? } else { Vec::new() };
        for request_id in [name].into_iter().chain(split_device(name).map(|(_, request_id)| request_id)) {
            let scopes = shared.iter().filter_map(|deleted| Scope::new(deleted.id, None));
            let mut stored =
                Vec::from_iter(scopes.filter_map(|scope| scope.encode_name("request_id", request_id).ok()));
            if let Some(own) = find_deleted_id(view, &ActionId::new(request_id, device))?
                && !stored.contains(&own.request_id)
                && is_deleted(view, &own.request_id)?
            {
                stored.push(own.request_id);
            }
            forms.0.extend(stored.into_iter().map(|form| (request_id.to_owned(), form)));
        }
        Ok(forms)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn iter_forms(&self, request_id: &str) -> impl Iterator<Item = String> {
        self.0.iter().filter(move |(known, _)| known == request_id).map(|(_, form)| form.clone())
    }
}

fn split_device(name: &str) -> Option<(DeviceId, &str)> {
    name.split_once(':').and_then(|(prefix, request_id)| Some((prefix.parse().ok()?, request_id)))
}

fn find_scope_id(stored_name: &str) -> Option<ScopeId> {
    ScopeId::from_name(&stored_name[stored_name.find(NAME_MARKER)?..])
}

/// Each takes a name that [`Self::resolve_request_id`] has accepted, so a scope that these lack is deleted.
impl Scopes {
    /// Returns the stored form of a report on the action `stored_name`.
    pub fn encode_report(&self, stored_name: &str, report: Report) -> Result<Report> {
        match self.find_action_scope(stored_name) {
            Ok((scope, stored_id)) => scope.encode_report(stored_id, report),
            Err(_) if report.writes.is_empty() && report.result.is_none() => Ok(report),
            Err(_) => {
                Err(Error::InvalidInput("the action's scope is deleted; report it without writes and result".into()))
            }
        }
    }

    /// Returns the stored form of `refund_id` for the action `stored_name`.
    pub fn encode_refund_id(&self, stored_name: &str, refund_id: &str) -> Result<String> {
        let id = find_scope_id(stored_name);
        match (self.find_scope(id).or_else(|| Scope::new(id?, None)), id) {
            (None, Some(id)) => {
                validate_name("refund_id", refund_id)?;
                Ok(format!("{NAME_MARKER}{id}{HASH_MARKER}{:032x}", u128::from_be_bytes(compute_hash(&refund_id)?)))
            }
            (scope, _) => scope.unwrap_or_default().encode_name("refund_id", refund_id),
        }
    }

    /// As [`Self::require_status`], for the action that the caller has named `name`.
    pub fn decode_named_status(&self, mut status: ActionStatus, name: &str) -> Result<ActionStatus> {
        if self.find_action_scope(&status.request_id).is_err() && !name.contains(NAME_MARKER) {
            let request_id =
                split_device(name).filter(|(device, _)| *device == status.device).map_or(name, |(_, id)| id);
            (status.request_id, status.result) = (request_id.to_owned(), None);
        }
        self.require_status(status)
    }
}

/// Fails if `record` has a refund that cannot be compared with `stored_id`. A caller that has a private scope's key encrypts
/// the id, and one that knows of the scope's deletion hashes it.
pub(crate) fn check_refund_id(record: &ActionRecord, stored_id: &str) -> Result<()> {
    let is_hashed = |stored: &str| {
        ScopeId::split_name(stored).is_some_and(|(id, rest)| id.is_private() && rest.starts_with(HASH_MARKER))
    };
    let charge = record.get_commit().and_then(|commit| commit.charge.as_ref());
    if charge.is_some_and(|charge| charge.refunds.keys().any(|known| is_hashed(known) != is_hashed(stored_id))) {
        return Err(Error::InvalidInput(
            "the action's private scope is deleted, so refund_id cannot be compared with that of an earlier refund"
                .into(),
        ));
    }
    Ok(())
}
