//! Which copies of writes a store's damage has destroyed, and which the repair must therefore keep.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use homestate::{DeviceId, HouseholdId, Store, Version};
use homestate_check::history;
use homestate_core::{
    ActorId,
    batch::{Entry, Operation, WriteHeader},
    encoding::decode_positions,
    item::LiveVersion,
    log::Replica as _,
    restore::{get_copy_version, get_relinked_copy_version, may_be_copy_version},
    system::{decode_value, is_system_key},
};

use super::{
    cloud::Cloud,
    destroyed_actions::{ActionParts, DestroyedActions},
    household::Household,
    leaves::list_held_items,
    reference::Reference,
};
use crate::fleet::household::convert_version;

/// The items that list, for one actor each, the sequences that reuploads have passed without their writes.
const SKIPPED_PREFIX: &str = "\0skipped/";
/// Followed by the actor and the sequence of a write that has a copy.
const COPIED_PREFIX: &str = "\0copied/";

/// What a store had when it was damaged. It is taken before the damage.
pub struct StoreContents {
    shared_versions: BTreeSet<Version>,
    /// `None` for a store that is under repair.
    live_versions: Option<BTreeSet<Version>>,
    actions: ActionParts,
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

impl StoreContents {
    pub fn read(store: &Store) -> Result<Self> {
        let items = (!store.is_repairing()).then(|| list_held_items(store)).transpose()?;
        // A leaf uploads nothing of its log that another device has written.
        let is_uploadable = |live: &&LiveVersion| {
            !store.is_leaf() || live.position.is_none() || live.device == store.get_principal().device
        };
        let list_uploadable = |items: Vec<homestate::Item>| {
            items.iter().flat_map(|item| &item.versions).filter(is_uploadable).map(|live| live.version).collect()
        };
        Ok(Self {
            shared_versions: list_shared_versions(store)?,
            live_versions: items.map(list_uploadable),
            actions: ActionParts::read(store)?,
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

    /// A leaf that has finished its repair drops its own writes under `prefix` with its subscription.
    pub fn record_unsubscription(&mut self, repaired: &Store, prefix: &str) -> Result<()> {
        let items = list_held_items(repaired)?.into_iter().filter(|item| item.key.starts_with(prefix));
        for live in items.flat_map(|item| item.versions).filter(|live| live.position.is_some()) {
            self.surviving_versions.remove(&live.version);
        }
        Ok(())
    }

    pub fn record_repair(&mut self, repaired: &Store) -> Result<()> {
        for item in list_held_items(repaired)? {
            for live in item.versions {
                self.repaired_versions.insert((item.key.clone(), live.device, live.value.map(Vec::from)), live.version);
            }
        }
        Ok(())
    }
}

/// The key, the author and the value of a put or a delete. A repair keeps them if it gives the write a new version.
pub type Content = (String, DeviceId, Option<Vec<u8>>);

/// With the timestamp, which a copy keeps too.
pub type Identity = (Content, i64);

pub fn build_content(header: &WriteHeader<'_>, value: &[u8]) -> Content {
    (header.key.to_owned(), header.device, (header.operation == Operation::Put).then(|| value.to_vec()))
}

/// Reports whether `header` is a repair's copy of a value that a forbidden write has replaced. It supersedes its original
/// and does not stand for it, so the checker's rule for markers applies.
fn is_copy_of_replaced_value(header: &WriteHeader<'_>) -> bool {
    let [version] = header.supersedes[..] else { return false };
    let original = WriteHeader { version, supersedes: Default::default(), ..*header };
    header.version == get_relinked_copy_version(&original, &[version])
}

/// The writes of a household's current log, and those that a restore has lost and no store has brought back.
#[derive(Default)]
pub struct LoggedWrites {
    current: BTreeMap<Version, Content>,
    pub missing: BTreeMap<Version, Content>,
    superseded: BTreeSet<Version>,
    /// By version of `superseded`: a `Retire` that names it.
    retirements: BTreeMap<Version, Version>,
    /// By version of `superseded`: the puts and deletes that name it.
    overwrites: BTreeMap<Version, BTreeSet<Version>>,
    /// Of any log.
    copies: BTreeMap<Version, Identity>,
    /// Of any log, at any time.
    skipped: BTreeSet<Version>,
    /// The writes that the merge of a leaf's report has copied, in any log.
    returned_by_leaves: BTreeSet<Version>,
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

    /// Returns the writes that a restore has lost and that `store` lacks. Each has `true` if another store has brought it back.
    pub fn list_unrecovered(
        cloud: &mut Cloud,
        household: HouseholdId,
        store: &Store,
    ) -> Result<BTreeMap<Version, bool>> {
        let (mut logged, seen) = (Self::read(cloud, household)?, store.get_version_summary()?.visible);
        let mut versions = BTreeSet::from_iter(logged.missing.keys().copied());
        // `LostLogs::replaced` is set only when its cluster stops.
        let mut running = BTreeMap::new();
        for cluster in cloud.iter_clusters() {
            running.insert(cluster.generation, logged.read_log(&cluster.reference, household)?);
        }
        for (generation, logs) in &cloud.lost_logs {
            let kept = logged.read_log(&logs.kept, household)?;
            let replaced = running.remove(generation).map_or_else(|| logged.read_log(&logs.replaced, household), Ok)?;
            versions
                .extend(replaced.into_keys().filter(|version| !kept.contains_key(version) && !seen.contains(*version)));
        }
        Ok(versions.into_iter().map(|version| (version, logged.current.contains_key(&version))).collect())
    }

    fn read_log(&mut self, logs: &Reference, household: HouseholdId) -> Result<BTreeMap<Version, Content>> {
        let (appends, mut writes) =
            (logs.households.get(&household).into_iter().flat_map(|log| &log.appends), BTreeMap::new());
        for record in appends.flat_map(|append| &append.records) {
            record.batch.visit_writes(|Entry { header, .. }, value| {
                if !is_system_key(header.key) {
                    writes.insert(header.version, build_content(&header, value));
                    if may_be_copy_version(header.version)
                        && header.operation != Operation::Retire
                        && !is_copy_of_replaced_value(&header)
                    {
                        self.copies.insert(header.version, (build_content(&header, value), header.timestamp_ms));
                    }
                    for &version in header.supersedes.iter() {
                        if header.operation == Operation::Retire {
                            self.retirements.insert(version, header.version);
                        } else {
                            self.overwrites.entry(version).or_default().insert(header.version);
                        }
                    }
                    self.superseded.extend(header.supersedes);
                } else if header.key.starts_with(SKIPPED_PREFIX) && header.operation == Operation::Put {
                    let (actor, sequences): (ActorId, Bytes) = decode_value(value)?;
                    self.skipped
                        .extend(decode_positions(&sequences)?.iter().map(|sequence| Version { actor, sequence }));
                } else if header.device == DeviceId::CLOUD
                    && let Some((actor, sequence)) =
                        header.key.strip_prefix(COPIED_PREFIX).and_then(|name| name.split_once('/'))
                {
                    let actor = ActorId(u64::from_str_radix(actor, 16)?);
                    self.returned_by_leaves.insert(Version { actor, sequence: sequence.parse()? });
                }
                anyhow::Ok(())
            })?;
        }
        Ok(writes)
    }

    /// Returns each delete that `replaced` has retired and `kept` has not, with its retirement.
    fn list_lost_purges(
        kept: &Reference,
        replaced: &Reference,
        household: HouseholdId,
    ) -> Result<Vec<(Version, Version)>> {
        let (mut kept_writes, mut replaced_writes) = (Self::default(), Self::default());
        kept_writes.read_log(kept, household)?;
        let writes = replaced_writes.read_log(replaced, household)?;
        let is_lost_purge = |(version, _): &(Version, Version)| {
            writes.get(version).is_some_and(|(.., value)| value.is_none())
                && !kept_writes.retirements.contains_key(version)
        };
        Ok(replaced_writes.retirements.into_iter().filter(is_lost_purge).collect())
    }

    fn has_other_version(&self, version: Version, content: &Content) -> bool {
        self.current.iter().chain(&self.missing).any(|other| *other.0 != version && other.1 == content)
    }

    /// Returns the original of each copy that may exist: of a skipped write, of one that a leaf has returned, or of one of `copyable_writes`.
    fn find_originals(
        &self,
        copyable_writes: &BTreeMap<Identity, Version>,
    ) -> BTreeMap<history::Version, history::Version> {
        let originals = self.skipped.iter().chain(&self.returned_by_leaves).chain(copyable_writes.values());
        let unchanged = originals.map(|&original| (get_copy_version(original), original));
        let relinked = self.copies.iter().filter_map(|(&copy, identity)| {
            Some((copy, *copyable_writes.get(identity).filter(|original| **original != copy)?))
        });
        relinked.chain(unchanged).map(|(copy, original)| (convert_version(copy), convert_version(original))).collect()
    }

    /// Finds a write that survived `damage`, and that the log neither has nor supersedes under any version.
    fn find_dropped_write(&self, damage: &DamageRecord) -> Option<(&Version, &Content)> {
        self.missing.iter().find(|(version, content)| {
            // The upload of its new version omits the value if it also has an overwrite.
            let is_overwritten = |version| self.current.contains_key(version) && self.superseded.contains(version);
            damage.surviving_versions.contains(version)
                && !self.superseded.contains(version)
                && !self.has_other_version(**version, content)
                && !damage.repaired_versions.get(content).is_some_and(is_overwritten)
        })
    }
}

impl Household {
    /// Tells the history which writes the log has, and which each copy stands for. Its checker rejects any other copy.
    pub(super) fn record_copies(&mut self, cloud: &Cloud) -> Result<()> {
        let logged = LoggedWrites::read(cloud, self.id)?;
        ensure!(
            self.history.has_archive_gap || self.has_lost_device_data() || logged.returned_by_leaves.is_empty(),
            "the authority copied a leaf's write without a gap in the archive"
        );
        self.history.original_versions = logged.find_originals(&self.damaged_writes.list_copyable(cloud, self.id));
        self.history.logged_versions = BTreeSet::from_iter(logged.current.keys().copied().map(convert_version));
        for (version, restore_ns) in self.list_unreported_purges(cloud)? {
            let (original_versions, rewritten_versions) =
                (&self.history.original_versions, &self.history.rewritten_versions);
            let find_earlier =
                |version: &_| original_versions.get(version).or(rewritten_versions.get(version)).copied();
            let overwrites = logged.overwrites.get(&version).into_iter().flatten();
            let overwrites = overwrites
                .filter_map(|&last| std::iter::successors(Some(convert_version(last)), find_earlier).last())
                .collect();
            let operation = history::Operation::PurgeLost { version: convert_version(version), overwrites };
            self.history.count_event("cloud.lost_purge");
            self.history.record_between([restore_ns; 2], operation);
        }
        Ok(())
    }

    /// Returns each delete whose purge a restore has lost, with the time of that, if only a leaf or a damaged store may have
    /// known of the purge.
    fn list_unreported_purges(&self, cloud: &Cloud) -> Result<Vec<(Version, u64)>> {
        let mut purges = Vec::new();
        for (generation, &restore_ns) in &self.holds.restore_times_ns {
            let Some(logs) = cloud.lost_logs.get(generation) else { continue };
            for (delete, retirement) in LoggedWrites::list_lost_purges(&logs.kept, &logs.replaced, self.id)? {
                let is_unreported =
                    self.holds.leaf_retirements.contains(&retirement) || self.damaged_writes.was_seen(retirement);
                purges.extend(is_unreported.then_some((delete, restore_ns)));
            }
        }
        Ok(purges)
    }

    /// A write that a restore has lost returns if it was live and intact in a damaged store, whatever a repair reported.
    pub(super) fn check_surviving_writes(&self, cloud: &Cloud) -> Result<()> {
        let logged = LoggedWrites::read(cloud, self.id)?;
        for device in &self.devices {
            if let Some((version, (key, ..))) = logged.find_dropped_write(&device.damage) {
                let index = device.history_index;
                bail!("the log lacks the write {version} of {key:?}, which was intact in the damaged store {index}");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use homestate_core::{
        EpochId,
        batch::BatchBuilder,
        record::{Append, Positions, Record},
    };

    use super::*;
    use crate::simulate::history::History;

    const ORIGINAL: Version = Version { actor: ActorId(1), sequence: 1 };

    #[test]
    fn new_version_of_a_surviving_write_needs_its_value_or_an_overwrite() {
        let is_dropped = |logged_value: Option<&[u8]>, is_overwritten: bool| {
            let build_content = |value: Option<&[u8]>| ("note".to_owned(), DeviceId(1), value.map(Vec::from));
            let (content, new_version) = (build_content(Some(b"saved")), Version { actor: ActorId(2), ..ORIGINAL });
            let logged = LoggedWrites {
                current: [(new_version, build_content(logged_value))].into(),
                missing: [(ORIGINAL, content.clone())].into(),
                superseded: is_overwritten.then_some(new_version).into_iter().collect(),
                ..Default::default()
            };
            let (surviving_versions, repaired_versions) = ([ORIGINAL].into(), [(content, new_version)].into());
            let damage = DamageRecord { surviving_versions, repaired_versions, ..Default::default() };
            logged.find_dropped_write(&damage).is_some()
        };
        assert_eq!([is_dropped(Some(b"saved"), false), is_dropped(None, true)], [false; 2]);
        assert_eq!([is_dropped(Some(b"other"), false), is_dropped(None, false)], [true; 2]);
    }

    /// Returns the finding for a store that saves `ORIGINAL`, and whose final state has its value under `versions`.
    fn check_final_versions(versions: &[Version], is_skipped: bool) -> Option<String> {
        let (mut recorded, replica, value) = (History::new(None), history::Replica::Device(0), Some(1));
        let logged =
            LoggedWrites { skipped: is_skipped.then_some(ORIGINAL).into_iter().collect(), ..Default::default() };
        recorded.original_versions = logged.find_originals(&BTreeMap::new());
        let write =
            history::Write { key: "note".into(), value, version: Some(convert_version(ORIGINAL)), replaces: None };
        let outcome = history::WriteOutcome::Saved;
        recorded.record(history::Operation::Transaction { replica, writes: vec![write], outcome });
        let versions = Vec::from_iter(versions.iter().map(|&version| (convert_version(version), value)));
        let item = history::Item { key: "note".into(), conflict: versions.len() > 1, versions };
        recorded.record(history::Operation::FinalState { replica, digest: 0, items: Some(vec![item]) });
        recorded.check().err().map(|error| error.to_string())
    }

    #[test]
    fn report_of_another_version_excuses_only_its_own_write() {
        let (other, rewritten) = (Version { sequence: 2, ..ORIGINAL }, Version { actor: ActorId(2), ..ORIGINAL });
        let is_excused = |reported: Version| {
            let (mut recorded, replica) = (History::new(None), history::Replica::Device(0));
            let logged = LoggedWrites { skipped: [ORIGINAL, other].into(), ..Default::default() };
            recorded.original_versions = logged.find_originals(&BTreeMap::new());
            recorded.rewritten_versions = [(convert_version(rewritten), convert_version(ORIGINAL))].into();
            let version = Some(convert_version(ORIGINAL));
            let writes = vec![history::Write { key: "note".into(), value: Some(1), version, replaces: None }];
            recorded.record(history::Operation::Transaction { replica, writes, outcome: history::WriteOutcome::Saved });
            recorded.record(history::Operation::DeviceRepaired { device: 0, lost: vec![convert_version(reported)] });
            recorded.record_final_state(replica, &[]);
            recorded.check().is_ok()
        };
        assert_eq!([ORIGINAL, get_copy_version(ORIGINAL), rewritten].map(is_excused), [true; 3]);
        assert_eq!([other, get_copy_version(other), Version { sequence: 2, ..rewritten }].map(is_excused), [false; 3]);
    }

    #[test]
    fn copy_needs_a_cause_and_never_appears_beside_its_original() {
        let copy = get_copy_version(ORIGINAL);
        assert_eq!(check_final_versions(&[copy], true), None);
        assert!(check_final_versions(&[copy], false).unwrap().contains("no client wrote"));
        assert!(check_final_versions(&[ORIGINAL, copy], true).unwrap().contains("is listed twice"));
    }

    /// Returns the finding for a final state that has a copy of `ORIGINAL` beside its overwrite. The copy supersedes
    /// `predecessor`, and `ORIGINAL` was once pending in a damaged store.
    fn check_copy_beside_overwrite(predecessor: Version, is_writer_removed: bool) -> Option<String> {
        let original = WriteHeader {
            version: ORIGINAL,
            device: DeviceId(1),
            operation: Operation::Put,
            key: "note",
            supersedes: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        let (copy, mut builder) = (get_relinked_copy_version(&original, &[predecessor]), BatchBuilder::default());
        builder.push(&WriteHeader { version: copy, supersedes: [predecessor].into_iter().collect(), ..original }, b"1");
        let records = vec![Record { positions: Positions::new_contiguous(1, 1), batch: builder.finish() }];
        let (mut logs, mut logged) = (Reference::new(&[]), LoggedWrites::default());
        let household = HouseholdId::default();
        logs.households.entry(household).or_default().appends.push(Append { epoch: EpochId(1), records });
        logged.read_log(&logs, household).unwrap();

        let (mut recorded, replica) = (History::new(None), history::Replica::Device(0));
        recorded.original_versions = logged.find_originals(&[((build_content(&original, b"1"), 0), ORIGINAL)].into());
        let overwrite = Version { sequence: 2, ..ORIGINAL };
        for (version, value) in [(ORIGINAL, Some(1)), (overwrite, Some(2))] {
            if version == overwrite && is_writer_removed {
                recorded.record(history::Operation::DeviceRemoved { device: 0 });
            }
            let version = Some(convert_version(version));
            let writes = vec![history::Write { key: "note".into(), value, version, replaces: None }];
            recorded.record(history::Operation::Transaction { replica, writes, outcome: history::WriteOutcome::Saved });
        }
        let versions = vec![(convert_version(overwrite), Some(2)), (convert_version(copy), Some(1))];
        let items = Some(vec![history::Item { key: "note".into(), conflict: true, versions }]);
        recorded.record(history::Operation::FinalState { replica, digest: 0, items });
        recorded.check().err().map(|error| error.to_string())
    }

    #[test]
    fn copy_of_a_replaced_value_is_valid_only_beside_the_write_of_a_removed_device() {
        assert_eq!(check_copy_beside_overwrite(ORIGINAL, true), None);
        assert!(check_copy_beside_overwrite(ORIGINAL, false).unwrap().contains("no client wrote"));
        let other = Version { actor: ActorId(2), ..ORIGINAL };
        assert!(check_copy_beside_overwrite(other, true).unwrap().contains("shows the superseded"));
    }
}
