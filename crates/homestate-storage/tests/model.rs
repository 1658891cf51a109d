//! Runs random appends, crashes, compactions and snapshots against the in-memory reference log.

mod support;

use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

use homestate_core::{HouseholdId, batch::Operation, log::LogSource, memory_log::MemoryLog, record::Append};
use homestate_storage::{Storage, StorageOptions};
use proptest::{collection::vec, prelude::*};
use support::*;
use tempfile::TempDir;

const HOUSEHOLDS: [HouseholdId; 2] = [HOUSEHOLD, HouseholdId { shard: SHARD, suffix: 8 }];

#[derive(Clone, Debug)]
enum Step {
    Append {
        household_index: usize,
        starts_epoch: bool,
        batches: Vec<Vec<Write>>,
    },
    RepeatAppend,
    Delete,
    Checkpoint,
    Maintain,
    Compact,
    /// Writes the buffered records without a checkpoint, then loses or garbles what is not durable.
    PowerLoss {
        seed: u64,
    },
    Snapshot {
        chunk_bytes: usize,
    },
    /// Replaces the first household with a copy of itself, which `later_writes` follow.
    Repair {
        later_writes: Vec<Write>,
    },
    Compare,
}

fn list_keys() -> Vec<String> {
    let prefixes = ["\0a/", "\0b", "a/", "b/", "b/1/a-key-that-is-longer-than-sixteen-bytes/"];
    prefixes.iter().flat_map(|prefix| (0..12).map(move |number| format!("{prefix}{number}"))).collect()
}

fn generate_write() -> impl Strategy<Value = Write> {
    let keys = list_keys();
    let key = prop_oneof![proptest::sample::select(keys.clone()), proptest::sample::select(keys[22..27].to_vec())];
    let operation = prop_oneof![5 => Just(Operation::Put), 4 => Just(Operation::Delete), 1 => Just(Operation::Retire)];
    let value = prop_oneof![
        8 => vec(any::<u8>(), 0..20),
        2 => (any::<u8>(), 500..3000usize).prop_map(|(byte, length)| vec![byte; length]),
        1 => (any::<u64>(), 0..40_000usize).prop_map(|(seed, length)| generate_bytes(seed, length)),
    ];
    let mask = prop_oneof![4 => Just(u8::MAX), 1 => any::<u8>()];
    (key, operation, value, 1..20u64, mask, any::<bool>()).prop_map(
        |(key, operation, value, actor, supersedes_mask, ends_transaction)| Write {
            key,
            operation,
            value,
            actor,
            supersedes_mask,
            ends_transaction,
        },
    )
}

fn generate_step() -> impl Strategy<Value = Step> {
    // As in a device's upload, few of these are system writes, so the record's header repeats them.
    let upload = vec(generate_write(), 32..60).prop_map(|mut writes| {
        let moved = writes.iter_mut().enumerate().filter(|(index, _)| index % 10 != 3);
        moved.for_each(|(_, write)| write.key = write.key.replace("\0a/", "a/").replace("\0b", "b/"));
        writes
    });
    let writes = prop_oneof![12 => vec(generate_write(), 1..6), 2 => vec(generate_write(), 1..60), 1 => upload];
    let append = (proptest::bool::weighted(0.2), proptest::bool::weighted(0.15), vec(writes, 1..4));
    prop_oneof![
        30 => append.prop_map(|(is_second, starts_epoch, batches)| {
            Step::Append { household_index: is_second.into(), starts_epoch, batches }
        }),
        1 => Just(Step::RepeatAppend),
        1 => Just(Step::Delete),
        4 => Just(Step::Checkpoint),
        12 => Just(Step::Maintain),
        1 => Just(Step::Compact),
        3 => any::<u64>().prop_map(|seed| Step::PowerLoss { seed }),
        1 => (200..20_000usize).prop_map(|chunk_bytes| Step::Snapshot { chunk_bytes }),
        2 => vec(generate_write(), 1..6).prop_map(|later_writes| Step::Repair { later_writes }),
        10 => Just(Step::Compare),
    ]
}

