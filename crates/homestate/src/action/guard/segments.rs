//! The older entries of a guard that has outgrown a slot.
//!
//! They are in immutable files beside the guard file, two copies each, which are named after the hash of their content. A slot
//! lists those hashes. The entries determine where a segment ends, so an append or a removal changes only the segments around it.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::Path,
};

use homestate_core::{contract::Fingerprint, escrow::GuardState};
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_128;

use super::slots::{Contents, Slot};
use crate::platform::{is_block_error, sync_directory};

pub(super) type SegmentHash = [u8; 16];

const NAME_PREFIX: &str = "entries-";
const MIN_SEGMENT_LENGTH: usize = 2048;
/// Fewer entries than this follow the last segment. They fit a slot, together with the hashes of a full guard.
const MAX_SEGMENT_LENGTH: usize = 12_288;
/// One entry in two to the power of this may end a segment.
const BOUNDARY_BITS: u32 = 11;

fn build_names(hash: &SegmentHash) -> [String; 2] {
    [0, 1].map(|copy| format!("{NAME_PREFIX}{:032x}-{copy}", u128::from_be_bytes(*hash)))
}

fn compute_hash(bytes: &[u8]) -> SegmentHash {
    xxh3_128(bytes).to_be_bytes()
}

fn is_boundary([request_hash @ .., _, _, _, _]: [u8; 12]) -> bool {
    // The entries of spends are no hashes.
    u64::from_le_bytes(request_hash).wrapping_mul(0x9e37_79b9_7f4a_7c15).leading_zeros() >= BOUNDARY_BITS
}

/// It does not truncate the file, which the older slot may list.
fn write_copy(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(bytes)?;
    file.set_len(bytes.len() as u64)?;
    file.sync_all()
}

/// Durably moves the older of `entries` to segments in `directory`, unless all fit a slot, and returns their hashes. The `stored`
/// segments exist already.
pub(super) fn store_segments(
    directory: &Path,
    entries: &mut VecDeque<Fingerprint>,
    stored: &[SegmentHash],
) -> io::Result<Vec<SegmentHash>> {
    if entries.len() <= GuardState::MAX_ENTRY_COUNT {
        return Ok(Vec::new());
    }
    let (stored, mut hashes, mut open_segment) = (FxHashSet::from_iter(stored), Vec::new(), Vec::new());
    for entry in entries.iter().map(|entry| entry.to_bytes()) {
        open_segment.push(entry);
        if open_segment.len() >= if is_boundary(entry) { MIN_SEGMENT_LENGTH } else { MAX_SEGMENT_LENGTH } {
            let hash = compute_hash(open_segment.as_flattened());
            if !stored.contains(&hash) {
                let write = |name: &String| write_copy(&directory.join(name), open_segment.as_flattened());
                build_names(&hash).iter().try_for_each(write)?;
            }
            hashes.push(hash);
            open_segment.clear();
        }
    }
    if hashes.iter().any(|hash| !stored.contains(hash)) {
        sync_directory(directory)?;
    }
    entries.drain(..entries.len() - open_segment.len());
    Ok(hashes)
}

/// Deletes the segments in `directory` that are not among `retained`.
pub(super) fn delete_other_segments<'a>(
    directory: &Path,
    retained: impl Iterator<Item = &'a SegmentHash>,
) -> io::Result<()> {
    let retained = FxHashSet::from_iter(retained.flat_map(build_names));
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.starts_with(NAME_PREFIX) && !retained.contains(name)) {
            fs::remove_file(directory.join(name))?;
        }
    }
    Ok(())
}

/// Returns `None` if both copies are missing or damaged. It tries to replace one that is.
fn read_segment(directory: &Path, hash: &SegmentHash) -> io::Result<Option<Vec<u8>>> {
    let (mut intact, mut damaged_paths) = (None, Vec::new());
    for path in build_names(hash).map(|name| directory.join(name)) {
        match fs::read(&path) {
            Ok(bytes) if compute_hash(&bytes) == *hash => intact = Some(bytes),
            Err(error) if error.kind() != ErrorKind::NotFound && !is_block_error(&error) => return Err(error),
            _ => damaged_paths.push(path),
        }
    }
    for (bytes, path) in intact.iter().zip(damaged_paths) {
        write_copy(&path, bytes).unwrap_or_else(|error| tracing::debug!(%error, "cannot replace {}", path.display()));
    }
    Ok(intact)
}

