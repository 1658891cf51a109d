//! One simulated clock for the node's storage, the authority and the devices.

use std::{
    ffi::OsString,
    io,
    path::Path,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use homestate::{BootTime, Clock};
use homestate_fs::{File, FileSystem, OpenMode, SystemFileSystem};

/// 2027-01-04, 00:00 UTC.
const START_MS: i64 = 1_799_020_800_000;

/// It is also the real file system, with this clock.
#[derive(Debug, Default)]
pub struct SimulatedClock {
    elapsed_ms: AtomicI64,
    files: SystemFileSystem,
}

impl SimulatedClock {
    pub fn advance_time(&self, duration_ms: i64) {
        self.elapsed_ms.fetch_add(duration_ms, Relaxed);
    }
}

impl Clock for SimulatedClock {
    fn get_wall_time_ms(&self) -> i64 {
        START_MS + self.elapsed_ms.load(Relaxed)
    }

    fn get_boot_time(&self) -> BootTime {
        BootTime { boot_id: 1, uptime_ms: self.elapsed_ms.load(Relaxed) as u64 }
    }
}

impl FileSystem for SimulatedClock {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<File> {
        self.files.open_file(path, mode)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.files.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<OsString>> {
        self.files.list_directory(path)
    }

    fn rename_file(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.files.rename_file(source, target)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.files.remove_file(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        self.files.remove_directory(path)
    }

    fn get_modified_time(&self, path: &Path) -> io::Result<SystemTime> {
        self.files.get_modified_time(path)
    }

    fn read_disk_space(&self, path: &Path) -> io::Result<homestate_fs::DiskSpace> {
        self.files.read_disk_space(path)
    }

    fn get_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(self.get_wall_time_ms() as u64)
    }

    fn generate_id(&self) -> u64 {
        self.files.generate_id()
    }
}
