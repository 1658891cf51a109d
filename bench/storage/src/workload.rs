//! Generates one household's records, with the key and value shapes of the fixed workloads.

use homestate_core::{
    ActorId, DeviceId, EpochId, Position, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    record::{Append, Positions, Record},
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

const TEMPLATE: &[u8] = b"{\"kind\":\"note\",\"source\":\"conversation\",\"text\":\"";
const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const SEGMENT_BYTES: usize = 12;

pub struct ItemClass {
    name: &'static str,
    mean_value_bytes: usize,
    /// 0.42 compresses about 2.4 times, and 0.85 about 1.5 times.
    random_share: f64,
    insert_share: f64,
    delete_share: f64,
    next_key_number: u32,
    /// The key number, version and value length of each item, most popular first.
    pub items: Vec<(u32, Version, u32)>,
}

impl ItemClass {
    pub fn new(
        name: &'static str,
        mean_value_bytes: usize,
        random_share: f64,
        insert_share: f64,
        delete_share: f64,
    ) -> Self {
        Self { name, mean_value_bytes, random_share, insert_share, delete_share, next_key_number: 0, items: Vec::new() }
    }

    pub fn format_key(&self, number: u32) -> String {
        let hash = u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let mut key = format!("{}/{:08x}{:016x}00", self.name, number.wrapping_mul(0x9e37_79b1), hash ^ hash >> 29);
        key.truncate(32);
        key
    }

    /// Draws an item index from about a Zipf distribution with exponent 1.
    pub fn draw_index(&self, rng: &mut SmallRng) -> usize {
        ((self.items.len() as f64).powf(rng.random()) as usize).saturating_sub(1)
    }
}

pub struct Generator {
    pub rng: SmallRng,
    pub head: Position,
    pub timestamp_ms: i64,
    last_version: Version,
    builder: BatchBuilder,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let (last_version, builder) = Default::default();
        let mut generator =
            Self { rng: SmallRng::seed_from_u64(seed), head: 0, timestamp_ms: 0, last_version, builder };
        generator.start_actor();
        generator
    }

    pub fn start_actor(&mut self) {
        self.last_version = Version { actor: ActorId(self.rng.random()), sequence: 0 };
    }

    pub fn push_write(
        &mut self,
        operation: Operation,
        key: &str,
        superseded: Option<Version>,
        value: &[u8],
    ) -> Version {
        self.last_version.sequence += 1;
        self.timestamp_ms += self.rng.random_range(0..100_000);
        let header = WriteHeader {
            version: self.last_version,
            device: DeviceId(self.last_version.actor.0 % 5 + 1),
            operation,
            key,
            supersedes: superseded.into_iter().collect(),
            read_position: self.head,
            timestamp_ms: self.timestamp_ms,
            ends_transaction: true,
        };
        self.builder.push(&header, value);
        self.last_version
    }

    pub fn generate_value(&mut self, length: usize, random_share: f64) -> Vec<u8> {
        let mut value: Vec<u8> = TEMPLATE.iter().copied().cycle().take(length).collect();
        for segment in value.chunks_mut(SEGMENT_BYTES) {
            if self.rng.random_bool(random_share) {
                self.rng.fill(segment);
                segment.iter_mut().for_each(|byte| *byte = ALPHABET[usize::from(*byte % 64)]);
            }
        }
        value
    }

    pub fn push_insert(&mut self, class: &mut ItemClass) {
        class.next_key_number += 1;
        let item = self.push_put(class, class.next_key_number, None);
        class.items.push(item);
    }

    /// Pushes an insert, an update or a delete, in the shares of `class`.
    pub fn push_random_write(&mut self, class: &mut ItemClass) {
        let choice: f64 = self.rng.random();
        if choice < class.insert_share {
            return self.push_insert(class);
        }
        let index = class.draw_index(&mut self.rng);
        let (number, version, _) = class.items[index];
        if choice < class.insert_share + class.delete_share {
            self.push_write(Operation::Delete, &class.format_key(number), Some(version), &[]);
            class.items.swap_remove(index);
        } else {
            class.items[index] = self.push_put(class, number, Some(version));
        }
    }

    fn push_put(&mut self, class: &ItemClass, number: u32, superseded: Option<Version>) -> (u32, Version, u32) {
        let length = self.rng.random_range(class.mean_value_bytes / 2..=class.mean_value_bytes * 3 / 2);
        let value = self.generate_value(length, class.random_share);
        (number, self.push_write(Operation::Put, &class.format_key(number), superseded, &value), length as u32)
    }

    /// Returns the writes pushed since the last call as one record.
    pub fn finish_append(&mut self) -> Append {
        let positions = Positions::new_contiguous(self.head + 1, self.builder.get_write_count());
        self.head = positions.get_last();
        Append {
            epoch: EpochId(1),
            records: vec![Record { positions, batch: std::mem::take(&mut self.builder).finish() }],
        }
    }
}
