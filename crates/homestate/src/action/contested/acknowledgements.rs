//! Shows that the author of a write had a commit without a position, which its `read_position` cannot.
//!
//! An acknowledgement is the delete of a system key that names the version of an action's record. It covers the earlier
//! versions of that actor too. The cloud purges it like any tombstone, and an earlier release ignores it.

use std::collections::BTreeSet;

use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::WriteHeader,
    contract::{ACTION_PREFIX, ActionId, get_record, has_had_copies, have_stores_coexisted},
    item::{CausalContext, PreparedWrite},
    knowledge::VersionVector,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};
use rustc_hash::FxHashMap;

use super::{commit_positions::read_commit_write, single_stores::record_assumption};
use crate::{
    Result, StoreTransaction,
    action::watch_index::{WatchKind, has_watches, list_watches},
    store::rewind::is_reuploading,
};

/// Followed by `SCOPE/ACTOR/SEQUENCE/`, and by a suffix that keeps another store from superseding it.
const KEY_PREFIX: &str = SystemKey::Acknowledged.get_prefix();
/// Covers every later write of the author's device.
const DEVICE_SCOPE: &str = "device";
/// Covers the later writes of the author's actor.
const ACTOR_SCOPE: &str = "actor";
/// States that a store was copied or restored with the commit, so that several stores of its device may have it.
const COPY_SCOPE: &str = "copy";
/// Names the last acknowledgement of the author's store in place of a record, and extends what that store has acknowledged to
/// the author's actor.
const LINK_SCOPE: &str = "link";
/// Has the version of this store's last acknowledgement with [`DEVICE_SCOPE`].
const LAST_ACKNOWLEDGEMENT_DOCUMENT: &str = "last_acknowledgement";
/// Followed by an action's id. As [`COPY_SCOPE`], for a commit that the store had only from the gate's reply.
const REPLY_PREFIX: &str = SystemKey::AcknowledgedByCopy.get_prefix();
/// Followed by an action's id. The writes that the gate makes for it count as made where this key was deleted.
const SUBMISSION_PREFIX: &str = SystemKey::AcknowledgedByAction.get_prefix();
/// Bounds what each process of a long offline period adds.
const MAX_ACKNOWLEDGEMENTS_PER_ACTOR: usize = 16;

/// Returns the last pending record of each actor whose device satisfies `is_match`, oldest first. It omits those that
/// `excluded` covers.
fn list_pending_records(
    transaction: &mut StoreTransaction<'_>,
    excluded: &VersionVector,
    is_match: impl Fn(DeviceId) -> bool,
) -> Result<Vec<Version>> {
    let (head, mut versions) = (transaction.get_knowledge()?.cursor.position, Vec::new());
    let is_record = |key: &[u8]| key.starts_with(ACTION_PREFIX.as_bytes());
    transaction.scan_headers(head, excluded, is_record, |header, _| {
        versions.extend(is_match(header.device).then_some(header.version));
    })?;
    let mut last_versions = VersionVector::default();
    last_versions.extend(versions.iter().copied());
    versions.retain(|version| last_versions.get_sequence(version.actor) == version.sequence);
    Ok(versions)
}

fn write_acknowledgements(
    transaction: &mut StoreTransaction<'_>,
    scope: &str,
    versions: &[Version],
    suffix: u64,
) -> Result<()> {
    for Version { actor, sequence } in versions {
        let key = format!("{KEY_PREFIX}{scope}/{}/{sequence}/{suffix}", actor.0);
        if transaction.get_item(&key)?.versions.is_empty() {
            let version = transaction.write(PreparedWrite { key, value: None, basis: CausalContext::default() })?;
            transaction.end_local_transaction()?;
            if scope == DEVICE_SCOPE {
                transaction.write_document(LAST_ACKNOWLEDGEMENT_DOCUMENT, &version)?;
            }
        }
    }
    Ok(())
}

/// Reports whether a store was copied or restored between the gate's reply to `id` and the download of that commit.
pub(super) fn is_reply_inherited(transaction: &mut StoreTransaction<'_>, id: &ActionId) -> Result<bool> {
    Ok(!transaction.get_item(&id.build_key(REPLY_PREFIX))?.versions.is_empty())
}

