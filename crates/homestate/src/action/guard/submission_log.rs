//! The log of submissions that follows the download count in a guard file.
//!
//! Each entry has a marker, its length and its CRC-32, so that a torn or damaged one hides no other.

use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom},
};

use super::slots::DOWNLOAD_COUNT_OFFSETS;
use crate::platform::{FileExt, FreeSpace};

const START_OFFSET: u64 = DOWNLOAD_COUNT_OFFSETS[1] + 4096;
/// The last byte is the format version.
const MARKER: [u8; 4] = *b"\xffSL\x01";
/// An append to a longer log first drops its older half.
const MAX_LOG_BYTES: usize = 8 << 20;
/// The slots of the guards on a volume need this room more than their logs do.
const MIN_FREE_BYTES: u64 = 32 << 20;

pub(super) fn extend_log(log: &mut Vec<u8>, entry: &[u8]) {
    if log.len() > MAX_LOG_BYTES {
        log.drain(..log.len() - MAX_LOG_BYTES / 2);
    }
    log.extend([MARKER, (entry.len() as u32).to_le_bytes(), crc32fast::hash(entry).to_le_bytes()].as_flattened());
    log.extend(entry);
}

pub(super) fn decode_entries(mut log: &[u8]) -> Vec<Vec<u8>> {
    let mut entries = Vec::new();
    while !log.is_empty() {
        let decoded = split_entry(log);
        entries.extend(decoded.map(|(entry, _)| entry.to_vec()));
        log = decoded.map_or(&log[1..], |(_, rest)| rest);
    }
    entries
}

/// Returns the intact entry at the start of `log`, and what follows it.
fn split_entry(log: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = log.strip_prefix(&MARKER)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        .filter(|(entry, _)| !entry.is_empty() && crc32fast::hash(entry).to_le_bytes() == *checksum)
}

pub(super) fn read_log(mut file: &File) -> io::Result<Vec<u8>> {
    let mut log = Vec::new();
    file.seek(SeekFrom::Start(START_OFFSET))?;
    file.read_to_end(&mut log).map(|_| log)
}

pub(super) fn filter_log(log: &[u8], is_kept: &dyn Fn(&[u8]) -> bool) -> Vec<u8> {
    let mut filtered = Vec::new();
    decode_entries(log).iter().filter(|entry| is_kept(entry)).for_each(|entry| extend_log(&mut filtered, entry));
    filtered
}

pub(super) fn retain_entries(file: &File, is_kept: &dyn Fn(&[u8]) -> bool) -> io::Result<()> {
    let log = read_log(file)?;
    let filtered = filter_log(&log, is_kept);
    if filtered == log {
        return Ok(());
    }
    file.write_all_at(&filtered, START_OFFSET)?;
    file.set_len(START_OFFSET + filtered.len() as u64)?;
    file.sync_all()
}

/// Fails unless the volume of `directory` has space for an entry.
pub(super) fn check_free_space(directory: &std::path::Path) -> io::Result<()> {
    let has_space = FreeSpace::read_for_directory(directory)?.byte_count >= MIN_FREE_BYTES;
    if has_space { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
}

/// The next write of a slot syncs the file.
pub(super) fn append_entry(file: &File, entry: &[u8]) -> io::Result<()> {
    let (mut offset, mut log) = (file.metadata()?.len().max(START_OFFSET), Vec::new());
    if offset - START_OFFSET > MAX_LOG_BYTES as u64 {
        (offset, log) = (START_OFFSET, read_log(file)?);
    }
    extend_log(&mut log, entry);
    file.write_all_at(&log, offset)?;
    file.set_len(offset + log.len() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_is_bounded_and_a_damaged_entry_hides_no_other() {
        let file = tempfile::tempfile().unwrap();
        let read_first_bytes =
            || Vec::from_iter(decode_entries(&read_log(&file).unwrap()).iter().map(|entry| entry[0]));
        (0..10).for_each(|index| append_entry(&file, &vec![index; 1 << 20]).unwrap());
        assert_eq!(read_first_bytes(), [5, 6, 7, 8, 9]);
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        append_entry(&file, &[10]).unwrap();
        assert_eq!(read_first_bytes(), [5, 6, 7, 8, 10]);
    }
}
