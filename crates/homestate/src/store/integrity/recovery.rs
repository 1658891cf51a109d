//! Decides which frames of a WAL belong to the store's confirmed commits, and removes the others before SQLite opens it.
//!
//! The frames of a failed or rolled-back transaction pass their checksums too, and stay in the file until later commits
//! overwrite them. A WAL may also be left over from a store that a backup has replaced.

use std::{fs::File, path::Path};

use super::{
    Monitor, cells,
    image::{Image, PageSource, get_page_offset, open_existing, read_page_at},
    page::{self, LOCK_PAGE_NUMBER, PAGE_BYTES},
    wal::{Frame, WalEnd},
    wal_frames::compute_page_digest,
    witness::{COPY_FILE, CommitRecord, WalStatus},
};
use crate::{
    Error, Result,
    platform::{FileExt, build_block_error},
    store::{
        files::{DATABASE_FILE, WAL_FILE},
        state::State,
    },
};

/// The root of the table `state`, in a new and in a migrated database.
const STATE_PAGE_NUMBERS: [u32; 2] = [3, 4];

impl Image<'_> {
    /// Selects the confirmed frames. Returns whether the WAL is damaged: SQLite would not recover them all, or they
    /// extend another state of the database.
    pub(super) fn select_confirmed_frames(&mut self, record: &CommitRecord) -> Result<bool> {
        let (expected_count, file_count) = (record.witness.commit_count, self.read_commit_count(0)?);
        let recoverable_end = find_recoverable_end(&self.wal.frames);
        let status = record.wal.filter(|_| file_count <= Some(expected_count));
        self.max_confirmed_count = match status {
            Some(WalStatus::Obsolete) => 0,
            Some(WalStatus::Required(end)) => end.frame_count,
            // Only the salt of the next frame shows that the current ones end here.
            None => self.wal.frames.len() + 1,
        };
        let (mut end, mut is_damaged) = match status {
            Some(WalStatus::Obsolete) => (0, false),
            Some(WalStatus::Required(WalEnd { salt, .. })) if self.wal.salt != Some(salt) => (0, true),
            Some(WalStatus::Required(WalEnd { frame_count, .. })) => {
                (frame_count.min(self.wal.frames.len()), recoverable_end < frame_count)
            }
            None => self.estimate_confirmed_end(expected_count).map(|end| (end, end > recoverable_end))?,
        };
        if let Some(file_count) = file_count
            && !is_damaged
            && !self.may_extend(end, file_count)?
        {
            if file_count >= expected_count {
                (end, is_damaged) = (0, false);
            } else {
                is_damaged = true;
            }
        }
        if record.replaced_salt.is_some() && record.replaced_salt == self.wal.salt && file_count >= Some(expected_count)
        {
            (end, is_damaged) = (0, false);
        }
        self.select_frames(end);
        Ok(is_damaged)
    }

    /// Loads the stored page table if it is that of the database file, and otherwise removes it. It may deselect the frames.
    fn load_page_table(&mut self, monitor: &Monitor) -> Result<()> {
        let frame_count = self.selected_count;
        // An earlier release changes the database without the table.
        let has_wal_status = monitor.get_record().is_some_and(|record| record.wal.is_some());
        let stored_count = monitor.page_table.write().load_file().filter(|_| has_wal_status);
        // This also compares the page of the state with its entry.
        if stored_count.is_none() || self.read_commit_count(0)? != stored_count {
            return Ok(monitor.clear_page_table()?);
        }
        // An interrupted checkpoint may have written these pages.
        let mut table = monitor.page_table.write();
        self.wal.frames[..frame_count].iter().for_each(|frame| table.record_page(frame.page_number, None));
        Ok(())
    }

    /// Reports whether the first `end` frames can follow a database file that has `file_count` commits.
    fn may_extend(&mut self, end: usize, file_count: u64) -> Result<bool> {
        let added_count = self.wal.frames[..end].iter().filter(|frame| frame.is_commit()).count() as u64;
        Ok(self.read_commit_count(end)?.is_none_or(|count| (file_count..=file_count + added_count).contains(&count)))
    }

    /// Returns the number of confirmed frames of a store that has confirmed at least `min_count` commits.
    ///
    /// A failed or torn commit counts at most one more than the last confirmed one, so a higher count shows damage.
    fn estimate_confirmed_end(&mut self, min_count: u64) -> Result<usize> {
        let recoverable_end = find_recoverable_end(&self.wal.frames);
        let (mut end, mut count) = (recoverable_end, self.read_commit_count(recoverable_end)?);
        let unconfirmed_count = count.map_or(min_count, |count| count.max(min_count)) + 1;
        for index in recoverable_end..self.wal.frames.len() {
            if self.wal.frames[index].is_commit()
                && let later_count = self.read_commit_count(index + 1)?
                && later_count > count
                && later_count != Some(unconfirmed_count)
            {
                (end, count) = (index + 1, later_count);
            }
        }
        let lacks_commit = count.is_some_and(|count| count < min_count);
        Ok(if lacks_commit { end + count_damaged_commit_frames(&self.wal.frames[end..]) } else { end })
    }

    /// Selects the first `end` frames, and returns the commit count of the state that they leave, if that is intact.
    fn read_commit_count(&mut self, end: usize) -> Result<Option<u64>> {
        self.select_frames(end);
        let mut count = None;
        for page_number in STATE_PAGE_NUMBERS {
            let (page, condition) = self.read_page(page_number)?;
            cells::visit_rows(self, &page, condition, |row| {
                count = count.max(State::from_columns(row.columns).map(|state| state.commit_count));
                Ok(())
            })?;
        }
        Ok(count)
    }
}

