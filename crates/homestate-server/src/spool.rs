//! One unnamed temporary file for the frames of slow connections that have no room in memory.
//!
//! Nothing in it outlives its connection, so it is never synced. Each block has a checksum in memory.
//! Each extent is encrypted with a key that is only in memory, because no erasure or placement covers the file.

use std::{
    collections::BTreeMap,
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use ctr::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use homestate_executor::run_blocking;
use parking_lot::Mutex;

use crate::allocator::set_eager_release;

/// The unit of a checksum, and so of a read.
pub(crate) const BLOCK_BYTES: usize = 32 << 10;

/// Bounds the copy that an append encrypts.
const MAX_WRITE_BYTES: usize = 8 * BLOCK_BYTES;

pub(crate) struct Spool {
    directory: PathBuf,
    max_bytes: u64,
    /// Created for the first write.
    file: OnceLock<File>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The end of each range that is in use, by its start.
    ranges: BTreeMap<u64, u64>,
    /// The total of the extents.
    byte_count: u64,
    /// The free disk space above the reserve. It falls as the spool grows, so the spool takes at most half.
    spare_disk_bytes: u64,
    /// The end of the last range that was released since [`Spool::free_disk_space`].
    released_end: u64,
}

impl State {
    /// Yields the unused ranges in order. The last one ends at `u64::MAX`.
    fn iter_gaps(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [0].into_iter().chain(self.ranges.values().copied());
        starts.zip(self.ranges.keys().copied().chain([u64::MAX])).map(|(start, end)| start..end)
    }
}

impl Spool {
    pub fn new(directory: PathBuf, max_bytes: u64) -> Arc<Self> {
        Arc::new(Self { directory, max_bytes, file: OnceLock::new(), state: Mutex::default() })
    }

    /// Returns `None` if the spool or its disk has no room for `capacity` bytes.
    pub fn allocate_extent(self: &Arc<Self>, capacity: usize) -> Option<Extent> {
        let (mut state, byte_count) = (self.state.lock(), capacity.max(1) as u64);
        if state.byte_count + byte_count > self.max_bytes.min(state.spare_disk_bytes) {
            return None;
        }
        let offset = state.iter_gaps().find(|gap| gap.end - gap.start >= byte_count)?.start;
        state.ranges.insert(offset, offset + byte_count);
        state.byte_count += byte_count;
        set_eager_release(true);
        Some(Extent { spool: self.clone(), offset, capacity, length: 0, key: rand::random(), checksums: Vec::new() })
    }

    pub fn get_byte_count(&self) -> u64 {
        self.state.lock().byte_count
    }

    pub fn set_spare_disk_bytes(&self, byte_count: u64) {
        self.state.lock().spare_disk_bytes = byte_count;
    }

    /// Returns the blocks of the released extents to the file system. It may block on the disk.
    pub fn free_disk_space(&self) -> io::Result<()> {
        let Some(file) = self.file.get() else { return Ok(()) };
        let mut state = self.state.lock();
        set_eager_release(state.byte_count > 0);
        let released_end = std::mem::take(&mut state.released_end);
        let gaps = state.iter_gaps().map(|gap| gap.start..gap.end.min(released_end));
        let gaps = Vec::from_iter(gaps.filter(|gap| !gap.is_empty()));
        // No extent may be allocated in a gap while its blocks are freed.
        state.ranges.extend(gaps.iter().map(|gap| (gap.start, gap.end)));
        drop(state);
        let result = gaps.iter().try_for_each(|gap| punch_hole(file, gap));
        let mut state = self.state.lock();
        gaps.iter().for_each(|gap| _ = state.ranges.remove(&gap.start));
        result
    }

    fn open_file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = tempfile::tempfile_in(&self.directory)?;
        Ok(self.file.get_or_init(|| file))
    }
}

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, range: &Range<u64>) -> io::Result<()> {
    let mode = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: the call takes no pointers.
    match unsafe { libc::fallocate(descriptor, mode, range.start as _, (range.end - range.start) as _) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Later extents reuse the blocks.
#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: &Range<u64>) -> io::Result<()> {
    Ok(())
}

/// An append-only range of the spool, which is released when this is dropped.
pub(crate) struct Extent {
    spool: Arc<Spool>,
    offset: u64,
    capacity: usize,
    length: usize,
    key: [u8; 16],
    /// One for each [`BLOCK_BYTES`] of `length`.
    checksums: Vec<u32>,
}

impl Extent {
    pub fn get_length(&self) -> usize {
        self.length
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Encrypts or decrypts the `bytes` at `start`. Each position of an extent is written once.
    fn apply_key_stream(&self, start: usize, bytes: &mut [u8]) {
        let mut cipher = ctr::Ctr64BE::<aes::Aes128>::new(&self.key.into(), &Default::default());
        cipher.seek(start);
        cipher.apply_keystream(bytes);
    }

    pub fn append_bytes(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        assert!(self.length + bytes.len() <= self.capacity, "the extent's capacity is {} bytes", self.capacity);
        run_blocking(|| {
            bytes.chunks(MAX_WRITE_BYTES).zip((self.length..).step_by(MAX_WRITE_BYTES)).try_for_each(|(part, start)| {
                let mut part = part.to_vec();
                self.apply_key_stream(start, &mut part);
                self.spool.open_file()?.write_all_at(&part, self.offset + start as u64)
            })
        })?;
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - self.length % BLOCK_BYTES));
            let initial = self.checksums.pop_if(|_| !self.length.is_multiple_of(BLOCK_BYTES)).unwrap_or(0);
            let mut hasher = crc32fast::Hasher::new_with_initial(initial);
            hasher.update(part);
            self.checksums.push(hasher.finalize());
            (self.length, bytes) = (self.length + part.len(), rest);
        }
        Ok(())
    }

    /// Fails if the disk returns other bytes than were appended.
    pub fn read_range(&self, range: Range<usize>) -> io::Result<Bytes> {
        let first_block = range.start / BLOCK_BYTES;
        let start = first_block * BLOCK_BYTES;
        let mut bytes = vec![0; range.end.next_multiple_of(BLOCK_BYTES).min(self.length) - start];
        run_blocking(|| self.spool.open_file()?.read_exact_at(&mut bytes, self.offset + start as u64))?;
        self.apply_key_stream(start, &mut bytes);
        let mut blocks = bytes.chunks(BLOCK_BYTES).zip(&self.checksums[first_block..]);
        if blocks.any(|(block, checksum)| crc32fast::hash(block) != *checksum) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a block of the spool has a wrong checksum"));
        }
        Ok(Bytes::from(bytes).slice(range.start - start..range.end - start))
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        let mut state = self.spool.state.lock();
        let end = state.ranges.remove(&self.offset).expect("the extent was allocated");
        state.byte_count -= end - self.offset;
        state.released_end = state.released_end.max(end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_spool(max_bytes: u64) -> Arc<Spool> {
        let spool = Spool::new(std::env::temp_dir(), max_bytes);
        spool.set_spare_disk_bytes(u64::MAX);
        spool
    }

    #[test]
    fn extents_keep_their_bytes_while_others_are_released_and_their_blocks_are_freed() {
        let (spool, content) = (create_spool(1 << 20), Vec::from_iter(rand::random_iter().take(300_000)));
        let create_extent = |append_bytes| {
            let mut extent = spool.allocate_extent(content.len()).unwrap();
            content.chunks(append_bytes).for_each(|bytes| extent.append_bytes(bytes).unwrap());
            extent
        };
        let [first, second, third] = [1_000, BLOCK_BYTES, 70_001].map(create_extent);
        assert!(spool.allocate_extent(content.len()).is_none());
        drop(second);
        spool.free_disk_space().unwrap();
        for extent in [first, create_extent(300_000), third] {
            assert!(extent.offset <= 600_000);
            for range in [0..300_000, 5..BLOCK_BYTES + 1, 299_999..300_000] {
                assert!(extent.read_range(range.clone()).unwrap() == content[range]);
            }
        }
        assert_eq!(spool.get_byte_count(), 0);
        spool.free_disk_space().unwrap();
        #[cfg(target_os = "linux")]
        assert!(std::os::unix::fs::MetadataExt::blocks(&spool.open_file().unwrap().metadata().unwrap()) < 64);
    }

    #[test]
    fn file_has_no_plaintext_and_equal_extents_differ() {
        let (spool, mut stored) = (create_spool(1 << 20), [0; 2_000]);
        let _extents = [(); 2].map(|()| {
            let mut extent = spool.allocate_extent(1_000).unwrap();
            extent.append_bytes(&[7; 1_000]).unwrap();
            extent
        });
        spool.open_file().unwrap().read_exact_at(&mut stored, 0).unwrap();
        assert!(!stored.windows(16).any(|window| window == [7; 16]));
        assert_ne!(stored[..1_000], stored[1_000..]);
    }

    #[test]
    fn damaged_block_is_an_error_and_a_short_disk_gives_no_extent() {
        let spool = create_spool(1 << 20);
        let mut extent = spool.allocate_extent(100).unwrap();
        extent.append_bytes(&[7; 100]).unwrap();
        spool.open_file().unwrap().write_all_at(&[8; 16], 50).unwrap();
        assert_eq!(extent.read_range(0..10).unwrap_err().kind(), io::ErrorKind::InvalidData);
        spool.set_spare_disk_bytes(150);
        assert!(spool.allocate_extent(100).is_none());
    }
}
