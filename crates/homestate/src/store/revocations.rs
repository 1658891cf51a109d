//! The devices and clusters that a store refuses. Its log names them too, but a rebuild discards that.

use std::collections::BTreeSet;

use homestate_core::{
    self as core, DeviceId,
    membership::{self, DeviceRecord},
    restore::{self, RESTORE_KEY, RestoreId},
};
use serde::{Deserialize, Serialize};

use super::{Store, StoreTransaction};
use crate::Result;

/// It has no `/`, so the spare has a copy.
pub(super) const DOCUMENT_NAME: &str = "revocations";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revocations {
    pub removed_devices: BTreeSet<DeviceId>,
    /// A restore has replaced every cluster of a lower generation.
    pub restore_id: RestoreId,
}

impl Revocations {
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.removed_devices.extend(other.removed_devices);
        Self { restore_id: self.restore_id.max(other.restore_id), ..self }
    }

    /// Reports whether a write of `key` can add one.
    pub(super) fn depends_on_key(key: &str) -> bool {
        key.starts_with(DeviceRecord::KEY_PREFIX) || key == RESTORE_KEY
    }
}

impl Store {
    /// Writes the document if the store has none yet. A store without it is repaired only by the cloud.
    pub(super) fn initialize_revocations(&self) {
        let result = self.write_without_maintenance(|transaction| {
            transaction.may_change_revocations = read_revocations(transaction)?.is_none();
            Ok(())
        });
        if let Err(error) = result {
            tracing::debug!(%error, "cannot store the document {DOCUMENT_NAME:?}");
        }
    }
}

/// Returns `None` if they are unknown.
pub(crate) fn read_revocations(transaction: &StoreTransaction<'_>) -> Result<Option<Revocations>> {
    transaction.read_document(DOCUMENT_NAME)
}

/// Adds those that the log shows.
pub(super) fn update_revocations(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    let stored = read_revocations(transaction)?;
    if stored.is_none() && transaction.state.is_repairing {
        return Ok(());
    }
    transaction.is_in_session = true;
    let shown = match (membership::list_removed_devices(transaction), restore::get_restore_id(transaction)) {
        // Its readers report a malformed item. It must not stop the download.
        (Err(core::Error::Malformed(_)), _) | (_, Err(core::Error::Malformed(_))) => return Ok(()),
        (devices, id) => Revocations { removed_devices: BTreeSet::from_iter(devices?), restore_id: id? },
    };
    let merged = stored.iter().cloned().fold(shown, Revocations::merge);
    if stored.as_ref() == Some(&merged) { Ok(()) } else { transaction.write_document(DOCUMENT_NAME, &merged) }
}
