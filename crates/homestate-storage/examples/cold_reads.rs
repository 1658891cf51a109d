//! Times what the gate of a cold household may wait for, with no byte of it in memory or in the page cache.
//!
//! `TMPDIR=/var/tmp cargo run --release --example cold_reads`. Each household has 120,000 writes of 400 bytes, none of
//! them in the index of user keys, and then a tail of 1,000 records.

use std::{fs, path::Path, time::Instant};

use homestate_core::{
    ActorId, DeviceId, EpochId, HouseholdId, Position, Version,
    batch::{BatchBuilder, Operation, WriteHeader},
    log::LogSource,
    record::{Append, Positions, Record},
    token::SelectorSet,
    view::ItemView,
};
use homestate_storage::{HouseholdReader, Storage, StorageOptions};
use rand::{RngCore, SeedableRng, rngs::SmallRng};

const HOUSEHOLD: HouseholdId = HouseholdId { shard: 0, suffix: 1 };
const IMPORT_WRITE_COUNT: u64 = 120_000;
const VALUE_BYTES: usize = 400;
const REPEAT_COUNT: usize = 5;

fn open_storage(directory: &Path) -> Storage {
    Storage::open(directory, StorageOptions { checkpoint_interval: None, ..StorageOptions::default() }).unwrap()
}

fn format_key(position: Position) -> String {
    format!("memory/{:016x}", position.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

/// After the import, every third write replaces an imported item.
fn append_record(storage: &Storage, write_count: u64) {
    let first = storage.get_household(HOUSEHOLD).map_or(0, |household| household.get_head().position) + 1;
    let (mut builder, mut random) = (BatchBuilder::default(), SmallRng::seed_from_u64(first));
    for position in first..first + write_count {
        let replaced =
            position.checked_sub(IMPORT_WRITE_COUNT + 1).filter(|_| position % 3 == 0).map(|index| index * 7 + 1);
        let build_version = |sequence| Version { actor: ActorId(1), sequence };
        let header = WriteHeader {
            version: build_version(position),
            device: DeviceId(1),
            operation: Operation::Put,
            key: &format_key(replaced.unwrap_or(position)),
            supersedes: replaced.map(build_version).into_iter().collect(),
            read_position: 0,
            timestamp_ms: 0,
            ends_transaction: true,
        };
        let mut value = [0; VALUE_BYTES];
        random.fill_bytes(&mut value[..VALUE_BYTES * 2 / 3]);
        builder.push(&header, &value);
    }
    let record = Record { positions: Positions::new_contiguous(first, write_count as usize), batch: builder.finish() };
    let append = Append { epoch: EpochId(1), records: vec![record] };
    assert!(storage.apply(HOUSEHOLD.shard, storage.get_applied_index(HOUSEHOLD.shard) + 1, HOUSEHOLD, append).unwrap());
}

fn evict_page_cache(path: &Path) {
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| evict_page_cache(&entry.unwrap().path()));
    }
    #[cfg(target_os = "linux")]
    {
        use std::os::fd::AsRawFd;
        let file = fs::File::open(path).unwrap();
        // SAFETY: the descriptor is open and no memory is passed.
        assert_eq!(unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) }, 0);
    }
}

fn measure_read(directory: &Path, name: &str, read: impl Fn(&mut HouseholdReader<'_>)) {
    let mut times_ms = [(); REPEAT_COUNT].map(|()| {
        let household = open_storage(directory).get_household(HOUSEHOLD).unwrap();
        evict_page_cache(directory);
        let start = Instant::now();
        read(&mut household.lock().unwrap());
        start.elapsed().as_secs_f64() * 1e3
    });
    times_ms.sort_by(f64::total_cmp);
    println!("{name}: median {:.1} ms, longest {:.1} ms", times_ms[REPEAT_COUNT / 2], times_ms[REPEAT_COUNT - 1]);
}

fn count_changes(reader: &mut HouseholdReader<'_>, selectors: &SelectorSet<'_>) -> usize {
    let mut change_count = 0;
    reader.scan_changes(0, selectors, &mut |_, _, _| change_count += 1).unwrap();
    change_count
}

fn main() {
    let (directory, key) = (tempfile::tempdir().unwrap(), format_key(2));
    let (directory, storage) = (directory.path(), open_storage(directory.path()));
    for _ in 0..IMPORT_WRITE_COUNT / 20_000 {
        (0..40).for_each(|_| append_record(&storage, 500));
        storage.run_maintenance().unwrap();
    }
    (0..1000).for_each(|_| append_record(&storage, 15));
    storage.checkpoint().unwrap();
    drop(storage);

    measure_read(directory, "load", |reader| assert!(reader.get_item("\0policy").unwrap().is_absent()));
    measure_read(directory, "load and read a key", |reader| assert!(!reader.get_item(&key).unwrap().is_absent()));
    measure_read(directory, "load and scan all writes for a key", |reader| {
        let selectors = SelectorSet { keys: [key.as_bytes()].into_iter().collect(), prefixes: Vec::new() };
        assert_eq!(count_changes(reader, &selectors), 1);
    });
    measure_read(directory, "load and scan all writes for a prefix", |reader| {
        assert_eq!(count_changes(reader, &SelectorSet::for_prefixes(["rule/"])), 0);
    });
    measure_read(directory, "load and compute the live positions", |reader| {
        assert_eq!(reader.get_live_positions().unwrap().len(), IMPORT_WRITE_COUNT + 10_000);
    });
}
