//! Reads and writes the objects of a location that is a directory.
//!
//! `LocalFileSystem` creates every missing parent of a file, so a write that races with an unmount would fill the mount
//! point. A write here never creates [`ROOT`].

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::Path,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use homestate_fs::is_medium_error;

use crate::{BackupError, Result, layout::ROOT};

/// In the message of each error that a prune may end.
pub const FULL_LOCATION_CAUSE: &str = "the backup location is full";

/// The process that wrote an older staging file has ended, even if the clocks of the hosts differ.
const MAX_STAGING_AGE: Duration = Duration::from_secs(24 * 3600);

/// A file is damaged if the medium fails this many reads of it in a row.
const MAX_READ_COUNT: usize = 3;
const READ_RETRY_DELAY: Duration = Duration::from_millis(250);

fn read_range(path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::with_capacity((range.end - range.start) as usize));
    file.seek(SeekFrom::Start(range.start))?;
    file.take(range.end - range.start).read_to_end(&mut bytes).map(|_| bytes)
}

/// Returns the whole file, or what it has of `range`.
pub(crate) fn read_file(location: &Path, name: &str, range: Option<Range<u64>>) -> Result<Bytes> {
    let (path, mut read_count) = (location.join(name), 0);
    loop {
        read_count += 1;
        return match range.clone().map_or_else(|| fs::read(&path), |range| read_range(&path, range)) {
            Ok(bytes) => Ok(bytes.into()),
            Err(error) if is_medium_error(&error) && read_count < MAX_READ_COUNT => {
                std::thread::sleep(READ_RETRY_DELAY);
                continue;
            }
            Err(error) if is_medium_error(&error) => Err(BackupError::build_damaged(name, error)),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => {
                Err(BackupError::build_damaged(name, "it does not exist"))
            }
            Err(error) => Err(build_store_error("read", &path, error).into()),
        };
    }
}

pub(crate) fn build_store_error(verb: &str, path: &Path, error: io::Error) -> object_store::Error {
    if error.kind() == ErrorKind::AlreadyExists {
        return object_store::Error::AlreadyExists { path: path.display().to_string(), source: error.into() };
    }
    let is_full = matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
    let cause = if is_full { format!("{FULL_LOCATION_CAUSE}: {error}") } else { error.to_string() };
    let source = format!("cannot {verb} {}: {cause}", path.display()).into();
    object_store::Error::Generic { store: "LocalFileSystem", source }
}

/// Durably creates `path` unless it exists. Its parent must exist.
pub(crate) fn create_directory(path: &Path) -> io::Result<()> {
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => sync_parent(path),
    }
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

/// Atomically and durably writes the object `name` of `location`. Without `may_replace`, an existing one is the error
/// [`ErrorKind::AlreadyExists`].
pub(crate) fn write_file(location: &Path, name: &str, bytes: &[u8], may_replace: bool) -> io::Result<()> {
    let (root, path) = (location.join(ROOT), location.join(name));
    let missing_directories: Vec<_> =
        path.ancestors().skip(1).take_while(|parent| *parent != root && !parent.exists()).collect();
    missing_directories.into_iter().rev().try_for_each(create_directory)?;
    // `LocalFileSystem` lists no name with such a suffix.
    let staging_path = location.join(format!("{name}#{}", rand::random::<u64>()));
    let mut file = File::create_new(&staging_path)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    // Some network file systems store a file only when it is closed.
    drop(file);
    let publish = if may_replace { fs::rename::<&Path, &Path> } else { fs::hard_link };
    let result = written.and_then(|()| publish(&staging_path, &path));
    if result.is_err() || !may_replace {
        let _ = fs::remove_file(&staging_path);
    }
    result.and_then(|()| sync_parent(&path))
}

/// Deletes the staging files that killed processes have left: those of [`MAX_STAGING_AGE`], and those that precede the
/// object `reference`, by the file system's own clock. A write that has stalled since then fails, and is repeated.
pub(crate) fn delete_staging_files(location: &Path, reference: Option<&str>) {
    let reference_time = reference.and_then(|name| fs::metadata(location.join(name)).ok()?.modified().ok());
    let cutoff_time = reference_time.unwrap_or(SystemTime::UNIX_EPOCH).max(SystemTime::now() - MAX_STAGING_AGE);
    delete_staging_files_before(&location.join(ROOT), cutoff_time);
}

/// It skips what it cannot read or delete.
fn delete_staging_files_before(directory: &Path, cutoff_time: SystemTime) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let is_old = || entry.metadata().and_then(|metadata| metadata.modified()).is_ok_and(|time| time < cutoff_time);
        if entry.file_type().is_ok_and(|file_type| file_type.is_dir()) {
            delete_staging_files_before(&entry.path(), cutoff_time);
        } else if entry.file_name().to_str().is_some_and(is_staging_name) && is_old() {
            let _ = fs::remove_file(entry.path());
        }
    }
}

fn is_staging_name(name: &str) -> bool {
    let is_number = |part: &str| part.len() == 16 && u64::from_str_radix(part, 16).is_ok();
    name.split_once('#').is_some_and(|(name, suffix)| name.split('-').all(is_number) && suffix.parse::<u64>().is_ok())
}