/// Returns the scope and the acknowledged version.
fn parse_key(key: &str) -> Option<(&str, Version)> {
    let mut parts = key.strip_prefix(KEY_PREFIX)?.split('/');
    let scope = parts.next()?;
    Some((scope, Version { actor: ActorId(parts.next()?.parse().ok()?), sequence: parts.next()?.parse().ok()? }))
}

/// The pending writes among which this process has acknowledged the records.
#[derive(Default)]
pub(in crate::action) struct Acknowledger {
    checked_relayed: VersionVector,
    checked_inherited: VersionVector,
    /// The other devices' actors with records among those writes.
    relayed_records: VersionVector,
    has_checked_replies: bool,
}

impl Acknowledger {
    /// Call it after a peer has delivered writes.
    pub fn acknowledge_relayed_commits(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        self.relayed_records.extend(Self::acknowledge_commits(transaction, DEVICE_SCOPE, &mut self.checked_relayed)?);
        self.relayed_records.retain(|version| self.checked_relayed.contains(version));
        Ok(())
    }

    /// Call it when the store begins to hold the action `id`, if that has writes.
    pub fn mark_submission(&mut self, transaction: &mut StoreTransaction<'_>, id: &ActionId) -> Result<()> {
        self.acknowledge_relayed_commits(transaction)?;
        if !self.relayed_records.is_empty() {
            system::delete_value(transaction, &id.build_key(SUBMISSION_PREFIX))?;
        }
        Ok(())
    }

    /// Call it before a copied or restored store uploads its writes.
    pub fn acknowledge_inherited_commits(&mut self, transaction: &mut StoreTransaction<'_>) -> Result<()> {
        if !is_reuploading(transaction) && !std::mem::replace(&mut self.has_checked_replies, true) {
            let (device, head) = (transaction.get_store().get_principal().device, transaction.get_knowledge()?.cursor);
            for (_, watch) in list_watches(transaction)? {
                let id = ActionId::new(&watch.request_id, device);
                if watch.kind == WatchKind::Gated
                    && watch.position >= head.position
                    && !is_reply_inherited(transaction, &id)?
                {
                    system::delete_value(transaction, &id.build_key(REPLY_PREFIX))?;
                    transaction.end_local_transaction()?;
                }
            }
        }
        Self::acknowledge_commits(transaction, COPY_SCOPE, &mut self.checked_inherited).map(drop)
    }

    /// Returns the acknowledged versions.
    fn acknowledge_commits(
        transaction: &mut StoreTransaction<'_>,
        scope: &str,
        checked: &mut VersionVector,
    ) -> Result<Vec<Version>> {
        if is_reuploading(transaction) {
            return Ok(Vec::new());
        }
        let own_device = transaction.get_store().get_principal().device;
        let is_match = |device| (device == own_device) == (scope == COPY_SCOPE) && device != DeviceId::CLOUD;
        let versions = list_pending_records(transaction, checked, is_match)?;
        write_acknowledgements(transaction, scope, &versions, own_device.0)?;
        *checked = transaction.get_knowledge()?.unpositioned;
        Ok(versions)
    }
}

/// Acknowledges the commits that a peer has delivered beyond `previous_versions`. Call it in the transaction that
/// stores them, so that no write that has seen them precedes the acknowledgement.
pub(crate) fn acknowledge_delivered_commits(
    transaction: &mut StoreTransaction<'_>,
    mut previous_versions: VersionVector,
) -> Result<()> {
    if transaction.get_store().is_repairing() {
        return Ok(());
    }
    Acknowledger::acknowledge_commits(transaction, DEVICE_SCOPE, &mut previous_versions).map(drop)
}

