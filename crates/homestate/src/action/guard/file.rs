//! The default guard, as one checksummed file per holder.

use std::{
    io,
    path::{Path, PathBuf},
};

use homestate_core::escrow::{GuardCapacity, GuardState, HolderId};

use super::{
    GuardWrite, RollbackGuard, check_sequence,
    directory::{GuardFile, build_holder_directory},
    identity::{FileIdentity, is_copy},
    segments::{delete_other_segments, load_segments, store_segments},
    slots::{Contents, Slot, has_download_count, read_contents, read_download_count, write_download_count, write_slot},
    submission_log,
};
use crate::platform::{decode_path, get_state_directory, read_path_id};

/// One file per holder, and further ones after a long time offline. It records its store's path and its own identity, so that neither a copy of
/// the store nor a copy of the file is mistaken for the original.
#[derive(Clone, Debug, Default)]
pub struct FileGuard {
    /// `None` selects the directory that the store has recorded, or else one of [`list_default_directories`].
    directory: Option<PathBuf>,
}

impl FileGuard {
    /// Keeps the guards in `directory`, which backups must exclude.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: Some(directory.into()) }
    }

    /// As [`RollbackGuard::load_state`], for a `holder` that has synchronized at the wall time `synced_at_ms`.
    pub(super) fn load_original_state(
        &self,
        holder: HolderId,
        directory: Option<&Path>,
        synced_at_ms: Option<i64>,
    ) -> io::Result<Option<GuardState>> {
        let (path, directory) = (directory, encode_directory(directory)?);
        let result = self.access_state(holder, |file, Contents { slot, is_damaged }| match slot {
            Some(slot) if is_copy(file, slot.identity, synced_at_ms)? => Ok(None),
            Some(slot) if slot.directory != directory => {
                let owner = slot.directory.as_deref().map(decode_path);
                let read_id = |path: &Path| read_path_id(path).ok();
                let is_other_store = |owner: &Path| owner.exists() && read_id(owner) != path.and_then(read_id);
                if is_damaged || owner.as_deref().is_none_or(is_other_store) {
                    return Ok(None);
                }
                // The owner is gone, or is this directory behind a link or a bind mount, so this store is no copy.
                write_state(file, Some(&slot), directory, slot.state.clone(), None).map(|()| Some(slot.state))
            }
            // The file of an earlier release gets its identity.
            Some(slot) if !is_damaged && slot.identity.is_none() => {
                write_state(file, Some(&slot), directory, slot.state.clone(), None).map(|()| Some(slot.state))
            }
            Some(slot) if !is_damaged => Ok(Some(slot.state)),
            _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the file is damaged or truncated")),
        });
        result.or_else(accept_missing_file)
    }

    fn get_directory(&self) -> io::Result<PathBuf> {
        let directory = self.list_directories(None).into_iter().next();
        directory.ok_or_else(|| io::Error::other("the rollback guard needs XDG_STATE_HOME or a home directory"))
    }

    /// Runs `access` on the locked file of `holder`, with its contents.
    fn access_file<T>(
        &self,
        holder: HolderId,
        may_create: bool,
        access: impl FnOnce(&mut GuardFile, Contents) -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut file, contents) = self.lock_file(holder, may_create)?;
        access(&mut file, contents).map_err(self.build_error_mapper(holder)?)
    }

    /// As [`Self::access_file`], with every entry of the state.
    fn access_state<T>(
        &self,
        holder: HolderId,
        access: impl FnOnce(&mut GuardFile, Contents) -> io::Result<T>,
    ) -> io::Result<T> {
        self.access_file(holder, false, |file, contents| {
            let contents = load_segments(file.get_holder_directory(), contents)?;
            access(file, contents)
        })
    }

    fn prepare_write(
        &self,
        holder: HolderId,
        directory: Option<&Path>,
        state: &GuardState,
        download_count: Option<u64>,
    ) -> io::Result<GuardWrite> {
        // A missing file is an error too. Its volume may be unmounted, and would later hide a new one.
        let (mut file, Contents { slot, .. }) = self.lock_file(holder, false)?;
        check_sequence(slot.as_ref().map(|slot| &slot.state), state)?;
        let (directory, state, map_error) =
            (encode_directory(directory), state.clone(), self.build_error_mapper(holder)?);
        Ok(Box::new(move || {
            write_state(&mut file, slot.as_ref(), directory?, state, download_count).map_err(map_error)
        }))
    }

    fn build_error_mapper(&self, holder: HolderId) -> io::Result<impl FnOnce(io::Error) -> io::Error + use<>> {
        let path = build_holder_directory(&self.get_directory()?, holder);
        Ok(move |error: io::Error| io::Error::new(error.kind(), format!("rollback guard {}: {error}", path.display())))
    }

    fn lock_file(&self, holder: HolderId, may_create: bool) -> io::Result<(GuardFile, Contents)> {
        let open = if may_create { GuardFile::open_or_create } else { GuardFile::open };
        open(&self.get_directory()?, holder)
            .and_then(|file| read_contents(&*file).map(|contents| (file, contents)))
            .map_err(self.build_error_mapper(holder)?)
    }
}

