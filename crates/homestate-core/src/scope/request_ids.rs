//! Keeps a request id taken after the deletion of its scope.
//!
//! The stored form of a request id cannot be computed without its scope, so each submitter has an index from the hash of the
//! caller's form. No other member receives it: a device has it in local documents, and the authority keeps that of the
//! submitters without a store in private items. An entry is added at the submission, and for an action from before 0.5.0 or
//! from before a restore at the deletion of its scope.
//!
//! A restore of a store loses its documents. It may never get the key of a private scope again, and a cloud restore may have
//! lost the id of a shared one. So the log has a [`RequestTag`] for each action of a private scope, and the id of each shared
//! scope that the device has used. The rollback guard has the tags of its commits in either kind.

use std::collections::BTreeSet;

use super::{Scope, ScopeId, ScopeKey, ScopeRecord, Scopes};
use crate::{
    DeviceId, Error, Position, Result,
    erasure::{self, DeletedScope},
    model::{ACTION_PREFIX, ActionId, ActionRecord, Commit, Fingerprint, Submission, action::compute_hash},
    restore,
    scope_id::NAME_MARKER,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const PAGE_SIZE: usize = 256;

/// An entry that the index lacks.
pub struct RequestIdEntry {
    /// Of the authority's item. A device names its document after it.
    pub key: String,
    pub stored_id: ActionId,
}

impl RequestIdEntry {
    /// Returns `None` if `stored_id` is of the default scope or of one whose key `view` lacks, or if the index has it.
    pub fn find_missing(view: &mut dyn ItemView, stored_id: &ActionId) -> Result<Option<Self>> {
        let Some(scope_id) = ScopeId::from_name(&stored_id.request_id) else { return Ok(None) };
        let name = Scope::load(view, scope_id)?.and_then(|scope| scope.decode_name(&stored_id.request_id));
        let Some(name) = name else { return Ok(None) };
        let key = build_key(&ActionId::new(&name, stored_id.device))?;
        Ok(read_entry(view, &key)?.is_none().then(|| Self { key, stored_id: stored_id.clone() }))
    }

    /// Returns the missing entries of the next page of the records of `scope_id` whose submitter `is_selected` accepts, and
    /// advances `after_key`, which is `None` again after the last page.
    pub fn list_missing(
        view: &mut dyn ItemView,
        scope_id: ScopeId,
        after_key: &mut Option<String>,
        is_selected: impl Fn(DeviceId) -> bool,
    ) -> Result<Vec<Self>> {
        let items =
            view.list_items(&format!("{ACTION_PREFIX}{NAME_MARKER}{scope_id}"), after_key.as_deref(), PAGE_SIZE)?;
        *after_key = items.get(PAGE_SIZE - 1).map(|item| item.key.clone());
        let ids = items.iter().filter_map(|item| ActionId::parse_key(&item.key)).filter(|id| is_selected(id.device));
        ids.filter_map(|id| Self::find_missing(view, &id).transpose()).collect()
    }
}

/// The hash of the caller's form of a request id and of its device's secret, so that no other member can test a guess.
#[derive(Clone, Copy)]
pub struct RequestTag([u8; 8]);

impl RequestTag {
    fn compute(view: &mut dyn ItemView, id: &ActionId) -> Result<Self> {
        let hash = compute_hash(&("request tag", view.read_device_secret()?, id))?;
        Ok(Self(std::array::from_fn(|index| hash[index])))
    }

    /// Returns `None` if the device's `view` cannot read the scope of `stored_id`.
    pub fn find(view: &mut dyn ItemView, stored_id: &ActionId) -> Result<Option<Self>> {
        let request_id = Scopes::load(view)?.decode_name(&stored_id.request_id);
        request_id.map(|request_id| Self::compute(view, &ActionId::new(&request_id, stored_id.device))).transpose()
    }

    /// Returns the guard's entry that accompanies the commit of `stored_id`, if that is of a named scope.
    pub fn find_fingerprint(view: &mut dyn ItemView, stored_id: &ActionId) -> Result<Option<Fingerprint>> {
        match ScopeId::from_name(&stored_id.request_id) {
            Some(_) => Ok(Self::find(view, stored_id)?.map(Self::get_fingerprint)),
            None => Ok(None),
        }
    }

    /// Reports whether an action with the stored `request_id` has a tag in the log.
    pub fn is_required(request_id: &str) -> bool {
        ScopeId::from_name(request_id).is_some_and(|id| id.is_private())
    }

    /// Call it in the transaction in which a device holds or commits `stored_id`.
    pub fn record(transaction: &mut dyn Transaction, stored_id: &ActionId) -> Result<()> {
        let Some(scope_id) = ScopeId::from_name(&stored_id.request_id) else { return Ok(()) };
        if scope_id.is_private() {
            let tag = Self::find(transaction, stored_id)?;
            return tag.iter().try_for_each(|tag| system::write_value(transaction, &tag.build_key(), stored_id));
        }
        let key = format!("{}{scope_id}", build_used_scope_prefix(stored_id.device));
        if transaction.get_item(&key)?.is_absent() { system::write_value(transaction, &key, &true) } else { Ok(()) }
    }

    /// Returns the guard's entry for a commit that has this tag.
    pub fn get_fingerprint(self) -> Fingerprint {
        Fingerprint::for_request_tag(self.0)
    }

    fn build_key(self) -> String {
        format!("{}{:016x}", SystemKey::RequestTag.get_prefix(), u64::from_be_bytes(self.0))
    }
}

fn read_tagged_id(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionId>> {
    if !view.is_device() || !view.may_have_items(SystemKey::RequestTag.get_prefix())? {
        return Ok(None);
    }
    let key = RequestTag::compute(view, id)?.build_key();
    system::read_first_value(view, &key)
}

fn build_used_scope_prefix(device: DeviceId) -> String {
    format!("{}scope/{device}/", SystemKey::RequestTag.get_prefix())
}

/// Returns the shared scopes in which `device` has held or committed an action.
fn list_used_scopes(view: &mut dyn ItemView, device: DeviceId) -> Result<BTreeSet<ScopeId>> {
    if !view.is_device() || !view.may_have_items(SystemKey::RequestTag.get_prefix())? {
        return Ok(BTreeSet::new());
    }
    let prefix = build_used_scope_prefix(device);
    let items = view.list_items(&prefix, None, usize::MAX)?;
    Ok(items.iter().filter_map(|item| Some(ScopeId::split_text(&item.key[prefix.len()..])?.0)).collect())
}

fn build_key(id: &ActionId) -> Result<String> {
    Ok(format!("{}{:032x}", SystemKey::RequestId.get_prefix(), u128::from_be_bytes(compute_hash(id)?)))
}

fn read_entry(view: &mut dyn ItemView, key: &str) -> Result<Option<ActionId>> {
    match view.is_device() {
        true => view.read_private_value(key)?.map(|value| system::decode_value(&value)).transpose(),
        false => system::read_first_value(view, key),
    }
}

/// Returns the stored form of the caller's `id`, if its submitter has used it in a scope that is now deleted, or that a restore
/// has lost.
pub(super) fn find_deleted_id(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionId>> {
    // A leaf's log may not show a restore.
    if !view.is_device() && erasure::get_horizon(view)? == 0 && restore::get_restore_position(view)?.is_none() {
        return Ok(None);
    }
    let indexed_id = read_entry(view, &build_key(id)?)?;
    for stored_id in indexed_id.into_iter().chain(read_tagged_id(view, id)?) {
        if let Some(scope_id) = ScopeId::from_name(&stored_id.request_id)
            && (DeletedScope::load(view, scope_id)?.is_some() || super::get_scope(view, scope_id)?.is_none())
        {
            return Ok(Some(stored_id));
        }
    }
    find_unindexed_id(view, id)
}

/// The index lacks the actions of a scope that was deleted before 0.5.0, and a restored store's those of a lost one. The form
/// of a shared one needs no key.
fn find_unindexed_id(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionId>> {
    let mut scope_ids = list_used_scopes(view, id.device)?;
    scope_ids.extend(erasure::list_deleted_scopes(view)?.iter().map(|deleted| deleted.id));
    for scope_id in scope_ids {
        let Some(scope) = Scope::new(scope_id, None) else { continue };
        if super::get_scope(view, scope_id)?.is_some() {
            continue;
        }
        let Ok(form) = scope.encode_name("request_id", &id.request_id) else { break };
        let stored_id = ActionId::new(&form, id.device);
        if crate::model::get_record_or_hold(view, &stored_id)?.is_some() {
            return Ok(Some(stored_id));
        }
    }
    Ok(None)
}

/// Fails if the new action `submission` of a named scope, whose caller's id is `id`, may be a retry of a commit in a private
/// scope that was deleted before 0.5.0. Without that scope's key only the shape of its actions is known.
pub(super) fn check_unidentified_commits(
    view: &mut dyn ItemView,
    id: &ActionId,
    submission: &Submission,
) -> Result<()> {
    // The gate recognizes a retry by its idempotency key.
    let scope_id = ScopeId::from_name(&submission.request_id).filter(|_| submission.idempotency_key.is_none());
    let Some(scope_id) = scope_id else { return Ok(()) };
    let amount = submission.spend.as_ref().map(|spend| spend.amount);
    let is_similar = |record: &ActionRecord| {
        let has_amount = |commit: &Commit| commit.charge.as_ref().map(|charge| charge.spend.amount) == amount;
        record.kind == submission.kind
            && record.get_commit().is_some_and(|commit| !commit.is_void() && has_amount(commit))
    };
    for deleted in erasure::list_deleted_scopes(view)? {
        let Some(scope) = Scope::new(deleted.id, Some(ScopeKey([0; 32]))).filter(|_| !deleted.has_indexed_ids) else {
            continue;
        };
        // Every key gives a form of this length.
        let Ok(form) = scope.encode_name("request_id", &id.request_id) else { break };
        // A scope that existed beside the deleted one has another name.
        let deletion_position = find_position(view, &DeletedScope::build_record_key(deleted.id))?;
        if find_position(view, &ScopeRecord::build_key(scope_id))?.is_some_and(|start| Some(start) < deletion_position)
        {
            continue;
        }
        let (prefix, mut after_key) = (format!("{ACTION_PREFIX}{NAME_MARKER}{}", deleted.id), None);
        loop {
            let items = view.list_items(&prefix, after_key.as_deref(), PAGE_SIZE)?;
            for item in &items {
                let stored_id = ActionId::parse_key(&item.key);
                if stored_id.is_some_and(|other| other.device == id.device && other.request_id.len() == form.len())
                    && system::decode_item(item, ActionRecord::merge)?.as_ref().is_some_and(is_similar)
                {
                    return Err(Error::InvalidInput(format!(
                        "request_id {:?} may name a committed action of kind {:?} in a private scope that was deleted \
                         before release 0.5.0; if this action is new, give it an idempotency_key",
                        id.request_id, submission.kind
                    )));
                }
            }
            after_key = items.get(PAGE_SIZE - 1).map(|item| item.key.clone());
            if after_key.is_none() {
                break;
            }
        }
    }
    Ok(())
}

fn find_position(view: &mut dyn ItemView, key: &str) -> Result<Option<Position>> {
    Ok(view.get_item(key)?.versions.iter().filter_map(|live| live.position).min())
}
