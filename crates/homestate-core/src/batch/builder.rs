//! Encodes writes into a [`Batch`].

use super::{Batch, ValueColumn, WriteHeader, keys::KeyEncoder, versions::VersionEncoder};
use crate::limits::MAX_BATCH_VALUE_BYTES;

/// A zstd frame ends at the first value boundary after this many bytes, so that a device can read a
/// value without the rest of a large batch. Against one frame of 256 KiB that costs 1 to 6% of the ratio.
const FRAME_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub struct BatchBuilder {
    versions: VersionEncoder,
    keys: KeyEncoder,
    values: Vec<u8>,
    /// The offsets in `values` of the frames after the first.
    frame_starts: Vec<usize>,
}

impl BatchBuilder {
    pub fn with_value_capacity(byte_count: usize) -> Self {
        Self { values: Vec::with_capacity(byte_count), ..Self::default() }
    }

    /// Appends a write. `value` is empty unless it is a put.
    ///
    /// # Panics
    ///
    /// If the write's sequence is not above its actor's previous one in this batch.
    pub fn push(&mut self, header: &WriteHeader<'_>, value: &[u8]) {
        self.versions.push(header.version, header.device);
        self.keys.push(header, value.len());
        if !value.is_empty() && self.values.len() >= self.frame_starts.last().unwrap_or(&0) + FRAME_BYTES {
            self.frame_starts.push(self.values.len());
        }
        self.values.extend_from_slice(value);
    }

    /// Marks the last write as the end of its transaction.
    pub fn end_transaction(&mut self) {
        self.keys.end_transaction();
    }

    pub fn get_write_count(&self) -> usize {
        self.keys.get_row_count()
    }

    /// Returns the size so far, before compression.
    pub fn get_raw_bytes(&self) -> usize {
        self.keys.get_byte_count() + self.values.len()
    }

    pub fn is_empty(&self) -> bool {
        self.get_write_count() == 0
    }

    /// As [`Self::finish`], but values that a receiver would refuse to decompress stay uncompressed.
    pub fn finish_for_transfer(self) -> Batch {
        if self.values.len() <= MAX_BATCH_VALUE_BYTES { self.finish() } else { self.finish_uncompressed() }
    }

    /// As [`Self::finish`], without compressing the values.
    pub fn finish_uncompressed(mut self) -> Batch {
        self.end_transaction();
        let values = ValueColumn::from_uncompressed(self.values);
        Batch { versions: self.versions.finish(), keys: self.keys.finish(), values }
    }

    /// Ends the last transaction and compresses the values.
    pub fn finish(mut self) -> Batch {
        self.end_transaction();
        // A short remainder would compress poorly on its own.
        self.frame_starts.pop_if(|start| self.values.len() - *start < FRAME_BYTES / 2);
        let values = ValueColumn::compress_frames(self.values, &self.frame_starts);
        Batch { versions: self.versions.finish(), keys: self.keys.finish(), values }
    }
}

impl Batch {
    /// Divides a valid batch at the ends of its zstd frames, without compressing again. Each part
    /// comes with whether its last write ended a transaction in this batch. Returns `None` if
    /// there is one frame, or if a frame ends within a value.
    pub fn split_at_frames(&self) -> Option<Vec<(Self, bool)>> {
        let (mut entries, mut frame_end) = (self.iter_entries().peekable(), 0);
        let build_part = |values: ValueColumn| {
            frame_end += values.get_raw_length() as usize;
            let (mut versions, mut keys, mut last_entry) = (VersionEncoder::default(), KeyEncoder::default(), None);
            while let Some(entry) = entries.next_if(|entry| entry.value_range.end <= frame_end) {
                versions.push(entry.header.version, entry.header.device);
                keys.push(&entry.header, entry.value_range.len());
                last_entry = Some((entry.value_range.end, entry.header.ends_transaction));
            }
            let (_, ends_transaction) = last_entry.filter(|(value_end, _)| *value_end == frame_end)?;
            keys.end_transaction();
            Some((Self { versions: versions.finish(), keys: keys.finish(), values }, ends_transaction))
        };
        self.values.split_frames()?.into_iter().map(build_part).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ActorId, DeviceId, Error, Version, batch::Operation};

    fn list_writes(batch: &Batch, ends_transaction: bool) -> Vec<(Version, String, bool, Vec<u8>)> {
        let mut writes = Vec::new();
        let result = batch.visit_writes(|entry, value| {
            let is_end =
                entry.header.ends_transaction && (ends_transaction || entry.index + 1 < batch.get_write_count());
            writes.push((entry.header.version, entry.header.key.to_owned(), is_end, value.to_vec()));
            Ok::<_, Error>(())
        });
        result.map(|()| writes).unwrap()
    }

    #[test]
    fn the_parts_of_a_large_batch_hold_its_writes_and_transaction_boundaries() {
        let mut builder = BatchBuilder::default();
        for sequence in 1..=999 {
            let header = WriteHeader {
                version: Version { actor: ActorId(sequence % 3), sequence },
                device: DeviceId(1),
                operation: Operation::Put,
                key: &sequence.to_string(),
                supersedes: Default::default(),
                read_position: 0,
                timestamp_ms: 0,
                ends_transaction: sequence % 3 == 0,
            };
            builder.push(&header, header.key.repeat(sequence as usize % 7 * 50).as_bytes());
        }
        let mut batch = builder.finish();
        let parts = batch.split_at_frames().unwrap();
        assert!(parts.len() > 4 && parts.iter().any(|(_, ends_transaction)| !ends_transaction));
        let writes = parts.iter().flat_map(|(part, ends_transaction)| list_writes(part, *ends_transaction));
        assert!(writes.eq(list_writes(&batch, true)));

        batch.values = ValueColumn::compress_frames(batch.values.decompress().unwrap().into(), &[1001]);
        assert!(batch.validate().is_ok() && batch.split_at_frames().is_none());
    }
}
