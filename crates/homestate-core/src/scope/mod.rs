//! Scopes: named parts of a household's items and actions, each with an audience.
//!
//! A scope is a [reserved key prefix](crate::scope_id) in the one log, which every full replica stores and relays. A private
//! scope is encrypted. The interfaces convert to the *stored form* before a write or an action is prepared, and back after
//! a read, so sync, the gate and restores treat ciphertext as any other data.

mod actions;
mod cipher;
mod deleted_actions;
mod items;
mod readable;
mod records;
mod request_ids;

pub(crate) use self::deleted_actions::check_refund_id;
pub use self::request_ids::{RequestIdEntry, RequestTag};
pub use self::{
    deleted_actions::DeletedForms,
    items::DecodedItem,
    readable::{Scopes, has_stored_form},
    records::{
        CLOUD_MEMBER, MAX_SCOPES, Request, Response, SCOPE_PREFIX, ScopeRecord, StoredScopeKey, find_action_violation,
        find_scope_record, find_write_violation, get_scope, is_in_audience, list_scopes, sort_scopes,
    },
};
pub use crate::scope_id::{ScopeId, ScopeKey};
use crate::{Error, Result, view::ItemView};

/// Converts between the caller's form and the stored form of one scope. The default is the default scope, which stores
/// everything as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Scope {
    id: Option<ScopeId>,
    /// Present exactly if the scope is private.
    key: Option<ScopeKey>,
}

impl Scope {
    /// Returns `None` for a private scope without its `key`.
    pub fn new(id: ScopeId, key: Option<ScopeKey>) -> Option<Self> {
        (id.is_private() == key.is_some()).then_some(Self { id: Some(id), key })
    }

    /// Opens the scope `name`, or the default scope, for the device that has `view`, or else for the cloud service.
    pub fn open(view: &mut dyn ItemView, name: Option<&str>) -> Result<Self> {
        let Some(name) = name else { return Ok(Self::default()) };
        let records = list_scopes(view)?;
        Self::open_among(view, &records, name)
    }

    /// As [`Self::open`], among the sorted `records`.
    pub fn open_among(view: &mut dyn ItemView, records: &[ScopeRecord], name: &str) -> Result<Self> {
        let record = find_scope_record(records, name, "if it is new, synchronize first")?;
        if !record.is_open_to(view) {
            if view.get_sign_in().is_some() {
                return Err(Error::PermissionDenied(format!(
                    "the token does not open scope {name:?}: its `scopes` must allow that, and a private scope's audience \
                     must have its member and {CLOUD_MEMBER:?}"
                )));
            }
            let member = view.get_member().unwrap_or(CLOUD_MEMBER);
            return Err(Error::PermissionDenied(format!("member {member:?} is not in the audience of scope {name:?}")));
        }
        Self::load(view, record.id)?.ok_or_else(|| {
            Error::Unavailable(format!(
                "this replica lacks the key of scope {name:?} until its next sync with the cloud. If a restore has \
                 lost the key, a device that has it must sync first"
            ))
        })
    }

    /// Returns `None` if `view` lacks the scope's key. It does not check the audience.
    pub(crate) fn load(view: &mut dyn ItemView, id: ScopeId) -> Result<Option<Self>> {
        let key = match id.is_private() {
            false => None,
            true if view.is_device() => view.read_scope_key(id)?,
            true => StoredScopeKey::load(view, id)?.map(|stored| stored.key),
        };
        Ok(Self::new(id, key))
    }

    /// Returns `None` for the default scope.
    pub fn get_id(&self) -> Option<ScopeId> {
        self.id
    }

    pub fn is_private(&self) -> bool {
        self.key.is_some()
    }
}
