//! Files and directories, each with what reads see and what a power loss keeps.

use std::{collections::BTreeMap, ffi::OsString, ops::Range};

use rand::{Rng as _, rngs::SmallRng};

/// A write is atomic only within one sector.
const SECTOR_BYTES: usize = 512;

pub(super) type InodeId = usize;

#[derive(Clone, Default)]
pub(super) struct FileData {
    pub visible: Vec<u8>,
    pub durable: Vec<u8>,
    /// The ranges that were written since the last sync, successful or not.
    dirty_ranges: Vec<Range<usize>>,
    /// The shortest length to which the file was cut since then.
    truncated_length: Option<usize>,
}

impl FileData {
    pub fn write_bytes(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        self.visible.resize(self.visible.len().max(range.end), 0);
        self.visible[range.clone()].copy_from_slice(bytes);
        self.dirty_ranges.push(range);
    }

    pub fn set_length(&mut self, length: usize) {
        self.truncated_length = Some(length.min(self.truncated_length.unwrap_or(self.visible.len())));
        self.visible.resize(length, 0);
    }

    fn store_range(&mut self, range: Range<usize>) {
        let end = range.end.min(self.visible.len()).min(self.durable.len());
        if range.start < end {
            self.durable[range.start..end].copy_from_slice(&self.visible[range.start..end]);
        }
    }

    pub fn store_all(&mut self) {
        self.durable.truncate(self.truncated_length.take().unwrap_or(usize::MAX));
        self.durable.resize(self.visible.len(), 0);
        std::mem::take(&mut self.dirty_ranges).into_iter().for_each(|range| self.store_range(range));
    }

    /// Stores a random subset of the changes, in any order, and forgets that the others are not stored.
    pub fn store_some(&mut self, random: &mut SmallRng) {
        if self.truncated_length.is_none() && self.dirty_ranges.is_empty() {
            return;
        }
        if let Some(length) = self.truncated_length.take_if(|_| random.random()) {
            self.durable.truncate(length);
        }
        if self.durable.len() < self.visible.len() {
            let lengths =
                [self.durable.len(), self.visible.len(), random.random_range(self.durable.len()..=self.visible.len())];
            self.durable.resize(lengths[random.random_range(0..lengths.len())], 0);
        }
        let stored_share = [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)];
        for range in std::mem::take(&mut self.dirty_ranges) {
            for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
                if random.random_bool(stored_share) {
                    self.store_range(sector * SECTOR_BYTES..(sector + 1) * SECTOR_BYTES);
                }
            }
        }
    }
}

/// Names that are set or removed atomically.
type DirectoryChange = Vec<(OsString, Option<InodeId>)>;

#[derive(Clone, Default)]
pub(super) struct DirectoryData {
    pub visible: BTreeMap<OsString, InodeId>,
    pub durable: BTreeMap<OsString, InodeId>,
    /// Since the last successful sync.
    changes: Vec<DirectoryChange>,
}

fn apply_change(names: &mut BTreeMap<OsString, InodeId>, change: DirectoryChange) {
    for (name, inode) in change {
        names.remove(&name);
        names.extend(inode.map(|inode| (name, inode)));
    }
}

impl DirectoryData {
    pub fn change_names(&mut self, change: DirectoryChange) {
        apply_change(&mut self.visible, change.clone());
        self.changes.push(change);
    }

    pub fn store_changes(&mut self, mut is_stored: impl FnMut() -> bool) {
        let changes = std::mem::take(&mut self.changes).into_iter();
        changes.filter(|_| is_stored()).for_each(|change| apply_change(&mut self.durable, change));
    }
}

#[derive(Clone)]
pub(super) enum Inode {
    File(FileData),
    Directory(DirectoryData),
}

impl Inode {
    pub fn lose_power(&mut self, random: &mut SmallRng) {
        match self {
            Self::File(file) => {
                file.store_some(random);
                *file = FileData {
                    visible: file.durable.clone(),
                    durable: std::mem::take(&mut file.durable),
                    ..FileData::default()
                };
            }
            Self::Directory(directory) => {
                directory.store_changes(|| random.random());
                directory.visible = directory.durable.clone();
            }
        }
    }
}
