//! The pages of a store, read from its files without SQLite.

use std::{collections::BTreeMap, fs::File, io, os::unix::fs::FileExt, path::Path};

use super::{
    page::{self, Condition, LOCK_PAGE_NUMBER, PAGE_BYTES, Page, USABLE_BYTES},
    wal::{self, Frame},
};

/// Of the number of pages, in the first page.
const PAGE_COUNT_OFFSET: usize = 28;

/// The pages from which rows can be salvaged.
pub(super) trait PageSource {
    /// The bytes of a page that SQLite uses.
    fn get_usable_bytes(&self) -> usize;

    /// Returns the newest version of a page, whatever its condition.
    fn read_page(&self, page_number: u32) -> io::Result<(Page, Condition)>;
}

pub(super) struct Image<'a> {
    database: Option<&'a File>,
    wal: Option<File>,
    frames: Vec<Frame>,
    /// The frames through the last commit.
    committed_count: usize,
    /// The newest valid committed frame of each page that has one.
    frame_indexes: BTreeMap<u32, usize>,
    pub page_count: u32,
}

/// Returns `None` for a missing file.
pub fn open_existing(path: &Path) -> io::Result<Option<File>> {
    match File::options().read(true).write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Bytes past the end of the file read as zeros.
pub fn read_page_at(file: Option<&File>, offset: u64) -> io::Result<Page> {
    let mut page = [0; PAGE_BYTES];
    match file.map_or(Ok(()), |file| file.read_exact_at(&mut page, offset)) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error),
        _ => Ok(page),
    }
}

pub fn get_page_offset(page_number: u32) -> u64 {
    u64::from(page_number.saturating_sub(1)) * PAGE_BYTES as u64
}

impl<'a> Image<'a> {
    pub fn load(database: Option<&'a File>, wal_path: &Path) -> io::Result<Self> {
        let wal = open_existing(wal_path)?;
        let frames = wal.as_ref().map(wal::read_frames).transpose()?.unwrap_or_default();
        let last_commit = frames.iter().rposition(|frame| frame.is_valid && frame.page_count > 0);
        let committed_count = last_commit.map_or(0, |index| index + 1);
        let valid_frames = frames[..committed_count].iter().enumerate().filter(|(_, frame)| frame.is_valid);
        let frame_indexes = valid_frames.map(|(index, frame)| (frame.page_number, index)).collect();
        let mut image = Self { database, wal, frames, committed_count, frame_indexes, page_count: 0 };
        image.page_count = match (last_commit, image.read_page(1)?) {
            (Some(index), _) => image.frames[index].page_count,
            (None, (_, Condition::Damaged)) => {
                let file_bytes = database.map(File::metadata).transpose()?.map_or(0, |metadata| metadata.len());
                file_bytes.div_ceil(PAGE_BYTES as u64).max(1) as u32
            }
            (None, (page, _)) => page::read_u32(&page, PAGE_COUNT_OFFSET),
        };
        Ok(image)
    }

    pub fn iter_page_numbers(&self) -> impl Iterator<Item = u32> + use<> {
        (1..=self.page_count).filter(|page_number| *page_number != LOCK_PAGE_NUMBER)
    }

    /// Counts the committed frames that fail their check, or 1 if only a salt or the header does.
    pub fn count_damaged_frames(&self) -> usize {
        let invalid_count = self.frames[..self.committed_count].iter().filter(|frame| !frame.is_valid).count();
        if wal::has_unrecoverable_commit(&self.frames) { invalid_count.max(1) } else { 0 }
    }

    /// Calls `visit` with the committed pages, the oldest writes first. For a damaged frame, that is
    /// both the frame and the page's previous version.
    pub fn visit_pages<E: From<io::Error>>(
        &self,
        mut visit: impl FnMut(&Page, Condition) -> Result<(), E>,
    ) -> Result<(), E> {
        for page_number in self.iter_page_numbers().filter(|number| !self.frame_indexes.contains_key(number)) {
            let (page, condition) = self.read_page(page_number)?;
            visit(&page, condition)?;
        }
        for (index, frame) in self.frames[..self.committed_count].iter().enumerate() {
            let is_replaced = self.frame_indexes.get(&frame.page_number).is_some_and(|newest| *newest > index);
            if !is_replaced && (frame.page_number <= self.page_count || !frame.is_valid) {
                let (page, condition) = self.read_frame(frame)?;
                visit(&page, condition)?;
            }
        }
        Ok(())
    }

    /// Adds the frames after the last valid commit, and calls `visit` with them. They are those of a
    /// saved transaction only if the witness counts more commits than the other pages do.
    pub fn visit_tail<E: From<io::Error>>(
        &mut self,
        mut visit: impl FnMut(&Self, &Page, Condition) -> Result<(), E>,
    ) -> Result<(), E> {
        let tail = self.frames.iter().enumerate().skip(self.committed_count);
        self.frame_indexes
            .extend(tail.filter(|(_, frame)| frame.is_valid).map(|(index, frame)| (frame.page_number, index)));
        for frame in &self.frames[self.committed_count..] {
            let (page, condition) = self.read_frame(frame)?;
            visit(self, &page, condition)?;
            if frame.page_count > 0 {
                break;
            }
        }
        Ok(())
    }

    fn read_frame(&self, frame: &Frame) -> io::Result<(Page, Condition)> {
        let condition = if frame.is_valid { Condition::Intact } else { Condition::Damaged };
        Ok((read_page_at(self.wal.as_ref(), frame.offset)?, condition))
    }
}

impl PageSource for Image<'_> {
    fn get_usable_bytes(&self) -> usize {
        USABLE_BYTES
    }

    fn read_page(&self, page_number: u32) -> io::Result<(Page, Condition)> {
        if let Some(&index) = self.frame_indexes.get(&page_number) {
            return self.read_frame(&self.frames[index]);
        }
        let mut page = read_page_at(self.database, get_page_offset(page_number))?;
        let condition = page::check_page(&mut page, page_number);
        Ok((page, condition))
    }
}