/// Gives the slot of `contents` all its entries. If a segment is lost, so is the whole state: a part would allow a repetition.
pub(super) fn load_segments(directory: &Path, contents: Contents) -> io::Result<Contents> {
    let Some(Slot { segments, .. }) = contents.slot.as_ref().filter(|slot| !slot.segments.is_empty()) else {
        return Ok(contents);
    };
    let mut entries = VecDeque::new();
    for hash in segments {
        let Some(bytes) = read_segment(directory, hash)? else { return Ok(Contents { slot: None, is_damaged: true }) };
        entries.extend(bytes.as_chunks().0.iter().copied().map(Fingerprint::from_bytes));
    }
    let prepend_entries = |mut slot: Slot| {
        entries.append(&mut slot.state.commits);
        slot.state.commits = entries;
        slot
    };
    Ok(Contents { slot: contents.slot.map(prepend_entries), ..contents })
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, path::PathBuf};

    use homestate_core::escrow::{GuardCapacity, HolderId};

    use super::{
        super::{FileGuard, RollbackGuard, directory::build_holder_directory},
        *,
    };

    const HOLDER: HolderId = HolderId(7);

    fn build_state(sequence: u64, indexes: impl Iterator<Item = u32>) -> GuardState {
        let build_entry =
            |index: u32| Fingerprint::from_bytes(*compute_hash(&index.to_le_bytes()).first_chunk().unwrap());
        GuardState { sequence, commits: indexes.map(build_entry).collect(), ..GuardState::default() }
    }

    fn list_segment_paths(directory: &Path) -> BTreeSet<PathBuf> {
        let entries = fs::read_dir(build_holder_directory(directory, HOLDER)).unwrap().map(Result::unwrap);
        entries
            .filter(|entry| entry.file_name().to_string_lossy().starts_with(NAME_PREFIX))
            .map(|entry| entry.path())
            .collect()
    }

    #[test]
    fn guard_grows_and_shrinks_and_rewrites_only_the_segments_that_change() {
        let directory = tempfile::tempdir().unwrap();
        let guard = FileGuard::new(directory.path());
        assert_eq!(guard.get_capacity(), GuardCapacity::GROWING);
        let store_state = |state: GuardState| {
            let previous = if state.sequence > 1 { list_segment_paths(directory.path()) } else { BTreeSet::new() };
            guard.store_state(HOLDER, None, &state).unwrap();
            assert!(guard.load_state(HOLDER, None).unwrap().as_ref() == Some(&state), "sequence {}", state.sequence);
            assert!(guard.inspect_state(HOLDER).unwrap() == Some(state));
            list_segment_paths(directory.path()).difference(&previous).count() / 2
        };
        assert!(store_state(build_state(1, 0..100_000)) > 10);
        assert!(store_state(build_state(2, 0..100_001)) <= 1);
        assert!(store_state(build_state(3, 1000..100_001)) <= 3);
        assert!(store_state(build_state(4, (1000..100_001).filter(|index| *index != 50_000))) <= 3);
        (5..7).for_each(|sequence| _ = store_state(build_state(sequence, 0..500)));
        assert_eq!(list_segment_paths(directory.path()), BTreeSet::new());
    }

    #[test]
    fn one_damaged_copy_of_each_segment_loses_nothing_and_a_lost_segment_is_reported() {
        let directory = tempfile::tempdir().unwrap();
        let (guard, state) = (FileGuard::new(directory.path()), build_state(1, 0..30_000));
        guard.store_state(HOLDER, None, &state).unwrap();
        let paths = Vec::from_iter(list_segment_paths(directory.path()));
        // The second round needs the copies that the first has replaced.
        paths.iter().step_by(2).for_each(|path| fs::write(path, [7; 200_000]).unwrap());
        assert!(guard.load_state(HOLDER, None).unwrap().as_ref() == Some(&state));
        paths[1..].iter().step_by(2).for_each(|path| fs::remove_file(path).unwrap());
        assert!(guard.load_state(HOLDER, None).unwrap().as_ref() == Some(&state));

        paths[..2].iter().for_each(|path| fs::write(path, []).unwrap());
        assert_eq!(guard.load_state(HOLDER, None).unwrap_err().kind(), ErrorKind::InvalidData);
        assert!(guard.inspect_state(HOLDER).unwrap().is_none());
    }
}
