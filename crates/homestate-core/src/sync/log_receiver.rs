//! Checks received parts of the log against a replica, and applies or stages them.
//!
//! Several sessions may feed one replica, so any part may repeat what another has delivered.

use super::{SessionKind, required_parts::PartReceiver};
use crate::{
    Cursor, Error, Position, Result, Version,
    encoding::decode_positions,
    knowledge::VersionVector,
    leaf::MAX_ACTOR_CHANGES,
    log::{ActorEntry, Replica},
    wire::{CatchUpEnd, LogChunk, StagedCatchUp},
};

pub(super) fn build_divergence_error() -> Error {
    Error::Protocol("the two logs differ because the cloud was restored; sync each device with the cloud".to_owned())
}

#[derive(Debug, Default)]
pub(super) struct LogReceiver {
    is_peer: bool,
    /// Offered in `Hello`, and kept until the first staged chunk shows whether it was resumed.
    offered_staged: Option<StagedCatchUp>,
    /// A required head that is known to be in the sender's log.
    verified_head: Option<Cursor>,
    /// The end of the log that the replica is known to share with this sender. Its head may come from another sender,
    /// on the other side of a cloud restore.
    pub shared_position: Position,
    pub parts: PartReceiver,
    /// The pending writes in the `Hello` of a leaf that gets only a part of the actor table.
    pub announced_writes: Option<VersionVector>,
}

impl LogReceiver {
    pub fn new(kind: SessionKind, offered_staged: Option<StagedCatchUp>) -> Self {
        Self {
            is_peer: kind == SessionKind::Peer,
            offered_staged,
            verified_head: offered_staged.map(|staged| staged.required_head),
            shared_position: 0,
            parts: PartReceiver::default(),
            announced_writes: None,
        }
    }

    pub fn receive_chunk(&mut self, replica: &mut (impl Replica + ?Sized), chunk: &LogChunk) -> Result<()> {
        validate_chunk(chunk)?;
        let offered_staged = self.offered_staged.take_if(|_| chunk.required_head.is_some());
        if offered_staged.is_some_and(|staged| staged.through != chunk.after) {
            self.take_over_catch_up(replica)?;
        }
        let head = replica.get_download_start()?;
        if chunk.through.position <= head.position {
            return check_repetition(replica, chunk.through).map(|()| self.record_shared(chunk.through));
        }
        let Some(sender_head) = chunk.required_head else {
            check_continuation(chunk, head)?;
            self.check_actors(replica, &chunk.actors)?;
            return replica.apply_chunk(chunk).map(|()| self.record_shared(chunk.through));
        };
        let staged = replica.get_staged()?.unwrap_or(StagedCatchUp { through: head, required_head: sender_head });
        if chunk.through.position <= staged.through.position {
            return Ok(());
        }
        check_continuation(chunk, staged.through)?;
        if !self.is_same_log(staged.required_head, sender_head)
            || !has_comparable_requirements(replica, staged, chunk, sender_head)?
        {
            return Err(build_takeover_error(sender_head));
        }
        let required_head = std::cmp::max_by_key(staged.required_head, sender_head, |cursor| cursor.position);
        if required_head == sender_head {
            self.verified_head = Some(sender_head);
        }
        replica.stage_chunk(chunk, StagedCatchUp { through: chunk.through, required_head })
    }

    /// Discards what another sender has staged, unless [`super::Takeovers`] leaves the catch-up to that one.
    fn take_over_catch_up(&mut self, replica: &mut (impl Replica + ?Sized)) -> Result<()> {
        if let Some(staged) = replica.get_staged()?.filter(|_| self.is_peer) {
            let mut takeovers = replica.read_takeovers()?;
            let is_allowed = takeovers.record_attempt(replica.get_head()?, staged.through);
            replica.write_takeovers(&takeovers)?;
            if !is_allowed {
                return Err(Error::Protocol(format!(
                    "another sender took over the catch-up, and this peer cannot resume it at position {}; a later \
                     sync restarts it if it does not advance",
                    staged.through.position
                )));
            }
        }
        self.verified_head = None;
        replica.discard_staged()
    }

    pub fn receive_catch_up_end(
        &mut self,
        replica: &mut (impl Replica + ?Sized),
        end: &CatchUpEnd,
        has_parts: bool,
    ) -> Result<()> {
        if end.head.position <= replica.get_download_start()?.position {
            check_repetition(replica, end.head)?;
            self.record_shared(end.head);
            return end.writes.as_ref().map_or(Ok(()), |batch| replica.apply_unpositioned(batch));
        }
        let is_complete = |StagedCatchUp { through, required_head }| {
            through == end.head
                && required_head.position <= end.head.position
                && self.is_same_log(required_head, end.head)
        };
        if !replica.get_staged()?.is_some_and(is_complete) || !has_required_writes(replica, end)? {
            return Err(build_takeover_error(end.head));
        }
        self.check_actors(replica, &end.actors)?;
        replica
            .finish_catch_up(end, &decode_positions(&end.live_positions)?, has_parts)
            .map(|()| self.record_shared(end.head))
    }