/// Call it before a new actor first writes, to `key`. A restore loses the local list of this store's actors, and beside
/// a copy only the log then tells their writes from the copy's.
pub(crate) fn acknowledge_own_commits(transaction: &mut StoreTransaction<'_>, key: &str) -> Result<()> {
    let own_device = transaction.get_store().get_principal().device;
    if parse_key(key).is_none_or(|(scope, _)| scope != LINK_SCOPE)
        && let Some(last) = transaction.read_document(LAST_ACKNOWLEDGEMENT_DOCUMENT)?
        && transaction.get_unpositioned_versions().contains(last)
    {
        write_acknowledgements(transaction, LINK_SCOPE, &[last], transaction.get_store().get_random().generate_u64())?;
    }
    if key.starts_with(KEY_PREFIX)
        || is_reuploading(transaction)
        || !has_watches(transaction)?
        || !have_stores_coexisted(transaction, own_device, Position::MAX)?
    {
        return Ok(());
    }
    let versions = list_pending_records(transaction, &VersionVector::default(), |device| device == own_device)?;
    let newest = &versions[versions.len().saturating_sub(MAX_ACKNOWLEDGEMENTS_PER_ACTOR)..];
    write_acknowledgements(transaction, ACTOR_SCOPE, newest, transaction.get_store().get_random().generate_u64())
}

/// Whose later writes an acknowledgement covers.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Author {
    Actor(ActorId),
    Device(DeviceId),
}

/// The records of this device's actions and their acknowledgements. An index counts the scanned writes, whose order
/// extends that of each store.
#[derive(Default)]
pub(super) struct Acknowledgements {
    /// The scan began after it.
    pub start_position: Position,
    /// The versions of each record, oldest first, by request id.
    records: FxHashMap<String, Vec<(Version, Option<Position>)>>,
    /// The actor that created each record, by request id. A compaction may have dropped that version.
    committing_actors: FxHashMap<String, ActorId>,
    /// What those with [`COPY_SCOPE`] cover.
    inherited_versions: VersionVector,
    /// By author and acknowledged actor: each one's index, with the highest sequence so far.
    sequences: FxHashMap<(Author, ActorId), Vec<(usize, u64)>>,
    /// By actor: the actor and the index of the write that its acknowledgement with [`LINK_SCOPE`] names.
    links: FxHashMap<ActorId, (ActorId, usize)>,
    write_indexes: FxHashMap<Version, usize>,
    /// For each write that the gate has made, the actor and the index of its action's submission, if that is marked.
    submission_indexes: FxHashMap<Version, (ActorId, usize)>,
}

impl Acknowledgements {
    /// `keys` are those of the writes that are passed to [`Self::covers_write`].
    pub fn scan_writes(
        transaction: &mut StoreTransaction<'_>,
        start_position: Position,
        keys: &BTreeSet<&[u8]>,
    ) -> Result<Self> {
        let (mut result, device) =
            (Self { start_position, ..Self::default() }, transaction.get_store().get_principal().device);
        let is_match = |key: &[u8]| {
            [ACTION_PREFIX, KEY_PREFIX, SUBMISSION_PREFIX].iter().any(|prefix| key.starts_with(prefix.as_bytes()))
                || keys.contains(key)
        };
        let (mut submissions, mut index) = (Vec::new(), 0);
        transaction.scan_headers(start_position, &VersionVector::default(), is_match, |header, position| {
            index += 1;
            if !system::is_system_key(header.key) {
                result.write_indexes.insert(header.version, index);
            } else if let Some((scope, version)) = parse_key(header.key) {
                result.add_acknowledgement(header, index, scope, version);
            } else if let Some(id) = ActionId::parse_key(header.key).filter(|id| id.device == device) {
                if header.supersedes.is_empty() {
                    result.committing_actors.entry(id.request_id.clone()).or_insert(header.version.actor);
                }
                result.records.entry(id.request_id).or_default().push((header.version, position));
            } else if let Some(id) = ActionId::parse_prefixed_key(SUBMISSION_PREFIX, header.key)
                && id.device == header.device
            {
                submissions.push((id, (header.version.actor, index)));
            }
        })?;
        for (id, submission) in submissions {
            let record = get_record(transaction, &id)?;
            for version in
                record.iter().filter_map(|record| record.get_commit()).flat_map(|commit| commit.get_write_versions())
            {
                result.submission_indexes.entry(version).or_insert(submission);
            }
        }
        Ok(result)
    }

