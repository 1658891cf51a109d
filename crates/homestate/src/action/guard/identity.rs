//! Tells a file from a copy of it.

use std::{
    fs::{File, Metadata},
    io,
    path::Path,
    time::SystemTime,
};

use serde::{Deserialize, Serialize};

use crate::platform::{IS_BIRTH_TIME_IMMUTABLE, get_birth_time, read_file_id, read_path_id};

/// What a copy of a file does not preserve. It omits the change time, which `chown` and SELinux labels alter, and the
/// device number, which a reboot may alter.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::action) struct FileIdentity {
    inode: u64,
    /// Since the Unix epoch, or `None` if the platform reports none.
    birth_time_ns: Option<u128>,
}

impl FileIdentity {
    pub fn read_from_file(file: &File) -> io::Result<Self> {
        Ok(Self::new(read_file_id(file)?.1, &file.metadata()?))
    }

    /// On Unix it opens no descriptor, whose close would release SQLite's locks.
    pub fn read_from_path(path: &Path) -> io::Result<Self> {
        Ok(Self::new(read_path_id(path)?.1, &path.metadata()?))
    }

    fn new(inode: u64, metadata: &Metadata) -> Self {
        let birth_time = get_birth_time(metadata).and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Self { inode, birth_time_ns: birth_time.map(|time| time.as_nanos()).filter(|&ns| ns > 0) }
    }

    /// It prefers the birth time, because ext4 reuses inode numbers and FAT assigns them at each mount.
    pub fn is_same_file(self, other: Self) -> bool {
        match self.birth_time_ns.zip(other.birth_time_ns) {
            Some((left, right)) => left == right && (IS_BIRTH_TIME_IMMUTABLE || self.inode == other.inode),
            None => self.inode == other.inode,
        }
    }
}
