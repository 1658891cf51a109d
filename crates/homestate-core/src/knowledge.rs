//! Summaries of which writes a replica has seen. None grows with the number of writes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ActorId, EpochId, Position, Version};

/// A prefix of a household's log. The epoch distinguishes it from a restored cloud's other log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub epoch: EpochId,
    pub position: Position,
}

/// The highest sequence of some actors. It covers every lower sequence of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionVector(BTreeMap<ActorId, u64>);

impl VersionVector {
    /// Returns 0 for an actor that is not listed.
    pub fn get_sequence(&self, actor: ActorId) -> u64 {
        self.0.get(&actor).copied().unwrap_or(0)
    }

    pub fn contains(&self, version: Version) -> bool {
        version.sequence <= self.get_sequence(version.actor)
    }

    pub fn contains_all(&self, other: &Self) -> bool {
        other.iter().all(|version| self.contains(version))
    }

    /// Raises the actor's sequence to `version.sequence` if it is lower.
    pub fn insert(&mut self, version: Version) {
        let sequence = self.0.entry(version.actor).or_default();
        *sequence = version.sequence.max(*sequence);
    }

    pub fn retain(&mut self, mut predicate: impl FnMut(Version) -> bool) {
        self.0.retain(|&actor, &mut sequence| predicate(Version { actor, sequence }));
    }

    pub fn iter(&self) -> impl Iterator<Item = Version> + Clone + '_ {
        self.0.iter().map(|(&actor, &sequence)| Version { actor, sequence })
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Extend<Version> for VersionVector {
    fn extend<I: IntoIterator<Item = Version>>(&mut self, versions: I) {
        versions.into_iter().for_each(|version| self.insert(version));
    }
}

impl FromIterator<Version> for VersionVector {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Self {
        let mut vector = Self::default();
        vector.extend(versions);
        vector
    }
}

/// Every write that a replica shows: a log prefix, and the writes that have no position yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Knowledge {
    pub cursor: Cursor,
    /// Lists exactly the actors that have a write without a position on this replica.
    pub unpositioned: VersionVector,
}

/// The start of the span of the log that one leader appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub id: EpochId,
    pub first_position: Position,
}

/// The epochs of a log, in position order.
///
/// A leader draws a new random epoch before its first append to a household, so two logs that have
/// the same epoch at a position are identical up to that position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochHistory(Vec<Epoch>);

impl EpochHistory {
    /// Appends `epoch`, unless the history already reaches its first position or ends with its id.
    pub fn push(&mut self, epoch: Epoch) {
        if self.0.last().is_none_or(|last| last.id != epoch.id && last.first_position < epoch.first_position) {
            self.0.push(epoch);
        }
    }

    /// Removes the epochs that start after `position`.
    pub fn truncate(&mut self, position: Position) {
        self.0.truncate(self.count_started(position));
    }

    /// Keeps only the last `epoch_count` epochs that start at or before `position`.
    pub fn retain_recent(&mut self, position: Position, epoch_count: usize) {
        self.truncate(position);
        self.0.drain(..self.0.len().saturating_sub(epoch_count));
    }

    /// Returns the cursor of the log prefix that ends at `position`.
    pub fn get_cursor(&self, position: Position) -> Cursor {
        let epoch = self.0[..self.count_started(position)].last();
        Cursor { epoch: epoch.map(|epoch| epoch.id).unwrap_or_default(), position }
    }

    /// Returns the epochs that start in `(after, through]`.
    pub fn get_range(&self, after: Position, through: Position) -> &[Epoch] {
        &self.0[self.count_started(after.min(through))..self.count_started(through)]
    }

    /// Returns the length of the common prefix of this log and `other`, at most `limit`. If `other` lacks its first
    /// epochs and shares none with this log, the result is only an upper bound.
    pub fn find_fork(&self, other: &Self, limit: Position) -> Position {
        let start_position = other.0.first().map_or(0, |epoch| epoch.first_position.saturating_sub(1));
        let own_epochs = &self.0[self.count_started(start_position)..];
        let common_count = own_epochs.iter().zip(&other.0).take_while(|(left, right)| left == right).count();
        [own_epochs.get(common_count), other.0.get(common_count)]
            .into_iter()
            .flatten()
            .map(|epoch| epoch.first_position.saturating_sub(1))
            .fold(limit, Position::min)
    }

    fn count_started(&self, position: Position) -> usize {
        self.0.partition_point(|epoch| epoch.first_position <= position)
    }
}
