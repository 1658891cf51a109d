//! A shard's replicated state apart from its households' logs: deletions, restores and the archive's progress.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    HouseholdId, Position,
    restore::{ArchiveProgress, Generation},
};
use serde::{Deserialize, Serialize};

use crate::{
    HouseholdHandle, Storage,
    idle_checks::{IdleCheck, IdleCheckSchedule},
    is_event_segment,
    storage::ShardState,
};

/// The period in which one generation of a shard writes to one archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ArchiveSession {
    /// A later archive of the cluster has a greater id.
    pub archive_id: u64,
    pub generation: Generation,
}

/// A shard serves its households only in [`Self::Serving`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardPhase {
    #[default]
    Serving,
    /// Its Raft group was recreated without a quorum, so committed entries may be missing.
    RolledBack,
    Restoring {
        /// The households that the shard has may be behind, and must begin the generation too.
        is_rolled_back: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatus {
    pub phase: ShardPhase,
    pub generation: Generation,
    /// The highest generation of the shard or of one of its households.
    pub highest_generation: Generation,
    pub session: Option<ArchiveSession>,
}

/// Each of the archive's streams, with the number of segments through the last one that has a part of the shard.
pub type StreamLengths = BTreeMap<u64, u64>;

/// What a session has made durable in the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedSet {
    pub positions: BTreeMap<HouseholdId, Position>,
    /// Every deletion through this Raft index is archived.
    pub deletion_index: u64,
    pub stream_lengths: StreamLengths,
}

/// What a session has yet to write.
#[derive(Default)]
pub struct Unarchived {
    /// Each household with its archived position, which is below its head.
    pub households: Vec<(HouseholdHandle, Position)>,
    /// Each deleted household with the Raft index of its deletion.
    pub deletions: Vec<(HouseholdId, u64)>,
    /// As `households`, for the logs of `deletions`. A deletion is archived only with its log.
    pub deleted_logs: Vec<(HouseholdHandle, Position)>,
}

/// A Raft entry that changes the [`ShardRecord`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShardChange {
    RollBack,
    BeginRestore(Generation),
    /// Repeats the deletions that a restore found.
    DeleteHouseholds(Vec<HouseholdId>),
    FinishRestore,
    /// The set is the content of the backup from which the session starts. If it is empty, the session has no manifest
    /// yet, and archives nothing until its first `RecordProgress`.
    StartArchive(ArchiveSession, ArchivedSet),
    RecordProgress(ArchiveSession, ArchivedSet),
    StopArchive(ArchiveSession),
    /// One household is about to be restored in this generation.
    ReserveGeneration(Generation),
    RecordIdleChecks(Vec<IdleCheck>),
    /// These households' outboxes were found empty after the shard had applied the entry at this index.
    ClearOutboxes(u64, Vec<HouseholdId>),
}

impl ShardChange {
    /// Discards the deleted logs of a shard without a session, because none will follow. It stops no real session, so
    /// a release without deleted logs ignores it.
    pub const DISCARD_DELETED_LOGS: Self =
        Self::StopArchive(ArchiveSession { archive_id: 0, generation: Generation(0) });
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShardRecord {
    status: ShardStatus,
    /// Lower bounds. The leader raises its own before it replicates them.
    archived_positions: BTreeMap<HouseholdId, Position>,
    /// One is void while its household exists again.
    tombstones: BTreeSet<HouseholdId>,
    /// The Raft index of each deletion that the session has not archived.
    unarchived_deletions: BTreeMap<HouseholdId, u64>,
    /// Lower bounds, for the last session. They outlive it, so that the shard's restore detects lost segments.
    stream_lengths: Option<(ArchiveSession, StreamLengths)>,
    idle_checks: IdleCheckSchedule,
}

impl ShardRecord {
    pub fn has_archive(&self) -> bool {
        self.status.session.is_some()
    }

    /// Also true between two sessions.
    pub fn has_had_archive(&self) -> bool {
        self.has_archive() || self.stream_lengths.is_some()
    }

    pub fn add_tombstone(&mut self, household: HouseholdId, index: u64) {
        self.tombstones.insert(household);
        self.idle_checks.set_time(household, None);
        self.unarchived_deletions.insert(household, index);
    }

    pub fn remove_tombstone(&mut self, household: HouseholdId) {
        self.tombstones.remove(&household);
        self.unarchived_deletions.remove(&household);
    }

    pub fn remove_archived_position(&mut self, household: HouseholdId) {
        self.archived_positions.remove(&household);
        self.idle_checks.set_time(household, None);
    }

    pub fn is_deletion_unarchived(&self, household: HouseholdId) -> bool {
        self.unarchived_deletions.contains_key(&household)
    }

