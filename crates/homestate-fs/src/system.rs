//! The operating system's file system.

use std::{ffi::OsString, fs, io, os::unix::fs::FileExt, path::Path, time::SystemTime};

use crate::{File, FileHandle, FileSystem, OpenMode};

#[derive(Debug)]
pub struct SystemFileSystem;

struct SystemFile(fs::File);

impl FileSystem for SystemFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        let mut options = fs::File::options();
        options.read(true).write(mode != OpenMode::Read);
        options.create(matches!(mode, OpenMode::Create | OpenMode::Truncate)).truncate(mode == OpenMode::Truncate);
        Ok(Box::new(SystemFile(options.create_new(mode == OpenMode::CreateNew).open(path)?)))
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

impl FileHandle for SystemFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn read_cached_prefix(&self, offset: u64, length: usize) -> Vec<u8> {
        use std::os::fd::AsRawFd;
        let mut bytes = Vec::<u8>::with_capacity(length);
        let buffer = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: length };
        // SAFETY: `buffer` is `length` bytes of the vector's capacity, and the kernel initializes as
        // many of them as it returns. On an error the blocking read reports the cause.
        unsafe {
            let read_length = libc::preadv2(self.0.as_raw_fd(), &buffer, 1, offset as libc::off_t, libc::RWF_NOWAIT);
            bytes.set_len(read_length.max(0) as usize);
        }
        bytes
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn write_back(&self, range: std::ops::Range<u64>, is_wait: bool) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let flags = if is_wait { libc::SYNC_FILE_RANGE_WAIT_BEFORE } else { libc::SYNC_FILE_RANGE_WRITE };
        // SAFETY: the descriptor is open and no memory is passed.
        if unsafe { libc::sync_file_range(self.0.as_raw_fd(), range.start as _, (range.end - range.start) as _, flags) }
            == 0
        {
            return Ok(());
        }
        // A wait consumes a write error, so the later sync would not report it.
        let error = io::Error::last_os_error();
        if error.kind() == io::ErrorKind::Unsupported { Ok(()) } else { Err(error) }
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(self.0.try_lock()?)
    }
}
