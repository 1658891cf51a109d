//! Decides whether the received writes contest one watched commit, and whether that is proven.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position,
    contract::{ContestedCause, ContestingWrites, get_record, have_stores_coexisted},
    knowledge::VersionVector,
    restore::Reuploads,
    view::ItemView,
};

use super::{
    acknowledgements::{Acknowledgements, is_reply_inherited},
    changes::Change,
    lost_logs::read_checked_versions,
};
use crate::{
    Result, StoreTransaction,
    action::{
        own_actors::AuthorStore,
        watch_index::{Watch, WatchKind},
    },
};

/// What the comparisons of one list of changes share.
pub(super) struct Comparison<'a> {
    changed_keys: BTreeSet<&'a [u8]>,
    reuploads: Reuploads,
    /// See [`read_checked_versions`].
    checked_versions: VersionVector,
    /// Loaded for the first commit that the device decided.
    acknowledgements: Option<Acknowledgements>,
}

/// A watched commit, as this log has it.
struct Commit<'a> {
    watch: &'a Watch,
    /// Others see it from here on.
    position: Position,
    /// Otherwise `position` is only an upper bound.
    has_exact_position: bool,
    /// A reupload has brought it, so the log's order does not show who had seen it.
    is_moved: bool,
    /// The gate made it in this log and its decision has just arrived, so no write was compared with it in a lost log.
    is_new: bool,
}

impl<'a> Comparison<'a> {
    pub fn load(transaction: &mut StoreTransaction<'_>, changes: &'a [Change]) -> Result<Self> {
        Ok(Self {
            changed_keys: changes.iter().map(|change| change.key.as_bytes()).collect(),
            reuploads: Reuploads::load(transaction)?,
            checked_versions: read_checked_versions(transaction)?,
            acknowledgements: None,
        })
    }

    /// `changes` are other stores' writes, and among those of [`Self::load`]. It adds the contesting ones to `writes`.
    pub fn find_cause(
        &mut self,
        transaction: &mut StoreTransaction<'_>,
        watch: &Watch,
        changes: impl Iterator<Item = &'a Change>,
        writes: &mut ContestingWrites,
    ) -> Result<Option<ContestedCause>> {
        let (id, mut position) = (watch.build_action_id(transaction), watch.find_commit_position(transaction)?);
        let (mut decision_position, mut acknowledgements, mut has_exact_position) = (watch.position, None, true);
        let includes_copies = match watch.kind {
            WatchKind::Gated | WatchKind::Moved => {
                !is_reply_inherited(transaction, &id)? || have_stores_coexisted(transaction, id.device, watch.position)?
            }
            WatchKind::Local | WatchKind::LocalBeforeUpgrade => {
                let known = self.acknowledgements.take().filter(|known| known.start_position <= watch.position);
                let scan = || Acknowledgements::scan_writes(transaction, watch.position, &self.changed_keys);
                let known = acknowledgements.insert(known.map_or_else(scan, Ok)?);
                has_exact_position = known.add_commit_write(transaction, &watch.request_id)?;
                position = known.find_commit_position(&watch.request_id).into_iter().fold(position, Position::min);
                // A store that was copied after the commit has it without a position. No older store was.
                let copy_position = if known.is_inherited(&watch.request_id) { watch.position } else { Position::MAX };
                have_stores_coexisted(transaction, id.device, copy_position)?
            }
            WatchKind::WithoutReads => {
                let record = get_record(transaction, &id)?.filter(|record| record.get_commit().is_some());
                let Some(record) = record else { return Ok(None) };
                if self.reuploads.find_fork(position).is_none() {
                    decision_position = decision_position.max(record.position);
                }
                // The store that has the reads may be one of them.
                false
            }
        };
        let (commit, mut cause) = (Commit { has_exact_position, ..self.locate_commit(watch, position) }, None);
        for change in changes.filter(|change| change.get_sort_position() > decision_position) {
            let found = self
                .compare_change(&commit, id.device, change)
                .filter(|_| includes_copies || !change.may_be_from_copy());
            if found.is_none() || (found <= cause && writes.is_full()) {
                continue;
            }
            let is_acknowledged = match &acknowledgements {
                Some(known) => {
                    (change.author_store == Some(AuthorStore::Unknown)
                        && known.is_committing_actor(&watch.request_id, change.header.version.actor))
                        || known.covers_write(transaction, &watch.request_id, &change.header, change.position)?
                }
                None => false,
            };
            // An acknowledgement says nothing about the author of an omitted write that this one supersedes.
            let hidden = || change.may_hide_contest(id.device, watch).then_some(ContestedCause::Unverifiable);
            if let found @ Some(_) = if is_acknowledged { hidden() } else { found } {
                cause = cause.max(found);
                // Such a watch covers further keys, so the action may not have read this one.
                if watch.kind != WatchKind::WithoutReads && !watch.is_approximate {
                    writes.add_write(&change.key, &change.header);
                }
            }
        }
        self.acknowledgements = acknowledgements.or(self.acknowledgements.take());
        Ok(cause)
    }

