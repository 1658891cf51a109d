//! The format of a guard file.
//!
//! It has two slots that are overwritten in turn, so that an update is one disk sync and a torn write
//! leaves the previous state. Each slot is stored twice, so that one damaged block loses nothing.
//! Release 0.1.0 wrote only the first copies. The space between the copies is a hole.
//! Two copies of the download count follow, which 0.3.0 added.

use std::io;

use homestate_core::escrow::GuardState;
use serde::{Deserialize, Serialize};

use super::{identity::FileIdentity, segments::SegmentHash};
use crate::platform::{FileExt, is_block_error};

const FORMAT_VERSION: u8 = 3;
/// Of a slot that is followed by its segments. An earlier release would ignore those.
const SEGMENTED_FORMAT_VERSION: u8 = 4;
const MAX_SLOT_BYTES: usize = 256 << 10;
const STRIDE: u64 = MAX_SLOT_BYTES as u64;
/// By slot, the offsets of its copies.
pub(super) const COPY_OFFSETS: [[u64; 2]; 2] = [[0, 2 * STRIDE], [STRIDE, 3 * STRIDE]];
/// The length and the CRC-32 of the rest: a format version byte and a [`Slot`].
const HEADER_BYTES: usize = 8;
pub(super) const DOWNLOAD_COUNT_OFFSETS: [u64; 2] = [4 * STRIDE, 4 * STRIDE + 4096];
/// The count and its CRC-32.
const DOWNLOAD_COUNT_BYTES: usize = 12;

#[derive(Serialize, Deserialize)]
pub(super) struct Slot {
    pub generation: u64,
    /// The canonical path of the store that owns the guard.
    pub directory: Option<Vec<u8>>,
    pub state: GuardState,
    /// The file to which the slot was written. Format version 1 has none.
    pub identity: Option<FileIdentity>,
    /// They have the entries that precede those of `state`.
    #[serde(skip)]
    pub segments: Vec<SegmentHash>,
}

pub(super) struct Contents {
    /// The newest slot that is intact.
    pub slot: Option<Slot>,
    /// A slot has no intact copy, and may have been the newer one.
    pub is_damaged: bool,
}

/// An unreadable copy counts as damaged. It fails if no slot is intact then, because the whole disk may have failed.
pub(super) fn read_contents(file: &impl FileExt) -> io::Result<Contents> {
    match read_slots(file)? {
        // A second pass tells a disk that has just failed from two bad blocks.
        (Contents { is_damaged: true, .. }, Some(_)) => match read_slots(file)? {
            (Contents { slot: None, .. }, Some(error)) => Err(error),
            (contents, _) => Ok(contents),
        },
        (contents, _) => Ok(contents),
    }
}

/// Also returns the error of a copy that is unreadable.
fn read_slots(file: &impl FileExt) -> io::Result<(Contents, Option<io::Error>)> {
    let (mut newest, mut intact_slot_count, mut read_error) = (None::<Slot>, 0, None);
    for offsets in COPY_OFFSETS {
        let mut copies = Vec::new();
        for offset in offsets {
            match read_copy(file, offset) {
                Err(error) if is_block_error(&error) => read_error = Some(error),
                result => copies.extend(result?),
            }
        }
        intact_slot_count += usize::from(!copies.is_empty());
        newest = copies.into_iter().chain(newest).max_by_key(|slot| slot.generation);
    }
    // Release 0.1.0 left the second slot zeroed until the first update. This release starts at generation 1.
    let is_unused = newest.as_ref().is_some_and(|slot| slot.generation == 0)
        && matches!(read_bytes(file, HEADER_BYTES, STRIDE), Ok(Some(header)) if header == [0; HEADER_BYTES]);
    Ok((Contents { slot: newest, is_damaged: intact_slot_count < 2 && !is_unused }, read_error))
}

/// One copy may fail, because a write of part of a block first reads it.
fn write_copies(file: &impl FileExt, bytes: &[u8], offsets: [u64; 2]) -> io::Result<()> {
    match offsets.map(|offset| file.write_all_at(bytes, offset)) {
        [Err(error), Ok(())] | [Ok(()), Err(error)] if is_block_error(&error) => Ok(()),
        [first, second] => first.and(second),
    }
}

/// Returns `None` past the end of the file.
fn read_bytes(file: &impl FileExt, length: usize, offset: u64) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length];
    match file.read_exact_at(&mut bytes, offset) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        result => result.map(|()| Some(bytes)),
    }
}

/// Returns `None` for a copy that is empty, torn or damaged.
fn read_copy(file: &impl FileExt, offset: u64) -> io::Result<Option<Slot>> {
    let Some(header) = read_bytes(file, HEADER_BYTES, offset)? else { return Ok(None) };
    let [length, checksum] = [0, 4].map(|start| u32::from_le_bytes(std::array::from_fn(|index| header[start + index])));
    let body = read_bytes(file, (length as usize).min(MAX_SLOT_BYTES), offset + HEADER_BYTES as u64)?;
    match body.filter(|body| crc32fast::hash(body) == checksum).as_deref() {
        None | Some([]) => Ok(None),
        Some([FORMAT_VERSION, document @ ..]) => postcard::from_bytes(document).map(Some).map_err(io::Error::other),
        Some([SEGMENTED_FORMAT_VERSION, document @ ..]) => {
            let (slot, segments) = postcard::from_bytes(document).map_err(io::Error::other)?;
            Ok(Some(Slot { segments, ..slot }))
        }
        Some([1, document @ ..]) => {
            let (generation, directory, state) = postcard::from_bytes(document).map_err(io::Error::other)?;
            Ok(Some(Slot { generation, directory, state, identity: None, segments: Vec::new() }))
        }
        Some([version, ..]) => Err(io::Error::other(format!(
            "it has format version {version}; this release reads versions 1, {FORMAT_VERSION} and {SEGMENTED_FORMAT_VERSION}"
        ))),
    }
}

