//! The hash that each page of the database file had at its last write.
//!
//! A page whose write the disk has lost still passes its own check. Its entry here shows that it is outdated. The table
//! is stored at each checkpoint, with the commit count of the database file. A page without an entry is not compared.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

use super::page::{self, Condition, PAGE_BYTES, Page, USABLE_BYTES};
use crate::platform::{FileExt, build_private_options};

const TABLE_FILE: &str = "store.pages";
/// A checksum of the rest of the file, and the commit count.
const HEADER_BYTES: usize = 16;
const ENTRY_BYTES: usize = 4;
const UNKNOWN_ENTRY: Entry = [0; ENTRY_BYTES];

type Entry = [u8; ENTRY_BYTES];

pub(super) struct PageTable {
    path: PathBuf,
    /// The content of the file.
    bytes: Vec<u8>,
    /// The indexes of the blocks of `bytes` that the file lacks. `None` if it must be written whole.
    changed_blocks: Option<BTreeSet<usize>>,
}

fn get_entry_offset(page_number: u32) -> usize {
    HEADER_BYTES + page_number.saturating_sub(1) as usize * ENTRY_BYTES
}

/// Returns the half of the checksum of the sealed `page` that depends on its number.
fn read_entry(page: &Page) -> Entry {
    *page.last_chunk().expect("a page is longer than its checksum")
}

impl PageTable {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(TABLE_FILE), bytes: vec![0; HEADER_BYTES], changed_blocks: None }
    }

    /// Reads the file. Returns its commit count, or `None` if it is missing or damaged.
    pub fn load_file(&mut self) -> Option<u64> {
        let bytes = fs::read(&self.path).ok()?;
        let (checksum, content) = bytes.split_first_chunk()?;
        let commit_count = content.first_chunk().filter(|_| xxh3_64(content).to_le_bytes() == *checksum)?;
        let commit_count = u64::from_le_bytes(*commit_count);
        (self.bytes, self.changed_blocks) = (bytes, Some(BTreeSet::new()));
        Some(commit_count)
    }

    /// Forgets every entry, and keeps the file.
    pub fn clear_entries(&mut self) {
        (self.bytes, self.changed_blocks) = (vec![0; HEADER_BYTES], None);
    }

    pub fn remove_file(&mut self) -> io::Result<()> {
        self.changed_blocks = None;
        match fs::remove_file(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// `page` is sealed, or `None` if the content of the page is unknown.
    pub fn record_page(&mut self, page_number: u32, page: Option<&Page>) {
        let (offset, initial_length) = (get_entry_offset(page_number), self.bytes.len());
        self.bytes.resize(initial_length.max(offset + ENTRY_BYTES), 0);
        self.bytes[offset..][..ENTRY_BYTES].copy_from_slice(&page.map_or(UNKNOWN_ENTRY, read_entry));
        if let Some(blocks) = &mut self.changed_blocks {
            blocks.extend(offset.min(initial_length) / PAGE_BYTES..=offset / PAGE_BYTES);
        }
    }

    /// Reports whether `page`, whose own check gave `condition`, has an earlier content of the page `page_number`.
    pub fn is_outdated(&self, page_number: u32, page: &Page, condition: Condition) -> bool {
        let expected = self.bytes.get(get_entry_offset(page_number)..).and_then(<[u8]>::first_chunk);
        expected.filter(|expected| **expected != UNKNOWN_ENTRY).is_some_and(|expected| match condition {
            Condition::Intact => read_entry(page) != *expected,
            // The flipped bit may be in the checksum.
            Condition::Corrected => {
                !page::compute_checksum(&page[..USABLE_BYTES], page_number).to_le_bytes().ends_with(expected)
            }
            Condition::Damaged => false,
        })
    }

    /// Writes the table of a database file that has `commit_count` commits. The caller syncs the returned file.
    pub fn write_file(&mut self, commit_count: u64) -> io::Result<File> {
        self.bytes[8..HEADER_BYTES].copy_from_slice(&commit_count.to_le_bytes());
        let checksum = xxh3_64(&self.bytes[8..]);
        self.bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        let file = build_private_options().open(&self.path)?;
        let stored_length = file.metadata()?.len();
        let changed_blocks = self.changed_blocks.replace(BTreeSet::new()).filter(|_| stored_length > 0);
        for (index, block) in self.bytes.chunks(PAGE_BYTES).enumerate() {
            if index == 0 || changed_blocks.as_ref().is_none_or(|blocks| blocks.contains(&index)) {
                file.write_all_at(block, (index * PAGE_BYTES) as u64)?;
            }
        }
        if stored_length > self.bytes.len() as u64 {
            file.set_len(self.bytes.len() as u64)?;
        }
        Ok(file)
    }
}
