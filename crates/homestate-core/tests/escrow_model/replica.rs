//! A replica that is small enough to hash: live versions and a version vector.
//!
//! A message is a copy of a replica, and delivering it is a causal merge. So the model can delay,
//! lose and replay messages without modelling the sync protocol, which has its own tests.

use std::collections::BTreeMap;

use homestate_core::{
    ActorId, Cursor, DeviceId, Knowledge, Position, Result, Version,
    item::{Item, LiveVersion, PreparedWrite},
    knowledge::VersionVector,
    token::{SelectorSet, is_under_prefix},
    view::{ItemView, Transaction},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    /// Changed by each restore, as a real store's is by each open.
    pub actor: ActorId,
    seen: VersionVector,
    items: BTreeMap<String, Vec<LiveVersion>>,
}

impl Replica {
    /// Merges `other`, and returns the keys that received a version.
    pub fn merge(&mut self, other: &Self) -> Vec<String> {
        let mut changed_keys = Vec::new();
        for (key, theirs) in &other.items {
            let ours = self.items.entry(key.clone()).or_default();
            ours.retain(|live| !other.seen.contains(live.version) || theirs.contains(live));
            let retained_count = ours.len();
            ours.extend(theirs.iter().filter(|live| !self.seen.contains(live.version)).cloned());
            changed_keys.extend((ours.len() > retained_count).then(|| key.clone()));
            ours.sort_by_key(|live| live.version);
        }
        self.seen.extend(other.seen.iter());
        changed_keys
    }
}

impl ItemView for Replica {
    fn get_knowledge(&mut self) -> Result<Knowledge> {
        Ok(Knowledge::default())
    }

    /// There is no log to scan, so a read is checked by comparing live versions.
    fn contains_cursor(&mut self, _cursor: Cursor) -> Result<bool> {
        Ok(false)
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> Result<u64> {
        Ok(self.seen.get_sequence(actor))
    }

    fn get_item(&mut self, key: &str) -> Result<Item> {
        Ok(Item::new(key, self.items.get(key).cloned().unwrap_or_default()))
    }

    fn list_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> Result<Vec<Item>> {
        let matches = self
            .items
            .iter()
            .filter(|(key, _)| is_under_prefix(key.as_bytes(), prefix) && Some(key.as_str()) > after_key);
        Ok(matches
            .map(|(key, versions)| Item::new(key, versions.clone()))
            .filter(|item| !item.is_absent())
            .take(limit)
            .collect())
    }

    fn scan_changes(
        &mut self,
        _: Position,
        _: &SelectorSet<'_>,
        _: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> Result<()> {
        unreachable!("no cursor is contained in this replica")
    }
}

impl Transaction for Replica {
    fn write(&mut self, write: PreparedWrite) -> Result<Version> {
        let version = Version { actor: self.actor, sequence: self.seen.get_sequence(self.actor) + 1 };
        self.seen.insert(version);
        let versions = self.items.entry(write.key).or_default();
        versions.retain(|live| !write.basis.supersedes.contains(&live.version));
        let (device, value) = (DeviceId::CLOUD, write.value);
        versions.push(LiveVersion { version, device, value, position: None, read_position: 0, timestamp_ms: 0 });
        versions.sort_by_key(|live| live.version);
        Ok(version)
    }
}
