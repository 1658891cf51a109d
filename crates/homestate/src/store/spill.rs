//! Entries that are appended once and read in any order, in memory or in a file that has no name.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
};

use bytes::Bytes;

use crate::platform::{FileExt, FreeSpace};

const CHECKSUM_BYTES: usize = size_of::<u32>();
/// A file takes at most one part in this many of the free disk space, so that writes keep their room.
const FREE_SPACE_DIVISOR: u64 = 4;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

enum Backing {
    Memory(Vec<u8>),
    File(BufWriter<File>),
}

/// It holds less than 4 GiB.
pub(super) struct Spill {
    backing: Backing,
    /// The end of each entry, which is its bytes and their CRC-32.
    entry_ends: Vec<u32>,
}

impl Default for Spill {
    fn default() -> Self {
        Self::in_memory(0)
    }
}

/// Returns how many bytes a file in `directory` may take.
pub(super) fn get_file_capacity(directory: &Path) -> usize {
    let free_bytes = FreeSpace::read_for_directory(directory).map_or(0, |space| space.byte_count);
    usize::try_from(free_bytes / FREE_SPACE_DIVISOR).unwrap_or(usize::MAX)
}

impl Spill {
    pub fn in_memory(capacity_bytes: usize) -> Self {
        Self { backing: Backing::Memory(Vec::with_capacity(capacity_bytes)), entry_ends: Vec::new() }
    }

    pub fn in_directory(directory: &Path) -> io::Result<Self> {
        let file = BufWriter::with_capacity(WRITE_BUFFER_BYTES, tempfile::tempfile_in(directory)?);
        Ok(Self { backing: Backing::File(file), entry_ends: Vec::new() })
    }

    fn get_writer(&mut self) -> &mut dyn Write {
        match &mut self.backing {
            Backing::Memory(bytes) => bytes,
            Backing::File(file) => file,
        }
    }

    pub fn append_entry(&mut self, entry: &[u8]) -> io::Result<()> {
        let end = self.entry_ends.last().unwrap_or(&0) + (entry.len() + CHECKSUM_BYTES) as u32;
        self.entry_ends.push(end);
        let writer = self.get_writer();
        writer.write_all(entry).and_then(|()| writer.write_all(&crc32fast::hash(entry).to_le_bytes()))
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.get_writer().flush()
    }

    /// Returns `None` if the entry is missing, unreadable or damaged.
    pub fn read_entry(&self, index: usize) -> Option<Bytes> {
        let end = *self.entry_ends.get(index)? as usize;
        let start = index.checked_sub(1).map_or(0, |previous| self.entry_ends[previous] as usize);
        let mut entry = vec![0; end - start];
        match &self.backing {
            Backing::Memory(bytes) => entry.copy_from_slice(&bytes[start..end]),
            Backing::File(file) => file.get_ref().read_exact_at(&mut entry, start as u64).ok()?,
        }
        let (bytes, checksum) = entry.split_last_chunk()?;
        let (is_intact, length) = (crc32fast::hash(bytes) == u32::from_le_bytes(*checksum), bytes.len());
        is_intact.then(|| Bytes::from(entry).slice(..length))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_are_read_back_unless_they_are_damaged() {
        let directory = tempfile::tempdir().unwrap();
        for mut spill in [Spill::in_memory(0), Spill::in_directory(directory.path()).unwrap()] {
            [&b"aisle"[..], b"", b"window"].iter().for_each(|entry| spill.append_entry(entry).unwrap());
            spill.flush().unwrap();
            match &mut spill.backing {
                Backing::Memory(bytes) => bytes[1] = 0,
                Backing::File(file) => file.get_ref().write_all_at(&[0], 1).unwrap(),
            }
            assert_eq!(
                [2, 1, 0, 3].map(|index| spill.read_entry(index)),
                [Some("window".into()), Some("".into()), None, None]
            );
            // Windows removes the name only when the handle closes, also in a killed process.
            assert_eq!(directory.path().read_dir().unwrap().count(), usize::from(cfg!(windows)));
        }
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
