//! Which copies of writes a store's damage has destroyed, and which the repair must therefore keep.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use homestate::{DeviceId, HouseholdId, Store, Version};
use homestate_core::{
    batch::{Entry, Operation, WriteHeader},
    log::Replica as _,
    restore::{get_copy_version, may_be_copy_version},
    system::is_system_key,
};

use super::{
    cloud::Cloud,
    destroyed_actions::{ActionParts, DestroyedActions},
    household::Household,
    reference::Reference,
};
use crate::fleet::household::convert_version;

/// What a store had when it was damaged. It is taken before the damage.
pub struct StoreContents {
    shared_versions: BTreeSet<Version>,
    /// `None` for a store that is under repair.
    live_versions: Option<BTreeSet<Version>>,
    actions: ActionParts,
    pub pending_writes: BTreeMap<Identity, Version>,
}

#[derive(Default)]
pub struct DamageRecord {
    /// The writes that the store had seen, and of which no intact row remains. Its own unsent ones are not listed.
    pub destroyed_versions: BTreeSet<Version>,
    pub destroyed_actions: DestroyedActions,
    /// The writes that were live in the store, and whose rows are intact.
    surviving_versions: BTreeSet<Version>,
    /// The live writes at the end of the repair.
    repaired_versions: BTreeMap<Content, Version>,
}

/// Lists the writes that `store` has seen, except those of its own device that never had a position.
fn list_shared_versions(store: &Store) -> Result<BTreeSet<Version>> {
    let expand = |last: Version| (1..=last.sequence).map(move |sequence| Version { sequence, ..last });
    let mut versions = BTreeSet::from_iter(store.get_version_summary()?.visible.iter().flat_map(expand));
    let pending = store.read(|replica| Ok(replica.read_unpositioned(&Default::default(), usize::MAX)?))?;
    for (version, device) in pending.iter().flat_map(|batch| batch.versions.iter()) {
        if device == store.get_principal().device {
            versions.remove(&version);
        }
    }
    let rewound = store.read(|replica| Ok(replica.get_reupload_actors()?))?.unwrap_or_default();
    versions.extend(
        rewound.iter().flat_map(|entry| expand(Version { actor: entry.actor, sequence: entry.positioned_sequence })),
    );
    Ok(versions)
}

fn list_pending_writes(store: &Store) -> Result<BTreeMap<Identity, Version>> {
    let mut writes = BTreeMap::new();
    if let Some(batch) = store.read(|replica| Ok(replica.read_unpositioned(&Default::default(), usize::MAX)?))? {
        batch.visit_writes(|Entry { header, .. }, value| {
            writes.insert((build_content(&header, value), header.timestamp_ms), header.version);
            anyhow::Ok(())
        })?;
    }
    Ok(writes)
}

impl StoreContents {
    pub fn read(store: &Store) -> Result<Self> {
        let items = (!store.is_repairing()).then(|| store.list("")).transpose()?.map(|page| page.items);
        Ok(Self {
            shared_versions: list_shared_versions(store)?,
            live_versions: items.map(|items| items.iter().flat_map(|item| item.get_version_ids()).collect()),
            actions: ActionParts::read(store)?,
            pending_writes: list_pending_writes(store)?,
        })
    }
}

impl DamageRecord {
    /// `salvaged` is the store after the damage.
    pub fn add_damage(&mut self, contents: StoreContents, salvaged: &Store) -> Result<()> {
        let intact_versions = salvaged.list_salvaged_versions()?;
        if let Some(live_versions) = contents.live_versions {
            *self = Self { surviving_versions: live_versions, ..Self::default() };
        }
        self.surviving_versions.retain(|version| intact_versions.contains(version));
        self.destroyed_versions.extend(&contents.shared_versions - &intact_versions);
        self.destroyed_actions.add_damage(contents.actions, salvaged, &intact_versions)
    }

    pub fn record_repair(&mut self, repaired: &Store) -> Result<()> {
        for item in repaired.list("")?.items {
            for live in item.versions {
                self.repaired_versions.insert((item.key.clone(), live.device, live.value.map(Vec::from)), live.version);
            }
        }
        Ok(())
    }
}

/// The key, the author and the value of a put or a delete. A repair keeps them if it gives the write a new version.
type Content = (String, DeviceId, Option<Vec<u8>>);

/// With the timestamp, which a copy keeps too.
pub type Identity = (Content, i64);

