//! Reverts the changes of an undo log that no sync covers, latest first.

use std::collections::{HashMap, HashSet};
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::DiscardSummary;
use crate::log::{Change, Entry, Inode, Record};

struct Undo<'a> {
    directory: &'a Path,
    undo_directory: &'a Path,
    /// A current path of each inode.
    paths: HashMap<Inode, PathBuf>,
    /// Per inode: the log length that its syncs cover.
    synced_lengths: HashMap<Inode, u64>,
    all_synced_length: u64,
    /// Entries with a durable change, which implies their earlier changes.
    durable_entries: HashSet<Entry<'a>>,
    /// Directories that contain a durable entry, which implies their own creation.
    required_directories: HashSet<Inode>,
    /// Earlier records with these inode numbers refer to directories that no longer exist.
    removed_directories: HashSet<Inode>,
    summary: DiscardSummary,
}

pub fn revert_unsynced_changes<'a>(
    directory: &'a Path,
    undo_directory: &'a Path,
    records: &[Record<'a>],
) -> io::Result<DiscardSummary> {
    let mut undo = Undo {
        directory,
        undo_directory,
        paths: HashMap::new(),
        synced_lengths: HashMap::new(),
        all_synced_length: 0,
        durable_entries: HashSet::new(),
        required_directories: HashSet::new(),
        removed_directories: HashSet::new(),
        summary: DiscardSummary { intercepted_count: records.len() as u64, ..DiscardSummary::default() },
    };
    undo.scan_paths()?;
    for record in records.iter().rev() {
        undo.process_record(record)?;
    }
    Ok(undo.summary)
}

fn collect_paths(path: PathBuf, paths: &mut HashMap<Inode, PathBuf>) -> io::Result<()> {
    let metadata = fs::symlink_metadata(&path)?;
    if metadata.is_dir() {
        for entry in fs::read_dir(&path)? {
            collect_paths(entry?.path(), paths)?;
        }
    }
    paths.insert(metadata.ino(), path);
    Ok(())
}

impl<'a> Undo<'a> {
    fn scan_paths(&mut self) -> io::Result<()> {
        self.paths.clear();
        collect_paths(self.directory.to_owned(), &mut self.paths)?;
        collect_paths(self.undo_directory.to_owned(), &mut self.paths)
    }

    fn is_synced(&self, inode: Inode, record: &Record) -> bool {
        record.log_offset < self.synced_lengths.get(&inode).copied().unwrap_or(0).max(self.all_synced_length)
    }

    /// Decides whether a change of `entries` is durable, and records what that implies.
    fn resolve_durability(&mut self, entries: &[Entry<'a>], record: &Record, is_implied: bool) -> bool {
        let is_durable = is_implied
            || entries.iter().any(|entry| self.is_synced(entry.parent, record) || self.durable_entries.contains(entry));
        if is_durable {
            self.durable_entries.extend(entries);
            self.required_directories.extend(entries.iter().map(|entry| entry.parent));
        }
        is_durable
    }

    fn find_path(&self, entry: Entry) -> Option<PathBuf> {
        let parent = self.paths.get(&entry.parent).filter(|_| !self.removed_directories.contains(&entry.parent))?;
        Some(parent.join(entry.name))
    }

    /// Returns the path of `entry` if it currently names `inode`.
    fn find_existing_path(&self, entry: Entry, inode: Inode) -> Option<PathBuf> {
        self.find_path(entry).filter(|path| fs::symlink_metadata(path).is_ok_and(|metadata| metadata.ino() == inode))
    }

    fn restore_file(&self, inode: Inode, path: &Path) -> io::Result<()> {
        fs::hard_link(self.undo_directory.join(inode.to_string()), path)
    }

    fn process_record(&mut self, record: &Record<'a>) -> io::Result<()> {
        let inode = record.inode;
        match record.change {
            Change::Sync { covered_length } => {
                let length = self.synced_lengths.entry(inode).or_default();
                *length = covered_length.max(*length);
            }
            Change::SyncAll { covered_length } => self.all_synced_length = self.all_synced_length.max(covered_length),
            Change::Overwrite { size, offset, length, bytes } => {
                if let Some(path) =
                    self.paths.get(&inode).filter(|path| !self.is_synced(inode, record) && path.is_file())
                {
                    let file = OpenOptions::new().write(true).open(path)?;
                    let mut old_bytes = bytes.to_vec();
                    old_bytes.resize(length as usize, 0);
                    self.summary.discarded_bytes += length + file.metadata()?.len().saturating_sub(size);
                    file.set_len(size)?;
                    file.write_all_at(&old_bytes, offset)?;
                }
            }
            Change::Create(entry) => {
                let is_implied = self.is_synced(inode, record) || self.required_directories.contains(&inode);
                if !self.resolve_durability(&[entry], record, is_implied)
                    && let Some(path) = self.find_existing_path(entry, inode)
                {
                    if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
                    self.summary.reverted_entry_count += 1;
                }
            }
            Change::RemoveFile(entry) => {
                if !self.resolve_durability(&[entry], record, false)
                    && let Some(path) = self.find_path(entry).filter(|path| !path.exists())
                {
                    self.restore_file(inode, &path)?;
                    self.summary.reverted_entry_count += 1;
                }
            }
            Change::RemoveDirectory => {
                self.removed_directories.insert(inode);
            }
            Change::Rename { source, target, replaced } => {
                if !self.resolve_durability(&[source, target], record, false)
                    && let (Some(source), Some(target)) =
                        (self.find_path(source), self.find_existing_path(target, inode))
                {
                    fs::rename(&target, source)?;
                    if let Some(replaced) = replaced {
                        self.restore_file(replaced, &target)?;
                    }
                    self.summary.reverted_entry_count += 1;
                    self.scan_paths()?;
                }
            }
        }
        Ok(())
    }
}
