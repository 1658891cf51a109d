//! The unit of transfer and storage: whole transactions by any actors, in causal order.
//!
//! A batch has three columns, so that each reader decodes only what it needs:
//!
//! | Column | Holds | Read by |
//! |---|---|---|
//! | [`VersionColumn`] | the range of each actor, and runs of sequences | duplicate checks |
//! | [`KeyColumn`] | keys, superseded versions and value lengths, uncompressed | the gate, the index |
//! | [`ValueColumn`] | the concatenated values, compressed with zstd | devices |
//!
//! Call [`Batch::validate`] on bytes from outside. On an invalid batch the iterators end early;
//! they never panic.

mod actor_index;
mod builder;
mod frame_cache;
mod keys;
mod values;
pub mod varint;
mod versions;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::values::compress_frame;
pub use self::{
    builder::BatchBuilder,
    keys::{KeyColumn, KeyTotals},
    values::ValueColumn,
    versions::{ActorRange, VersionColumn},
};
use crate::{DeviceId, Error, Position, Result, Version, item::LiveVersion};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    Put = 0,
    Delete = 1,
    /// Supersedes versions and is never live itself. The authority purges tombstones with it, and
    /// an upload replaces a superseded put with it.
    Retire = 2,
}

/// One write without its value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriteHeader<'a> {
    pub version: Version,
    pub device: DeviceId,
    pub operation: Operation,
    pub key: &'a str,
    /// Versions of the same key.
    pub supersedes: SmallVec<[Version; 2]>,
    /// The writer's cursor when it read what it supersedes.
    pub read_position: Position,
    /// The writer's wall clock, for display only.
    pub timestamp_ms: i64,
    /// A batch may end only after a write that has this flag.
    pub ends_transaction: bool,
}

impl WriteHeader<'_> {
    /// Applies this write to the live versions of its key. `read_value` is called only for a put.
    pub fn apply_to(
        &self,
        versions: &mut Vec<LiveVersion>,
        position: Option<Position>,
        read_value: impl FnOnce() -> Result<bytes::Bytes>,
    ) -> Result<()> {
        versions.retain(|live| !self.supersedes.contains(&live.version));
        if self.operation != Operation::Retire {
            versions.push(LiveVersion {
                version: self.version,
                device: self.device,
                value: (self.operation == Operation::Put).then(read_value).transpose()?,
                position,
                read_position: self.read_position,
                timestamp_ms: self.timestamp_ms,
            });
        }
        Ok(())
    }
}

/// A write as decoded from a batch.
#[derive(Clone, Debug)]
pub struct Entry<'a> {
    /// The index of the write in its batch.
    pub index: usize,
    pub header: WriteHeader<'a>,
    /// The write's bytes within [`ValueColumn::decompress`].
    pub value_range: std::ops::Range<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    pub versions: VersionColumn,
    pub keys: KeyColumn,
    pub values: ValueColumn,
}

/// Iterates over the writes of a batch whose value column need not be in memory.
pub fn iter_entries<'a>(versions: &'a VersionColumn, keys: &'a KeyColumn) -> impl Iterator<Item = Entry<'a>> {
    find_entries(versions, keys, |_| true)
}

/// As [`iter_entries`], but decodes only the writes whose key bytes satisfy `is_match`.
pub fn find_entries<'a>(
    versions: &'a VersionColumn,
    keys: &'a KeyColumn,
    mut is_match: impl FnMut(&[u8]) -> bool,
) -> impl Iterator<Item = Entry<'a>> {
    let mut version_iterator = versions.iter();
    let mut next_index = 0;
    let mut decoder = keys.decode();
    std::iter::from_fn(move || {
        let row = decoder.find_row(&mut is_match)?;
        let (version, device) = version_iterator.nth(row.index - next_index)?;
        next_index = row.index + 1;
        decoder.decode_entry(row, version, device)
    })
}

impl Batch {
    pub fn get_write_count(&self) -> usize {
        self.versions.get_write_count()
    }

    /// Counts the writes whose key is not a system key.
    pub fn count_user_writes(&self) -> usize {
        if !self.keys.has_system_key() {
            return self.get_write_count();
        }
        find_entries(&self.versions, &self.keys, |key| key.first() != Some(&0)).count()
    }

    /// Returns the approximate size when serialized.
    pub fn get_encoded_bytes(&self) -> usize {
        self.versions.get_encoded_bytes() + self.keys.get_encoded_bytes() + self.values.get_encoded_bytes()
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = Entry<'_>> {
        iter_entries(&self.versions, &self.keys)
    }

    /// Calls `visit` with each write and its value, which is empty unless the write is a put.
    /// Fails if the batch is invalid, possibly after some calls.
    pub fn visit_writes<E: From<Error>>(
        &self,
        mut visit: impl FnMut(Entry<'_>, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.values.with_decompressed(|values| {
            self.visit_entries(values.len(), |entry| {
                let value = &values[entry.value_range.clone()];
                visit(entry, value)
            })
        })?
    }

    /// As [`Self::visit_writes`], without the values, which have `value_bytes` once decompressed.
    pub(crate) fn visit_entries<E: From<Error>>(
        &self,
        value_bytes: usize,
        mut visit: impl FnMut(Entry<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        self.versions.validate()?;
        let (mut write_count, mut value_end, mut is_complete) = (0, 0, true);
        for entry in self.iter_entries() {
            if entry.value_range.start > entry.value_range.end || entry.value_range.end > value_bytes {
                return Err(build_error("a value is truncated").into());
            }
            (write_count, value_end) = (write_count + 1, entry.value_range.end);
            is_complete = entry.header.ends_transaction;
            if !self.keys.has_system_key() && crate::system::is_system_key(entry.header.key) {
                return Err(build_error("a system key is not declared").into());
            }
            visit(entry)?;
        }
        if write_count != self.get_write_count() || write_count != self.keys.get_row_count() {
            return Err(build_error("the key column does not match the version column").into());
        }
        if value_end != value_bytes {
            return Err(build_error("the value column is longer than its values").into());
        }
        if !is_complete {
            return Err(build_error("the last transaction is incomplete").into());
        }
        Ok(())
    }

    /// Checks that all three columns decode and agree with each other.
    pub fn validate(&self) -> Result<()> {
        self.visit_writes(|_, _| Ok(()))
    }

    /// Returns the indexes, the versions and the keys of the writes whose key bytes satisfy `is_match`.
    pub fn select_keys(&self, is_match: impl FnMut(&[u8]) -> bool) -> (Vec<usize>, VersionColumn, KeyColumn) {
        let (mut indexes, mut versions, mut keys) = <(Vec<_>, versions::VersionEncoder, keys::KeyEncoder)>::default();
        for Entry { index, header, value_range } in find_entries(&self.versions, &self.keys, is_match) {
            indexes.push(index);
            versions.push(header.version, header.device);
            keys.push(&header, value_range.len());
        }
        (indexes, versions.finish(), keys.finish())
    }

    /// Returns a batch of the writes that `is_retained` selects, or `None` if there is none.
    pub fn filter(&self, mut is_retained: impl FnMut(&Entry<'_>) -> bool) -> Result<Option<Self>> {
        let mut builder = BatchBuilder::default();
        self.visit_writes(|entry, value| {
            if is_retained(&entry) {
                builder.push(&entry.header, value);
            }
            Ok::<_, Error>(())
        })?;
        Ok((!builder.is_empty()).then(|| builder.finish()))
    }
}

fn build_error(cause: &str) -> Error {
    Error::Malformed(format!("invalid batch: {cause}"))
}
