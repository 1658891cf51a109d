//! The live versions of a key, as the index stores them and as the tail changes them.

use bytes::Bytes;
use homestate_core::{
    ActorId, DeviceId, Position, Version,
    batch::{Entry, Operation, varint},
};
use smallvec::SmallVec;

use super::dictionary::DictionaryWriter;
use crate::format::manifest::TableKind;

/// Precedes a system version that is stored without its payload. Any other starts with its position, which is not 0.
const NO_PAYLOAD_PREFIX: u8 = 0;

pub type Versions = SmallVec<[StoredVersion; 1]>;

#[derive(Clone, Debug)]
pub struct StoredVersion {
    pub version: Version,
    pub position: Position,
    pub is_put: bool,
    pub value_length: u32,
    /// The index holds it for system keys, so that the gate reads no segment. A deferred run lacks those of large
    /// records, which every replica would have to decompress.
    pub payload: Option<Box<Payload>>,
}

/// The parts of a write that only a read of its item needs.
#[derive(Clone, Debug)]
pub struct Payload {
    pub device: DeviceId,
    pub read_position: Position,
    pub timestamp_ms: i64,
    pub value: Bytes,
}

pub fn is_absent(versions: &[StoredVersion]) -> bool {
    versions.iter().all(|stored| !stored.is_put)
}

/// What the index needs of a write, apart from its key and the versions that it supersedes.
#[derive(Clone, Copy)]
pub struct WriteSummary {
    version: Version,
    pub position: Position,
    value_length: u32,
    operation: Operation,
}

impl WriteSummary {
    pub fn new(position: Position, entry: &Entry<'_>) -> Self {
        let (version, operation) = (entry.header.version, entry.header.operation);
        Self { version, position, value_length: entry.value_range.len() as u32, operation }
    }

    /// Applies the write to its key's `versions`, passing each superseded version that they lack to
    /// `handle_missing`.
    #[inline]
    pub fn apply_to(self, supersedes: &[Version], versions: &mut Versions, mut handle_missing: impl FnMut(Version)) {
        for version in supersedes {
            match versions.iter().position(|stored| stored.version == *version) {
                Some(index) => drop(versions.remove(index)),
                None => handle_missing(*version),
            }
        }
        let Self { version, position, value_length, operation } = self;
        if operation != Operation::Retire {
            versions.push(StoredVersion {
                version,
                position,
                is_put: operation == Operation::Put,
                value_length,
                payload: None,
            });
        }
    }
}

/// The net effect of some writes to one key.
#[derive(Clone, Debug, Default)]
pub struct KeyChange {
    /// The writes that no later one of them supersedes.
    added: Versions,
    /// The superseded versions that precede all of the writes.
    superseded: SmallVec<[Version; 1]>,
}

impl KeyChange {
    pub fn push(&mut self, position: Position, entry: &Entry<'_>) {
        let superseded = &mut self.superseded;
        WriteSummary::new(position, entry)
            .apply_to(&entry.header.supersedes, &mut self.added, |version| superseded.push(version));
    }

    pub fn apply_to(&self, versions: &mut Versions) {
        versions.retain(|stored| !self.superseded.contains(&stored.version));
        versions.extend(self.added.iter().cloned());
    }
}

/// Encodes the values of a run's key tables, and collects the run's actor dictionary.
pub struct VersionEncoder {
    pub dictionary: DictionaryWriter,
    max_value_bytes: usize,
    buffer: Vec<u8>,
}

impl VersionEncoder {
    /// A system value above `max_value_bytes` stays in its segment alone: a block of its own would cost a read too.
    pub fn new(dictionary: DictionaryWriter, max_value_bytes: usize) -> Self {
        Self { dictionary, max_value_bytes, buffer: Vec::new() }
    }

    pub fn encode(&mut self, kind: TableKind, versions: &[StoredVersion]) -> &[u8] {
        let output = &mut self.buffer;
        output.clear();
        for stored in versions {
            let actor_index = self.dictionary.assign_number(stored.version.actor);
            let payload = stored.payload.as_ref().filter(|payload| payload.value.len() <= self.max_value_bytes);
            if kind == TableKind::SystemKeys && payload.is_none() {
                output.push(NO_PAYLOAD_PREFIX);
            }
            let length_and_flag = u64::from(stored.value_length) << 1 | u64::from(stored.is_put);
            for field in [stored.position, actor_index, stored.version.sequence, length_and_flag] {
                varint::write_unsigned(output, field);
            }
            if let (TableKind::SystemKeys, Some(payload)) = (kind, payload) {
                for field in [payload.device.0, payload.read_position, payload.timestamp_ms as u64] {
                    varint::write_unsigned(output, field);
                }
                output.extend_from_slice(&payload.value);
            }
        }
        output
    }
}

/// Each version has its number in the dictionary in place of its actor.
pub(super) fn decode_versions(kind: TableKind, mut input: &[u8]) -> Option<Versions> {
    let mut versions = Versions::new();
    while !input.is_empty() {
        let reference = input.strip_prefix(&[NO_PAYLOAD_PREFIX]);
        input = reference.unwrap_or(input);
        let position = varint::read_unsigned(&mut input)?;
        let actor = ActorId(varint::read_unsigned(&mut input)?);
        let version = Version { actor, sequence: varint::read_unsigned(&mut input)? };
        let length_and_flag = varint::read_unsigned(&mut input)?;
        let value_length = (length_and_flag >> 1) as u32;
        let payload = match kind {
            TableKind::SystemKeys if reference.is_none() => Some(Box::new(Payload {
                device: DeviceId(varint::read_unsigned(&mut input)?),
                read_position: varint::read_unsigned(&mut input)?,
                timestamp_ms: varint::read_unsigned(&mut input)? as i64,
                value: Bytes::copy_from_slice(input.split_off(..value_length as usize)?),
            })),
            _ => None,
        };
        versions.push(StoredVersion { version, position, is_put: length_and_flag & 1 == 1, value_length, payload });
    }
    Some(versions)
}
