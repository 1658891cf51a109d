//! The WAL's files that hold no segment.
//!
//! A durable write that extends a file also allocates blocks and writes the inode, which doubles its cost. `fallocate`
//! does not avoid that: the first write to its blocks still changes the file's metadata. So freed files are kept for
//! reuse, and a quiet node fills spare files with zeros for its next burst.

use std::{
    collections::VecDeque,
    io,
    time::{Duration, SystemTime},
};

use homestate_fs::{AlignedBuffer, File, Location, OpenMode, PAGE_BYTES};

use super::{index::FileId, replay::get_file_path};

const MIN_RETAINED_COUNT: usize = 2;
/// A file beyond the retained ones is deleted when it stays unused for this long, or the WAL is idle.
const SURPLUS_FILE_LIFETIME: Duration = Duration::from_secs(10);
/// A spare file is filled in this many writes, because a commit may wait for one.
const FILL_STEP_COUNT: u64 = 32;
/// The time between those writes, unless the WAL is idle.
const FILL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct FilePool {
    directory: Location,
    segment_bytes: u64,
    /// With the time at which each was freed, oldest first.
    free_files: VecDeque<(FileId, SystemTime)>,
    /// To be deleted, whatever their number.
    erased_files: Vec<FileId>,
    next_file: FileId,
    /// The files that are kept written, in use or not.
    target_count: usize,
    used_count: usize,
    /// The spare file that is being filled, its filled length, and the zeros of one write.
    partial_file: Option<(FileId, u64, AlignedBuffer)>,
    /// When a file was last filled or taken.
    change_time: SystemTime,
}

impl FilePool {
    /// No file of the directory has an id of `next_file` or above.
    pub fn new(
        directory: &Location,
        segment_bytes: u64,
        free_files: Vec<FileId>,
        used_count: usize,
        next_file: FileId,
    ) -> Self {
        let now = directory.get_file_system().get_time();
        Self {
            directory: directory.to_owned(),
            segment_bytes,
            free_files: free_files.into_iter().map(|file| (file, now)).collect(),
            erased_files: Vec::new(),
            next_file,
            target_count: 0,
            used_count,
            partial_file: None,
            change_time: now,
        }
    }

    pub fn set_spare_bytes(&mut self, byte_count: u64) {
        self.target_count = (byte_count / self.segment_bytes) as usize;
    }

    /// Returns a file whose name is durable, and its length.
    pub fn take_file(&mut self) -> io::Result<(FileId, File, u64)> {
        let id = self.free_files.back().map_or(self.next_file, |(id, _)| *id);
        let file = get_file_path(&self.directory, id).open_file(OpenMode::Durable)?;
        let length = file.get_length()?;
        if self.free_files.pop_back().is_none() {
            self.directory.sync_directory()?;
            self.next_file += 1;
        }
        self.change_time = self.get_time();
        self.used_count += 1;
        Ok((id, file, length))
    }

    pub fn release_file(&mut self, id: FileId, is_erased: bool) {
        self.used_count -= 1;
        match is_erased {
            true => self.erased_files.push(id),
            false => self.free_files.push_back((id, self.get_time())),
        }
    }

    /// Deletes the free files, one for each later step, since they hold earlier entries.
    pub fn erase_free_files(&mut self) {
        self.erased_files.extend(self.free_files.drain(..).map(|(id, _)| id));
    }

    pub fn has_free_file(&self) -> bool {
        !self.free_files.is_empty()
    }

    pub fn has_erased_files(&self) -> bool {
        !self.erased_files.is_empty()
    }

    pub fn has_work(&self) -> bool {
        !self.erased_files.is_empty()
            || self.has_surplus()
            || self.free_files.len() + self.used_count < self.target_count
    }

    /// Deletes at most one file, or makes one write to a spare file.
    pub fn run_step(&mut self, is_idle: bool) -> io::Result<()> {
        if !self.has_work() {
            return Ok(());
        }
        let now = self.get_time();
        // A clock that has moved backward ends the wait.
        let is_due = |time, delay| is_idle || now.duration_since(time).ok().is_none_or(|elapsed| elapsed > delay);
        let has_surplus = self.has_surplus();
        let deleted = self.erased_files.pop().or_else(|| {
            let surplus = self.free_files.pop_front_if(|(_, time)| has_surplus && is_due(*time, SURPLUS_FILE_LIFETIME));
            surplus.map(|(id, _)| id)
        });
        match deleted {
            Some(id) => self.delete_file(id),
            None if !has_surplus && is_due(self.change_time, FILL_INTERVAL) => self.fill_spare_file(),
            None => Ok(()),
        }
    }

    fn has_surplus(&self) -> bool {
        self.free_files.len() > self.target_count.max(MIN_RETAINED_COUNT)
    }

    fn delete_file(&mut self, id: FileId) -> io::Result<()> {
        match get_file_path(&self.directory, id).remove_file() {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                self.erased_files.push(id);
                Err(error)
            }
            _ => Ok(()),
        }
    }

    /// Makes one write.
    pub fn fill_spare_file(&mut self) -> io::Result<()> {
        let now = self.get_time();
        self.change_time = now;
        let (id, length, zeros) = self.partial_file.get_or_insert_with(|| {
            self.next_file += 1;
            (self.next_file - 1, 0, AlignedBuffer::default())
        });
        zeros.resize(((self.segment_bytes / FILL_STEP_COUNT) as usize).max(1).next_multiple_of(PAGE_BYTES));
        get_file_path(&self.directory, *id).open_file(OpenMode::Durable)?.write_durably_at(zeros, *length)?;
        *length += zeros.len() as u64;
        if *length >= self.segment_bytes {
            self.directory.sync_directory()?;
            self.free_files.push_back((*id, now));
            self.partial_file = None;
        }
        Ok(())
    }

    fn get_time(&self) -> SystemTime {
        self.directory.get_file_system().get_time()
    }
}
