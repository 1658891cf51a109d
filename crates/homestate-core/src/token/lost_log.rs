//! Translates a cursor of a log that a cloud restore has lost.
//!
//! The lost writes return at other positions, and keep their versions. So a store that rewinds notes in a system item
//! which versions its last positions had, and any replica can then tell what a reader at such a cursor had seen.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::{
    Cursor, DeviceId, Knowledge, Position, Result, Version,
    knowledge::{EpochHistory, VersionVector},
    restore, system,
    view::{ItemView, Transaction},
};

const LOST_LOG_PREFIX: &str = "\0lost-log/";
/// These bound the item to about 50 KiB. A cursor that it does not cover stays part of no log.
const MAX_RUNS: usize = 1024;
const MAX_EPOCHS: usize = 64;
const MAX_BASE_ACTORS: usize = 1024;

/// Writes with consecutive positions and sequences.
#[derive(Debug, Serialize, Deserialize)]
struct Run {
    first_position: Position,
    first_version: Version,
    write_count: u64,
}

impl Run {
    /// Returns the last version at or before `position`.
    fn find_version(&self, position: Position) -> Option<Version> {
        let offset = position.checked_sub(self.first_position)?.min(self.write_count.checked_sub(1)?);
        Some(Version { sequence: self.first_version.sequence.checked_add(offset)?, ..self.first_version })
    }
}

/// The part of a store's log after a fork. A superseded write may be missing: a reader that saw it live then lacks the
/// write that superseded it, and so is stale.
#[derive(Debug, Serialize, Deserialize)]
pub struct LostLog {
    fork: Cursor,
    head_position: Position,
    epochs: EpochHistory,
    /// `base_versions` are the writes after the fork and through this position, and `runs` the later ones.
    base_position: Position,
    base_versions: VersionVector,
    runs: VecDeque<Run>,
}

impl system::SystemValue for LostLog {}

impl LostLog {
    pub fn new(mut epochs: EpochHistory, fork_position: Position, head_position: Position) -> Self {
        let fork = epochs.get_cursor(fork_position);
        epochs.retain_recent(head_position, MAX_EPOCHS);
        let (base_versions, runs) = Default::default();
        Self { fork, head_position, epochs, base_position: fork_position, base_versions, runs }
    }

    /// Call it in the order of the positions.
    pub fn add_write(&mut self, position: Position, version: Version) {
        let is_continued = |run: &&mut Run| {
            let next_version = Version { sequence: run.first_version.sequence + run.write_count, ..run.first_version };
            (run.first_position + run.write_count, next_version) == (position, version)
        };
        match self.runs.back_mut().filter(is_continued) {
            Some(run) => run.write_count += 1,
            None => self.runs.push_back(Run { first_position: position, first_version: version, write_count: 1 }),
        }
        if self.runs.len() > MAX_RUNS
            && let Some(oldest) = self.runs.pop_front()
        {
            self.base_position = oldest.first_position + oldest.write_count - 1;
            self.base_versions.extend(oldest.find_version(Position::MAX));
        }
    }

    /// Replaces the item of an earlier rewind of `device`.
    pub fn store(&self, transaction: &mut dyn Transaction, device: DeviceId) -> Result<()> {
        match self.base_versions.iter().count() <= MAX_BASE_ACTORS {
            true => system::write_value(transaction, &format!("{LOST_LOG_PREFIX}{device}"), self),
            false => Ok(()),
        }
    }

    /// Returns the devices that may yet upload a write whose `read_position` is of a lost log.
    pub fn list_unreported_devices(view: &mut dyn ItemView) -> Result<Vec<DeviceId>> {
        let (mut devices, incomplete) =
            (restore::get_state(view)?.list_unreported_devices(), restore::list_incomplete_reports(view)?);
        devices.retain(|device| !incomplete.contains(device));
        Ok(devices)
    }

    fn translate(&self, knowledge: &Knowledge) -> Option<Knowledge> {
        let position = knowledge.cursor.position;
        if !(self.base_position..=self.head_position).contains(&position)
            || self.epochs.get_cursor(position) != knowledge.cursor
        {
            return None;
        }
        let mut unpositioned = knowledge.unpositioned.clone();
        unpositioned.extend(self.base_versions.iter());
        unpositioned.extend(self.runs.iter().filter_map(|run| run.find_version(position)));
        Some(Knowledge { cursor: self.fork, unpositioned })
    }
}

/// Returns `knowledge` with a cursor of the log of `view`, if its own is of a lost log that a store has described.
pub(crate) fn translate_lost_cursor(
    view: &mut (impl ItemView + ?Sized),
    knowledge: &Knowledge,
) -> Result<Option<Knowledge>> {
    if view.contains_cursor(knowledge.cursor)? {
        return Ok(None);
    }
    for item in view.list_items(LOST_LOG_PREFIX, None, usize::MAX)? {
        let logs = item.iter_values().filter_map(|value| system::decode_value::<LostLog>(value).ok());
        for translated in logs.filter_map(|log| log.translate(knowledge)) {
            if view.contains_cursor(translated.cursor)? {
                return Ok(Some(translated));
            }
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActorId, EpochId, knowledge::Epoch};

    #[test]
    fn cursor_covers_exactly_its_prefix_unless_its_run_was_dropped() {
        let (mut epochs, head_position) = (EpochHistory::default(), 10 + 4 * MAX_RUNS as u64);
        epochs.push(Epoch { id: EpochId(7), first_position: 1 });
        // Two actors take turns with two writes each.
        let get_version = |position: u64| {
            let index = position - 11;
            Version { actor: ActorId(index / 2 % 2), sequence: index / 4 * 2 + index % 2 + 1 }
        };
        let mut log = LostLog::new(epochs, 10, head_position);
        (11..=head_position).for_each(|position| log.add_write(position, get_version(position)));
        let translate = |epoch, position| {
            log.translate(&Knowledge { cursor: Cursor { epoch: EpochId(epoch), position }, ..Knowledge::default() })
        };
        let base_position = head_position - 2 * MAX_RUNS as u64;
        for position in [base_position, base_position + 1, head_position - 1, head_position] {
            let cursor = Cursor { epoch: EpochId(7), position: 10 };
            let unpositioned = (11..=position).map(get_version).collect();
            assert_eq!(translate(7, position), Some(Knowledge { cursor, unpositioned }));
        }
        let uncovered = [translate(7, base_position - 1), translate(7, head_position + 1), translate(8, head_position)];
        assert_eq!(uncovered, [None, None, None]);
    }
}
