//! The operating system's file system.

use std::{
    ffi::OsString,
    fs, io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::Path,
    time::SystemTime,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{AlignedBuffer, DiskSpace, File, FileHandle, FileSystem, OpenMode, PAGE_BYTES};

/// A smaller transfer costs less through the page cache.
pub const MIN_DIRECT_BYTES: usize = 64 << 10;
/// Bounds what a sync of the WAL may wait for in the disk's queue.
const MAX_DIRECT_WRITE_BYTES: usize = 512 << 10;
#[cfg(target_os = "linux")]
const DIRECT_FLAG: i32 = libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT_FLAG: i32 = 0;

#[derive(Debug)]
pub struct SystemFileSystem {
    has_direct_io: bool,
}

impl Default for SystemFileSystem {
    fn default() -> Self {
        Self { has_direct_io: DIRECT_FLAG != 0 }
    }
}

impl SystemFileSystem {
    /// Behaves as on a file system that refuses direct I/O.
    pub fn without_direct_io() -> Self {
        Self { has_direct_io: false }
    }

    fn open_system_file(&self, path: &Path, mode: OpenMode) -> io::Result<SystemFile> {
        let mut options = fs::File::options();
        options.read(true).write(mode != OpenMode::Read);
        options.create(matches!(mode, OpenMode::Create | OpenMode::Truncate | OpenMode::Durable));
        options.truncate(mode == OpenMode::Truncate).create_new(mode == OpenMode::CreateNew);
        // On macOS `O_DSYNC` does not flush the disk's cache.
        let is_synchronous = mode == OpenMode::Durable && cfg!(target_os = "linux");
        options.custom_flags(if is_synchronous { libc::O_DSYNC } else { 0 });
        let mode = Mutex::new(if self.has_direct_io { Mode::Buffered } else { Mode::DirectRefused });
        Ok(SystemFile { file: options.open(path)?, is_synchronous, mode })
    }
}

struct SystemFile {
    file: fs::File,
    /// It was opened with `O_DSYNC`.
    is_synchronous: bool,
    /// Held during each transfer, because the mode belongs to the descriptor.
    mode: Mutex<Mode>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Buffered,
    Direct,
    /// Buffered, and direct I/O is not tried again.
    DirectRefused,
}

impl FileSystem for SystemFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        Ok(Box::new(self.open_system_file(path, mode)?))
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect()
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn get_modified_time(&self, path: &Path) -> io::Result<SystemTime> {
        fs::metadata(path)?.modified()
    }

    fn read_disk_space(&self, path: &Path) -> io::Result<DiskSpace> {
        let status = rustix::fs::statvfs(path)?;
        let [available_bytes, total_bytes] =
            [status.f_bavail, status.f_blocks].map(|block_count| block_count.saturating_mul(status.f_frsize));
        Ok(DiskSpace {
            available_bytes,
            total_bytes,
            available_inode_count: status.f_favail,
            total_inode_count: status.f_files,
        })
    }

    fn get_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn generate_id(&self) -> u64 {
        rand::random()
    }
}

impl SystemFile {
    /// Changes to `mode`, unless the file system refuses direct I/O.
    fn select_mode(&self, mode: Mode) -> MutexGuard<'_, Mode> {
        let mut current = self.mode.lock();
        if *current != mode && *current != Mode::DirectRefused {
            *current = if self.set_direct(mode == Mode::Direct) { mode } else { Mode::DirectRefused };
        }
        current
    }

    fn set_direct(&self, is_direct: bool) -> bool {
        let flags = if is_direct { DIRECT_FLAG } else { 0 };
        // SAFETY: the descriptor is open and no memory is passed. `F_SETFL` cannot change `O_DSYNC`.
        unsafe { libc::fcntl(self.file.as_raw_fd(), libc::F_SETFL, flags) == 0 }
    }

    /// Runs `transfer` as direct I/O, or through the page cache if the file system refuses that.
    fn run_direct<T>(&self, mut transfer: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let mut mode = self.select_mode(Mode::Direct);
        match transfer() {
            // The file system needs another alignment, or stopped the transfer within a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput && *mode == Mode::Direct => {
                self.set_direct(false);
                *mode = Mode::DirectRefused;
                transfer()
            }
            result => result,
        }
    }

    /// Reads whole pages from `offset` until there are `min_length` bytes. The result follows some padding.
    fn read_pages(&self, offset: u64, min_length: usize) -> io::Result<(Vec<u8>, usize)> {
        let capacity = min_length.next_multiple_of(PAGE_BYTES);
        let mut bytes = Vec::<u8>::with_capacity(capacity + PAGE_BYTES);
        let start = bytes.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        bytes.resize(start, 0);
        while bytes.len() - start < min_length {
            let length = bytes.len() - start;
            let (target, offset) = (bytes.spare_capacity_mut().as_mut_ptr(), offset + length as u64);
            // SAFETY: the vector has at least `capacity - length` bytes of spare capacity.
            match unsafe { libc::pread(self.file.as_raw_fd(), target.cast(), capacity - length, offset as _) } {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                // SAFETY: the kernel has initialized as many bytes as it returns.
                count @ 1.. => unsafe { bytes.set_len(bytes.len() + count as usize) },
                _ => match io::Error::last_os_error() {
                    error if error.kind() == io::ErrorKind::Interrupted => {}
                    error => return Err(error),
                },
            }
        }
        Ok((bytes, start))
    }
}

