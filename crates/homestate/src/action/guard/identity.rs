//! Tells a file from a copy of it.

use std::{
    fs::{File, Metadata},
    io,
    path::Path,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use crate::platform::{IS_BIRTH_TIME_IMMUTABLE, get_birth_time, read_file_id, read_path_id};

/// The longest time that the copying of a guard is assumed to take.
const MAX_COPY_DURATION: Duration = Duration::from_secs(1);
/// Covers the rounding of a sync's time.
const CLOCK_MARGIN: Duration = Duration::from_millis(20);

/// Reports whether `file` is a copy of the guard that had the `recorded` identity.
///
/// Releases before 0.4.0 recorded none. A copy of their guard was created after its last modification, if it preserves that
/// time. Otherwise it has not been modified since, and was created after its holder's sync at the wall time `synced_at_ms`.
pub(super) fn is_copy(file: &File, recorded: Option<FileIdentity>, synced_at_ms: Option<i64>) -> io::Result<bool> {
    if let Some(recorded) = recorded {
        return Ok(!recorded.is_same_file(FileIdentity::read_from_file(file)?));
    }
    let metadata = file.metadata()?;
    let Some(created_at) = get_birth_time(&metadata) else { return Ok(false) };
    let Ok(use_duration) = metadata.modified()?.duration_since(created_at) else { return Ok(true) };
    let synced_at =
        synced_at_ms.and_then(|ms| SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(ms.try_into().ok()?)));
    let creation_delay = synced_at.and_then(|synced_at| created_at.duration_since(synced_at).ok());
    Ok(use_duration < MAX_COPY_DURATION && creation_delay > Some(CLOCK_MARGIN))
}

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
