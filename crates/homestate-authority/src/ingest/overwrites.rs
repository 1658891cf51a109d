//! Applies the [`Overwrites`] of an uploaded batch.

use homestate_core::{
    DeviceId, Error, Result, Version,
    batch::{Batch, Operation},
    contract::{MAX_OVERWRITES, OVERWRITES_PREFIX, Overwrites},
    delegation::{Delegation, DelegationScope},
    restore, system,
    view::ItemView,
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Candidate, MarkerRules, Overlay, retire_live_versions};

/// The declarations of one batch.
#[derive(Default)]
pub(super) struct UploadedOverwrites {
    item_keys: Vec<String>,
    declared: Vec<Declaration>,
}

struct Declaration {
    device: DeviceId,
    version: Version,
    overwrites: Overwrites,
    /// The rights of the later writes.
    delegation: Option<Delegation>,
    /// For each of `overwrites`, whether the later write is a delete.
    are_deletes: Vec<bool>,
}

impl UploadedOverwrites {
    /// Omits each version whose key has no write in its transaction, or has a forbidden one among `candidates`.
    pub fn read(batch: &Batch, rules: &MarkerRules, candidates: &[Candidate]) -> Result<Self> {
        let forbidden = candidates.iter().filter(|candidate| candidate.is_unauthorized);
        let forbidden_keys = FxHashSet::from_iter(forbidden.map(|candidate| &candidate.key));
        let (mut uploaded, mut writes, mut scope) = (Self::default(), FxHashMap::default(), DelegationScope::default());
        batch.visit_writes(|entry, value| {
            let (delegation, header) = (scope.visit_write(&entry.header), entry.header);
            if !header.key.starts_with(OVERWRITES_PREFIX) {
                writes.insert(header.key.to_owned(), (header.operation == Operation::Delete, delegation));
            } else if let Ok(Overwrites(mut versions)) = system::decode_value(value) {
                versions.retain(|(key, _)| {
                    writes.contains_key(key) && !forbidden_keys.contains(key) && !system::is_system_key(key)
                });
                // A lost log has already judged a write to which it gave a position.
                versions.truncate(if rules.positioned_versions.contains(header.version) { 0 } else { MAX_OVERWRITES });
                uploaded.declared.push(Declaration {
                    device: header.device,
                    version: header.version,
                    delegation: versions.iter().find_map(|(key, _)| writes[key].1.clone()),
                    are_deletes: versions.iter().map(|(key, _)| writes[key].0).collect(),
                    overwrites: Overwrites(versions),
                });
                uploaded.item_keys.push(header.key.to_owned());
            }
            if header.ends_transaction {
                writes.clear();
            }
            Ok::<_, Error>(())
        })?;
        uploaded.declared.retain(|declaration| !declaration.overwrites.0.is_empty());
        Ok(uploaded)
    }

    /// Call it after the batch is appended. A restore hold [defers](Overwrites::defer) the retirements, and so does a version that
    /// a restore has lost.
    pub fn apply(self, overlay: &mut Overlay<'_>) -> Result<()> {
        let (is_held, mut replaced) = (restore::get_awaited_devices(overlay)?.is_some(), Vec::new());
        for Declaration { device, overwrites, .. } in self.declared.iter().filter(|_| !is_held) {
            for (key, version) in &overwrites.0 {
                let item = overlay.get_item(key)?;
                let is_own = item.versions.iter().any(|live| (live.version, live.device) == (*version, *device));
                replaced.extend(is_own.then(|| (key.clone(), *version)));
            }
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            retire_live_versions(overlay, replaced)?;
            for Declaration { device, version, overwrites, delegation, are_deletes } in self.declared {
                let mut is_deferred = is_held;
                for (_, named) in &overwrites.0 {
                    is_deferred |= named.sequence > overlay.get_highest_sequence(named.actor)?;
                }
                if is_deferred {
                    overwrites.defer(overlay, (device, version), delegation, are_deletes)?;
                }
            }
            self.item_keys.iter().try_for_each(|key| system::delete_value(overlay, key))
        })
    }
}
