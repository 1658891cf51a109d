//! The default guard, as one checksummed file per holder.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
};

use homestate_core::escrow::{GuardState, HolderId};
use serde::{Deserialize, Serialize};

use super::{RollbackGuard, check_sequence};

const FORMAT_VERSION: u8 = 1;
/// A file has two slots that are overwritten in turn, so that an update is one disk sync and a torn
/// write leaves the previous state. The space between them is a hole.
const SLOT_OFFSETS: [u64; 2] = [0, MAX_SLOT_BYTES as u64];
const MAX_SLOT_BYTES: usize = 256 << 10;
/// Each slot is padded to this, so that an update normally allocates no block.
const MIN_SLOT_BYTES: usize = 4096;
/// The length and the CRC-32 of the rest: a format version byte and a [`Slot`].
const HEADER_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
struct Slot {
    generation: u64,
    /// The canonical path of the store that owns the guard.
    directory: Option<Vec<u8>>,
    state: GuardState,
}

/// One small file per holder. It records its store's path, so that a copy on the same machine is
/// not mistaken for the original.
#[derive(Clone, Debug, Default)]
pub struct FileGuard {
    /// `None` selects `$XDG_STATE_HOME/homestate/guards`, or `~/.local/state/homestate/guards`.
    directory: Option<PathBuf>,
}

impl FileGuard {
    /// Keeps the guards in `directory`, which backups must exclude.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: Some(directory.into()) }
    }

    fn get_directory(&self) -> io::Result<PathBuf> {
        let get_default = || {
            let configured = std::env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
            Some(configured.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("homestate/guards"))
        };
        let directory = self.directory.clone().or_else(get_default);
        directory.ok_or_else(|| io::Error::other("the rollback guard needs XDG_STATE_HOME or a home directory"))
    }

    /// Runs `access` on the locked file of `holder`, with its newest valid slot.
    fn access_file<T>(
        &self,
        holder: HolderId,
        may_create: bool,
        access: impl FnOnce(&File, Option<Slot>) -> io::Result<T>,
    ) -> io::Result<T> {
        let directory = self.get_directory()?;
        let path = directory.join(holder.to_string());
        let run = || {
            let is_new = may_create && !path.exists();
            if is_new {
                fs::DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            }
            let file = File::options().read(true).write(true).create(is_new).truncate(false).open(&path)?;
            file.lock()?;
            if is_new {
                SLOT_OFFSETS.iter().try_for_each(|&offset| file.write_all_at(&[0; MIN_SLOT_BYTES], offset))?;
                // The directory and up to two of its parents may be new too.
                directory
                    .ancestors()
                    .take(4)
                    .filter_map(|path| File::open(path).ok())
                    .try_for_each(|parent| parent.sync_all())?;
            }
            let slots = [read_slot(&file, SLOT_OFFSETS[0])?, read_slot(&file, SLOT_OFFSETS[1])?];
            access(&file, slots.into_iter().flatten().max_by_key(|slot| slot.generation))
        };
        run().map_err(|error| io::Error::new(error.kind(), format!("rollback guard {}: {error}", path.display())))
    }
}

/// Returns `None` for a slot that is empty or torn.
fn read_slot(file: &File, offset: u64) -> io::Result<Option<Slot>> {
    let read_bytes = |length: usize, offset: u64| {
        let mut bytes = vec![0; length];
        match file.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            result => result.map(|()| Some(bytes)),
        }
    };
    let Some(header) = read_bytes(HEADER_BYTES, offset)? else { return Ok(None) };
    let [length, checksum] = [0, 4].map(|start| u32::from_le_bytes(std::array::from_fn(|index| header[start + index])));
    let body = read_bytes((length as usize).min(MAX_SLOT_BYTES), offset + HEADER_BYTES as u64)?;
    match body.filter(|body| crc32fast::hash(body) == checksum).as_deref() {
        None | Some([]) => Ok(None),
        Some([FORMAT_VERSION, document @ ..]) => postcard::from_bytes(document).map(Some).map_err(io::Error::other),
        Some([version, ..]) => Err(io::Error::other(format!(
            "it has format version {version}; this release reads version {FORMAT_VERSION}"
        ))),
    }
}

