//! The limits and thresholds of the storage engine.

use std::{sync::Arc, time::Duration};

use homestate_fs::{FileSystem, SystemFileSystem};

use crate::blocking::{RunBlocking, run_directly};

#[derive(Clone, Debug)]
pub struct StorageOptions {
    /// Bounds the memory of all households' read caches.
    pub cache_bytes: usize,
    /// Bounds the descriptors that the read caches keep open.
    pub max_open_files: usize,
    /// Applied records are written to their files once this much is buffered, or at a checkpoint.
    pub write_buffer_bytes: usize,
    /// Up to this many bytes, the records of households with few of them wait for a checkpoint, and do not count as buffered.
    pub max_retained_bytes: usize,
    /// Above this much buffered data, `apply` waits for the disk.
    pub max_buffered_bytes: usize,
    /// The disk space to keep free. By default it is a quarter of the file system, up to 1 GiB.
    pub reserve_bytes: Option<u64>,
    /// `None` starts no threads: the caller runs `checkpoint` and `run_maintenance` itself.
    pub checkpoint_interval: Option<Duration>,
    /// A household's tail is indexed when it has this many writes.
    pub max_tail_writes: u64,
    /// A household's tail is indexed when it has this many records.
    pub max_tail_records: u64,
    /// The size of compaction's output files, and the largest tail that is left unindexed.
    pub segment_bytes: u64,
    /// The uncompressed size of compaction's output records. Erasing one value compresses its record again.
    pub record_bytes: usize,
    /// The size of an index block of user keys.
    pub block_bytes: usize,
    /// Superseded values leave the files this long after the write that superseded them, at the
    /// latest, even if they take too little space for a compaction.
    pub erase_interval: Duration,
    /// A younger tombstone is purged only beyond `max_tombstone_count`.
    pub min_tombstone_age: Duration,
    /// An older tombstone is always purged.
    pub max_tombstone_age: Duration,
    pub max_tombstone_count: u64,
    /// Between the two ages, a household keeps at least this many tombstones.
    pub retained_tombstone_count: u64,
    /// It also keeps at least this many for each of its items.
    pub retained_tombstones_per_item: u64,
    /// Lowers the size of each read of the log, and so of each chunk of a download.
    pub max_read_bytes: usize,
    /// A download of fewer writes is never staged in order to omit the superseded ones.
    pub min_filtered_write_count: u64,
    /// The highest rate at which all files are verified, again and again.
    pub scrub_bytes_per_second: u64,
    /// Other nodes have the shards too, so a damaged catalog is replaced by an empty one. Otherwise it fails the opening.
    pub is_replicated: bool,
    /// Wraps every wait of a reader, for example in `tokio::task::block_in_place`. Calls may nest.
    pub run_blocking: RunBlocking,
    pub file_system: Arc<dyn FileSystem>,
}

impl Default for StorageOptions {
    fn default() -> Self {
        Self {
            cache_bytes: 256 << 20,
            max_open_files: 2048,
            write_buffer_bytes: 8 << 20,
            max_retained_bytes: 256 << 20,
            max_buffered_bytes: 256 << 20,
            reserve_bytes: None,
            checkpoint_interval: Some(Duration::from_secs(5)),
            max_tail_writes: 16_384,
            max_tail_records: 1024,
            segment_bytes: 8 << 20,
            record_bytes: 16 << 10,
            block_bytes: 8 << 10,
            // A day less than the promised week, for the queue of erasures.
            erase_interval: Duration::from_secs(6 * 24 * 3600),
            min_tombstone_age: Duration::from_secs(90 * 24 * 3600),
            // Ages are known to within two weeks, so this keeps none beyond 400 days.
            max_tombstone_age: Duration::from_secs(386 * 24 * 3600),
            max_tombstone_count: 1_000_000,
            retained_tombstone_count: 50_000,
            retained_tombstones_per_item: 1,
            max_read_bytes: usize::MAX,
            min_filtered_write_count: 256,
            scrub_bytes_per_second: 4 << 20,
            is_replicated: false,
            run_blocking: run_directly,
            file_system: Arc::new(SystemFileSystem::default()),
        }
    }
}

impl StorageOptions {
    /// Returns the size below which a tail or a segment is too small to be worth work of its own.
    pub(crate) fn get_small_file_bytes(&self) -> u64 {
        self.segment_bytes / 8
    }

    /// Returns the memory up to which a household's unwritten records are not worth a write of their own.
    pub(crate) fn get_small_tail_bytes(&self) -> usize {
        self.segment_bytes as usize / 256
    }
}
