//! Applies the [`Overwrites`] of an uploaded batch.

use homestate_core::{
    DeviceId, Error, Result,
    batch::Batch,
    contract::{MAX_OVERWRITES, OVERWRITES_PREFIX, Overwrites},
    restore, system,
    view::ItemView,
};
use rustc_hash::FxHashSet;

use super::{Candidate, MarkerRules, Overlay, retire_live_versions};

/// The declarations of one batch.
#[derive(Default)]
pub(super) struct UploadedOverwrites {
    item_keys: Vec<String>,
    /// Each has the device that declared it.
    declared: Vec<(DeviceId, Overwrites)>,
}

impl UploadedOverwrites {
    /// Omits each version whose key has no write in its transaction, or has a forbidden one among `candidates`.
    pub fn read(batch: &Batch, rules: &MarkerRules, candidates: &[Candidate]) -> Result<Self> {
        let forbidden = candidates.iter().filter(|candidate| candidate.is_unauthorized);
        let forbidden_keys = FxHashSet::from_iter(forbidden.map(|candidate| &candidate.key));
        let (mut uploaded, mut written_keys) = (Self::default(), FxHashSet::default());
        batch.visit_writes(|entry, value| {
            let header = entry.header;
            if !header.key.starts_with(OVERWRITES_PREFIX) {
                written_keys.insert(header.key.to_owned());
            } else if let Ok(Overwrites(mut versions)) = system::decode_value(value) {
                versions.retain(|(key, _)| {
                    written_keys.contains(key) && !forbidden_keys.contains(key) && !system::is_system_key(key)
                });
                // A lost log has already judged a write to which it gave a position.
                versions.truncate(if rules.positioned_versions.contains(header.version) { 0 } else { MAX_OVERWRITES });
                uploaded.declared.push((header.device, Overwrites(versions)));
                uploaded.item_keys.push(header.key.to_owned());
            }
            if header.ends_transaction {
                written_keys.clear();
            }
            Ok::<_, Error>(())
        })?;
        Ok(uploaded)
    }

    /// Call it after the batch is appended. A restore hold keeps the conflicts, because a missing report may have a
    /// policy that forbids the later write.
    pub fn apply(self, overlay: &mut Overlay<'_>) -> Result<()> {
        let (is_held, mut replaced) = (restore::get_awaited_devices(overlay)?.is_some(), Vec::new());
        for (device, Overwrites(versions)) in self.declared.into_iter().filter(|_| !is_held) {
            for (key, version) in versions {
                let item = overlay.get_item(&key)?;
                let is_own = item.versions.iter().any(|live| (live.version, live.device) == (version, device));
                replaced.extend(is_own.then_some((key, version)));
            }
        }
        overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            retire_live_versions(overlay, replaced)?;
            self.item_keys.iter().try_for_each(|key| system::delete_value(overlay, key))
        })
    }
}