fn build_content(header: &WriteHeader<'_>, value: &[u8]) -> Content {
    (header.key.to_owned(), header.device, (header.operation == Operation::Put).then(|| value.to_vec()))
}

/// The writes of a household's current log, and those that a restore has lost and no store has brought back.
#[derive(Default)]
pub struct LoggedWrites {
    current: BTreeMap<Version, Content>,
    pub missing: BTreeMap<Version, Content>,
    superseded: BTreeSet<Version>,
    /// Of any log.
    copies: BTreeMap<Version, Identity>,
}

impl LoggedWrites {
    pub fn read(cloud: &Cloud, household: HouseholdId) -> Result<Self> {
        let mut logged = Self::default();
        logged.current = logged.read_log(&cloud.cluster.reference, household)?;
        for logs in cloud.iter_replaced_logs() {
            let mut writes = logged.read_log(logs, household)?;
            logged.missing.append(&mut writes);
        }
        logged.missing.retain(|version, _| !logged.current.contains_key(version));
        Ok(logged)
    }

    /// Returns the writes that a restore has lost and that `store` lacks. Another store may just have brought one back.
    pub fn list_unrecovered(cloud: &Cloud, household: HouseholdId, store: &Store) -> Result<BTreeSet<Version>> {
        let (mut logged, seen) = (Self::read(cloud, household)?, store.get_version_summary()?.visible);
        let mut versions = BTreeSet::from_iter(logged.missing.keys().copied());
        for logs in cloud.lost_logs.values() {
            let (kept, replaced) =
                (logged.read_log(&logs.kept, household)?, logged.read_log(&logs.replaced, household)?);
            versions
                .extend(replaced.into_keys().filter(|version| !kept.contains_key(version) && !seen.contains(*version)));
        }
        Ok(versions)
    }

    fn read_log(&mut self, logs: &Reference, household: HouseholdId) -> Result<BTreeMap<Version, Content>> {
        let (appends, mut writes) =
            (logs.households.get(&household).into_iter().flat_map(|log| &log.appends), BTreeMap::new());
        for record in appends.flat_map(|append| &append.records) {
            record.batch.visit_writes(|Entry { header, .. }, value| {
                if !is_system_key(header.key) {
                    writes.insert(header.version, build_content(&header, value));
                    if may_be_copy_version(header.version) && header.operation != Operation::Retire {
                        self.copies.insert(header.version, (build_content(&header, value), header.timestamp_ms));
                    }
                    self.superseded.extend(header.supersedes);
                }
                anyhow::Ok(())
            })?;
        }
        Ok(writes)
    }

    fn has_other_version(&self, version: Version, content: &Content) -> bool {
        self.current.iter().chain(&self.missing).any(|other| *other.0 != version && other.1 == content)
    }
}

impl Household {
    /// Tells the history which write each copy stands for.
    pub(super) fn record_copies(&mut self, cloud: &Cloud) -> Result<()> {
        let logged = LoggedWrites::read(cloud, self.id)?;
        let originals = logged.current.keys().chain(logged.missing.keys()).chain(self.damaged_pending_writes.values());
        let unchanged = originals.map(|&original| (get_copy_version(original), original));
        let relinked = logged.copies.iter().filter_map(|(&copy, identity)| {
            Some((copy, *self.damaged_pending_writes.get(identity).filter(|original| **original != copy)?))
        });
        let pairs =
            relinked.chain(unchanged).map(|(copy, original)| (convert_version(copy), convert_version(original)));
        self.history.original_versions.extend(pairs);
        Ok(())
    }

    /// A write that a restore has lost returns if it was live and intact in a damaged store, whatever a repair reported.
    pub(super) fn check_surviving_writes(&self, cloud: &Cloud) -> Result<()> {
        let logged = LoggedWrites::read(cloud, self.id)?;
        for device in &self.devices {
            for (version, content) in &logged.missing {
                // The upload of its new version omits the value if it also has an overwrite.
                let new_version = device.damage.repaired_versions.get(content);
                ensure!(
                    !device.damage.surviving_versions.contains(version)
                        || logged.superseded.contains(version)
                        || logged.has_other_version(*version, content)
                        || new_version.is_some_and(|new_version| logged.current.contains_key(new_version)),
                    "the log lacks the write {version} of {:?}, which was intact in the damaged store {}",
                    content.0,
                    device.history_index
                );
            }
        }
        Ok(())
    }
}
