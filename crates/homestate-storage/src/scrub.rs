//! Finds damage before a reader or a peer needs the bytes, by verifying every file at a bounded rate.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use homestate_fs::Location;

use crate::{
    Result, Storage,
    format::{
        FILE_HEADER_BYTES,
        catalog::LogState,
        catalog_file::verify_catalog,
        file::{FileSet, PageCaching},
        frame_reader::{FrameReader, LazyFrame},
        lazy_record::LazyRecord,
        manifest::Manifest,
        strip_file_header,
    },
    household::{Household, PinnedFiles},
    storage::Node,
};

/// The scrub pauses after about this many bytes. Verifying a household of any size costs about as much.
const STEP_BYTES: usize = 1 << 20;
/// The blocks of an index that start within this many bytes share one read.
const INDEX_READ_BYTES: u64 = 256 << 10;
/// A step counts as at least this much for each of the node's households, up to `STEP_BYTES`, so a pass over few stays short.
const MIN_COST_BYTES_PER_HOUSEHOLD: usize = 2 << 10;
/// After this much of a pass, the rate falls to what ends the pass in `TARGET_PASS_DURATION`, but by no more than
/// `MAX_SLOWDOWN_FACTOR`. A node with little data then spends little on verifying it again and again.
const FULL_RATE_BYTES: u64 = 16 << 20;
const TARGET_PASS_DURATION: Duration = Duration::from_secs(24 * 3600);
const PASS_INTERVAL: Duration = Duration::from_secs(20);
/// During a burst of writes, such as a storm of reconnects, the rate is divided by up to this much.
const MAX_SLOWDOWN_FACTOR: usize = 8;
/// A node has a burst while more than this fraction (1/n) of its write buffer is in use.
const BURST_BUFFER_DIVISOR: usize = 8;

impl Storage {
    /// Verifies every file now, on the calling thread. [`Self::list_damaged_households`] has the result.
    pub fn scrub_files(&self) {
        self.node.scrub_files(|_| true);
    }
}

impl Node {
    pub(crate) fn run_scrub_thread(&self) {
        let wait = |delay: Duration| self.signals.wait_until_stopping(Instant::now() + delay);
        let has_burst = || self.signals.get_buffered_bytes() > self.options.write_buffer_bytes / BURST_BUFFER_DIVISOR;
        loop {
            let (stored_bytes, mut verified_bytes) = (self.get_stored_bytes(), 0);
            let pace = |byte_count| {
                let rate = compute_rate(self.options.scrub_bytes_per_second, stored_bytes, verified_bytes);
                verified_bytes += byte_count;
                iter_delays(Duration::from_secs_f64(byte_count as f64 / rate as f64), has_burst)
                    .all(|delay| !wait(delay))
            };
            if !self.scrub_files(pace) || wait(PASS_INTERVAL) {
                return;
            }
        }
    }

    /// Calls `pace` with the cost of each step, and returns `false` as soon as that does.
    fn scrub_files(&self, mut pace: impl FnMut(u64) -> bool) -> bool {
        // A pass may take days, and a node with a damaged catalog cannot restart.
        let mut catalog_time = Instant::now();
        self.scrub_catalog();
        self.recheck_unreadable_households();
        let mut households = self.list_all_households();
        let min_cost_bytes = STEP_BYTES.min(households.len() * MIN_COST_BYTES_PER_HOUSEHOLD) as u64;
        let mut pace = |byte_count: u64| {
            if catalog_time.elapsed() >= PASS_INTERVAL {
                catalog_time = Instant::now();
                self.scrub_catalog();
                self.recheck_unreadable_households();
            }
            pace(byte_count.max(min_cost_bytes))
        };
        // A node that restarts more often than a pass ends still covers every household.
        let first_index = self.directory.get_file_system().generate_id() as usize % (households.len() + 1);
        households.rotate_left(first_index);
        households.into_iter().all(|household| self.scrub_household(household, &mut pace))
    }

    fn scrub_catalog(&self) {
        let mut writer = self.writer.lock();
        if let Err(error) = verify_catalog(&self.directory) {
            tracing::warn!(%error, "the next checkpoint replaces the catalog");
            writer.catalog = None;
            self.mark_dirty();
        }
    }

    fn scrub_household(&self, household: Arc<Household>, pace: &mut impl FnMut(u64) -> bool) -> bool {
        let is_skipped = || household.state.lock().is_removed || self.is_damaged(household.id);
        if is_skipped() {
            return true;
        }
        // It pins nothing while it pauses, so a file may be deleted meanwhile. A failure is therefore confirmed.
        let (log, mut is_running) = (household.state.lock().written.clone(), true);
        let result = verify_in_steps(self.open_uncached_files(&household), &log, |byte_count| {
            is_running = pace(byte_count);
            is_running
        });
        if result.is_err()
            && !is_skipped()
            && let Err(error) = self.verify_uncached(&household)
        {
            tracing::warn!(household = %household.id, %error, "cannot verify the household's files");
        }
        is_running
    }

    fn open_uncached_files(&self, household: &Household) -> FileSet {
        let mut files = FileSet::new(self.get_household_directory(household));
        files.page_caching = PageCaching::Never;
        files
    }