struct Harness {
    directory: TempDir,
    options: StorageOptions,
    storage: Option<Storage>,
    /// The Raft log. `None` deletes the household.
    entries: Vec<(HouseholdId, Option<Append>)>,
    expected: BTreeMap<HouseholdId, MemoryLog>,
    epoch: u64,
}

impl Harness {
    fn get_storage(&self) -> &Storage {
        self.storage.as_ref().unwrap()
    }

    fn apply_entry(&self, index: usize) -> bool {
        match self.entries[index - 1].clone() {
            (household, Some(append)) => self.get_storage().apply(SHARD, index as u64, household, append).unwrap(),
            (household, None) => self.get_storage().delete_household(index as u64, household),
        }
    }

    fn commit_entry(&mut self, household: HouseholdId, append: Option<Append>) {
        let is_applied = match &append {
            Some(append) => self.expected.entry(household).or_default().apply(append).unwrap(),
            None => self.expected.remove(&household).is_some(),
        };
        self.expected.retain(|_, log| log.get_head().unwrap().position > 0);
        self.entries.push((household, append));
        assert_eq!(self.apply_entry(self.entries.len()), is_applied);
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::Append { household_index, starts_epoch, batches } => {
                self.epoch += u64::from(starts_epoch);
                let household = HOUSEHOLDS[household_index];
                let append = build_append(self.expected.entry(household).or_default(), self.epoch, &batches);
                self.commit_entry(household, Some(append));
            }
            Step::RepeatAppend => {
                let Some((household, append)) = self.entries.get(self.entries.len() / 2).cloned() else { return };
                // Only an append from before a deletion can match a later head. An authority cannot propose that: it
                // has one append in flight, so the household cannot be recreated and grow before that one is applied.
                let head = self.expected.get_mut(&household).map(|log| log.get_head().unwrap().position);
                if append.as_ref().is_none_or(|append| head != Some(append.get_expected_position())) {
                    self.commit_entry(household, append);
                }
            }
            Step::Delete => self.commit_entry(HOUSEHOLDS[1], None),
            Step::Checkpoint => {
                self.get_storage().checkpoint().unwrap();
                assert_eq!(self.get_storage().get_durable_index(SHARD), self.entries.len() as u64);
            }
            Step::Maintain => self.get_storage().run_maintenance().unwrap(),
            Step::Compact => {
                if let Some(household) = self.get_storage().get_household(HOUSEHOLD) {
                    self.get_storage().compact_household(&household).unwrap();
                }
            }
            Step::PowerLoss { seed } => self.cut_power(seed),
            Step::Snapshot { chunk_bytes } => self.move_shard(chunk_bytes),
            Step::Repair { later_writes } => self.repair_household(later_writes),
            Step::Compare => self.compare_logs(),
        }
    }

    fn cut_power(&mut self, seed: u64) {
        let get_lengths = || -> BTreeMap<PathBuf, usize> {
            let paths = list_files(self.directory.path()).into_iter();
            paths.map(|path| (path.clone(), path.metadata().unwrap().len() as usize)).collect()
        };
        // With background threads the test cannot tell which bytes are durable.
        let old_lengths = self.options.checkpoint_interval.is_none().then(get_lengths);
        let durable_index = self.get_storage().get_durable_index(SHARD);
        drop(self.get_storage().export_shard(SHARD).unwrap());
        drop(self.storage.take());
        for (path, length) in old_lengths.iter().flat_map(|_| get_lengths()) {
            let old_length = old_lengths.as_ref().and_then(|lengths| lengths.get(&path)).copied().unwrap_or(0);
            if length > old_length {
                let mut bytes = fs::read(&path).unwrap();
                bytes.truncate(old_length + seed as usize % (length - old_length));
                bytes.extend(generate_bytes(seed, (seed >> 32) as usize % 3 * 500));
                fs::write(&path, bytes).unwrap();
            }
        }
        self.storage = Some(Storage::open(self.directory.path(), self.options.clone()).unwrap());
        let applied_index = self.get_storage().get_applied_index(SHARD);
        assert!(applied_index >= durable_index);
        for index in (applied_index as usize).saturating_sub(2).max(1)..=self.entries.len() {
            self.apply_entry(index);
        }
    }

    fn move_shard(&mut self, chunk_bytes: usize) {
        let export = self.get_storage().export_shard(SHARD).unwrap();
        self.run_step(Step::Compact);
        let directory = TempDir::new().unwrap();
        let target = Storage::open(directory.path(), self.options.clone()).unwrap();
        let mut import = target.import_shard(SHARD);
        while import.get_offset() < export.get_length() {
            let offset = import.get_offset().saturating_sub(5);
            import.write_chunk(offset, &export.read_chunk(offset, chunk_bytes).unwrap()).unwrap();
            let offset = import.get_offset();
            import.write_chunk(offset, &export.read_chunk(offset, 1).unwrap()).unwrap();
        }
        assert_eq!(import.finish().unwrap(), self.entries.len() as u64);
        (self.storage, self.directory) = (Some(target), directory);
    }

    fn repair_household(&mut self, writes: Vec<Write>) {
        let Ok(mut repair) = self.get_storage().start_repair(HOUSEHOLD) else { return };
        let append = Step::Append { household_index: 0, starts_epoch: true, batches: vec![writes] };
        self.run_step(append.clone());
        let export = self.get_storage().export_household(HOUSEHOLD).unwrap();
        for step in [append.clone(), Step::Maintain, append] {
            self.run_step(step);
        }
        copy_stream(&export, &mut repair.import);
        repair.finish().unwrap();
        // `cut_power` takes every byte that is in a file at its start as durable.
        drop(export);
        self.run_step(Step::Compare);
        self.run_step(Step::Checkpoint);
    }

    fn compare_logs(&mut self) {
        let storage = self.storage.as_ref().unwrap();
        assert!(storage.list_households(SHARD).iter().eq(self.expected.keys()));
        for (id, expected) in &mut self.expected {
            let household = storage.get_household(*id).unwrap();
            let reader =
                if self.entries.len().is_multiple_of(3) { household.lock_for_query() } else { household.lock() };
            assert_logs_match(&mut reader.unwrap(), expected, &list_keys());
        }
        assert!(storage.get_cache_bytes() <= self.options.cache_bytes);
        assert!(storage.get_open_file_count() <= self.options.max_open_files);
        assert!(storage.list_damaged_households().is_empty());
    }
}

