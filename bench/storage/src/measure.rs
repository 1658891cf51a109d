//! CPU time, disk traffic and page cache eviction.

use std::{
    fs::{self, File},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};

/// Returns the user and system time of all threads.
pub fn get_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is a valid destination.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn add_cpu_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = get_cpu_time();
    let result = operation();
    *total += get_cpu_time() - start;
    result
}

/// Returns the bytes that this process has read from and written to the disk.
pub fn get_disk_bytes() -> Result<[u64; 2]> {
    let text = fs::read_to_string("/proc/self/io")?;
    let parse_field = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).context(name);
    Ok([parse_field("read_bytes: ")?, parse_field("write_bytes: ")?])
}

pub fn list_files(directory: &Path) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        paths.extend(if path.is_dir() { list_files(&path)? } else { vec![path] });
    }
    Ok(paths)
}

pub fn get_directory_bytes(directory: &Path) -> Result<u64> {
    list_files(directory)?.iter().map(|path| Ok(path.metadata()?.len())).sum()
}

pub fn evict_page_cache(directory: &Path) -> Result<()> {
    for path in list_files(directory)? {
        let file = File::open(&path)?;
        file.sync_data()?;
        // SAFETY: the descriptor is open and no memory is passed.
        let code = unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
        ensure!(code == 0, "cannot evict {path:?}: error {code}");
    }
    Ok(())
}