    /// Fails if a leaf has a pending write that the sender did not know of, and may have omitted from `actors`.
    fn check_actors(&self, replica: &mut (impl Replica + ?Sized), actors: &[ActorEntry]) -> Result<()> {
        let Some(announced) = self.announced_writes.as_ref().filter(|_| actors.len() >= MAX_ACTOR_CHANGES) else {
            return Ok(());
        };
        let is_listed = |Version { actor, .. }| {
            announced.get_sequence(actor) > 0 || actors.iter().any(|entry| entry.actor == actor)
        };
        match replica.get_knowledge()?.unpositioned.iter().all(is_listed) {
            true => Ok(()),
            false => Err(Error::Protocol("the leaf has new pending writes, so its download starts again".to_owned())),
        }
    }

    pub fn record_shared(&mut self, cursor: Cursor) {
        self.shared_position = self.shared_position.max(cursor.position);
    }

    /// Reports whether one of the two cursors is known to be a prefix of the other.
    fn is_same_log(&self, required_head: Cursor, sender_head: Cursor) -> bool {
        required_head.epoch == sender_head.epoch || self.verified_head == Some(required_head)
    }
}

/// Reports whether the head and the writes that `chunk` requires include those of the `staged` chunks, or the reverse.
/// Otherwise neither sender may be able to finish a catch-up of both.
fn has_comparable_requirements(
    replica: &mut (impl Replica + ?Sized),
    staged: StagedCatchUp,
    chunk: &LogChunk,
    sender_head: Cursor,
) -> Result<bool> {
    let staged_writes = replica.get_staged_required_writes()?;
    Ok((sender_head.position >= staged.required_head.position && chunk.required_writes.contains_all(&staged_writes))
        || (sender_head.position <= staged.required_head.position
            && staged_writes.contains_all(&chunk.required_writes)))
}

/// Reports whether `replica` or `end` has the required writes of every staged chunk. Since `Hello`, a peer may have
/// staged chunks that omit values which this sender's log still shows.
fn has_required_writes(replica: &mut (impl Replica + ?Sized), end: &CatchUpEnd) -> Result<bool> {
    let required = replica.get_staged_required_writes()?;
    let mut available = super::get_seen(replica, &required)?;
    available.extend(end.actors.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence }));
    available.extend(end.required_writes.iter());
    Ok(available.contains_all(&required))
}

pub(super) fn build_takeover_error(head: Cursor) -> Error {
    Error::Protocol(format!("another sender took over the catch-up that ends at position {}", head.position))
}

/// Checks that the replica has a part that ends at `cursor`. Since `Hello`, another session may have delivered the same
/// positions from the other side of a cloud restore.
fn check_repetition(replica: &mut (impl Replica + ?Sized), cursor: Cursor) -> Result<()> {
    if replica.contains_cursor(cursor)? { Ok(()) } else { Err(build_divergence_error()) }
}

/// Checks that `chunk` covers the position after `cursor`, in the same log.
fn check_continuation(chunk: &LogChunk, cursor: Cursor) -> Result<()> {
    if chunk.after.position > cursor.position {
        return Err(Error::Protocol(format!(
            "a chunk starts after position {}, but this log ends at {}",
            chunk.after.position, cursor.position
        )));
    }
    let started_epoch = chunk.epochs.iter().rfind(|epoch| epoch.first_position <= cursor.position);
    if started_epoch.map_or(chunk.after.epoch, |epoch| epoch.id) != cursor.epoch {
        return Err(build_divergence_error());
    }
    Ok(())
}

/// The columns of each record are validated as the replica decodes them.
fn validate_chunk(chunk: &LogChunk) -> Result<()> {
    chunk.records.iter().try_for_each(|record| record.batch.values.validate_length())?;
    let records = chunk.records.iter().map(|record| (&record.positions, &record.batch.versions));
    let assignments = chunk.assignments.iter().map(|assignment| (&assignment.positions, &assignment.versions));
    for (positions, versions) in records.chain(assignments) {
        versions.validate()?;
        positions.validate(versions.get_write_count())?;
        if positions.get_last() > chunk.through.position {
            return Err(Error::Malformed(format!(
                "position {} lies outside a chunk that ends at {}",
                positions.get_last(),
                chunk.through.position
            )));
        }
    }
    Ok(())
}