fn run_steps(options: StorageOptions, steps: Vec<Step>) {
    let directory = TempDir::new().unwrap();
    let storage = Some(Storage::open(directory.path(), options.clone()).unwrap());
    let mut harness = Harness { directory, options, storage, entries: Vec::new(), expected: BTreeMap::new(), epoch: 1 };
    steps.into_iter().for_each(|step| harness.run_step(step));
    harness.compare_logs();
    harness.run_step(Step::PowerLoss { seed: 1 });
    harness.compare_logs();
    harness.run_step(Step::Checkpoint);
    assert_eq!(harness.get_storage().get_buffered_bytes(), 0);
}

fn build_config() -> ProptestConfig {
    let cases = std::env::var("PROPTEST_CASES").map_or(24, |cases| cases.parse().unwrap());
    ProptestConfig { cases, max_shrink_iters: 300, failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn matches_the_reference_log(steps in vec(generate_step(), 1..150), cache_bytes in prop_oneof![Just(1 << 30), 0..200_000usize]) {
        run_steps(StorageOptions { cache_bytes, max_open_files: 12, ..build_tiny_options() }, steps);
    }

    #[test]
    fn matches_the_reference_log_with_a_long_tail(steps in vec(generate_step(), 1..150)) {
        run_steps(StorageOptions { max_tail_writes: 150, block_bytes: 400, ..build_manual_options() }, steps);
    }

    #[test]
    fn matches_the_reference_log_with_background_threads(steps in vec(generate_step(), 1..150)) {
        let checkpoint_interval = Some(Duration::from_millis(3));
        let options = StorageOptions { checkpoint_interval, write_buffer_bytes: 1000, max_buffered_bytes: 20_000, ..build_tiny_options() };
        run_steps(options, steps);
    }
}
