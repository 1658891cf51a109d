//! Which copies of writes a store's damage has destroyed, and which the repair must therefore keep.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use homestate::{DeviceId, HouseholdId, Store, Version};
use homestate_core::{
    batch::{Entry, Operation},
    contract::Submission,
    log::Replica as _,
    restore::get_copy_version,
    system::is_system_key,
};

use super::{cloud::Cloud, household::Household, reference::Reference};

const CONTENT_PREFIX: &str = "action/content/";
const PROGRESS_PREFIXES: [&str; 2] = ["action/held/", "action/decided/"];

/// What a store had when it was damaged. It is taken before the damage.
pub struct StoreContents {
    shared_versions: BTreeSet<Version>,
    /// `None` for a store that is under repair.
    live_versions: Option<BTreeSet<Version>>,
    unfinished_actions: BTreeSet<String>,
}

#[derive(Default)]
pub struct DamageRecord {
    /// The writes that the store had seen, and of which no intact row remains. Its own unsent ones are not listed.
    pub destroyed_versions: BTreeSet<Version>,
    /// The request ids of the unfinished actions that have lost one of their documents.
    pub destroyed_actions: BTreeSet<String>,
    /// The writes that were live in the store, and whose rows are intact.
    surviving_versions: BTreeSet<Version>,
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

/// Lists the request ids of the actions of which `store` has both the content and the progress.
fn list_unfinished_actions(store: &Store) -> Result<BTreeSet<String>> {
    Ok(store.read(|transaction| {
        let mut request_ids = BTreeSet::new();
        for (name, submission) in transaction.list_documents::<Submission>(CONTENT_PREFIX)? {
            for progress_name in PROGRESS_PREFIXES.map(|prefix| name.replace(CONTENT_PREFIX, prefix)) {
                request_ids.extend(transaction.read_document(&progress_name)?.map(|()| submission.request_id.clone()));
            }
        }
        Ok(request_ids)
    })?)
}

impl StoreContents {
    pub fn read(store: &Store) -> Result<Self> {
        let items = (!store.is_repairing()).then(|| store.list("")).transpose()?.map(|page| page.items);
        Ok(Self {
            shared_versions: list_shared_versions(store)?,
            live_versions: items.map(|items| items.iter().flat_map(|item| item.get_version_ids()).collect()),
            unfinished_actions: list_unfinished_actions(store)?,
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
        self.destroyed_actions.extend(&contents.unfinished_actions - &list_unfinished_actions(salvaged)?);
        Ok(())
    }
}

/// The key, the author and the value of a put or a delete. A repair keeps them if it gives the write a new version.
type Content = (String, DeviceId, Option<Vec<u8>>);

/// The writes of a household's current log, and those that a restore has lost and no store has brought back.
#[derive(Default)]
pub struct LoggedWrites {
    current: BTreeMap<Version, Content>,
    pub missing: BTreeMap<Version, Content>,
    superseded: BTreeSet<Version>,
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

    fn read_log(&mut self, logs: &Reference, household: HouseholdId) -> Result<BTreeMap<Version, Content>> {
        let (appends, mut writes) =
            (logs.households.get(&household).into_iter().flat_map(|log| &log.appends), BTreeMap::new());
        for record in appends.flat_map(|append| &append.records) {
            record.batch.visit_writes(|Entry { header, .. }, value| {
                if !is_system_key(header.key) {
                    let value = (header.operation == Operation::Put).then(|| value.to_vec());
                    writes.insert(header.version, (header.key.to_owned(), header.device, value));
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

    pub fn has_copy(&self, version: Version) -> bool {
        self.current.contains_key(&get_copy_version(version))
    }
}

impl Household {
    /// A write that a restore has lost returns if it was live and intact in a damaged store, whatever a repair reported.
    pub(super) fn check_surviving_writes(&self, cloud: &Cloud) -> Result<()> {
        let logged = LoggedWrites::read(cloud, self.id)?;
        for device in &self.devices {
            for (version, content) in &logged.missing {
                ensure!(
                    !device.damage.surviving_versions.contains(version)
                        || logged.superseded.contains(version)
                        || logged.has_other_version(*version, content),
                    "the log lacks the write {version} of {:?}, which was intact in the damaged store {}",
                    content.0,
                    device.history_index
                );
            }
        }
        Ok(())
    }
}
