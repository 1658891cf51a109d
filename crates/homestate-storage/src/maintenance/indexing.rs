//! Turns a household's tail into segments and one new index run.

use std::ops::Range;

use homestate_core::{contract::ACTION_PREFIX, encoding::encode_positions};

use super::{Job, policy::get_live_file_bytes, tombstones::find_purgeable_tombstones};
use crate::{
    Result, StorageError, StorageOptions,
    background::get_unix_time_s,
    format::{
        append_serialized,
        catalog::LogState,
        compression::Compression,
        file::{Block, FileExtent, FileKind, FileSet, FileWriter},
        manifest::{Deferred, Manifest, Run, Segment, TableKind, get_write_bytes},
        table::{BlockCaching, TableWriter},
    },
    index::{
        IndexCursor,
        actors::write_actor_table,
        dictionary::DictionaryWriter,
        versions::{StoredVersion, VersionEncoder, Versions, is_absent},
    },
    reader::{LogCache, RecordFilter, read_record_filters},
};

/// A run is merged into the new one unless it is this many times larger.
const RUN_SIZE_RATIO: u64 = 2;
/// Bounds the runs that a lookup reads.
const MAX_RUN_COUNT: usize = 5;
/// The runs of an index above one segment and this fraction (1/n) of [`MaxMergeBytes::recent_runs`] are compressed, because space is scarcer than CPU.
const COMPRESSED_INDEX_DIVISOR: u64 = 4;
/// Every gate commit looks up system keys, and a lookup scans half a block in each run.
const USER_TO_SYSTEM_BLOCK_RATIO: usize = 4;
const MAX_OWN_DICTIONARY_BLOCKS: usize = 4;

/// What the free disk space allows a merge of index runs to write.
pub struct MaxMergeBytes {
    /// For [`Job::Erase`].
    pub whole_index: u64,
    /// It takes precedence over [`MAX_RUN_COUNT`].
    pub recent_runs: u64,
}

/// The keys that the tail changed, in order, with their live versions after it.
#[derive(Default)]
struct ChangedKeys {
    key_bytes: Vec<u8>,
    entries: Vec<(Range<usize>, Versions)>,
    /// System keys sort first.
    system_key_count: usize,
}

impl ChangedKeys {
    fn push(&mut self, key: &str, versions: Versions) {
        let start = self.key_bytes.len();
        self.key_bytes.extend_from_slice(key.as_bytes());
        self.entries.push((start..self.key_bytes.len(), versions));
        self.system_key_count += usize::from(TableKind::for_key(key) == TableKind::SystemKeys);
    }

    /// Returns the system versions whose payloads the index repeats. Those of actions are most of a busy household's bytes,
    /// and the gate reads one only for a retry.
    fn iter_inline_versions(&mut self) -> impl Iterator<Item = &mut StoredVersion> {
        let entries = self.entries[..self.system_key_count].iter_mut();
        let entries = entries.filter(|(range, _)| !self.key_bytes[range.clone()].starts_with(ACTION_PREFIX.as_bytes()));
        entries.flat_map(|(_, versions)| versions)
    }
}

/// Returns the manifest of `log` with its tail as deferred segments. `cache` was loaded from `log`, with its totals.
pub fn index_system_keys(
    cache: &mut LogCache,
    log: &LogState,
    options: &StorageOptions,
    deferred: Deferred,
) -> Result<Manifest> {
    let mut manifest = extend_manifest(cache, log.iter_tail_files());
    let mut changed = ChangedKeys::default();
    cache.resolve_system_keys(|key, _, versions| changed.push(key, versions))?;
    let complete_count = manifest.get_complete_runs().len();
    let retained_count =
        complete_count + count_retained_runs(&manifest.runs[complete_count..], changed.entries.len() as u64, u64::MAX);
    let is_in_small_record = |stored: &&mut StoredVersion| {
        let record = cache.tail.get(cache.find_tail_index(stored.position - 1));
        record.is_some_and(|record| record.positions.get_first() <= stored.position && !record.has_summary())
    };
    let versions: Vec<_> = changed.iter_inline_versions().filter(is_in_small_record).collect();
    cache.load_payloads(versions.into_iter())?;
    let filters = encode_record_filters(cache, retained_count)?;
    let (output, run) = write_run(cache, changed, &filters, retained_count, options, Compression::Disabled, 0)?;
    manifest.runs.truncate(retained_count);
    manifest.runs.push(Run { file: output.finish()?, ..run });
    manifest.deferred = Deferred {
        segment_count: manifest.segments.len() - cache.manifest.split_segments().0.len(),
        run_count: manifest.runs.len() - complete_count,
        ..deferred
    };
    Ok(manifest)
}

