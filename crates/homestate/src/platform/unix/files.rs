//! What `std::fs` lacks or offers only for Unix.

/// Reads and writes at an offset.
pub use std::os::unix::fs::FileExt;
use std::{
    ffi::{CStr, OsStr},
    fs::{DirBuilder, File, Metadata, OpenOptions},
    io,
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::SystemTime,
};

use rustix::io::Errno;

/// SQLite's VFS for a database that one process has locked. It keeps the WAL index on the heap.
pub const SQLITE_VFS_NAME: &CStr = c"unix-excl";
/// On Linux no program can set a file's birth time. On Apple's systems a copy can preserve it.
pub const IS_BIRTH_TIME_IMMUTABLE: bool = cfg!(target_os = "linux");

/// Returns options that create a missing file, which only the user can read, and open it for writing.
pub fn build_private_options() -> OpenOptions {
    let mut options = File::options();
    options.create(true).truncate(false).write(true).mode(0o600);
    options
}

/// Also creates the missing parents. Only the user can enter them.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Makes the creations, renames and removals in the directory durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Asks backup programs to skip the directory, if the file system has a flag for that.
#[cfg(any(target_os = "linux", target_os = "android"))]
pub fn set_no_backup_flag(path: &Path) -> io::Result<()> {
    use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
    let directory = File::open(path)?;
    Ok(ioctl_setflags(&directory, ioctl_getflags(&directory)? | IFlags::NODUMP)?)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
pub fn set_no_backup_flag(_path: &Path) -> io::Result<()> {
    Ok(())
}

/// Returns the user's directory for state that belongs to this machine.
pub fn get_state_directory() -> Option<PathBuf> {
    std::env::home_dir().map(|home| home.join(".local/state"))
}

/// Returns the numbers of the file's volume and of the file on it.
pub fn read_file_id(file: &File) -> io::Result<(u64, u64)> {
    file.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

/// As [`read_file_id`], also for a directory.
pub fn read_path_id(path: &Path) -> io::Result<(u64, u64)> {
    path.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
}

pub fn get_birth_time(metadata: &Metadata) -> Option<SystemTime> {
    metadata.created().ok()
}

/// Takes a result of [`OsStr::as_encoded_bytes`], which may be damaged.
pub fn decode_path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}

/// What a volume has left for this user.
pub struct FreeSpace {
    pub byte_count: u64,
    pub has_inode: bool,
}

impl FreeSpace {
    pub fn read_for_directory(path: &Path) -> io::Result<Self> {
        let status = rustix::fs::statvfs(path)?;
        Ok(Self {
            byte_count: status.f_bavail.saturating_mul(status.f_frsize),
            has_inode: status.f_files == 0 || status.f_favail > 0,
        })
    }
}

/// Returns the error of a block that the disk cannot read or write.
pub fn build_block_error() -> io::Error {
    Errno::IO.into()
}

pub fn is_block_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

pub fn build_not_found_error() -> io::Error {
    Errno::NOENT.into()
}
