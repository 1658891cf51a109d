//! Generates the log that a cloud would send.

use homestate::{DeviceId, Store, Version};
use homestate_core::{
    ActorId, Cursor, EpochId,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    knowledge::Epoch,
    log::Replica,
    record::{Assignment, Positions, Record},
    wire::LogChunk,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::Result;

const BATCH_WRITE_COUNT: usize = 1000;
const EPOCH: Epoch = Epoch { id: EpochId(1), first_position: 1 };

/// Consecutive indexes give unrelated keys, the worst order for the index.
pub fn format_key(index: usize) -> String {
    format!("memory/{:025x}", (index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

pub struct LogGenerator {
    random: StdRng,
    /// The live version of each key.
    versions: Vec<Version>,
    last_version: Version,
    head: Cursor,
}

impl LogGenerator {
    pub fn new() -> Self {
        let last_version = Version { actor: ActorId(1), sequence: 0 };
        Self { random: StdRng::seed_from_u64(1), versions: Vec::new(), last_version, head: Cursor::default() }
    }

    /// Applies puts to `store` in batches. Those that insert no key overwrite a uniformly random one.
    pub fn append_writes(&mut self, store: &Store, write_count: usize, insert_share: f64) -> Result {
        for start in (0..write_count).step_by(BATCH_WRITE_COUNT) {
            let chunk = self.generate_chunk(BATCH_WRITE_COUNT.min(write_count - start), insert_share);
            store.write(|transaction| Ok(transaction.apply_chunk(&chunk)?))?;
        }
        Ok(())
    }

    /// Returns the next `write_count` puts as one record.
    pub fn generate_chunk(&mut self, write_count: usize, insert_share: f64) -> LogChunk {
        let mut builder = BatchBuilder::default();
        for _ in 0..write_count {
            let (index, value) = (self.draw_key_index(insert_share), self.draw_value());
            self.push_write(&mut builder, index, &format_key(index), Some(&value));
        }
        self.finish_chunk(builder)
    }

    pub fn finish_chunk(&mut self, builder: BatchBuilder) -> LogChunk {
        let (mut chunk, positions) = self.advance_head(builder.get_write_count());
        chunk.records.push(Record { positions, batch: builder.finish() });
        chunk
    }

    /// Returns the chunk that gives the uploaded `batch` its positions.
    pub fn assign_positions(&mut self, batch: &Batch) -> LogChunk {
        for entry in batch.iter_entries() {
            let index = entry.header.key.rsplit_once('/').and_then(|(_, hash)| u64::from_str_radix(hash, 16).ok());
            // The inverse of the multiplier in `format_key`.
            let index = index.expect("the key is from format_key").wrapping_mul(0xf1de_83e1_9937_733d) - 1;
            self.versions[index as usize] = entry.header.version;
        }
        let (mut chunk, positions) = self.advance_head(batch.get_write_count());
        chunk.assignments.push(Assignment { positions, versions: batch.versions.clone() });
        chunk
    }

    /// Returns the index of a new key with probability `insert_share`, and otherwise of a random existing one.
    pub fn draw_key_index(&mut self, insert_share: f64) -> usize {
        if !self.random.random_bool(insert_share) {
            return self.random.random_range(0..self.versions.len());
        }
        self.versions.push(Version { actor: ActorId(0), sequence: 0 });
        self.versions.len() - 1
    }

    /// Ten symbols compress about 2.4 times, as the workloads' values do.
    pub fn draw_value(&mut self) -> Vec<u8> {
        (0..self.random.random_range(100..=576)).map(|_| self.random.random_range(b'0'..=b'9')).collect()
    }

    fn advance_head(&mut self, write_count: usize) -> (LogChunk, Positions) {
        let positions = Positions::new_contiguous(self.head.position + 1, write_count);
        let through = Cursor { epoch: EPOCH.id, position: positions.get_last() };
        let after = std::mem::replace(&mut self.head, through);
        let epochs = if after.position == 0 { vec![EPOCH] } else { Vec::new() };
        (
            LogChunk {
                actors: Vec::new(),
                after,
                through,
                required_head: None,
                required_writes: Default::default(),
                epochs,
                records: vec![],
                assignments: vec![],
            },
            positions,
        )
    }

    /// Adds a put, or a delete if `value` is `None`, that supersedes the last write with this `index`.
    pub fn push_write(&mut self, builder: &mut BatchBuilder, index: usize, key: &str, value: Option<&[u8]>) {
        self.last_version.sequence += 1;
        let previous_version = std::mem::replace(&mut self.versions[index], self.last_version);
        let header = WriteHeader {
            version: self.last_version,
            device: DeviceId(9),
            operation: if value.is_some() { Operation::Put } else { Operation::Delete },
            key,
            supersedes: Some(previous_version).into_iter().filter(|version| version.sequence > 0).collect(),
            read_position: self.head.position,
            timestamp_ms: 1_800_000_000_000 + self.head.position as i64,
            ends_transaction: true,
        };
        builder.push(&header, value.unwrap_or_default());
    }
}