    fn record_idle_check(&mut self, IdleCheck { household, head, next_time_ms }: IdleCheck) {
        let time_ms = match self.archived_positions.get(&household) {
            None => None,
            // A store may have been activated since the check.
            Some(&position) => next_time_ms.or((position > head).then_some(0)),
        };
        self.idle_checks.set_time(household, time_ms);
    }
}

impl ShardState {
    pub fn get_status(&self) -> ShardStatus {
        self.record.status
    }

    pub fn is_visible(&self, household: HouseholdId) -> bool {
        self.households.get(&household).is_some_and(|household| household.state.lock().restore_attempt.is_none())
    }

    /// Only a Raft entry marks a deletion as archived, so that every replica discards the household's log.
    fn apply_progress(&mut self, session: ArchiveSession, archived: &ArchivedSet) {
        self.record_progress(session, archived);
        if self.record.status.session == Some(session) {
            self.record.unarchived_deletions.retain(|_, index| *index > archived.deletion_index);
        }
    }

    fn record_progress(&mut self, session: ArchiveSession, archived: &ArchivedSet) {
        if self.record.status.session != Some(session) {
            return;
        }
        for (&household, &position) in &archived.positions {
            if self.is_visible(household) && !self.record.unarchived_deletions.contains_key(&household) {
                let known_position = self.record.archived_positions.entry(household).or_default();
                if position > *known_position {
                    *known_position = position;
                    self.record.idle_checks.add_household(household);
                }
            }
        }
        self.record.stream_lengths.take_if(|(other, _)| *other != session);
        let (_, lengths) = self.record.stream_lengths.get_or_insert((session, StreamLengths::new()));
        for (&stream, &length) in &archived.stream_lengths {
            lengths.entry(stream).and_modify(|known| *known = length.max(*known)).or_insert(length);
        }
    }
}

impl Storage {
    /// As [`Storage::apply`], for a change of the shard's record.
    pub fn apply_shard_change(&self, shard: u32, index: u64, change: ShardChange) {
        let mut removed = Vec::new();
        self.node.apply_entry(shard, index, |state| {
            state.is_record_changed |= !matches!(change, ShardChange::ClearOutboxes(..));
            let deleted_ids = state.record.unarchived_deletions.keys().copied().collect();
            let is_discard_forced = change == ShardChange::DISCARD_DELETED_LOGS && !state.record.has_archive();
            let status = &mut state.record.status;
            match change {
                ShardChange::RollBack => (status.phase, status.session) = (ShardPhase::RolledBack, None),
                ShardChange::BeginRestore(generation) if generation > status.generation => {
                    let is_rolled_back =
                        matches!(status.phase, ShardPhase::RolledBack | ShardPhase::Restoring { is_rolled_back: true });
                    let (phase, highest_generation) =
                        (ShardPhase::Restoring { is_rolled_back }, generation.max(status.highest_generation));
                    *status = ShardStatus { phase, generation, highest_generation, session: None };
                    removed.extend(state.remove_event_segments(shard));
                }
                ShardChange::ReserveGeneration(generation) => {
                    status.highest_generation = generation.max(status.highest_generation);
                }
                ShardChange::DeleteHouseholds(households) => {
                    for household in households {
                        removed.extend(state.delete_household(household, index));
                    }
                }
                ShardChange::FinishRestore if status.phase != ShardPhase::RolledBack => {
                    status.phase = ShardPhase::Serving;
                }
                ShardChange::StartArchive(session, archived)
                    if session.generation == status.generation
                        && status.session.is_none_or(|current| current.archive_id < session.archive_id) =>
                {
                    status.session = Some(session);
                    state.record.archived_positions.clear();
                    state.unarchived_candidates = state.households.keys().copied().collect();
                    if archived != ArchivedSet::default() {
                        state.apply_progress(session, &archived);
                    }
                }
                ShardChange::RecordProgress(session, archived) => state.apply_progress(session, &archived),
                ShardChange::RecordIdleChecks(checks) => {
                    checks.into_iter().for_each(|check| state.record.record_idle_check(check));
                }
                ShardChange::ClearOutboxes(index, households) => state.clear_outboxes(index, &households),
                ShardChange::StopArchive(session) => status.session = status.session.filter(|other| *other != session),
                ShardChange::BeginRestore(_) | ShardChange::FinishRestore | ShardChange::StartArchive(..) => {}
            }
            removed.extend(state.discard_deleted_logs(deleted_ids, is_discard_forced));
        });
        removed.into_iter().for_each(|household| self.node.retire_household(household));
    }