    fn add_acknowledgement(&mut self, header: &WriteHeader<'_>, index: usize, scope: &str, acknowledged: Version) {
        let actor = header.version.actor;
        let authors: &[Author] = match scope {
            ACTOR_SCOPE => &[Author::Actor(actor)],
            DEVICE_SCOPE => &[Author::Actor(actor), Author::Device(header.device)],
            // Only an actor's first write is a link, so the links have no cycle.
            LINK_SCOPE => {
                let linked_index = self.write_indexes.get(&acknowledged).filter(|_| header.version.sequence == 1);
                return self.links.extend(linked_index.map(|index| (actor, (acknowledged.actor, *index))));
            }
            _ => return self.inherited_versions.extend([acknowledged]),
        };
        self.write_indexes.insert(header.version, index);
        for author in authors {
            let sequences = self.sequences.entry((*author, acknowledged.actor)).or_default();
            sequences.push((index, sequences.last().map_or(0, |(_, last)| *last).max(acknowledged.sequence)));
        }
    }

    /// Adds the first version of the record of `request_id` if a compaction has dropped it. Returns whether it is known.
    pub fn add_commit_write(&mut self, transaction: &mut StoreTransaction<'_>, request_id: &str) -> Result<bool> {
        if !self.committing_actors.contains_key(request_id) {
            let Some(write) = read_commit_write(transaction, request_id)? else { return Ok(false) };
            self.committing_actors.insert(request_id.to_owned(), write.version.actor);
            self.records.entry(request_id.to_owned()).or_default().insert(0, (write.version, Some(write.position)));
        }
        Ok(true)
    }

    fn iter_record_writes(&self, request_id: &str) -> impl Iterator<Item = (Version, Option<Position>)> {
        self.records.get(request_id).into_iter().flatten().copied()
    }

    /// Returns the position of the record's first version. An outcome or a report rewrites the record.
    pub fn find_commit_position(&self, request_id: &str) -> Option<Position> {
        self.iter_record_writes(request_id).next()?.1
    }

    pub fn is_committing_actor(&self, request_id: &str, actor: ActorId) -> bool {
        self.committing_actors.get(request_id) == Some(&actor)
    }

    /// Reports whether a store was copied or restored with the commit `request_id` while that had no position.
    pub fn is_inherited(&self, request_id: &str) -> bool {
        self.iter_record_writes(request_id).any(|(version, _)| self.inherited_versions.contains(version))
    }

    /// Reports whether the author of the write at `position` had the commit `request_id`. It records each
    /// [assumption](super::single_stores) that the answer depends on.
    pub fn covers_write(
        &self,
        transaction: &mut StoreTransaction<'_>,
        request_id: &str,
        &WriteHeader { version, device, .. }: &WriteHeader<'_>,
        position: Option<Position>,
    ) -> Result<bool> {
        let Some(write_index) = self.write_indexes.get(&version) else { return Ok(false) };
        let submission_index = self.submission_indexes.get(&version).filter(|(_, index)| index < write_index);
        let (actor, write_index) = submission_index.copied().unwrap_or((version.actor, *write_index));
        let mut store_actors =
            std::iter::successors(Some((actor, write_index)), |(actor, _)| self.links.get(actor).copied());
        let is_acknowledged_by = |author, last_index: usize| {
            self.iter_record_writes(request_id).any(|(record, _)| {
                let sequences = self.sequences.get(&(author, record.actor)).map_or(&[][..], Vec::as_slice);
                let earlier = &sequences[..sequences.partition_point(|(index, _)| *index <= last_index)];
                earlier.last().is_some_and(|(_, sequence)| *sequence >= record.sequence)
            })
        };
        // The cloud only purges acknowledgements.
        if device == DeviceId::CLOUD {
            return Ok(false);
        }
        if store_actors.any(|(actor, index)| is_acknowledged_by(Author::Actor(actor), index)) {
            return Ok(true);
        }
        // A write may also be another store's, or the gate's for an older action.
        let is_covered = is_acknowledged_by(Author::Device(device), write_index)
            && !has_had_copies(transaction, device)?
            && (submission_index.is_some() || !transaction.is_requested_write(version, device, position)?);
        if is_covered {
            record_assumption(transaction, request_id, device)?;
        }
        Ok(is_covered)
    }
}
