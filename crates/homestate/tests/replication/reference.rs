//! The reference model: every write ever made, never compacted. It shares no logic with the store.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use homestate::{DeviceId, Item, Version};
use homestate_core::knowledge::VersionVector;

#[derive(Debug)]
pub struct ReferenceWrite {
    pub key: String,
    pub device: DeviceId,
    pub value: Option<Bytes>,
    pub supersedes: Vec<Version>,
    /// What its store showed once its whole transaction was saved.
    pub dependencies: VersionVector,
}

#[derive(Debug, Default)]
pub struct Reference {
    pub writes: BTreeMap<Version, ReferenceWrite>,
}

impl Reference {
    /// Returns the live versions of each key on a replica that has seen `visible`.
    pub fn compute_live_versions(&self, visible: &VersionVector) -> BTreeMap<&str, Vec<Version>> {
        let seen = self.writes.iter().filter(|(version, _)| visible.contains(**version));
        let superseded: BTreeSet<&Version> = seen.clone().flat_map(|(_, write)| &write.supersedes).collect();
        let mut live_versions: BTreeMap<&str, Vec<Version>> = BTreeMap::new();
        for (version, write) in seen.filter(|(version, _)| !superseded.contains(version)) {
            live_versions.entry(&write.key).or_default().push(*version);
        }
        live_versions
    }

    /// Checks that `visible` has whole transactions, and all that they depend on.
    pub fn check_causality(&self, visible: &VersionVector) {
        for (version, write) in self.writes.iter().filter(|(version, _)| visible.contains(**version)) {
            let missing = write
                .dependencies
                .iter()
                .find(|dependency| self.writes.contains_key(dependency) && !visible.contains(*dependency));
            assert_eq!(missing, None, "{version} is visible without its dependency");
        }
    }

    /// Checks a full listing. After a purge, a delete may be missing from a conflict if the
    /// authority's marker flags the item instead, and a marker may flag an item conservatively.
    pub fn check_items(&self, visible: &VersionVector, items: &[Item], allows_markers: bool) {
        let mut expected_items = self.compute_live_versions(visible);
        expected_items.retain(|_, versions| versions.iter().any(|version| self.writes[version].value.is_some()));
        let keys: Vec<&str> = items.iter().map(|item| item.key.as_str()).collect();
        assert_eq!(keys, expected_items.keys().copied().collect::<Vec<_>>());
        for (item, expected) in items.iter().zip(expected_items.values()) {
            let (markers, actual): (Vec<_>, Vec<_>) =
                item.versions.iter().partition(|live| live.device == DeviceId::CLOUD);
            let actual_versions: Vec<Version> = actual.iter().map(|live| live.version).collect();
            let description = format!("{}: expected {expected:?}, found {:?}", item.key, item.get_version_ids());
            assert!(markers.iter().all(|marker| allows_markers && marker.value.is_none()), "{description}");
            for live in actual {
                let write = &self.writes[&live.version];
                assert!(
                    expected.contains(&live.version) && live.value == write.value && live.device == write.device,
                    "{description}"
                );
            }
            for version in expected.iter().filter(|version| !actual_versions.contains(version)) {
                assert!(allows_markers && self.writes[version].value.is_none() && item.is_conflict(), "{description}");
            }
        }
    }
}