/// Returns the number of frames that SQLite's recovery accepts.
fn find_recoverable_end(frames: &[Frame]) -> usize {
    frames.iter().rposition(|frame| frame.is_recoverable && frame.is_commit()).map_or(0, |index| index + 1)
}

/// Counts the frames of the damaged commit with which `frames` start. A second invalid frame may begin a failed commit.
fn count_damaged_commit_frames(frames: &[Frame]) -> usize {
    let commit_end = frames.iter().position(Frame::is_commit).map_or(frames.len(), |index| index + 1);
    (0..commit_end).filter(|index| !frames[*index].is_valid).nth(1).unwrap_or(commit_end)
}

/// Makes SQLite recover exactly the confirmed commits of the closed store in `directory`, or fails with
/// [`Error::Damaged`] and changes nothing. Returns their end, if the WAL has any.
pub fn prepare_wal(directory: &Path, monitor: &Monitor) -> Result<Option<WalEnd>> {
    let database = open_existing(&directory.join(DATABASE_FILE))?;
    monitor.page_table.write().clear_entries();
    let mut image = Image::load(database.as_ref(), &directory.join(WAL_FILE), monitor)?;
    if image.has_failed_read() {
        return Err(Error::Io(build_block_error()));
    }
    if image.is_wal_damaged {
        return Err(Error::from_corruption(format!("{WAL_FILE} is damaged, missing or not that of {DATABASE_FILE}")));
    }
    let frame_count = image.selected_count;
    image.load_page_table(monitor)?;
    // SQLite's recovery reads past the last commit, and fails at a frame that cannot be read.
    if find_recoverable_end(&image.wal.frames) > frame_count || !image.wal.failed_reads.is_empty() {
        image.wal.truncate_frames(frame_count)?;
    }
    Ok(image.wal.salt.filter(|_| frame_count > 0).map(|salt| WalEnd { salt, frame_count }))
}

/// Empties the WAL beside a database of format version 1 if a later version wrote it. Only that has a state with a checksum.
pub fn discard_migrated_wal(directory: &Path) -> Result<()> {
    let mut image = Image::open(None, &directory.join(WAL_FILE), None)?;
    if image.read_commit_count(find_recoverable_end(&image.wal.frames))?.is_some() {
        image.wal.truncate_frames(0)?;
    }
    Ok(())
}

/// Adds their checksums to the pages that another SQLite client has [copied from the WAL](super::wal_frames), if the
/// database file has them all and no other page fails its check.
pub fn seal_checkpointed_pages(directory: &Path, monitor: &Monitor) -> Result<()> {
    let record = monitor.get_record().unwrap_or_default();
    let has_wal = directory.join(WAL_FILE).metadata().is_ok_and(|metadata| metadata.len() > 0);
    if has_wal || !matches!(record.wal, Some(WalStatus::Required(_))) {
        return Ok(());
    }
    let Some(database) = open_existing(&directory.join(DATABASE_FILE))? else { return Ok(()) };
    let (page_count, mut page_numbers, mut digest) = (database.metadata()?.len() / PAGE_BYTES as u64, Vec::new(), 0);
    for page_number in (1..=page_count as u32).filter(|page_number| *page_number != LOCK_PAGE_NUMBER) {
        let page_digest =
            compute_page_digest(&read_page_at(Some(&database), get_page_offset(page_number))?, page_number);
        page_numbers.extend((page_digest != 0).then_some(page_number));
        digest ^= page_digest;
    }
    if digest != record.wal_digest && !(page_numbers.is_empty() && has_pages_of_wal(&database, directory, &record)?) {
        return Ok(());
    }
    for page_number in page_numbers {
        let mut page = read_page_at(Some(&database), get_page_offset(page_number))?;
        page::seal_page(&mut page, page_number);
        database.write_all_at(&page, get_page_offset(page_number))?;
    }
    database.sync_all()?;
    Ok(monitor.confirm_checkpoint()?)
}

