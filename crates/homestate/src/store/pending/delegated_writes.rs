//! Keeps a relay of an earlier release from omitting a value that a write with lesser rights supersedes.
//!
//! The authority needs that value if it forbids the write. Such a relay's upload omits only what the same actor supersedes.

use std::ops::ControlFlow;

use homestate_core::{
    delegation::{Delegation, DelegationScope},
    knowledge::VersionVector,
    view::ItemView,
};
use rustc_hash::FxHashSet;

use super::scan_writes;
use crate::{Result, StoreTransaction};

impl StoreTransaction<'_> {
    /// Call it before a transaction declares `delegation` for writes of `keys`. It ends the current actor if that has a pending
    /// put of one with other rights.
    pub fn begin_delegated_writes<'a>(
        &mut self,
        delegation: &Delegation,
        keys: impl IntoIterator<Item = &'a str>,
    ) -> Result<()> {
        let (actor, mut versions) = (self.get_local_actor(), FxHashSet::default());
        for key in keys {
            let puts =
                self.get_item(key)?.versions.into_iter().filter(|live| live.position.is_none() && live.value.is_some());
            versions.extend(puts.map(|live| live.version).filter(|version| Some(version.actor) == actor));
        }
        if versions.is_empty() {
            return Ok(());
        }
        let (mut scope, mut has_other_rights) = (DelegationScope::default(), false);
        scan_writes(self.connection, &self.state.unpositioned, &VersionVector::default(), |header, _| {
            let rights = scope.visit_write(&header);
            has_other_rights |=
                versions.contains(&header.version) && !Delegation::includes_rights(Some(delegation), rights.as_ref());
            Ok(ControlFlow::Continue(()))
        })?;
        if has_other_rights {
            self.end_local_transaction()?;
            self.last_local_version = None;
        }
        Ok(())
    }
}
