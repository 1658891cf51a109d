//! The operating system's file system.

use std::{
    ffi::OsString,
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    time::SystemTime,
};

use crate::{AlignedBuffer, File, FileHandle, FileSystem, OpenMode};

#[derive(Debug)]
pub struct SystemFileSystem;

struct SystemFile {
    file: fs::File,
    /// It was opened with `O_DSYNC`.
    is_synchronous: bool,
}

impl FileSystem for SystemFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        let mut options = fs::File::options();
        options.read(true).write(mode != OpenMode::Read);
        options.create(matches!(mode, OpenMode::Create | OpenMode::Truncate | OpenMode::Durable));
        options.truncate(mode == OpenMode::Truncate).create_new(mode == OpenMode::CreateNew);
        // On macOS `O_DSYNC` does not flush the disk's cache.
        let is_synchronous = mode == OpenMode::Durable && cfg!(target_os = "linux");
        options.custom_flags(if is_synchronous { libc::O_DSYNC } else { 0 });
        let file = SystemFile { file: options.open(path)?, is_synchronous };
        if is_synchronous {
            file.set_direct(true);
        }
        Ok(Box::new(file))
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

    fn get_time(&self) -> SystemTime {
        SystemTime::now()
    }

    fn generate_id(&self) -> u64 {
        rand::random()
    }
}

impl SystemFile {
    /// A file system that refuses direct I/O keeps using the page cache.
    fn set_direct(&self, _is_direct: bool) {
        #[cfg(target_os = "linux")]
        // SAFETY: the descriptor is open and no memory is passed. `F_SETFL` cannot change `O_DSYNC`.
        unsafe {
            let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
            libc::fcntl(descriptor, libc::F_SETFL, if _is_direct { libc::O_DIRECT } else { 0 });
        }
    }
}

impl FileHandle for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_cached_prefix(&self, offset: u64, length: usize) -> Vec<u8> {
        use std::os::fd::AsRawFd;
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

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn write_durably_at(&self, pages: &AlignedBuffer, offset: u64) -> io::Result<()> {
        match self.write_all_at(pages, offset) {
            // The file system needs another alignment for direct I/O, or stopped the write within a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                self.set_direct(false);
                self.write_all_at(pages, offset)?;
            }
            result => result?,
        }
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
        use std::os::fd::AsRawFd;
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