fn has_pages_of_wal(database: &File, directory: &Path, record: &CommitRecord) -> Result<bool> {
    let Some(page_hashes) = record.read_page_hashes(&directory.join(COPY_FILE)) else { return Ok(false) };
    for (page_number, expected) in page_hashes {
        if page::compute_content_hash(read_page_at(Some(database), get_page_offset(page_number))?) != expected {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Writes the first page of the database again if an intact WAL has it, as after a checkpoint that a power loss has torn.
/// Returns whether it did. SQLite's recovery covers the other pages, but it reads this one's header before the WAL.
pub fn restore_first_page(directory: &Path, monitor: &Monitor) -> Result<bool> {
    let Some(database) = open_existing(&directory.join(DATABASE_FILE))? else { return Ok(false) };
    let image = Image::load(Some(&database), &directory.join(WAL_FILE), monitor)?;
    let has_frame = image.wal.frames[..image.selected_count].iter().any(|frame| frame.page_number == 1);
    let (mut page, _) = image.read_page(1)?;
    let is_truncated = database.metadata()?.len() < PAGE_BYTES as u64;
    if !has_frame || is_truncated || image.is_wal_damaged || image.has_failed_read() {
        return Ok(false);
    }
    page::seal_page(&mut page, 1);
    database.write_all_at(&page, 0)?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::{fs, io, sync::Arc};

    use super::*;
    use crate::{DeviceId, Options, Principal, Role, Store, action::MemoryGuard};

    /// Opens the files of a killed store, whose database `combine` makes from those before and after a checkpoint.
    /// Returns the length of the value that only the WAL had.
    fn read_after_checkpoint(has_wal: bool, combine: impl Fn(Vec<u8>, Vec<u8>) -> Vec<u8>) -> Result<usize> {
        let (directory, killed_directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        Store::create(directory.path(), principal, &options)?.put("rule", "earlier")?;
        let store = Store::open(&directory, &options)?;
        store.put("rule", vec![7; 20_000])?;
        for entry in directory.path().read_dir()?.map(io::Result::unwrap) {
            fs::copy(entry.path(), killed_directory.path().join(entry.file_name()))?;
        }
        drop(store);
        let [before, after] = [&killed_directory, &directory].map(|directory| directory.path().join(DATABASE_FILE));
        fs::write(&before, combine(fs::read(&before)?, fs::read(after)?))?;
        if !has_wal {
            fs::remove_file(killed_directory.path().join(WAL_FILE))?;
        }
        let store = Store::open(&killed_directory, &options)?;
        let value_bytes = store.get("rule")?.item.iter_values().map(|value| value.len()).sum();
        assert!(store.verify()?.is_intact());
        Ok(value_bytes)
    }

    #[test]
    fn a_torn_first_page_is_taken_from_the_wal() {
        let tear = |before: Vec<u8>, after: Vec<u8>| [&after[..512], &before[512..]].concat();
        assert_eq!(read_after_checkpoint(true, tear).unwrap(), 20_000);
        assert!(matches!(read_after_checkpoint(false, tear), Err(Error::Damaged(_))));
    }

    #[test]
    fn a_checkpoint_of_the_previous_release_is_no_damage_unless_it_lacks_a_page() {
        assert_eq!(read_after_checkpoint(false, |_, after| after).unwrap(), 20_000);
        let omit_last_change = |before: Vec<u8>, mut after: Vec<u8>| {
            let index = before.chunks(PAGE_BYTES).zip(after.chunks(PAGE_BYTES)).rposition(|(old, new)| old != new);
            let range = index.unwrap() * PAGE_BYTES..(index.unwrap() + 1) * PAGE_BYTES;
            after[range.clone()].copy_from_slice(&before[range]);
            after
        };
        assert!(matches!(read_after_checkpoint(false, omit_last_change), Err(Error::Damaged(_))));
    }
}