    /// Reads the household's files from the disk without a pause, and records their damage.
    pub(crate) fn verify_uncached(&self, household: &Arc<Household>) -> Result<()> {
        let files = PinnedFiles::new(household.clone());
        if household.state.lock().is_removed {
            return Ok(());
        }
        verify_in_steps(self.open_uncached_files(household), &files.log, |_| true)
            .map_err(|error| self.report_error(household.id, error))
    }

    pub(crate) fn verify_household(&self, PinnedFiles { household, log }: &PinnedFiles) -> Result<()> {
        verify_files(&self.get_household_directory(household), log)
            .map_err(|error| self.report_error(household.id, error))
    }
}

/// Returns bytes per second.
fn compute_rate(max_rate: u64, stored_bytes: u64, verified_bytes: u64) -> u64 {
    let min_rate = if verified_bytes < FULL_RATE_BYTES { max_rate } else { max_rate / MAX_SLOWDOWN_FACTOR as u64 };
    (stored_bytes / TARGET_PASS_DURATION.as_secs()).clamp(min_rate, max_rate).max(1)
}

/// Yields `delay` once, and again for as long as `has_burst` holds, up to [`MAX_SLOWDOWN_FACTOR`] times.
fn iter_delays(delay: Duration, mut has_burst: impl FnMut() -> bool) -> impl Iterator<Item = Duration> {
    std::iter::once(delay).chain(std::iter::repeat_n(delay, MAX_SLOWDOWN_FACTOR - 1).take_while(move |_| has_burst()))
}

/// Reads every checksummed byte that `log` refers to, through the page cache.
pub fn verify_files(directory: &Location, log: &LogState) -> Result<()> {
    let mut files = FileSet::new(directory.to_owned());
    files.page_caching = PageCaching::Always;
    verify_in_steps(files, log, |_| true)
}

/// Calls `pace` with the bytes of each step, and stops early if that returns `false`.
fn verify_in_steps(mut files: FileSet, log: &LogState, mut pace: impl FnMut(u64) -> bool) -> Result<()> {
    let directory = &files.get_directory().to_owned();
    let mut end_step = |files: &mut FileSet, min_bytes| {
        let byte_count = files.get_read_bytes();
        byte_count < min_bytes || {
            files.clear_cache();
            files.close_descriptors();
            pace(byte_count as u64)
        }
    };
    let manifest = Manifest::read(&mut files, log.manifest)?;
    for file in manifest.iter_files().chain(log.iter_tail_files()) {
        strip_file_header(&file.id.get_path(directory), &files.read_bytes(file.id, 0, FILE_HEADER_BYTES as usize)?)?;
    }
    for file in manifest.segments.iter().map(|segment| segment.file).chain(log.iter_tail_files()) {
        let mut reader = FrameReader::new(file.id, FILE_HEADER_BYTES..file.length).with_full_read();
        while let Some((frame, bytes)) = reader.read_stored_frame(&mut files)? {
            if let LazyFrame::Record(LazyRecord { location: Some(location), .. }) = frame {
                location.verify_columns(&files, &bytes)?;
            }
            if !end_step(&mut files, STEP_BYTES) {
                return Ok(());
            }
        }
    }
    for run in &manifest.runs {
        let mut blocks = Vec::new();
        for root in run.tables.iter().flatten() {
            blocks.extend(files.read_table_index(run.file.id, *root)?.iter_blocks());
        }
        blocks.extend([run.actor_dictionary, run.summary].into_iter().chain(run.purgeable_tombstones));
        blocks.sort_unstable_by_key(|block| block.offset);
        for blocks in blocks.chunk_by(|left, right| left.offset / INDEX_READ_BYTES == right.offset / INDEX_READ_BYTES) {
            let start = blocks[0].offset;
            let end = blocks.iter().fold(start, |end, block| end.max(block.offset + u64::from(block.length)));
            let bytes = files.read_bytes(run.file.id, start, (end - start) as usize)?;
            for block in blocks {
                let block_bytes = &bytes[(block.offset - start) as usize..][..block.length as usize];
                files.verify_block(run.file.id, *block, block_bytes)?;
            }
            if !end_step(&mut files, STEP_BYTES) {
                return Ok(());
            }
        }
    }
    end_step(&mut files, 0);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_follows_the_stored_bytes_after_the_start_of_a_pass() {
        let compute_kib = |(stored_bytes, verified_bytes)| compute_rate(4 << 20, stored_bytes, verified_bytes) >> 10;
        let cases = [(1 << 30, 0), (1 << 30, 1 << 29), (86_400 << 20, 1 << 29), (1 << 40, 1 << 29)];
        assert_eq!(cases.map(compute_kib), [4096, 512, 1024, 4096]);
    }

    #[test]
    fn burst_slows_the_scrub_and_never_stops_it() {
        let count_delays = |burst_length: usize| {
            let mut burst = 0..burst_length;
            iter_delays(Duration::ZERO, || burst.next().is_some()).count()
        };
        assert_eq!([0, 2, usize::MAX].map(count_delays), [1, 3, MAX_SLOWDOWN_FACTOR]);
    }
}
