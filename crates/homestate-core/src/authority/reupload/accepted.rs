//! Keeps a reupload from flagging the writes that the lost log has accepted.

use crate::{
    DeviceId, Position, Result, Version,
    authority::{ingest::MarkerRules, overlay::Overlay},
    batch::Batch,
    contract::StoredPolicy,
    item::Item,
    knowledge::VersionVector,
    membership,
};

/// The writes that a rewound device has seen, and those of them that had a position.
pub(super) struct AcceptedWrites {
    seen: VersionVector,
    pub positioned: VersionVector,
    restore_time_ms: i64,
}

impl AcceptedWrites {
    pub fn load(overlay: &mut Overlay<'_>, device: DeviceId, restore_time_ms: i64) -> Result<Self> {
        let (mut seen, mut positioned) = (VersionVector::default(), VersionVector::default());
        for entry in super::upload::read_actors(overlay, device)? {
            seen.insert(Version { actor: entry.actor, sequence: entry.sequence });
            positioned.insert(Version { actor: entry.actor, sequence: entry.positioned_sequence });
        }
        Ok(Self { seen, positioned, restore_time_ms })
    }

    /// Returns the writes of `batch` that precede the first one that never had a position.
    pub fn find_prefix(&self, batch: &Batch) -> Result<Option<Batch>> {
        match batch.iter_entries().position(|entry| !self.positioned.contains(entry.header.version)) {
            None => Ok(Some(batch.clone())),
            Some(0) => Ok(None),
            Some(write_count) => batch.filter(|entry| entry.index < write_count),
        }
    }

    pub fn build_rules(&self, overlay: &mut Overlay<'_>, purge_horizon: Position) -> Result<MarkerRules> {
        let (stored, removed_devices) = self.find_unseen_rules(overlay)?;
        let policy = stored.map(|stored| stored.policy).unwrap_or_default().into();
        Ok(MarkerRules { purge_horizon, removed_devices, policy, positioned_versions: self.positioned.clone() })
    }

    /// Returns the rules for such writes. Their log has applied each policy and removal that the device has seen, and
    /// those since the restore are later than the writes. Any other is from a log that an earlier restore lost.
    pub fn find_unseen_rules(&self, overlay: &mut Overlay<'_>) -> Result<(Option<StoredPolicy>, Vec<DeviceId>)> {
        let is_applicable = |item: &Item, time_ms: i64| {
            time_ms <= self.restore_time_ms && !item.versions.iter().all(|live| self.seen.contains(live.version))
        };
        let mut removed_devices = Vec::new();
        for record in membership::list_devices(overlay)? {
            if let Some(time_ms) = record.removed_at_ms
                && is_applicable(&membership::get_device_item(overlay, record.device)?, time_ms)
            {
                removed_devices.push(record.device);
            }
        }
        let unseen = StoredPolicy::list_versions(overlay, |version| !self.seen.contains(version))?.into_iter();
        let stored = unseen.filter(|stored| stored.set_at_ms <= self.restore_time_ms).reduce(StoredPolicy::merge);
        Ok((stored, removed_devices))
    }
}
