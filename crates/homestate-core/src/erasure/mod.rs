//! Erasure: the removal of every version under a key prefix, without tombstones.
//!
//! The authority retires the versions, and then logs a [record](Erasures) and the *horizon*. A replica behind the horizon gets
//! a staged catch-up of the live writes, and each replica that receives a new horizon compacts at once. A record stands for the
//! tombstones that the erasure did not leave: it makes the older tokens of its prefix stale, and flags the concurrent puts.

mod extents;
mod records;
mod scopes;

use serde::{Deserialize, Serialize};

pub use self::{
    extents::{ErasedWrites, ErasureExtent},
    records::{Erasure, Erasures, LoggedErasure, RECORD_PREFIX},
    scopes::{DeletedScope, list_deleted_scopes},
};
use crate::{
    DeviceId, Error, Position, Principal, Result, Role,
    scope_id::ScopeId,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

/// Holds the salt of the household's records. Its position follows every erased write, and every copy of one in the log.
pub const HORIZON_KEY: &str = "\0erasure/horizon";

/// Each is idempotent. Except for [`Self::CheckFiles`], the sender repeats it until the response is [`Response::Erased`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Erase {
        /// Random. A late copy of the request erases nothing.
        id: u64,
        /// In its stored form.
        prefix: String,
    },
    DeleteScope(ScopeId),
    RemoveMember {
        /// As in [`Self::Erase`].
        id: u64,
        member: String,
    },
    /// Answered by [`Response::Files`].
    CheckFiles,
    /// As [`Self::Erase`], with the rights of a [`crate::delegation::Delegation`].
    EraseDelegated {
        id: u64,
        prefix: String,
        allowed_prefixes: Vec<String>,
    },
    /// As [`Self::DeleteScope`], for the `scope` that the sender knows as `name`, if any. It fails if that is deleted and
    /// another scope has the name.
    DeleteNamedScope {
        /// As in [`Self::Erase`].
        id: u64,
        name: String,
        scope: Option<ScopeId>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The erasure is logged. The authority completes it before it evaluates another message.
    Running,
    Erased,
    Files {
        horizon: Position,
        /// Says which node's files may still hold what was erased through `horizon`. The node's driver determines it.
        remainder: Option<String>,
    },
}

/// Fails unless `principal`, which is in the audience of the scope `id`, may delete or erase all of it. `None` is the default scope.
pub fn check_whole_scope_permission(principal: &Principal, id: Option<ScopeId>) -> Result<()> {
    if id.is_some_and(|id| id.is_private()) || principal.role == Role::Owner || principal.device == DeviceId::CLOUD {
        return Ok(());
    }
    Err(Error::PermissionDenied(format!(
        "only an owner or the cloud service may delete a shared scope or erase all of it, and member {:?} is no owner",
        principal.member
    )))
}

/// Returns the position of the horizon, [`Position::MAX`] if a rewind has taken it, or 0 if the household has never erased.
pub fn get_horizon(view: &mut (impl ItemView + ?Sized)) -> Result<Position> {
    if !view.may_have_items(SystemKey::Erasure.get_prefix())? {
        return Ok(0);
    }
    system::with_item(view, HORIZON_KEY, |_, item| {
        Ok(item.versions.iter().map(|live| live.position.unwrap_or(Position::MAX)).fold(0, Position::max))
    })
}

pub fn read_salt(view: &mut (impl ItemView + ?Sized)) -> Result<Option<u64>> {
    system::read_value(view, HORIZON_KEY, u64::min)
}

/// Moves the horizon to the end of the log. The household's first erasure takes `default_salt`.
pub fn raise_horizon(transaction: &mut (impl Transaction + ?Sized), default_salt: u64) -> Result<()> {
    let salt = read_salt(transaction)?.unwrap_or(default_salt);
    system::record_erasure_retirement(transaction)?;
    system::write_value(transaction, HORIZON_KEY, &salt)
}