fn write_slot(file: &File, slot: &Slot) -> io::Result<()> {
    let body = postcard::to_extend(slot, vec![FORMAT_VERSION]).map_err(io::Error::other)?;
    if HEADER_BYTES + body.len() > MAX_SLOT_BYTES {
        return Err(io::Error::other(format!("the state is {} bytes; a slot has {MAX_SLOT_BYTES}", body.len())));
    }
    let bytes = [&(body.len() as u32).to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat();
    file.write_all_at(&bytes, SLOT_OFFSETS[(slot.generation % 2) as usize])?;
    file.sync_data()
}

fn encode_directory(directory: Option<&Path>) -> io::Result<Option<Vec<u8>>> {
    directory.map(|path| Ok(path.canonicalize()?.into_os_string().into_encoded_bytes())).transpose()
}

fn accept_missing_file(error: io::Error) -> io::Result<Option<GuardState>> {
    if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) }
}

impl RollbackGuard for FileGuard {
    fn load_state(&self, holder: HolderId, directory: Option<&Path>) -> io::Result<Option<GuardState>> {
        use std::os::unix::ffi::OsStrExt;
        let directory = encode_directory(directory)?;
        let result = self.access_file(holder, false, |file, slot| match slot {
            Some(slot) if slot.directory != directory => {
                let owner = slot.directory.as_deref().map(|bytes| Path::new(std::ffi::OsStr::from_bytes(bytes)));
                if owner.is_none_or(Path::exists) {
                    return Ok(None);
                }
                // The owner is gone, so this store was moved and not copied.
                let moved = Slot { generation: slot.generation + 1, directory, state: slot.state };
                write_slot(file, &moved).map(|()| Some(moved.state))
            }
            slot => Ok(slot.map(|slot| slot.state)),
        });
        result.or_else(accept_missing_file)
    }

    fn inspect_state(&self, holder: HolderId) -> io::Result<Option<GuardState>> {
        self.access_file(holder, false, |_, slot| Ok(slot.map(|slot| slot.state))).or_else(accept_missing_file)
    }

    fn store_state(&self, holder: HolderId, directory: Option<&Path>, state: &GuardState) -> io::Result<()> {
        let directory = encode_directory(directory)?;
        self.access_file(holder, true, |file, slot| {
            check_sequence(slot.as_ref().map(|slot| &slot.state), state)?;
            let generation = slot.map_or(0, |slot| slot.generation + 1);
            write_slot(file, &Slot { generation, directory, state: state.clone() })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOLDER: HolderId = HolderId(7);

    fn build_state(sequence: u64) -> GuardState {
        GuardState { sequence, ..GuardState::default() }
    }

    #[test]
    fn torn_write_leaves_the_previous_state() {
        let directory = tempfile::tempdir().unwrap();
        let guard = FileGuard::new(directory.path());
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), None);
        (1..=2).for_each(|sequence| guard.store_state(HOLDER, None, &build_state(sequence)).unwrap());
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), Some(build_state(2)));

        let file = File::options().write(true).open(directory.path().join(HOLDER.to_string())).unwrap();
        file.write_all_at(&[0xff; 2], SLOT_OFFSETS[1] + HEADER_BYTES as u64 + 1).unwrap();
        assert_eq!(guard.load_state(HOLDER, None).unwrap(), Some(build_state(1)));
    }

    #[test]
    fn sequence_never_repeats() {
        let directory = tempfile::tempdir().unwrap();
        let guard = FileGuard::new(directory.path());
        guard.store_state(HOLDER, None, &build_state(3)).unwrap();
        let error = guard.store_state(HOLDER, None, &build_state(3)).unwrap_err();
        assert!(error.to_string().contains("a copy of this store is in use"), "{error}");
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