    /// As [`Self::find_cause`], for the writes that this store had saved when the gate's decision arrived.
    pub fn find_own_cause(
        &self,
        transaction: &mut StoreTransaction<'_>,
        watch: &Watch,
        own_changes: &[Change],
        writes: &mut ContestingWrites,
    ) -> Result<Option<ContestedCause>> {
        let (commit, mut cause) = (self.locate_commit(watch, watch.find_commit_position(transaction)?), None);
        let commit = Commit { is_new: !commit.is_moved, ..commit };
        for change in own_changes.iter().filter(|change| change.get_sort_position() > watch.position) {
            // No change has the device `CLOUD`, so none is exempt as the submitter's.
            let found = self.compare_change(&commit, DeviceId::CLOUD, change);
            if found.is_some()
                && (found > cause || !writes.is_full())
                && !transaction.is_requested_write(change.header.version, change.header.device, change.position)?
            {
                cause = cause.max(found);
                writes.add_write(&change.key, &change.header);
            }
        }
        Ok(cause)
    }

    fn locate_commit<'w>(&self, watch: &'w Watch, position: Position) -> Commit<'w> {
        Commit {
            watch,
            position,
            has_exact_position: true,
            is_moved: watch.kind == WatchKind::Moved || self.reuploads.find_fork(position).is_some(),
            is_new: false,
        }
    }

    fn compare_change(&self, commit: &Commit<'_>, submitter: DeviceId, change: &Change) -> Option<ContestedCause> {
        let Commit { watch, position, has_exact_position, is_moved, is_new } = *commit;
        if !is_new && (is_moved || change.fork.is_some()) && self.checked_versions.contains(change.header.version) {
            return None;
        }
        // The `read_position` is then of a log in which the commit had another position, or none.
        let is_incomparable = change.fork.is_some_and(|fork| fork < position);
        if !change.contests(submitter, watch, if is_incomparable { Position::MAX } else { position }) {
            return change.may_hide_contest(submitter, watch).then_some(ContestedCause::Unverifiable);
        }
        let is_proven = match watch.kind {
            _ if watch.is_approximate || is_moved || is_incomparable || change.header.has_unknown_read() => false,
            _ if change.author_store == Some(AuthorStore::Unknown) => false,
            _ if !has_exact_position && change.header.read_position > watch.position => false,
            WatchKind::Gated | WatchKind::Local => true,
            // An author that had seen the commit would have uploaded it first.
            WatchKind::LocalBeforeUpgrade => change.get_sort_position() < position,
            WatchKind::Moved | WatchKind::WithoutReads => false,
        };
        Some(if is_proven { ContestedCause::Write } else { ContestedCause::Unverifiable })
    }
}