    /// Applies [`ShardChange::RecordProgress`], except for its deletions, on this node alone, ahead of its Raft entry.
    pub fn record_archive_progress(&self, shard: u32, session: ArchiveSession, archived: &ArchivedSet) {
        self.with_shard(shard, |state| state.record_progress(session, archived));
    }

    pub fn get_shard_status(&self, shard: u32) -> ShardStatus {
        self.with_shard(shard, |state| state.record.status)
    }

    /// Returns the last session of `shard` that has written a manifest. It may have ended.
    pub fn get_established_session(&self, shard: u32) -> Option<ArchiveSession> {
        self.with_shard(shard, |state| state.record.stream_lengths.as_ref().map(|(session, _)| *session))
    }

    pub fn get_stream_lengths(&self, shard: u32, session: ArchiveSession) -> StreamLengths {
        self.with_shard(shard, |state| match &state.record.stream_lengths {
            Some((other, lengths)) if *other == session => lengths.clone(),
            _ => StreamLengths::new(),
        })
    }

    pub fn get_archive_progress(&self, household: HouseholdId) -> ArchiveProgress {
        self.with_shard(household.shard, |ShardState { record, .. }| match record.status.session {
            Some(_) => ArchiveProgress::Through(record.archived_positions.get(&household).copied().unwrap_or(0)),
            None => ArchiveProgress::Disabled,
        })
    }

    /// Reports whether a stored record says that `household` was deleted. One that is only unknown was not.
    pub fn is_deleted(&self, household: HouseholdId) -> bool {
        self.with_shard(household.shard, |state| {
            state.record.tombstones.contains(&household) && !state.is_visible(household)
        })
    }

    /// Reports whether the shard has an archive that lacks the deletion of `household`, or keeps its log for the next.
    pub fn is_deletion_unarchived(&self, household: HouseholdId) -> bool {
        self.with_shard(household.shard, |state| {
            state.record.is_deletion_unarchived(household)
                && (state.record.has_archive() || state.get_deleted_log(household).is_some())
        })
    }

    pub fn has_deleted_logs(&self, shard: u32) -> bool {
        self.with_shard(shard, |state| {
            state.record.unarchived_deletions.keys().any(|id| state.get_deleted_log(*id).is_some())
        })
    }

    /// Reports whether `household` was deleted, even if it has been restored since.
    pub fn has_tombstone(&self, household: HouseholdId) -> bool {
        self.with_shard(household.shard, |state| state.record.tombstones.contains(&household))
    }

    pub fn list_deleted_households(&self, shard: u32) -> Vec<HouseholdId> {
        self.with_shard(shard, |state| {
            state.record.tombstones.iter().copied().filter(|household| !state.is_visible(*household)).collect()
        })
    }

    /// Returns up to `limit` households of `shard` that may have an idle store at `now_ms`.
    pub fn list_due_idle_checks(&self, shard: u32, now_ms: i64, limit: usize) -> Vec<HouseholdId> {
        self.with_shard(shard, |state| state.record.idle_checks.list_due(now_ms, limit))
    }

    /// Returns what the archive lacks of `shard`. It does no I/O, and its cost follows the changed households.
    pub fn list_unarchived(&self, shard: u32) -> Unarchived {
        self.with_shard(shard, |state| {
            let deleted_logs = state.record.unarchived_deletions.keys().filter_map(|id| {
                let position = state.record.archived_positions.get(id).copied().unwrap_or(0);
                Some((self.node.find_unarchived_deleted_log(state, *id, position)?, position))
            });
            let deleted_logs = deleted_logs.collect();
            let ShardState { record, households, unarchived_candidates, .. } = state;
            let mut unarchived = Vec::new();
            unarchived_candidates.retain(|id| {
                let Some(household) = households.get(id).filter(|_| !is_event_segment(*id)) else { return false };
                let (position, state) =
                    (record.archived_positions.get(id).copied().unwrap_or(0), household.state.lock());
                let is_unarchived = state.restore_attempt.is_none() && state.head.position > position;
                if is_unarchived {
                    unarchived
                        .push((HouseholdHandle { node: self.node.clone(), household: household.clone() }, position));
                }
                is_unarchived
            });
            let deletions = record.unarchived_deletions.iter().map(|(household, index)| (*household, *index));
            Unarchived { households: unarchived, deletions: deletions.collect(), deleted_logs }
        })
    }

    pub(crate) fn with_shard<T>(&self, shard: u32, operation: impl FnOnce(&mut ShardState) -> T) -> T {
        match self.node.shards.load().get(&shard) {
            Some(shard) => operation(&mut shard.state.lock()),
            None => operation(&mut ShardState::default()),
        }
    }
}
