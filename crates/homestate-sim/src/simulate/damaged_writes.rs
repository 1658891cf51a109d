//! The writes that were pending in a store when it was damaged, and which of them its repair may give other versions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use homestate::{HouseholdId, Store, Version, Write};
use homestate_check::history::DeviceIndex;
use homestate_core::{batch::Entry, knowledge::VersionVector, log::Replica as _, restore::may_be_copy_version};

use super::{
    cloud::Cloud,
    reference::Reference,
    surviving_writes::{Content, Identity, build_content},
};

#[derive(Clone)]
pub struct PendingWrite {
    identity: Identity,
    version: Version,
    supersedes: Vec<Version>,
    ends_transaction: bool,
}

impl PendingWrite {
    /// Returns those of `store` in the order of their arrival.
    pub fn list(store: &Store) -> Result<Vec<Self>> {
        let mut writes = Vec::new();
        if let Some(batch) = store.read(|replica| Ok(replica.read_unpositioned(&Default::default(), usize::MAX)?))? {
            batch.visit_writes(|Entry { header, .. }, value| {
                let identity = (build_content(&header, value), header.timestamp_ms);
                let (version, supersedes) = (header.version, header.supersedes.to_vec());
                writes.push(Self { identity, version, supersedes, ends_transaction: header.ends_transaction });
                anyhow::Ok(())
            })?;
        }
        Ok(writes)
    }

    fn iter_predecessors(&self) -> impl Iterator<Item = Version> {
        let earlier = (1..self.version.sequence).map(|sequence| Version { sequence, ..self.version });
        earlier.chain(self.supersedes.iter().copied())
    }
}

/// One damage of one store.
struct Damage {
    store_index: DeviceIndex,
    pending_writes: Vec<PendingWrite>,
    intact_versions: BTreeSet<Version>,
    /// What the store had seen before the damage.
    seen_versions: VersionVector,
    /// Its repair has ended.
    is_repaired: bool,
}

impl Damage {
    /// Returns the writes of the transactions that lack a predecessor. `is_lost` selects the versions that a restore has lost.
    fn list_orphans(&self, is_lost: impl Fn(Version) -> bool) -> Vec<&PendingWrite> {
        let is_destroyed = |write: &&PendingWrite| !self.intact_versions.contains(&write.version);
        let mut missing =
            BTreeSet::from_iter(self.pending_writes.iter().filter(is_destroyed).map(|write| write.version));
        let mut orphans = Vec::new();
        for transaction in self.pending_writes.split_inclusive(|write| write.ends_transaction) {
            let is_missing =
                |version| missing.contains(&version) || (!self.intact_versions.contains(&version) && is_lost(version));
            if transaction.iter().flat_map(PendingWrite::iter_predecessors).any(is_missing) {
                missing.extend(transaction.iter().map(|write| write.version));
                orphans.extend(transaction);
            }
        }
        orphans
    }
}

#[derive(Default)]
pub struct DamagedWrites {
    damages: Vec<Damage>,
}

impl DamagedWrites {
    /// `salvaged` is the store after the damage.
    pub fn add_damage(
        &mut self,
        store_index: DeviceIndex,
        pending_writes: Vec<PendingWrite>,
        seen_versions: VersionVector,
        salvaged: &Store,
    ) -> Result<()> {
        let intact_versions = salvaged.list_salvaged_versions()?;
        // The store may still keep the salvaged rows of an earlier damage.
        for earlier in self.damages.iter_mut().filter(|damage| damage.store_index == store_index) {
            earlier.intact_versions.retain(|version| intact_versions.contains(version));
        }
        self.damages.push(Damage { store_index, pending_writes, intact_versions, seen_versions, is_repaired: false });
        Ok(())
    }

    /// Adds a write that `store` has saved during its repair.
    pub fn add_saved_write(&mut self, store_index: DeviceIndex, store: &Store, write: Write, version: Version) {
        let content = (write.key, store.get_principal().device, write.value.map(Vec::from));
        if let Some(damage) = self.damages.iter_mut().rfind(|damage| damage.store_index == store_index) {
            let identity = (content, store.get_clock().get_wall_time_ms());
            damage.pending_writes.push(PendingWrite {
                identity,
                version,
                supersedes: Vec::new(),
                ends_transaction: true,
            });
            damage.intact_versions.insert(version);
        }
    }

    /// Reports whether a store had seen `version` when it was damaged.
    pub fn was_seen(&self, version: Version) -> bool {
        self.damages.iter().any(|damage| damage.seen_versions.contains(version))
    }

    /// Returns the pending writes that the store `store_index` has lost since its last completed repair.
    pub fn iter_destroyed(&self, store_index: DeviceIndex) -> impl Iterator<Item = Version> {
        let damages =
            self.damages.iter().filter(move |damage| damage.store_index == store_index && !damage.is_repaired);
        damages.flat_map(|damage| {
            let versions = damage.pending_writes.iter().map(|write| write.version);
            versions.filter(|version| !damage.intact_versions.contains(version))
        })
    }

    fn was_pending(&self, version: Version) -> bool {
        self.damages.iter().flat_map(|damage| &damage.pending_writes).any(|write| write.version == version)
    }