/// Writes both copies of the slot that `slot.generation` selects. The caller syncs the file.
pub(super) fn write_slot(file: &impl FileExt, slot: &Slot) -> io::Result<()> {
    let body = match slot.segments.is_empty() {
        true => postcard::to_extend(slot, vec![FORMAT_VERSION]),
        false => postcard::to_extend(&(slot, &slot.segments), vec![SEGMENTED_FORMAT_VERSION]),
    };
    let body = body.map_err(io::Error::other)?;
    if HEADER_BYTES + body.len() > MAX_SLOT_BYTES {
        return Err(io::Error::other(format!("the state is {} bytes; a slot has {MAX_SLOT_BYTES}", body.len())));
    }
    let bytes = [&(body.len() as u32).to_le_bytes()[..], &crc32fast::hash(&body).to_le_bytes(), &body].concat();
    write_copies(file, &bytes, COPY_OFFSETS[(slot.generation % 2) as usize])
}

fn encode_download_count(count: u64) -> Vec<u8> {
    [&count.to_le_bytes()[..], &crc32fast::hash(&count.to_le_bytes()).to_le_bytes()].concat()
}

pub(super) fn has_download_count(file: &impl FileExt) -> io::Result<bool> {
    Ok(read_bytes(file, DOWNLOAD_COUNT_BYTES, DOWNLOAD_COUNT_OFFSETS[0])?.is_some())
}

/// Returns 0 if no count was written. Fails with [`io::ErrorKind::InvalidData`] if no copy is readable and intact.
pub(super) fn read_download_count(file: &impl FileExt) -> io::Result<u64> {
    let (mut newest, mut is_written) = (None, false);
    for offset in DOWNLOAD_COUNT_OFFSETS {
        let result = read_bytes(file, DOWNLOAD_COUNT_BYTES, offset);
        is_written |= result.is_err();
        let Ok(Some(bytes)) = result else { continue };
        let count = u64::from_le_bytes(std::array::from_fn(|index| bytes[index]));
        newest = newest.max((bytes == encode_download_count(count)).then_some(count));
        is_written |= bytes != [0; DOWNLOAD_COUNT_BYTES];
    }
    let build_error = || io::Error::new(io::ErrorKind::InvalidData, "the download count is damaged");
    newest.or((!is_written).then_some(0)).ok_or_else(build_error)
}

/// The caller syncs the file.
pub(super) fn write_download_count(file: &impl FileExt, count: u64) -> io::Result<()> {
    write_copies(file, &encode_download_count(count), DOWNLOAD_COUNT_OFFSETS)
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;

    /// Each read or write that starts in a block at one of the offsets fails.
    struct BadBlocks<'a>(&'a File, &'a [u64]);

    impl BadBlocks<'_> {
        fn check_offset(&self, offset: u64) -> io::Result<()> {
            if self.1.contains(&(offset / 4096 * 4096)) { Err(crate::platform::build_block_error()) } else { Ok(()) }
        }
    }

    impl FileExt for BadBlocks<'_> {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            self.check_offset(offset).and_then(|()| self.0.read_at(bytes, offset))
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            self.check_offset(offset).and_then(|()| self.0.write_at(bytes, offset))
        }
    }

    fn write_generations(file: &impl FileExt, generations: [u64; 2]) -> io::Result<()> {
        generations.into_iter().try_for_each(|generation| {
            let (directory, state, identity, segments) = Default::default();
            write_slot(file, &Slot { generation, directory, state, identity, segments })?;
            write_download_count(file, generation)
        })
    }

    fn read_generation(file: &impl FileExt) -> io::Result<(u64, bool)> {
        read_contents(file).map(|contents| (contents.slot.unwrap().generation, contents.is_damaged))
    }

    #[test]
    fn one_unreadable_block_loses_nothing_and_an_unreadable_slot_is_damage() {
        for offset in COPY_OFFSETS.into_iter().flatten().chain(DOWNLOAD_COUNT_OFFSETS) {
            let file = tempfile::tempfile().unwrap();
            write_generations(&file, [1, 2]).unwrap();
            let offsets = [offset];
            let faulty = BadBlocks(&file, &offsets);
            assert_eq!(read_generation(&faulty).unwrap(), (2, false));
            write_generations(&faulty, [3, 4]).unwrap();
            assert_eq!((read_generation(&faulty).unwrap(), read_download_count(&faulty).unwrap()), ((4, false), 4));
        }
        let file = tempfile::tempfile().unwrap();
        write_generations(&file, [1, 2]).unwrap();
        assert_eq!(read_generation(&BadBlocks(&file, &COPY_OFFSETS[0])).unwrap(), (1, true));
        assert!(write_generations(&BadBlocks(&file, &COPY_OFFSETS[1]), [3, 4]).is_err());
        let error = read_generation(&BadBlocks(&file, COPY_OFFSETS.as_flattened())).unwrap_err();
        assert_ne!(error.kind(), io::ErrorKind::InvalidData, "a disk that fails as a whole may return");
    }
}