/// Returns `homestate/guards` in `$XDG_STATE_HOME` and in the platform's state directory, where they are defined.
fn list_default_directories() -> impl Iterator<Item = PathBuf> {
    let configured = std::env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    // A service manager or an MCP client sets the variable without a shell, which would expand `~`.
    let expand_tilde = |path: &Path| Some(std::env::home_dir()?.join(path.strip_prefix("~").ok()?));
    let configured = configured.map(|path| expand_tilde(&path).unwrap_or(path));
    configured.into_iter().chain(get_state_directory()).map(|directory| directory.join("homestate/guards"))
}

/// Durably stores the generation after `previous`. A new file gets both slots, so that a missing one is damage.
fn write_state(
    guard_file: &mut GuardFile,
    previous: Option<&Slot>,
    directory: Option<Vec<u8>>,
    mut state: GuardState,
    download_count: Option<u64>,
) -> io::Result<()> {
    guard_file.increment_number()?;
    let previous_segments = previous.map_or(&[][..], |slot| &slot.segments);
    let segments = store_segments(guard_file.get_holder_directory(), &mut state.commits, previous_segments)?;
    let (file, identity) = (&**guard_file, Some(FileIdentity::read_from_file(guard_file)?));
    let generation = previous.map_or(1, |slot| slot.generation + 1);
    let mut slot = Slot { generation, directory, state, identity, segments };
    write_slot(file, &slot)?;
    if previous.is_none() {
        slot.generation += 1;
        write_slot(file, &slot)?;
        // The count tells a store's guard from one of an earlier release.
        if slot.directory.is_some() && !has_download_count(file)? {
            write_download_count(file, 0)?;
        }
    }
    download_count.map_or(Ok(()), |count| write_download_count(file, count))?;
    file.sync_data()?;
    guard_file.sync_number()?;
    // The other slot is read if this one is damaged.
    let retained = slot.segments.iter().chain(previous_segments);
    if let Err(error) = delete_other_segments(guard_file.get_holder_directory(), retained) {
        tracing::debug!(%error, "cannot delete the unused segments of the rollback guard");
    }
    Ok(())
}

fn encode_directory(directory: Option<&Path>) -> io::Result<Option<Vec<u8>>> {
    directory.map(|path| Ok(path.canonicalize()?.into_os_string().into_encoded_bytes())).transpose()
}

fn accept_missing_file(error: io::Error) -> io::Result<Option<GuardState>> {
    if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) { Ok(None) } else { Err(error) }
}

