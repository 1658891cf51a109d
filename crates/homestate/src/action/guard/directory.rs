//! Where the guard file of a holder is, and how it survives a restore of its directory.
//!
//! The file is `HOLDER.d/NUMBER`, and each write first renames it to the next number. So a restore over the directory
//! creates an older file beside it, even with a tool that writes in place, and the highest number is the guard.
//! Releases before 0.4.0 used the path `HOLDER`, from which the first write moves the file.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Deref,
    path::{Path, PathBuf},
};

use homestate_core::escrow::HolderId;

use crate::platform::{self, LockFile};

const HOLDER_DIRECTORY_SUFFIX: &str = ".d";
const CACHE_TAG_NAME: &str = "CACHEDIR.TAG";
/// The Cache Directory Tagging Specification prescribes the first line.
const CACHE_TAG: &str = "Signature: 8a477f597d28d172789f06886806bc55\n\
    # Rollback guards of homestate. Exclude them from backups, and do not delete them.\n";

/// A holder's guard file, locked against every other process.
pub(super) struct GuardFile {
    file: LockFile,
    holder_directory: PathBuf,
    /// `None` while the file is at the path of an earlier release.
    number: Option<u64>,
    /// Excludes a rename between the listing of the directory and the opening of the file.
    _directory_lock: Option<LockFile>,
}

impl GuardFile {
    /// Fails with [`ErrorKind::NotFound`] if `holder` has no file in `directory`.
    pub fn open(directory: &Path, holder: HolderId) -> io::Result<Self> {
        let holder_directory = build_holder_directory(directory, holder);
        // The file moves from the first path to the second, so this order cannot miss it.
        let unnumbered = open_optional(&directory.join(holder.to_string()))?;
        let directory_lock = accept_missing(LockFile::open_directory(&holder_directory))?;
        let mut number = None;
        if let Some(lock) = &directory_lock {
            lock.lock()?;
            number = find_highest_number(&holder_directory)?;
        }
        let file = match number {
            Some(number) => open_optional(&holder_directory.join(number.to_string()))?,
            None => unnumbered,
        };
        let file = file.ok_or_else(platform::build_not_found_error)?;
        file.lock()?;
        Ok(Self { file, holder_directory, number, _directory_lock: directory_lock })
    }

    /// As [`Self::open`], and durably creates an empty file if there is none.
    pub fn open_or_create(directory: &Path, holder: HolderId) -> io::Result<Self> {
        match Self::open(directory, holder) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result,
        }
        let holder_directory = build_holder_directory(directory, holder);
        create_holder_directory(&holder_directory)?;
        File::options().append(true).create(true).open(holder_directory.join("0"))?;
        platform::sync_directory(&holder_directory)?;
        Self::open(directory, holder)
    }

    /// Call it before each write of a state or a count.
    pub fn increment_number(&mut self) -> io::Result<()> {
        let next_number = self.number.map_or(0, |number| number.saturating_add(1));
        let next_path = self.holder_directory.join(next_number.to_string());
        match self.number {
            Some(number) => platform::rename_file(self.holder_directory.join(number.to_string()), next_path)?,
            None => {
                create_holder_directory(&self.holder_directory)?;
                platform::rename_file(self.holder_directory.with_extension(""), next_path)?;
                sync_ancestors(&self.holder_directory)?;
            }
        }
        self.number = Some(next_number);
        Ok(())
    }

    pub fn get_holder_directory(&self) -> &Path {
        &self.holder_directory
    }

    /// Call it after each write of a state. A power loss could otherwise bring back the name that a backup has.
    pub fn sync_number(&self) -> io::Result<()> {
        platform::sync_directory(&self.holder_directory)
    }
}

impl Deref for GuardFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.file
    }
}

pub(super) fn build_holder_directory(directory: &Path, holder: HolderId) -> PathBuf {
    directory.join(format!("{holder}{HOLDER_DIRECTORY_SUFFIX}"))
}

/// Returns the holder whose file an earlier release has created under `name`.
pub(super) fn parse_holder(name: &str) -> Option<HolderId> {
    u64::from_str_radix(name, 16).ok().map(HolderId).filter(|holder| holder.to_string() == name)
}

fn open_optional(path: &Path) -> io::Result<Option<LockFile>> {
    accept_missing(LockFile::open(path, File::options().read(true).write(true)))
}

fn accept_missing(result: io::Result<LockFile>) -> io::Result<Option<LockFile>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn find_highest_number(holder_directory: &Path) -> io::Result<Option<u64>> {
    fs::read_dir(holder_directory)?.try_fold(None, |highest, entry| {
        Ok(highest.max(entry?.file_name().to_str().and_then(|name| name.parse().ok())))
    })
}

fn create_holder_directory(holder_directory: &Path) -> io::Result<()> {
    platform::create_private_directory(holder_directory)?;
    // A restored guard is detected without the marks.
    if let Err(error) = exclude_from_backups(holder_directory) {
        tracing::debug!(%error, "the rollback guard is not marked as excluded from backups");
    }
    sync_ancestors(holder_directory)
}

/// The guard directory and up to two of its parents may be new too.
fn sync_ancestors(holder_directory: &Path) -> io::Result<()> {
    let mut directories = holder_directory.ancestors().take(5).filter(|path| fs::read_dir(path).is_ok());
    directories.try_for_each(platform::sync_directory)
}

/// Marks the guard directory, or only `holder_directory` if the guard directory also has files that are no guards.
fn exclude_from_backups(holder_directory: &Path) -> io::Result<()> {
    let guard_directory = holder_directory.parent().expect("it is inside the guard directory");
    if guard_directory.join(CACHE_TAG_NAME).exists() {
        return Ok(());
    }
    let is_guard = |name: &str| parse_holder(name.trim_end_matches(HOLDER_DIRECTORY_SUFFIX)).is_some();
    let has_only_guards = fs::read_dir(guard_directory)?
        .all(|entry| entry.is_ok_and(|entry| entry.file_name().to_str().is_some_and(is_guard)));
    let directory = if has_only_guards { guard_directory } else { holder_directory };
    fs::write(directory.join(CACHE_TAG_NAME), CACHE_TAG)?;
    [holder_directory, directory].into_iter().try_for_each(platform::set_no_backup_flag)
}
