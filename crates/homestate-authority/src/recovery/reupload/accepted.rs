//! Keeps a reupload from flagging the writes that the lost log has accepted.

use homestate_core::{
    DeviceId, Position, Result, Version,
    batch::Batch,
    contract::StoredPolicy,
    item::Item,
    knowledge::VersionVector,
    membership,
    restore::{RestoreId, RuleOrigins},
    sync::get_seen,
};

use crate::{ingest::MarkerRules, overlay::Overlay};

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
        self.build_rules_through(overlay, purge_horizon, None)
    }

    /// As [`Self::build_rules`], without the rules of the logs that follow the one which accepted `prefix`.
    pub fn build_prefix_rules(
        &self,
        overlay: &mut Overlay<'_>,
        purge_horizon: Position,
        prefix: &Batch,
    ) -> Result<MarkerRules> {
        let mut versions: VersionVector = prefix.versions.iter_last_versions().collect();
        let seen = get_seen(overlay, &versions)?;
        versions.retain(|version| !seen.contains(version));
        let last_log = super::obsolete_siblings::find_accepting_log(overlay, &versions)?;
        self.build_rules_through(overlay, purge_horizon, last_log)
    }

    fn build_rules_through(
        &self,
        overlay: &mut Overlay<'_>,
        purge_horizon: Position,
        last_log: Option<RestoreId>,
    ) -> Result<MarkerRules> {
        let (stored, removed_devices) = self.find_rules_through(overlay, last_log)?;
        let policy = stored.map(|stored| stored.policy).unwrap_or_default().into();
        Ok(MarkerRules {
            purge_horizon,
            removed_devices,
            policy,
            positioned_versions: self.positioned.clone(),
            fork: None,
            leaf_versions: None,
        })
    }

    /// Returns the rules for such writes. Their log has applied each policy and removal that the device has seen, and
    /// those since the restore are later than the writes. Any other is from a log that an earlier restore lost.
    pub fn find_unseen_rules(&self, overlay: &mut Overlay<'_>) -> Result<(Option<StoredPolicy>, Vec<DeviceId>)> {
        self.find_rules_through(overlay, None)
    }

    fn find_rules_through(
        &self,
        overlay: &mut Overlay<'_>,
        last_log: Option<RestoreId>,
    ) -> Result<(Option<StoredPolicy>, Vec<DeviceId>)> {
        let origins = RuleOrigins::load(overlay)?;
        let is_earlier = |time_ms: i64| {
            time_ms <= self.restore_time_ms && last_log.is_none_or(|last| origins.find_origin(time_ms) <= last)
        };
        let is_applicable = |item: &Item, time_ms: i64| {
            is_earlier(time_ms) && !item.versions.iter().all(|live| self.seen.contains(live.version))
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
        let stored = unseen.filter(|stored| is_earlier(stored.set_at_ms)).reduce(StoredPolicy::merge);
        Ok((stored, removed_devices))
    }
}