impl RollbackGuard for FileGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        self.load_original_state(holder, directory, None)
    }

    fn inspect_state(&self, holder: HolderId) -> io::Result<Option<GuardState>> {
        let result = self.access_state(holder, |_, contents| Ok(contents.slot.map(|slot| slot.state)));
        result.or_else(accept_missing_file)
    }

    fn get_capacity(&self) -> GuardCapacity {
        GuardCapacity::GROWING
    }

    fn list_directories(&self, recorded: Option<&Path>) -> Vec<PathBuf> {
        let defaults = self.directory.is_none().then(list_default_directories).into_iter().flatten();
        let mut directories = Vec::new();
        for directory in self.directory.clone().into_iter().chain(recorded.map(Path::to_owned)).chain(defaults) {
            let directory = std::path::absolute(&directory).unwrap_or(directory);
            directories.extend((!directories.contains(&directory)).then_some(directory));
        }
        directories
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        let directory = encode_directory(directory)?;
        self.access_file(holder, true, |file, Contents { slot, .. }| {
            check_sequence(slot.as_ref().map(|slot| &slot.state), state)?;
            write_state(file, slot.as_ref(), directory, state.clone(), None)
        })
    }

    fn prepare_state(
        &self,
        holder: HolderId,
        directory: Option<&Path>,
        state: &GuardState,
    ) -> io::Result<Option<GuardWrite>> {
        self.prepare_write(holder, directory, state, None).map(Some)
    }

    fn prepare_state_and_download_count(
        &self,
        holder: HolderId,
        directory: Option<&Path>,
        state: &GuardState,
        count: u64,
    ) -> io::Result<Option<GuardWrite>> {
        self.prepare_write(holder, directory, state, Some(count)).map(Some)
    }

    fn load_download_count(&self, holder: HolderId, _directory: Option<&Path>) -> io::Result<u64> {
        let result = self.access_file(holder, false, |file, _| read_download_count(&**file));
        result.or_else(|error| accept_missing_file(error).map(|_| 0))
    }

    fn store_download_count(&self, holder: HolderId, _directory: Option<&Path>, count: u64) -> io::Result<()> {
        self.access_file(holder, false, |file, _| {
            file.increment_number()?;
            write_download_count(&**file, count).and_then(|()| file.sync_data())
        })
    }

    fn append_submission(&self, holder: HolderId, entry: &[u8]) -> io::Result<()> {
        self.access_file(holder, false, |file, _| {
            submission_log::check_free_space(&self.get_directory()?)?;
            submission_log::append_entry(file, entry)
        })
    }

    fn load_submissions(&self, holder: HolderId) -> io::Result<Vec<Vec<u8>>> {
        self.access_file(holder, false, |file, _| Ok(submission_log::decode_entries(&submission_log::read_log(file)?)))
    }

    fn retain_submissions(&self, holder: HolderId, is_kept: &dyn Fn(&[u8]) -> bool) -> io::Result<()> {
        self.access_file(holder, false, |file, _| submission_log::retain_entries(file, is_kept))
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use super::{
        super::slots::{COPY_OFFSETS, DOWNLOAD_COUNT_OFFSETS},
        *,
    };
    use crate::platform::FileExt;

    const HOLDER: HolderId = HolderId(7);

    fn open_file(directory: &Path) -> File {
        let paths = fs::read_dir(build_holder_directory(directory, HOLDER)).unwrap().map(|entry| entry.unwrap().path());
        // A number sorts before the name of a lock.
        File::options().write(true).open(paths.min().unwrap()).unwrap()
    }

    fn build_state(sequence: u64) -> GuardState {
        GuardState { sequence, ..GuardState::default() }
    }

    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let _copy = FileGuard::new(directory.path()).access_file(HOLDER, true, |file, _| file.try_clone()).unwrap();
        open_file(directory.path()).try_lock().unwrap();
    }

    #[test]
    fn one_damaged_copy_loses_nothing_and_a_damaged_slot_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let guard = FileGuard::new(directory.path());
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), None);
        (1..=2).for_each(|sequence| guard.store_state(HOLDER, None, &build_state(sequence)).unwrap());
        let file = open_file(directory.path());
        file.write_all_at(&[0xff; 2], COPY_OFFSETS[1][0] + 9).unwrap();
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), Some(build_state(2)));

        file.write_all_at(&[0xff; 2], COPY_OFFSETS[1][1] + 9).unwrap();
        assert_eq!(guard.load_state(HOLDER, None).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(guard.inspect_state(HOLDER).unwrap(), Some(build_state(1)));
        guard.store_state(HOLDER, None, &build_state(2)).unwrap();
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), Some(build_state(2)));
    }

    #[test]
    fn download_count_survives_one_damaged_copy_and_leaves_the_state_alone() {
        let directory = tempfile::tempdir().unwrap();
        let guard = FileGuard::new(directory.path());
        guard.store_state(HOLDER, None, &build_state(1)).unwrap();
        assert_eq!(guard.load_download_count(HOLDER, None).unwrap(), 0);
        guard.store_download_count(HOLDER, None, 9).unwrap();
        guard.store_state(HOLDER, None, &build_state(2)).unwrap();
        let file = open_file(directory.path());
        for offset in DOWNLOAD_COUNT_OFFSETS {
            assert_eq!(guard.load_download_count(HOLDER, None).unwrap(), 9);
            file.write_all_at(&[0xff], offset).unwrap();
        }
        assert_eq!(guard.load_download_count(HOLDER, None).unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), Some(build_state(2)));
    }

    #[test]
    fn sequence_never_repeats() {
        let directory = tempfile::tempdir().unwrap();
        let guard = FileGuard::new(directory.path());
        guard.store_state(HOLDER, None, &build_state(3)).unwrap();
        let error = guard.store_state(HOLDER, None, &build_state(3)).unwrap_err();
        assert!(error.to_string().contains("a copy of this store is in use"), "{error}");
    }

    #[cfg(unix)]
    #[test]
    fn moved_store_retains_its_guard_when_a_link_replaces_it() {
        let root = tempfile::tempdir().unwrap();
        let [original, moved] = ["original", "moved"].map(|name| root.path().join(name));
        fs::create_dir(&original).unwrap();
        let guard = FileGuard::new(root.path().join("guards"));
        guard.store_state(HOLDER, Some(&original), &build_state(1)).unwrap();
        fs::rename(&original, &moved).unwrap();
        std::os::unix::fs::symlink(&moved, &original).unwrap();
        for path in [original, moved] {
            assert_eq!(guard.load_state(HOLDER, Some(&path)).unwrap(), Some(build_state(1)));
        }
    }

    #[test]
    fn copied_store_has_no_guard_and_moved_store_retains_it() {
        let root = tempfile::tempdir().unwrap();
        let [original, other] = ["original", "other"].map(|name| root.path().join(name));
        [&original, &other].into_iter().for_each(|path| fs::create_dir(path).unwrap());
        let guard = FileGuard::new(root.path().join("guards"));
        guard.store_state(HOLDER, Some(&original), &build_state(1)).unwrap();
        assert_eq!(guard.load_state(HOLDER, Some(&other)).unwrap(), None);

        fs::remove_dir(&original).unwrap();
        assert_eq!(guard.load_state(HOLDER, Some(&other)).unwrap(), Some(build_state(1)));
        fs::create_dir(&original).unwrap();
        assert_eq!(guard.load_state(HOLDER, Some(&original)).unwrap(), None);
    }
}
