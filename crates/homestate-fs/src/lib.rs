//! The file system under a node's storage and WAL: the operating system's, or a simulated one.
//!
//! Reads and writes are positional. A file's bytes are durable after a sync of the file, and its name after a sync of
//! its directory. After a failed sync, the bytes that were written before it may never become durable.

mod buffer;
mod location;
mod memory;
mod system;

use std::{ffi::OsString, fmt::Debug, io, ops::Range, path::Path, time::SystemTime};

use bytes::Bytes;

pub use self::{
    buffer::{AlignedBuffer, PAGE_BYTES},
    location::Location,
    memory::{Damage, MemoryFileSystem},
    system::{MIN_DIRECT_BYTES, SystemFileSystem},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// Also opens a directory, to sync it.
    Read,
    Write,
    /// As `Write`, and creates a file that is missing.
    Create,
    /// As `Create`, and empties a file that exists.
    Truncate,
    /// As `Create`, and fails if the file exists.
    CreateNew,
    /// As `Create`, for a file that is only written with [`FileHandle::write_durably_at`].
    Durable,
}

#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// What an unprivileged process can still write.
    pub available_bytes: u64,
    pub total_bytes: u64,
    pub available_inode_count: u64,
    /// 0 if the file system has no such limit.
    pub total_inode_count: u64,
}

/// Reports whether `error` is about a bad sector, or about a damaged structure or checksum of the file system.
pub fn is_medium_error(error: &io::Error) -> bool {
    match error.raw_os_error() {
        #[cfg(target_os = "linux")]
        Some(libc::EUCLEAN) => true,
        code => matches!(code, Some(libc::EIO | libc::EBADMSG)),
    }
}

pub type File = Box<dyn FileHandle>;

pub trait FileSystem: Debug + Send + Sync {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<File>;

    /// The parent must exist.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>>;

    /// Replaces `target` atomically.
    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()>;

    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Also removes everything in it.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;

    fn get_modified_time(&self, path: &Path) -> io::Result<SystemTime>;

    /// Returns the space of the file system that holds `path`. It needs no descriptor.
    fn read_disk_space(&self, path: &Path) -> io::Result<DiskSpace>;

    /// Returns the clock of [`Self::get_modified_time`].
    fn get_time(&self) -> SystemTime;

    /// Returns a random number for a name or a header, so that nothing left by a crash is taken for something new.
    fn generate_id(&self) -> u64;
}

pub trait FileHandle: Send + Sync {
    /// Fails with [`io::ErrorKind::UnexpectedEof`] if the file ends before `buffer` is full.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Returns as much of the range, from its start, as needs no wait for the disk. Its capacity is `length`.
    fn read_cached_prefix(&self, _offset: u64, length: usize) -> Vec<u8> {
        Vec::with_capacity(length)
    }

    /// Reads a large range that is not needed again soon, without the page cache where that is possible.
    fn read_uncached(&self, offset: u64, length: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; length];
        self.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
    }

    /// Starts to read `range` into the page cache, so that the disk serves several ranges at once.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Tells the kernel not to read beyond the requested ranges.
    fn disable_read_ahead(&self) {}

    /// As [`Self::write_all_at`], but the whole pages of a large write bypass the page cache if the address of `bytes`
    /// and `offset` are equal modulo [`PAGE_BYTES`]. It may wait for the disk, and makes nothing durable.
    fn write_uncached(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    /// After an error, any part of `bytes` may have been written.
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Writes and syncs whole pages. `offset` is a multiple of [`PAGE_BYTES`].
    fn write_durably_at(&self, pages: &AlignedBuffer, offset: u64) -> io::Result<()> {
        self.write_all_at(pages, offset)?;
        self.sync_data()
    }

    fn get_length(&self) -> io::Result<u64>;

    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Makes the bytes and the length durable, or a directory's names.
    fn sync_data(&self) -> io::Result<()>;

    /// Starts writing `range` to the disk, or waits for that write. Neither makes it durable.
    fn write_back(&self, _range: Range<u64>, _is_wait: bool) -> io::Result<()> {
        Ok(())
    }

    /// Takes an exclusive lock until the handle is dropped. Fails with [`io::ErrorKind::WouldBlock`] if it is held.
    fn try_lock(&self) -> io::Result<()>;
}