impl FileHandle for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let _mode = self.select_mode(Mode::Buffered);
        self.file.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_cached_prefix(&self, offset: u64, length: usize) -> Vec<u8> {
        let _mode = self.select_mode(Mode::Buffered);
        let mut bytes = Vec::<u8>::with_capacity(length);
        let buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
        // SAFETY: `buffer` is `length` bytes of the vector's capacity, and the kernel initializes as
        // many of them as it returns. On an error the blocking read reports the cause.
        unsafe {
            let read_length = libc::preadv2(self.file.as_raw_fd(), &buffer, 1, offset as libc::off_t, libc::RWF_NOWAIT);
            bytes.set_len(read_length.max(0) as usize);
        }
        bytes
    }

    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let skipped_bytes = offset as usize % PAGE_BYTES;
        let (bytes, start) =
            self.run_direct(|| self.read_pages(offset - skipped_bytes as u64, skipped_bytes + length))?;
        Ok(Bytes::from(bytes).slice(start + skipped_bytes..start + skipped_bytes + length))
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: std::ops::Range<u64>) {
        // The kernel shortens a longer range to the device's read-ahead size, whose default is this.
        const MAX_PREFETCH_BYTES: u64 = 128 << 10;
        for offset in range.clone().step_by(MAX_PREFETCH_BYTES as usize) {
            let length = MAX_PREFETCH_BYTES.min(range.end - offset);
            // SAFETY: the descriptor is open and no memory is passed. A failure costs only speed.
            unsafe { libc::posix_fadvise(self.file.as_raw_fd(), offset as _, length as _, libc::POSIX_FADV_WILLNEED) };
        }
    }

    #[cfg(target_os = "linux")]
    fn disable_read_ahead(&self) {
        // SAFETY: the descriptor is open and no memory is passed. A failure costs only speed.
        unsafe { libc::posix_fadvise(self.file.as_raw_fd(), 0, 0, libc::POSIX_FADV_RANDOM) };
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let _mode = self.select_mode(Mode::Buffered);
        self.file.write_all_at(bytes, offset)
    }

    fn write_uncached(&self, bytes: &[u8], mut offset: u64) -> io::Result<()> {
        if bytes.len() < MIN_DIRECT_BYTES || bytes.as_ptr().addr() % PAGE_BYTES != offset as usize % PAGE_BYTES {
            return self.write_all_at(bytes, offset);
        }
        let (head, rest) = bytes.split_at(offset.wrapping_neg() as usize % PAGE_BYTES);
        let (pages, tail) = rest.split_at(rest.len() - rest.len() % PAGE_BYTES);
        self.write_all_at(head, offset)?;
        offset += head.len() as u64;
        for chunk in pages.chunks(MAX_DIRECT_WRITE_BYTES) {
            self.run_direct(|| self.file.write_all_at(chunk, offset))?;
            offset += chunk.len() as u64;
        }
        self.write_all_at(tail, offset)
    }

    fn write_durably_at(&self, pages: &AlignedBuffer, offset: u64) -> io::Result<()> {
        self.run_direct(|| self.file.write_all_at(pages, offset))?;
        if self.is_synchronous { Ok(()) } else { self.sync_data() }
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self, range: std::ops::Range<u64>, is_wait: bool) -> io::Result<()> {
        let flags = if is_wait { libc::SYNC_FILE_RANGE_WAIT_BEFORE } else { libc::SYNC_FILE_RANGE_WRITE };
        // SAFETY: the descriptor is open and no memory is passed.
        if unsafe {
            libc::sync_file_range(self.file.as_raw_fd(), range.start as _, (range.end - range.start) as _, flags)
        } == 0
        {
            return Ok(());
        }
        // A wait consumes a write error, so the later sync would not report it.
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(self.file.try_lock()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_buffer(length: usize) -> AlignedBuffer {
        let mut buffer = AlignedBuffer::default();
        buffer.append(|bytes| bytes.extend((0..length).map(|index| (index % 251) as u8)));
        buffer
    }

    #[test]
    fn uncached_transfers_at_any_offset_are_coherent_with_cached_ones() {
        for file_system in [SystemFileSystem::default(), SystemFileSystem::without_direct_io()] {
            let (directory, expected) = (tempfile::tempdir().unwrap(), build_buffer(2 << 20));
            let file = file_system.open_file(&directory.path().join("file"), OpenMode::Create).unwrap();
            let offsets = [0, 100, 70_000, 70_001, 40 * PAGE_BYTES, 60 * PAGE_BYTES, 1_500_000];
            for (&start, &end) in offsets.iter().zip(&offsets[1..]) {
                file.write_uncached(&expected[start..end], start as u64).unwrap();
                assert_eq!(file.get_length().unwrap(), end as u64);
                assert!(file.read_uncached(start as u64 / 2, end - start / 2).unwrap() == expected[start / 2..end]);
                let mut cached = vec![0; end];
                file.read_exact_at(&mut cached, 0).unwrap();
                assert!(cached == expected[..end]);
                assert_eq!(file.read_uncached(0, end + 1).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
            }
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn refused_direct_write_is_repeated_through_the_page_cache_and_stays_synchronous() {
        let (directory, pages) = (tempfile::tempdir().unwrap(), build_buffer(2 * PAGE_BYTES));
        let path = directory.path().join("file");
        let file = SystemFileSystem::default().open_system_file(&path, OpenMode::Durable).unwrap();
        // SAFETY: the descriptor is open and no memory is passed.
        let get_flags = || unsafe { libc::fcntl(file.file.as_raw_fd(), libc::F_GETFL) };
        let write_unless_direct = || match get_flags() & libc::O_DIRECT {
            0 => file.file.write_all_at(&pages, 0),
            _ => Err(io::Error::from_raw_os_error(libc::EINVAL)),
        };
        file.run_direct(write_unless_direct).unwrap();
        file.write_durably_at(&pages, pages.len() as u64).unwrap();
        assert_eq!(get_flags() & (libc::O_DIRECT | libc::O_DSYNC), libc::O_DSYNC);
        assert!(fs::read(path).unwrap() == pages.repeat(2));
    }
}
