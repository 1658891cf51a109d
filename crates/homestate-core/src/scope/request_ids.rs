//! Keeps a request id taken after the deletion of its scope.
//!
//! The stored form of a request id cannot be computed without its scope, so each submitter has an index from the hash of the
//! caller's form. No other member receives it: a device has it in local documents, and the authority keeps that of the
//! submitters without a store in private items. An entry is added at the submission, and for an action from before 0.5.0 or
//! from before a restore at the deletion of its scope.
//!
//! A restore of a store loses its documents, and it may never get the key of a private scope again. So such an action also
//! has a [`RequestTag`] in the log.

use super::{Scope, ScopeId, Scopes};
use crate::{
    DeviceId, Result,
    erasure::{self, DeletedScope},
    model::{ACTION_PREFIX, ActionId, Fingerprint, action::compute_hash},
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

    /// Reports whether an action with the stored `request_id` has a tag.
    pub fn is_required(request_id: &str) -> bool {
        ScopeId::from_name(request_id).is_some_and(|id| id.is_private())
    }

    /// Call it in the transaction in which a device holds or commits `stored_id`. Returns the tag, if the action has one.
    pub fn record(transaction: &mut dyn Transaction, stored_id: &ActionId) -> Result<Option<Self>> {
        if !Self::is_required(&stored_id.request_id) {
            return Ok(None);
        }
        let tag = Self::find(transaction, stored_id)?;
        tag.iter().try_for_each(|tag| system::write_value(transaction, &tag.build_key(), stored_id)).map(|()| tag)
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
    let is_indexed = indexed_id.is_some();
    for stored_id in indexed_id.into_iter().chain(read_tagged_id(view, id)?) {
        if let Some(scope_id) = ScopeId::from_name(&stored_id.request_id)
            && (DeletedScope::load(view, scope_id)?.is_some() || super::get_scope(view, scope_id)?.is_none())
        {
            return Ok(Some(stored_id));
        }
    }
    if is_indexed { Ok(None) } else { find_unindexed_id(view, id) }
}

/// The index lacks the actions of a scope that was deleted before 0.5.0. The form of a shared one needs no key.
fn find_unindexed_id(view: &mut dyn ItemView, id: &ActionId) -> Result<Option<ActionId>> {
    for scope in erasure::list_deleted_scopes(view)?.iter().filter_map(|deleted| Scope::new(deleted.id, None)) {
        let Ok(form) = scope.encode_name("request_id", &id.request_id) else { break };
        let stored_id = ActionId::new(&form, id.device);
        if crate::model::get_record_or_hold(view, &stored_id)?.is_some() {
            return Ok(Some(stored_id));
        }
    }
    Ok(None)
}