/// Encodes the key filters of the deferred runs after the first `retained_count`, and those of the tail.
fn encode_record_filters(cache: &mut LogCache, retained_count: usize) -> Result<Vec<u8>> {
    let (mut filters, mut bytes) = (Vec::new(), Vec::new());
    for run in &cache.manifest.runs[retained_count..] {
        filters.extend(read_record_filters(&mut cache.files, run)?);
    }
    for record in &mut cache.tail {
        let key_range = record.location.map_or(0..0, |location| location.offset..location.values.offset);
        let user_keys = record.load_key_filter(&mut cache.files)?;
        filters.push(RecordFilter { first_position: record.positions.get_first(), key_range, user_keys });
    }
    append_serialized(&mut bytes, &filters);
    Ok(bytes)
}

/// Returns the manifest of `log` with its deferred segments and its tail indexed. `cache` was loaded from `log`.
/// The error says that [`Job::Erase`] had no space to merge all runs, which may therefore keep erased keys.
pub fn index_tail(
    cache: &mut LogCache,
    log: &LogState,
    options: &StorageOptions,
    job: Job,
    max_bytes: MaxMergeBytes,
) -> Result<(Manifest, Option<StorageError>)> {
    let deferred_files: Vec<_> = cache.manifest.split_segments().1.iter().map(|segment| segment.file).collect();
    cache.load_deferred_records()?;
    cache.load_tail_keys()?;
    let mut manifest = extend_manifest(cache, deferred_files.into_iter().chain(log.iter_tail_files()));

    let mut changed = ChangedKeys::default();
    let live_positions = cache.resolve_tail(|key, old_versions, new_versions| {
        update_counts(&mut manifest, key, old_versions, -1);
        update_counts(&mut manifest, key, &new_versions, 1);
        changed.push(key, new_versions);
    })?;
    cache.load_payloads(changed.iter_inline_versions())?;
    let change_count = changed.entries.len() as u64;
    let required_bytes = estimate_merged_bytes(&manifest);
    let retained_count = if job == Job::Erase && required_bytes <= max_bytes.whole_index {
        0
    } else {
        count_retained_runs(&manifest.runs, change_count, max_bytes.recent_runs)
    };
    let skip_error = (job == Job::Erase && retained_count > 0)
        .then_some(StorageError::NoSpace { required_bytes, usable_bytes: max_bytes.whole_index });
    let is_index_large =
        count_run_bytes(&manifest) > options.segment_bytes.max(max_bytes.recent_runs / COMPRESSED_INDEX_DIVISOR);
    let compression = if is_index_large { Compression::Enabled } else { job.get_compression() };
    manifest.runs.truncate(retained_count);
    let live_positions = encode_positions(&live_positions);
    // Nothing can be compacted without the run, and one of a long tail of retirements is large.
    let count_superseded_bytes =
        |segment: &Segment| segment.file.length.saturating_sub(get_live_file_bytes(segment) as u64);
    let freed_bytes = if job == Job::Index { 0 } else { manifest.segments.iter().map(count_superseded_bytes).sum() };
    let (mut output, mut run) =
        write_run(cache, changed, &live_positions, retained_count, options, compression, freed_bytes)?;

    let files = &mut cache.files;
    manifest.tombstone_ages.record_head(
        run.last_position,
        get_unix_time_s(files.get_directory()),
        options.max_tombstone_age,
    );
    let tombstones = find_purgeable_tombstones(files, &mut manifest, &run, options)?;
    if !tombstones.is_empty() {
        let mut bytes = Vec::new();
        append_serialized(&mut bytes, &tombstones);
        run.purgeable_tombstones = Some(output.write_block(&bytes, Compression::Disabled)?);
    }
    run.file = output.finish()?;
    manifest.runs.push(run);
    Ok((manifest, skip_error))
}

