//! The pages of a store, read from its files without SQLite.

use std::{collections::BTreeMap, fs::File, io, path::Path};

use parking_lot::RwLock;

use super::{
    Monitor,
    page::{self, Condition, LOCK_PAGE_NUMBER, PAGE_BYTES, Page, USABLE_BYTES},
    page_table::PageTable,
    read_errors::{FailedReads, read_bytes_at},
    wal::{self, Frame, Salt, Wal},
    witness::WalStatus,
};
use crate::{
    Result,
    store::files::{DATABASE_FILE, WAL_FILE},
};

/// Of the number of pages, in the first page.
const PAGE_COUNT_OFFSET: usize = 28;

/// The pages from which rows can be salvaged.
pub(super) trait PageSource {
    /// The bytes of a page that SQLite uses.
    fn get_usable_bytes(&self) -> usize;

    /// Returns the newest version of a page, whatever its condition.
    fn read_page(&self, page_number: u32) -> io::Result<(Page, Condition)>;

    /// Reports whether all intact pages belong to one commit.
    fn is_current(&self) -> bool;

    /// Calls `visit` with the committed pages, the oldest writes first.
    fn visit_pages(&self, visit: &mut dyn FnMut(&Page, Condition) -> Result<()>) -> Result<()>;

    /// Calls `visit` with the content of each outdated page. The other methods take such a page for destroyed.
    fn visit_outdated_pages(&self, _visit: &mut dyn FnMut(&Page) -> Result<()>) -> Result<()> {
        Ok(())
    }
}

pub(super) struct Image<'a> {
    database: Option<&'a File>,
    page_table: Option<&'a RwLock<PageTable>>,
    failed_reads: FailedReads,
    pub wal: Wal,
    /// The number of frames that are part of the image.
    pub selected_count: usize,
    /// The number of frames that may belong to a confirmed commit.
    pub max_confirmed_count: usize,
    /// A confirmed frame is damaged or missing, or the WAL extends another database. A page may then be outdated.
    pub is_wal_damaged: bool,
    /// Intact pages have contradicted each other, so an unknown one is outdated.
    pub is_inconsistent: bool,
    /// The newest valid selected frame of each page that has one.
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

/// As [`read_bytes_at`]. A missing file reads as zeros.
pub fn read_page_at(file: Option<&File>, offset: u64) -> io::Result<Page> {
    let mut page = [0; PAGE_BYTES];
    file.map_or(Ok(()), |file| read_bytes_at(file, &mut page, offset)).map(|()| page)
}

pub fn get_page_offset(page_number: u32) -> u64 {
    u64::from(page_number.saturating_sub(1)) * PAGE_BYTES as u64
}

impl<'a> Image<'a> {
    /// Returns an image that has none of the WAL's frames yet.
    pub fn open(database: Option<&'a File>, wal_path: &Path, expected_salt: Option<Salt>) -> io::Result<Self> {
        let wal = open_existing(wal_path)?.map(|file| wal::read_wal(file, expected_salt)).transpose()?;
        let (wal, frame_indexes) = (wal.unwrap_or_default(), BTreeMap::new());
        Ok(Self {
            database,
            page_table: None,
            is_inconsistent: false,
            failed_reads: FailedReads::default(),
            wal,
            selected_count: 0,
            max_confirmed_count: 0,
            is_wal_damaged: false,
            frame_indexes,
            page_count: 0,
        })
    }

    /// Returns the image of the last confirmed commit.
    pub fn load(database: Option<&'a File>, wal_path: &Path, monitor: &'a Monitor) -> Result<Self> {
        let record = monitor.get_record().unwrap_or_default();
        let expected_salt = if let Some(WalStatus::Required(end)) = record.wal { Some(end.salt) } else { None };
        let mut image = Self::open(database, wal_path, expected_salt)?;
        image.is_wal_damaged = image.select_confirmed_frames(&record)?;
        (image.page_table, image.is_inconsistent) = (Some(&monitor.page_table), record.is_inconsistent);
        let frames = &image.wal.frames[..image.selected_count];
        let last_commit = frames.iter().rposition(|frame| frame.is_valid && frame.is_commit());
        let page_count = match (last_commit, image.read_page(1)?) {
            (Some(index), _) => frames[index].page_count,
            (None, (_, Condition::Damaged)) => {
                let file_bytes = database.map(File::metadata).transpose()?.map_or(0, |metadata| metadata.len());
                file_bytes.div_ceil(PAGE_BYTES as u64).max(1) as u32
            }
            (None, (page, _)) => page::read_u32(&page, PAGE_COUNT_OFFSET),
        };
        // A commit whose last frame is damaged may have added pages.
        let later_frames = frames[last_commit.map_or(0, |index| index + 1)..].iter().filter(|frame| frame.is_valid);
        image.page_count = later_frames.map(|frame| frame.page_number).fold(page_count, u32::max);
        Ok(image)
    }

