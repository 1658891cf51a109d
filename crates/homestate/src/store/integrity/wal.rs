//! Reads SQLite's WAL, also past a damaged frame, where SQLite stops.
//!
//! The format is in section 4 of <https://www.sqlite.org/fileformat2.html>. A frame's checksum continues
//! that of the frame before it, which is stored there, so each frame can be checked by itself.

use std::{fs::File, io};

use serde::{Deserialize, Serialize};

use super::{
    page::{PAGE_BYTES, read_u32},
    read_errors::FailedReads,
};

pub(super) const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;

#[derive(Clone, Copy, Debug)]
pub(super) struct Frame {
    pub page_number: u32,
    /// The size of the database if the frame ends a transaction, and otherwise 0.
    pub page_count: u32,
    /// Of the page in the file.
    pub offset: u64,
    /// The page and its number match the checksum.
    pub is_valid: bool,
    /// SQLite's recovery would accept this frame and all before it.
    pub is_recoverable: bool,
}

impl Frame {
    pub fn is_commit(&self) -> bool {
        self.page_count > 0
    }
}

/// Each restart of the WAL takes a new one.
pub(super) type Salt = [u32; 2];

/// The end of a commit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WalEnd {
    pub(super) salt: Salt,
    pub(super) frame_count: usize,
}

#[derive(Default)]
pub(super) struct Wal {
    pub file: Option<File>,
    pub failed_reads: FailedReads,
    pub salt: Option<Salt>,
    /// Those written since the last restart. Older ones have another salt.
    pub frames: Vec<Frame>,
}

impl Wal {
    pub fn truncate_frames(&self, frame_count: usize) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), |file| file.set_len(compute_length(frame_count)))
    }

    /// Reports whether a read that the first `frame_count` frames need has failed.
    pub fn has_failed_read(&self, frame_count: usize) -> bool {
        self.failed_reads.has_offset_below(compute_length(frame_count))
    }
}

/// Returns the size in bytes of a WAL that has `frame_count` frames.
fn compute_length(frame_count: usize) -> u64 {
    if frame_count == 0 { 0 } else { (HEADER_BYTES + frame_count * FRAME_BYTES) as u64 }
}

/// Returns the index of the frame whose header is the `length` bytes at `offset`.
pub(super) fn find_header(offset: u64, length: usize) -> Option<usize> {
    let start = (offset as usize).checked_sub(HEADER_BYTES)?;
    (length == FRAME_HEADER_BYTES && start.is_multiple_of(FRAME_BYTES)).then_some(start / FRAME_BYTES)
}

/// Returns the end of a commit if `header`, of the frame at `index`, is that of its last frame.
pub(super) fn parse_commit_header(index: usize, header: &[u8]) -> Option<WalEnd> {
    (read_u32(header, 4) > 0).then(|| WalEnd { salt: read_pair(header, 8), frame_count: index + 1 })
}

/// Returns the index of the frame whose page is the end of the `length` bytes at `offset`.
pub(super) fn find_page(offset: u64, length: usize) -> Option<usize> {
    let end = (offset as usize + length).checked_sub(HEADER_BYTES)?;
    (length >= PAGE_BYTES && end.is_multiple_of(FRAME_BYTES)).then(|| end / FRAME_BYTES - 1)
}

/// SQLite writes checksums in the byte order of the machine that starts the WAL.
fn extend_checksum([mut first, mut second]: [u32; 2], bytes: &[u8]) -> [u32; 2] {
    for words in bytes.as_chunks::<4>().0.as_chunks::<2>().0 {
        first = first.wrapping_add(u32::from_ne_bytes(words[0])).wrapping_add(second);
        second = second.wrapping_add(u32::from_ne_bytes(words[1])).wrapping_add(first);
    }
    [first, second]
}

fn read_pair(bytes: &[u8], offset: usize) -> [u32; 2] {
    [read_u32(bytes, offset), read_u32(bytes, offset + 4)]
}

/// `expected_salt` replaces that of a damaged header.
pub(super) fn read_wal(file: File, expected_salt: Option<Salt>) -> io::Result<Wal> {
    let frame_count = (file.metadata()?.len() as usize).saturating_sub(HEADER_BYTES) / FRAME_BYTES;
    let (mut header, mut bytes, mut frames) = ([0; HEADER_BYTES], [0; FRAME_BYTES], Vec::new());
    if frame_count == 0 {
        return Ok(Wal::default());
    }
    let failed_reads = FailedReads::default();
    failed_reads.read_bytes_at(Some(&file), &mut header, 0)?;
    // A frame continues the previous checksum as stored or, if that is what was damaged, as computed.
    let mut previous = [read_pair(&header, 24), extend_checksum([0, 0], &header[..24])];
    let mut is_recoverable = previous[0] == previous[1];
    let (mut salt, mut current_count) = (is_recoverable.then(|| read_pair(&header, 16)).or(expected_salt), 0);
    for index in 0..frame_count {
        let offset = (HEADER_BYTES + index * FRAME_BYTES) as u64;
        failed_reads.read_bytes_at(Some(&file), &mut bytes, offset)?;
        let compute = |start| extend_checksum(extend_checksum(start, &bytes[..8]), &bytes[FRAME_HEADER_BYTES..]);
        let (stored, computed) = (read_pair(&bytes, 16), compute(previous[0]));
        // Zeros after zeros match their checksum, but no page has the number 0.
        let is_chained = stored == computed && read_u32(&bytes, 0) > 0;
        let is_valid = is_chained || (previous[0] != previous[1] && stored == compute(previous[1]));
        let has_salt = *salt.get_or_insert(read_pair(&bytes, 8)) == read_pair(&bytes, 8);
        if has_salt || (is_valid && current_count == index) {
            current_count = index + 1;
        }
        is_recoverable &= is_chained && has_salt;
        previous = [stored, computed];
        let ([page_number, page_count], offset) = (read_pair(&bytes, 0), offset + FRAME_HEADER_BYTES as u64);
        frames.push(Frame { page_number, page_count, offset, is_valid, is_recoverable });
    }
    frames.truncate(current_count);
    Ok(Wal { file: Some(file), failed_reads, salt, frames })
}
