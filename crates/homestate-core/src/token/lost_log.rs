//! Translates a cursor of a log that a cloud restore has lost.
//!
//! The lost writes return at other positions, and keep their versions. So a store that rewinds notes in system items
//! which versions its lost positions had, and any replica can then tell what a reader at such a cursor had seen.

use serde::{Deserialize, Serialize};

use crate::{
    Cursor, DeviceId, Error, Knowledge, Position, Result, Version,
    knowledge::{EpochHistory, VersionVector},
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const LOST_LOG_PREFIX: &str = SystemKey::LostLog.get_prefix();
/// These bound an item to about 20 KiB.
const MAX_RUNS: usize = 1024;
const MAX_EPOCHS: usize = 64;
const PAGE_ITEM_COUNT: usize = 64;

/// Writes with consecutive positions and sequences.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
#[derive(Debug)]
pub struct LostLog {
    fork: Cursor,
    head_position: Position,
    epochs: EpochHistory,
    runs: Vec<Run>,
}

/// One item of a [`LostLog`]. Its key has the device and its index.
#[derive(Debug, Serialize, Deserialize)]
struct Segment {
    fork: Cursor,
    /// The end of the previous segment.
    predecessor: Option<Cursor>,
    /// It describes the positions from `base_position` through `head_position`.
    base_position: Position,
    head_position: Position,
    epochs: EpochHistory,
    runs: Vec<Run>,
}

impl system::SystemValue for Segment {}

impl LostLog {
    pub fn new(epochs: EpochHistory, fork_position: Position, head_position: Position) -> Self {
        Self { fork: epochs.get_cursor(fork_position), head_position, epochs, runs: Vec::new() }
    }

    /// Call it in the order of the positions.
    pub fn add_write(&mut self, position: Position, version: Version) {
        let is_continued = |run: &&mut Run| {
            let next_version = Version { sequence: run.first_version.sequence + run.write_count, ..run.first_version };
            (run.first_position + run.write_count, next_version) == (position, version)
        };
        match self.runs.last_mut().filter(is_continued) {
            Some(run) => run.write_count += 1,
            None => self.runs.push(Run { first_position: position, first_version: version, write_count: 1 }),
        }
    }

    fn split_segments(&self) -> Vec<Segment> {
        let (mut segments, mut runs, mut base_position) = (Vec::new(), &self.runs[..], self.fork.position);
        while base_position <= self.head_position {
            let later_epochs = self.epochs.get_range(base_position, self.head_position);
            let limits = [
                runs.get(MAX_RUNS).map(|run| run.first_position),
                later_epochs.get(MAX_EPOCHS - 1).map(|epoch| epoch.first_position),
            ];
            let head_position = limits.into_iter().flatten().min().map_or(self.head_position, |limit| limit - 1);
            let own_runs = runs.split_off(..runs.partition_point(|run| run.first_position <= head_position));
            let mut epochs = self.epochs.clone();
            epochs.retain_recent(head_position, MAX_EPOCHS);
            let runs = own_runs.unwrap_or_default().to_vec();
            let predecessor = (!segments.is_empty()).then(|| self.epochs.get_cursor(base_position - 1));
            segments.push(Segment { fork: self.fork, predecessor, base_position, head_position, epochs, runs });
            base_position = head_position + 1;
        }
        segments
    }

    /// Replaces the items of an earlier rewind of `device`. `end_transaction` follows each write.
    pub fn store<T: Transaction, E: From<Error>>(
        &self,
        transaction: &mut T,
        device: DeviceId,
        end_transaction: impl Fn(&mut T) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut segments = self.split_segments().into_iter();
        for key in (0..).map(|index: u32| format!("{LOST_LOG_PREFIX}{device}/{index:08x}")) {
            match segments.next() {
                Some(segment) => system::write_value(transaction, &key, &segment)?,
                None if transaction.get_item(&key)?.is_absent() => break,
                None => system::delete_value(transaction, &key)?,
            }
            end_transaction(transaction)?;
        }
        Ok(())
    }
}

/// Follows the segments of each lost log up to the one that has a cursor.
struct Translation {
    cursor: Cursor,
    /// By the fork and the end of the segments so far, their versions.
    prefixes: Vec<((Cursor, Cursor), VersionVector)>,
}

impl Translation {
    /// Call it in the order of the keys. Returns the versions after the fork that the cursor covers, if `segment` has it.
    fn add_segment(&mut self, segment: &Segment) -> Option<VersionVector> {
        let position = self.cursor.position;
        let get_cursor = |position| segment.epochs.get_cursor(position);
        if position < segment.base_position {
            return None;
        }
        let mut versions = match segment.predecessor {
            None => VersionVector::default(),
            Some(end) => {
                let index = self.prefixes.iter().rposition(|(known, _)| *known == (segment.fork, end))?;
                self.prefixes.remove(index).1
            }
        };
        versions.extend(segment.runs.iter().filter_map(|run| run.find_version(position)));
        if position > segment.head_position {
            self.prefixes.push(((segment.fork, get_cursor(segment.head_position)), versions));
            return None;
        }
        (get_cursor(position) == self.cursor).then_some(versions)
    }
}

/// Returns `knowledge` with a cursor of the log of `view`, if its own is of a lost log that a store has described.
pub fn translate_lost_cursor(view: &mut (impl ItemView + ?Sized), knowledge: &Knowledge) -> Result<Option<Knowledge>> {
    if view.contains_cursor(knowledge.cursor)? {
        return Ok(None);
    }
    let (mut translation, mut after_key) = (Translation { cursor: knowledge.cursor, prefixes: Vec::new() }, None);
    loop {
        let mut items = view.list_items(LOST_LOG_PREFIX, after_key.as_deref(), PAGE_ITEM_COUNT)?;
        let values = items.iter().flat_map(|item| item.iter_values());
        for segment in values.filter_map(|value| system::decode_value::<Segment>(value).ok()) {
            if let Some(mut unpositioned) = translation.add_segment(&segment)
                && view.contains_cursor(segment.fork)?
            {
                unpositioned.extend(knowledge.unpositioned.iter());
                return Ok(Some(Knowledge { cursor: segment.fork, unpositioned }));
            }
        }
        let Some(last) = items.pop() else { return Ok(None) };
        after_key = Some(last.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActorId, EpochId, knowledge::Epoch};

    #[test]
    fn cursor_covers_exactly_its_prefix_in_every_segment() {
        let head_position = 10 + 6 * MAX_RUNS as u64;
        // With 3 positions in an epoch, the epochs end the segments, and some runs span two of those.
        for epoch_length in [3, head_position] {
            let mut epochs = EpochHistory::default();
            for first_position in (1..=head_position).step_by(epoch_length as usize) {
                epochs.push(Epoch { id: EpochId(first_position), first_position });
            }
            // Two actors take turns with two writes each.
            let get_version = |position: u64| {
                let index = position - 11;
                Version { actor: ActorId(index / 2 % 2), sequence: index / 4 * 2 + index % 2 + 1 }
            };
            let mut log = LostLog::new(epochs.clone(), 10, head_position);
            (11..=head_position).for_each(|position| log.add_write(position, get_version(position)));
            let segments = log.split_segments();
            assert!(segments.len() >= 3 && segments.iter().all(|segment| segment.runs.len() <= MAX_RUNS));
            let translate = |cursor| {
                let mut translation = Translation { cursor, prefixes: Vec::new() };
                segments.iter().find_map(|segment| translation.add_segment(segment))
            };
            let mut expected = VersionVector::default();
            for position in 11..=head_position {
                expected.insert(get_version(position));
                assert_eq!(translate(epochs.get_cursor(position)).as_ref(), Some(&expected), "position {position}");
            }
            let other_epoch = Cursor { epoch: EpochId(u64::MAX), position: head_position };
            let uncovered = [epochs.get_cursor(9), epochs.get_cursor(head_position + 1), other_epoch].map(translate);
            assert_eq!(uncovered, [None, None, None]);
        }
    }
}
