//! Tells a file from a copy of it.

use std::{fs::Metadata, time::SystemTime};

use serde::{Deserialize, Serialize};

use crate::platform::{IS_BIRTH_TIME_IMMUTABLE, get_file_id};

/// What a copy of a file does not preserve. It omits the change time, which `chown` and SELinux labels alter, and the
/// device number, which a reboot may alter.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::action) struct FileIdentity {
    inode: u64,
    /// Since the Unix epoch, or `None` if the platform reports none.
    birth_time_ns: Option<u128>,
}

impl FileIdentity {
    pub fn from_metadata(metadata: &Metadata) -> Self {
        let birth_time = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Self {
            inode: get_file_id(metadata).1,
            birth_time_ns: birth_time.map(|time| time.as_nanos()).filter(|&ns| ns > 0),
        }
    }

    /// It prefers the birth time, because ext4 reuses inode numbers and FAT assigns them at each mount.
    pub fn is_same_file(self, other: Self) -> bool {
        match self.birth_time_ns.zip(other.birth_time_ns) {
            Some((left, right)) => left == right && (IS_BIRTH_TIME_IMMUTABLE || self.inode == other.inode),
            None => self.inode == other.inode,
        }
    }
}
