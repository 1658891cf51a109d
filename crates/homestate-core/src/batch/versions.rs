//! The version column: which actor and sequence each write of a batch has.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{actor_index::ActorIndex, build_error, varint};
use crate::{ActorId, DeviceId, Result, Version, limits::MAX_MESSAGE_BYTES};

/// Keeps sequences within SQLite's signed integers and far from overflow.
const MAX_SEQUENCE: u64 = 1 << 62;

/// The first and last sequence of one actor in a batch. Compaction leaves gaps between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ActorRange {
    pub actor: ActorId,
    pub device: DeviceId,
    pub first_sequence: u64,
    pub last_sequence: u64,
}

impl ActorRange {
    pub fn get_last_version(&self) -> Version {
        Version { actor: self.actor, sequence: self.last_sequence }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionColumn {
    write_count: u32,
    actors: SmallVec<[ActorRange; 1]>,
    /// For each run of consecutive sequences: actor index, skipped sequences, length.
    #[serde(serialize_with = "serialize_runs", deserialize_with = "deserialize_runs")]
    runs: Runs,
}

/// A record of one actor, such as a gate decision, is decoded and copied without an allocation.
type Runs = SmallVec<[u8; 16]>;

fn serialize_runs<S: Serializer>(runs: &Runs, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(runs)
}

fn deserialize_runs<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Runs, D::Error> {
    <&[u8]>::deserialize(deserializer).map(Runs::from_slice)
}

impl VersionColumn {
    pub fn get_write_count(&self) -> usize {
        self.write_count as usize
    }

    pub fn get_actors(&self) -> &[ActorRange] {
        &self.actors
    }

    /// Iterates over the last version of each actor.
    pub fn iter_last_versions(&self) -> impl Iterator<Item = Version> + '_ {
        self.actors.iter().map(ActorRange::get_last_version)
    }

    /// Reports whether some actor's sequences skip a value.
    pub fn has_gaps(&self) -> bool {
        let span_sum: u128 =
            self.actors.iter().map(|range| u128::from(range.last_sequence.abs_diff(range.first_sequence)) + 1).sum();
        span_sum != u128::from(self.write_count)
    }

    pub fn get_encoded_bytes(&self) -> usize {
        4 + self.actors.len() * 20 + self.runs.len()
    }

    /// Iterates over the version and the writing device of each write.
    pub fn iter(&self) -> impl Iterator<Item = (Version, DeviceId)> + '_ {
        self.iter_runs().flat_map(|(range, sequences)| VersionRun {
            actor: range.actor,
            device: range.device,
            sequences,
        })
    }

    fn iter_runs(&self) -> impl Iterator<Item = (&ActorRange, std::ops::Range<u64>)> {
        let mut next_sequences: SmallVec<[u64; 8]> = self.actors.iter().map(|range| range.first_sequence).collect();
        let mut input = &self.runs[..];
        std::iter::from_fn(move || {
            let actor_index = varint::read_length(&mut input)?;
            let next_sequence = next_sequences.get_mut(actor_index)?;
            let start = next_sequence.checked_add(varint::read_unsigned(&mut input)?)?;
            *next_sequence = start.checked_add(varint::read_unsigned(&mut input)?)?;
            Some((&self.actors[actor_index], start..*next_sequence))
        })
    }

    /// Checks that the runs cover each actor's range from end to end and add up to the write count.
    pub fn validate(&self) -> Result<()> {
        let mut actors = FxHashSet::default();
        let are_ranges_valid = self
            .actors
            .iter()
            .all(|range| range.first_sequence > 0 && range.last_sequence < MAX_SEQUENCE && actors.insert(range.actor));
        let (mut write_count, mut boundary_count) = (0u64, 0);
        for (range, sequences) in self.iter_runs() {
            if sequences.is_empty() || sequences.end - 1 > range.last_sequence {
                return Err(build_error("a run lies outside its actor's range"));
            }
            write_count = write_count.saturating_add(sequences.end - sequences.start);
            boundary_count += usize::from(sequences.start == range.first_sequence);
            boundary_count += usize::from(sequences.end - 1 == range.last_sequence);
        }
        let is_count_valid = write_count == u64::from(self.write_count) && write_count <= MAX_MESSAGE_BYTES as u64;
        if !are_ranges_valid || !is_count_valid || boundary_count != 2 * self.actors.len() {
            return Err(build_error("the runs do not match the actor ranges"));
        }
        Ok(())
    }
}

/// A run as an iterator whose `nth` takes constant time.
struct VersionRun {
    actor: ActorId,
    device: DeviceId,
    sequences: std::ops::Range<u64>,
}

impl Iterator for VersionRun {
    type Item = (Version, DeviceId);

    fn next(&mut self) -> Option<Self::Item> {
        self.nth(0)
    }

    fn nth(&mut self, count: usize) -> Option<Self::Item> {
        Some((Version { actor: self.actor, sequence: self.sequences.nth(count)? }, self.device))
    }
}

/// Collects versions in order. Each actor's sequences must increase.
#[derive(Debug, Default)]
pub(super) struct VersionEncoder {
    write_count: u32,
    actors: SmallVec<[ActorRange; 1]>,
    actor_indexes: ActorIndex,
    /// Actor index, skipped sequences, length.
    runs: SmallVec<[(usize, u64, u64); 2]>,
}

impl VersionEncoder {
    pub fn push(&mut self, version: Version, device: DeviceId) {
        let Version { actor, sequence } = version;
        let actor_index = self.actor_indexes.get_or_insert(actor, || {
            self.actors.push(ActorRange { actor, device, first_sequence: sequence, last_sequence: sequence - 1 });
        });
        // A repair that has lost an actor's device names the cloud in its placeholder.
        if self.actors[actor_index].device == DeviceId::CLOUD {
            self.actors[actor_index].device = device;
        }
        let last_sequence = std::mem::replace(&mut self.actors[actor_index].last_sequence, sequence);
        assert!(sequence > last_sequence, "version {version} follows sequence {last_sequence} in a batch");
        match (self.runs.last_mut(), sequence - last_sequence - 1) {
            (Some((index, _, length)), 0) if *index == actor_index => *length += 1,
            (_, skipped_count) => self.runs.push((actor_index, skipped_count, 1)),
        }
        self.write_count += 1;
    }

    pub fn finish(self) -> VersionColumn {
        let mut runs = Vec::with_capacity(self.runs.len() * 3);
        for (actor_index, skipped_count, length) in self.runs {
            for field in [actor_index as u64, skipped_count, length] {
                varint::write_unsigned(&mut runs, field);
            }
        }
        VersionColumn { write_count: self.write_count, actors: self.actors, runs: Runs::from_slice(&runs) }
    }
}

impl FromIterator<(Version, DeviceId)> for VersionColumn {
    fn from_iter<I: IntoIterator<Item = (Version, DeviceId)>>(versions: I) -> Self {
        let mut encoder = VersionEncoder::default();
        versions.into_iter().for_each(|(version, device)| encoder.push(version, device));
        encoder.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn placeholder_of_an_unknown_author_does_not_change_that_of_other_writes() {
        for devices in [[DeviceId::CLOUD, DeviceId(2)], [DeviceId(2), DeviceId::CLOUD]] {
            let mut encoder = VersionEncoder::default();
            (1..)
                .zip(devices)
                .for_each(|(sequence, device)| encoder.push(Version { actor: ActorId(1), sequence }, device));
            assert!(encoder.finish().iter().all(|(_, device)| device == DeviceId(2)));
        }
    }
}
