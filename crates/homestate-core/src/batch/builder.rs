//! Encodes writes into a [`Batch`].

use super::{Batch, ValueColumn, WriteHeader, keys::KeyEncoder, versions::VersionEncoder};

#[derive(Debug, Default)]
pub struct BatchBuilder {
    versions: VersionEncoder,
    keys: KeyEncoder,
    values: Vec<u8>,
}

impl BatchBuilder {
    /// Appends a write. `value` is empty unless it is a put.
    ///
    /// # Panics
    ///
    /// If the write's sequence is not above its actor's previous one in this batch.
    pub fn push(&mut self, header: &WriteHeader<'_>, value: &[u8]) {
        self.versions.push(header.version, header.device);
        self.keys.push(header, value.len());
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

    /// Ends the last transaction and compresses the values.
    pub fn finish(mut self) -> Batch {
        self.end_transaction();
        Batch { versions: self.versions.finish(), keys: self.keys.finish(), values: ValueColumn::compress(self.values) }
    }
}