fn count_run_bytes(manifest: &Manifest) -> u64 {
    manifest.runs.iter().map(|run| run.file.length).sum()
}

/// Estimates the size of what remains of the runs of `manifest` in a merge of all. Its counts include the tail.
fn estimate_merged_bytes(manifest: &Manifest) -> u64 {
    let run_bytes = count_run_bytes(manifest);
    let entry_count: u64 = manifest.runs.iter().map(|run| run.entry_count).sum();
    let live_bytes = manifest.segments.iter().map(|segment| segment.live_bytes).sum();
    let mean_entry_bytes = run_bytes.div_ceil(entry_count.max(1));
    (mean_entry_bytes * (manifest.item_count + manifest.tombstone_count)).min(run_bytes).min(live_bytes)
}

/// Writes a run that replaces the runs of `cache` after the first `retained_count`. More blocks may follow it. The
/// compaction after it frees `freed_bytes`.
fn write_run(
    cache: &mut LogCache,
    changed: ChangedKeys,
    summary: &[u8],
    retained_count: usize,
    options: &StorageOptions,
    compression: Compression,
    freed_bytes: u64,
) -> Result<(FileWriter, Run)> {
    let (system_entries, user_entries) = changed.entries.split_at(changed.system_key_count);
    let merged_runs = cache.manifest.runs[retained_count..].to_vec();
    let mut output = FileWriter::create(cache.files.get_directory(), FileKind::Index)?;
    output.extend_limit(freed_bytes);
    let (actors, is_oldest) = (cache.list_actors(retained_count)?, retained_count == 0);
    let small_block_bytes = options.block_bytes / USER_TO_SYSTEM_BLOCK_RATIO;
    let (actor_table, entry_count) = (write_actor_table(&mut output, &actors, small_block_bytes)?, actors.len() as u64);
    // A dictionary of a few blocks is read faster than the groups of the actor table.
    let is_shared = is_oldest && actors.len() * size_of::<u64>() > MAX_OWN_DICTIONARY_BLOCKS * options.block_bytes;
    let dictionary = if is_shared { DictionaryWriter::for_actor_table(&actors) } else { Default::default() };
    let encoder = VersionEncoder::new(dictionary, small_block_bytes);
    let mut writer = RunWriter { output, encoder, merged_runs: &merged_runs, is_oldest, entry_count };
    let mut write_keys = |kind, entries: &[(Range<usize>, Versions)], table| {
        let entries = entries.iter().map(|(range, versions)| (&changed.key_bytes[range.clone()], &versions[..]));
        writer.write_key_table(&mut cache.files, kind, entries, table)
    };
    let tables = [
        actor_table,
        write_keys(TableKind::SystemKeys, system_entries, TableWriter::new(small_block_bytes, Compression::Disabled))?,
        write_keys(TableKind::UserKeys, user_entries, TableWriter::new(options.block_bytes, compression))?,
    ];
    let RunWriter { mut output, encoder, entry_count, .. } = writer;
    let actor_dictionary = output.write_block(&encoder.dictionary.bytes, Compression::Disabled)?;
    let summary = output.write_block(summary, Compression::Disabled)?;
    output.flush()?;
    let (file, last_position) = (output.get_extent(), cache.head.position);
    let run = Run { file, last_position, entry_count, tables, actor_dictionary, summary, purgeable_tombstones: None };
    Ok((output, run))
}