    /// Makes the first `frame_count` frames part of the image.
    pub fn select_frames(&mut self, frame_count: usize) {
        if frame_count < self.selected_count {
            (self.selected_count, self.frame_indexes) = Default::default();
        }
        let valid_indexes = (self.selected_count..frame_count).filter(|index| self.wal.frames[*index].is_valid);
        self.frame_indexes.extend(valid_indexes.map(|index| (self.wal.frames[index].page_number, index)));
        self.selected_count = frame_count;
    }

    /// Ignores the WAL past its confirmed frames.
    pub fn has_failed_read(&self) -> bool {
        !self.failed_reads.is_empty() || self.wal.has_failed_read(self.max_confirmed_count)
    }

    /// Fails if a read that has failed so far may succeed later.
    pub fn confirm_damage(&self) -> io::Result<()> {
        self.failed_reads.confirm_damage(self.database, DATABASE_FILE)?;
        self.wal.failed_reads.confirm_damage(self.wal.file.as_ref(), WAL_FILE)
    }

    pub fn iter_page_numbers(&self) -> impl Iterator<Item = u32> + use<> {
        (1..=self.page_count).filter(|page_number| *page_number != LOCK_PAGE_NUMBER)
    }

    /// Counts the committed frames that fail their check, or 1 if the WAL has other damage.
    pub fn count_damaged_frames(&self) -> usize {
        let invalid_count = self.wal.frames[..self.selected_count].iter().filter(|frame| !frame.is_valid).count();
        if self.is_wal_damaged { invalid_count.max(1) } else { 0 }
    }

    /// Reads the page from the database file. Also returns whether it is outdated.
    fn read_file_page(&self, page_number: u32) -> io::Result<(Page, Condition, bool)> {
        let mut page = [0; PAGE_BYTES];
        self.failed_reads.read_bytes_at(self.database, &mut page, get_page_offset(page_number))?;
        let condition = page::check_page(&mut page, page_number);
        let is_outdated = self.page_table.is_some_and(|table| table.read().is_outdated(page_number, &page, condition));
        Ok((page, condition, is_outdated))
    }

    fn iter_file_page_numbers(&self) -> impl Iterator<Item = u32> {
        self.iter_page_numbers().filter(|page_number| !self.frame_indexes.contains_key(page_number))
    }

    fn read_frame(&self, frame: &Frame) -> io::Result<(Page, Condition)> {
        let condition = if frame.is_valid { Condition::Intact } else { Condition::Damaged };
        let mut page = [0; PAGE_BYTES];
        self.wal.failed_reads.read_bytes_at(self.wal.file.as_ref(), &mut page, frame.offset)?;
        Ok((page, condition))
    }
}

impl PageSource for Image<'_> {
    fn is_current(&self) -> bool {
        !self.is_wal_damaged && !self.is_inconsistent
    }

    /// For a damaged frame, it visits both the frame and the page's previous version.
    fn visit_pages(&self, visit: &mut dyn FnMut(&Page, Condition) -> Result<()>) -> Result<()> {
        for page_number in self.iter_file_page_numbers() {
            let (page, condition) = self.read_page(page_number)?;
            visit(&page, condition)?;
        }
        for (index, frame) in self.wal.frames[..self.selected_count].iter().enumerate() {
            let is_replaced = self.frame_indexes.get(&frame.page_number).is_some_and(|newest| *newest > index);
            if !is_replaced && (frame.page_number <= self.page_count || !frame.is_valid) {
                let (page, condition) = self.read_frame(frame)?;
                visit(&page, condition)?;
            }
        }
        Ok(())
    }

    fn visit_outdated_pages(&self, visit: &mut dyn FnMut(&Page) -> Result<()>) -> Result<()> {
        self.iter_file_page_numbers().try_for_each(|page_number| match self.read_file_page(page_number)? {
            (page, _, true) => visit(&page),
            _ => Ok(()),
        })
    }

    fn get_usable_bytes(&self) -> usize {
        USABLE_BYTES
    }

    fn read_page(&self, page_number: u32) -> io::Result<(Page, Condition)> {
        if let Some(&index) = self.frame_indexes.get(&page_number) {
            return self.read_frame(&self.wal.frames[index]);
        }
        let (page, condition, is_outdated) = self.read_file_page(page_number)?;
        Ok(if is_outdated { ([0; PAGE_BYTES], Condition::Damaged) } else { (page, condition) })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_cannot_be_read_is_damaged() {
        // Address 0 of this process is not mapped, so each read there fails with `EIO`.
        let (file, directory) = (File::open("/proc/self/mem").unwrap(), tempfile::tempdir().unwrap());
        let image = Image::open(Some(&file), &directory.path().join("wal"), None).unwrap();
        assert_eq!(image.read_page(1).unwrap().1, Condition::Damaged);
    }
}