    /// Call it when the repair of `store` has ended. Returns each new version of a write of its device, with the earlier one.
    pub fn take_rewritten(&mut self, store_index: DeviceIndex, store: &Store) -> Result<Vec<(Version, Version)>> {
        let (seen, device) = (store.get_version_summary()?.visible, store.get_principal().device);
        let mut new_writes = PendingWrite::list(store)?;
        new_writes.retain(|write| write.identity.0.1 == device && !self.was_pending(write.version));
        let mut originals = BTreeMap::<Content, Vec<Version>>::new();
        for damage in self.damages.iter_mut().filter(|damage| damage.store_index == store_index && !damage.is_repaired)
        {
            damage.is_repaired = true;
            let is_rewritten = |write: &&PendingWrite| {
                damage.intact_versions.contains(&write.version) && !seen.contains(write.version)
            };
            for write in damage.pending_writes.iter().filter(is_rewritten) {
                originals.entry(write.identity.0.clone()).or_default().push(write.version);
            }
        }
        Ok(pair_in_order(&new_writes, originals))
    }

    /// Returns the writes that a repair may copy, because they lacked a predecessor.
    pub fn list_copyable(&self, cloud: &Cloud, household: HouseholdId) -> BTreeMap<Identity, Version> {
        let lost_logs = cloud.lost_logs.values();
        let bounds =
            Vec::from_iter(lost_logs.map(|logs| [&logs.kept, &logs.replaced].map(|log| list_versions(log, household))));
        let is_lost =
            |version| bounds.iter().any(|[kept, replaced]| !kept.contains(version) && replaced.contains(version));
        let orphans = self.damages.iter().flat_map(|damage| damage.list_orphans(is_lost));
        let originals = orphans.filter(|write| !may_be_copy_version(write.version));
        originals.map(|write| (write.identity.clone(), write.version)).collect()
    }
}

/// A repair saves the writes again in their order, so equal deletes of one key pair off in that order.
fn pair_in_order(
    new_writes: &[PendingWrite],
    mut originals: BTreeMap<Content, Vec<Version>>,
) -> Vec<(Version, Version)> {
    let find_original = |write: &PendingWrite| {
        let versions = originals.get_mut(&write.identity.0).filter(|versions| !versions.is_empty())?;
        Some((write.version, versions.remove(0)))
    };
    new_writes.iter().filter_map(find_original).collect()
}

fn list_versions(logs: &Reference, household: HouseholdId) -> VersionVector {
    let appends = logs.households.get(&household).into_iter().flat_map(|log| &log.appends);
    let records = appends.flat_map(|append| &append.records);
    records.flat_map(|record| record.batch.versions.iter_last_versions()).collect()
}

#[cfg(test)]
mod tests {
    use homestate_core::{ActorId, DeviceId};

    use super::*;

    fn build_version(actor: u64, sequence: u64) -> Version {
        Version { actor: ActorId(actor), sequence }
    }

    fn build_delete(version: Version, supersedes: &[Version]) -> PendingWrite {
        let identity = (("note".to_owned(), DeviceId(1), None), 0);
        PendingWrite { identity, version, supersedes: supersedes.to_vec(), ends_transaction: true }
    }

    #[test]
    fn each_rewritten_delete_stands_for_one_original() {
        let [first, second] = [1, 2].map(|sequence| build_version(1, sequence));
        let new_writes = [1, 2, 3].map(|sequence| build_delete(build_version(2, sequence), &[]));
        let pairs = pair_in_order(&new_writes, [(new_writes[0].identity.0.clone(), vec![first, second])].into());
        assert_eq!(pairs, [(new_writes[0].version, first), (new_writes[1].version, second)]);
    }

    #[test]
    fn destroyed_writes_exclude_intact_ones_and_those_of_other_stores_and_of_completed_repairs() {
        let build_damage = |store_index, actor, is_repaired| Damage {
            store_index,
            pending_writes: Vec::from([1, 2].map(|sequence| build_delete(build_version(actor, sequence), &[]))),
            intact_versions: [build_version(actor, 1)].into(),
            seen_versions: VersionVector::default(),
            is_repaired,
        };
        let damages = vec![build_damage(0, 1, true), build_damage(0, 2, false), build_damage(1, 3, false)];
        assert_eq!(Vec::from_iter(DamagedWrites { damages }.iter_destroyed(0)), [build_version(2, 2)]);
    }

    #[test]
    fn only_a_write_that_lacks_a_predecessor_may_be_copied() {
        let [destroyed, follower, successor, independent, confirmed, overwrite] =
            [(1, 1), (1, 2), (2, 1), (3, 1), (4, 1), (5, 1)].map(|(actor, sequence)| build_version(actor, sequence));
        let damage = Damage {
            store_index: 0,
            pending_writes: vec![
                build_delete(destroyed, &[]),
                build_delete(follower, &[]),
                build_delete(successor, &[follower]),
                build_delete(independent, &[]),
                build_delete(overwrite, &[confirmed]),
            ],
            intact_versions: [follower, successor, independent, overwrite].into(),
            seen_versions: VersionVector::default(),
            is_repaired: true,
        };
        let list_orphans = |is_restored: bool| {
            let orphans = damage.list_orphans(|version| is_restored && version == confirmed);
            Vec::from_iter(orphans.iter().map(|write| write.version))
        };
        assert_eq!(list_orphans(false), [follower, successor]);
        assert_eq!(list_orphans(true), [follower, successor, overwrite]);
    }
}
