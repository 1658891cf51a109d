//! Keeps a relay of an earlier release from omitting a value that a write with lesser rights supersedes.
//!
//! The authority needs that value if it forbids the write. Such a relay's upload omits only what the same actor supersedes.
//! Its catch-up omits what the same device supersedes, and keeps a [copy](homestate_core::replaced_values).

use std::ops::ControlFlow;

use homestate_core::{
    delegation::{Delegation, DelegationScope},
    knowledge::VersionVector,
    replaced_values::write_value_copy,
    view::ItemView,
};
use rustc_hash::FxHashMap;

use super::scan_writes;
use crate::{Result, StoreTransaction};

impl StoreTransaction<'_> {
    /// Call it before a transaction declares `delegation` for writes of `keys`. It copies this device's pending puts of those
    /// keys that have other rights, and ends the current actor if that made one of them.
    pub fn begin_delegated_writes<'a>(
        &mut self,
        delegation: &Delegation,
        keys: impl IntoIterator<Item = &'a str>,
    ) -> Result<()> {
        let (device, mut values) = (self.get_store().get_principal().device, FxHashMap::default());
        for key in keys {
            let versions = self.get_item(key)?.versions.into_iter();
            let pending = versions.filter(|live| live.position.is_none() && live.device == device);
            values.extend(pending.filter_map(|live| Some((live.version, live.value?))));
        }
        if values.is_empty() {
            return Ok(());
        }
        let (mut scope, mut puts) = (DelegationScope::default(), Vec::new());
        scan_writes(self.connection, &self.state.unpositioned, &VersionVector::default(), |header, _| {
            let rights = scope.visit_write(&header);
            if !Delegation::includes_rights(Some(delegation), rights.as_ref()) {
                puts.extend(values.remove_entry(&header.version));
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if puts.is_empty() {
            return Ok(());
        }
        self.end_local_transaction()?;
        if puts.iter().any(|(version, _)| Some(version.actor) == self.get_local_actor()) {
            self.last_local_version = None;
        }
        // Together the copies may exceed the size of one transaction.
        puts.into_iter().try_for_each(|(version, value)| {
            write_value_copy(self, version, value)?;
            self.end_local_transaction()
        })
    }
}