/// Returns the manifest of `cache` with a segment for each of `files`, which hold its tail.
fn extend_manifest(cache: &LogCache, files: impl Iterator<Item = FileExtent>) -> Manifest {
    let mut manifest = cache.manifest.clone();
    (manifest.epochs, manifest.compaction_horizon) = (cache.epochs.clone(), cache.compaction_horizon);
    for file in files {
        let mut segment = Segment::new(file);
        for record in &cache.tail {
            if let Some(location) = record.location.filter(|location| location.file == file.id) {
                segment.push_record(record.positions.get_last(), location.get_end_offset());
                segment.raw_bytes += record.get_raw_bytes();
            }
        }
        if segment.record_count > 0 {
            manifest.segments.push(segment);
        }
    }
    manifest
}

/// Adds (`sign` 1) or removes (`sign` -1) the live versions of one key.
fn update_counts(manifest: &mut Manifest, key: &str, versions: &[StoredVersion], sign: i64) {
    if is_absent(versions) {
        manifest.tombstone_count = manifest.tombstone_count.saturating_add_signed(sign * versions.len() as i64);
    } else {
        manifest.item_count = manifest.item_count.saturating_add_signed(sign);
    }
    for stored in versions {
        let segment_index = manifest.find_segment(stored.position);
        if let Some(segment) = manifest.segments.get_mut(segment_index) {
            let write_bytes = get_write_bytes(key.len(), stored.value_length as usize) as i64;
            segment.live_bytes = segment.live_bytes.saturating_add_signed(sign * write_bytes);
        }
    }
}

/// Returns how many of the oldest runs stay as they are when `entry_count` entries are added. The others have at most `max_bytes`.
fn count_retained_runs(runs: &[Run], mut entry_count: u64, mut max_bytes: u64) -> usize {
    let mut count = runs.len();
    while count > 0 && (count >= MAX_RUN_COUNT || runs[count - 1].entry_count <= entry_count * RUN_SIZE_RATIO) {
        let Some(remaining_bytes) = max_bytes.checked_sub(runs[count - 1].file.length) else { break };
        (count, max_bytes) = (count - 1, remaining_bytes);
        entry_count += runs[count].entry_count;
    }
    count
}

struct RunWriter<'a> {
    output: FileWriter,
    encoder: VersionEncoder,
    merged_runs: &'a [Run],
    /// No older run exists, so a key without versions needs no entry.
    is_oldest: bool,
    entry_count: u64,
}

impl RunWriter<'_> {
    fn write_key_table<'b>(
        &mut self,
        files: &mut FileSet,
        kind: TableKind,
        changes: impl Iterator<Item = (&'b [u8], &'b [StoredVersion])>,
        mut table: TableWriter,
    ) -> Result<Option<Block>> {
        let mut cursor = IndexCursor::open(files, self.merged_runs, kind, BlockCaching::Disabled)?;
        cursor.seek(files, &[])?;
        let mut push_entry = |key: &[u8], versions: &[StoredVersion]| {
            if versions.is_empty() && self.is_oldest {
                return Ok(());
            }
            self.entry_count += 1;
            table.push(&mut self.output, key, self.encoder.encode(kind, versions))
        };
        let mut changes = changes.peekable();
        loop {
            let merged_key = cursor.get_key();
            if let Some((key, versions)) = changes.next_if(|(key, _)| merged_key.is_none_or(|merged| *key <= merged)) {
                push_entry(key, versions)?;
                if merged_key != Some(key) {
                    continue;
                }
            } else {
                let versions = cursor.read_versions(files)?;
                let Some(key) = cursor.get_key() else { break };
                push_entry(key, &versions)?;
            }
            cursor.advance(files)?;
        }
        table.finish(&mut self.output)
    }
}
