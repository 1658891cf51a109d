//! The receiving side of a shard's stream.
//!
//! Each household is verified when its last byte arrives, and files are synced in groups. So the work of every step
//! follows the size of its chunk or of one household, never that of the shard.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use homestate_core::HouseholdId;
use homestate_fs::{File, OpenMode};

use super::Header;
use crate::{
    Result, Storage, StorageError,
    disk_space::count_min_inodes,
    error::PathContext,
    format::{decode_document, file::FileExtent},
    household::Household,
    outbox_index::OutboxIndex,
    scrub::verify_files,
    shard_record::ShardRecord,
    storage::{Node, Shard},
    writeback::UnsyncedPaths,
};

const LENGTH_PREFIX_BYTES: usize = 4;
const MAX_HEADER_BYTES: usize = 256 << 20;
/// The files are synced once they have this many unsynced bytes, or `MAX_UNSYNCED_HOUSEHOLD_COUNT`.
const MAX_UNSYNCED_BYTES: usize = 8 << 20;
const MAX_UNSYNCED_HOUSEHOLD_COUNT: usize = 256;

impl Storage {
    /// Starts receiving the stream of a [`ShardExport`]. The shard is unchanged until `finish`, unless the disk cannot
    /// hold both copies: households that were deleted before the export then lose their files, and are damaged.
    pub fn import_shard(&self, shard: u32) -> ShardImport {
        ShardImport {
            node: self.node.clone(),
            shard,
            repaired_household: None,
            claimed_bytes: 0,
            claimed_inode_count: 0,
            would_fit_alone: false,
            damaged_ids: BTreeSet::new(),
            offset: 0,
            header_bytes: Vec::new(),
            contents: None,
        }
    }
}

/// A partly received shard. Dropping it deletes what was received.
pub struct ShardImport {
    pub(crate) node: Arc<Node>,
    shard: u32,
    /// The copy replaces only this household.
    pub(crate) repaired_household: Option<HouseholdId>,
    /// Its part of the node's `incoming_bytes`.
    claimed_bytes: u64,
    /// Its part of the node's `incoming_inode_count`.
    claimed_inode_count: u64,
    would_fit_alone: bool,
    /// From the header. It is also set if the copy does not fit.
    damaged_ids: BTreeSet<HouseholdId>,
    offset: u64,
    header_bytes: Vec<u8>,
    contents: Option<Contents>,
}

pub(crate) struct Contents {
    pub applied_index: u64,
    record: ShardRecord,
    outbox_index: OutboxIndex,
    pub households: Vec<Arc<Household>>,
    /// The households that the sender has declared damaged, each with the error of its verification.
    declared_damage: BTreeMap<HouseholdId, Option<StorageError>>,
    /// The files still to come of the last elements of `households`. Only the first of those has a directory.
    remaining_files: VecDeque<VecDeque<FileExtent>>,
    /// With its received bytes.
    current_file: Option<(File, u64)>,
    unsynced_paths: UnsyncedPaths,
    unsynced_bytes: usize,
    unsynced_household_count: usize,
}

impl ShardImport {
    /// Returns the offset at which the sender must continue.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Stores the stream's bytes from `offset`, ignoring those already received. After an error
    /// other than a gap before `offset`, the import must be dropped.
    pub fn write_chunk(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let Some(duplicate_bytes) = self.offset.checked_sub(offset) else {
            return Err(StorageError::InvalidSnapshot(format!("chunk at offset {offset}, expected {}", self.offset)));
        };
        let mut bytes = bytes.get(duplicate_bytes as usize..).unwrap_or_default();
        while !bytes.is_empty() {
            let consumed_bytes = match &mut self.contents {
                Some(contents) => {
                    let written_bytes = contents.write_file_bytes(&self.node, bytes)?;
                    self.release_claim(written_bytes as u64);
                    written_bytes
                }
                None => self.write_header_bytes(bytes)?,
            };
            bytes = &bytes[consumed_bytes..];
            self.offset += consumed_bytes as u64;
        }
        Ok(())
    }

    /// Checks that the stream is whole, and syncs its remaining files. It changes no shard.
    /// It also fails if a checkpoint does, because a failure of the one in [`Self::finish`] costs the replica.
    pub fn verify_files(&mut self) -> Result<()> {
        self.verify_contents()?;
        self.node.checkpoint()
    }

    pub(crate) fn verify_contents(&mut self) -> Result<&mut Contents> {
        let Some(contents) = self.contents.as_mut().filter(|contents| contents.remaining_files.is_empty()) else {
            return Err(StorageError::InvalidSnapshot(format!("the stream ends early, at offset {}", self.offset)));
        };
        contents.sync_files(&self.node)?;
        Ok(contents)
    }

    /// Verifies the files, durably replaces the shard, and returns its applied index. No `apply` to the shard may run
    /// concurrently.
    pub fn finish(mut self) -> Result<u64> {
        let contents = self.verify_contents()?;
        let (applied_index, households) = (contents.applied_index, std::mem::take(&mut contents.households));
        let (record, outbox_index) = (std::mem::take(&mut contents.record), std::mem::take(&mut contents.outbox_index));
        let shard = Shard::new(applied_index, 0, households.into_iter(), record, outbox_index);
        let declared_damage = std::mem::take(&mut contents.declared_damage);
        let result = self.node.replace_shard(self.shard, Some(shard));
        for (id, error) in declared_damage.into_iter().filter_map(|(id, error)| Some((id, error?))) {
            self.node.report_error(id, error);
        }
        result.map(|()| applied_index)
    }

    fn write_header_bytes(&mut self, bytes: &[u8]) -> Result<usize> {
        let get_expected_length = |received: &[u8]| {
            LENGTH_PREFIX_BYTES + received.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
        };
        let consumed_bytes = bytes.len().min(get_expected_length(&self.header_bytes) - self.header_bytes.len());
        self.header_bytes.extend_from_slice(&bytes[..consumed_bytes]);
        let expected_length = get_expected_length(&self.header_bytes);
        if expected_length > MAX_HEADER_BYTES {
            return Err(StorageError::InvalidSnapshot(format!("the header has {expected_length} bytes")));
        }
        if self.header_bytes.len() == expected_length {
            let (path, document) = (Path::new("the header"), &self.header_bytes[LENGTH_PREFIX_BYTES..]);
            let (header, damaged_ids) = decode_document(path, document)
                .or_else(|_| decode_document(path, document).map(|header| (header, BTreeSet::new())))
                .map_err(|error| StorageError::InvalidSnapshot(error.to_string()))?;
            self.damaged_ids = damaged_ids;
            self.begin_contents(header)?;
        }
        Ok(consumed_bytes)
    }

    /// Returns the local households that a committed entry up to `copy_index` deletes, largest first.
    fn list_deleted_households(&self, copy_index: u64, copied_ids: &BTreeSet<HouseholdId>) -> Vec<Arc<Household>> {
        let shard = self.node.find_shard(self.shard).unwrap_or_default();
        let state = shard.state.lock();
        // The copy of a repair lacks live households, and so may one that this replica has overtaken.
        if self.repaired_household.is_some() || copy_index < state.applied_index {
            return Vec::new();
        }
        let mut households = Vec::from_iter(state.households.values().cloned());
        drop(state);
        households.retain(|household| !copied_ids.contains(&household.id));
        households.sort_by_cached_key(|household| std::cmp::Reverse(household.state.lock().written.get_stored_bytes()));
        households
    }

    fn claim_space(&mut self, required_bytes: u64, copy_index: u64, copied_ids: &BTreeSet<HouseholdId>) -> Result<()> {
        // Concurrent imports must not claim the same space.
        let _claims = self.node.claim_lock.lock();
        let freed =
            self.node.free_space_for_copy(required_bytes, &self.list_deleted_households(copy_index, copied_ids));
        if let Err(StorageError::NoSpace { usable_bytes, .. }) = freed {
            let shard = self.node.find_shard(self.shard).unwrap_or_default();
            let stored_bytes = shard.state.lock().count_stored_bytes();
            self.would_fit_alone = required_bytes <= usable_bytes.saturating_add(stored_bytes);
        }
        freed?;
        self.claimed_bytes = required_bytes;
        self.node.incoming_bytes.fetch_add(required_bytes, Relaxed);
        Ok(())
    }

    fn claim_inodes(&mut self, required_count: u64) -> Result<()> {
        let _claims = self.node.claim_lock.lock();
        let usable_count = self.node.count_usable_inodes()?;
        if required_count > usable_count {
            let shard = self.node.find_shard(self.shard).unwrap_or_default();
            let count_inodes = |household: &Arc<Household>| count_min_inodes(&household.state.lock().written);
            let stored_count: u64 = shard.state.lock().households.values().map(count_inodes).sum();
            self.would_fit_alone = required_count <= usable_count + stored_count;
            return Err(StorageError::NoInodes { required_count, usable_count });
        }
        self.claimed_inode_count = required_count;
        self.node.incoming_inode_count.fetch_add(required_count, Relaxed);
        Ok(())
    }

    /// After [`StorageError::NoSpace`] or [`StorageError::NoInodes`]: whether the copy would fit if this node removed the shard.
    pub fn would_fit_alone(&self) -> bool {
        self.would_fit_alone
    }

    /// Whether the sender has declared a household damaged whose local files have had no error, or only read errors.
    pub fn would_replace_intact_household(&self) -> bool {
        self.damaged_ids.iter().any(|id| self.node.may_have_intact_copy(*id))
    }

    fn release_claim(&mut self, byte_count: u64) {
        self.claimed_bytes -= byte_count;
        self.node.incoming_bytes.fetch_sub(byte_count, Relaxed);
    }

    fn begin_contents(&mut self, header: Header) -> Result<()> {
        let Header { shard, applied_index, households, record, outbox_index } = header;
        if shard != self.shard {
            return Err(StorageError::InvalidSnapshot(format!("it holds shard {shard}, expected {}", self.shard)));
        }
        // The sender has a copy, which may need the space of the files that a damaged catalog has left.
        self.node.delete_abandoned_directories(|other| other == shard);
        let required_bytes = households.iter().flat_map(|(_, _, files)| files).map(|file| file.length).sum();
        self.claim_inodes(households.iter().map(|(_, _, files)| 1 + files.len() as u64).sum())?;
        self.claim_space(required_bytes, applied_index, &households.iter().map(|(id, _, _)| *id).collect())?;
        let generate_household = |(id, log, files): (_, _, Vec<_>)| {
            (Household::generate(&self.node.directory, id, log), VecDeque::from(files))
        };
        let (households, remaining_files) = households.into_iter().map(generate_household).unzip();
        let contents = self.contents.insert(Contents {
            applied_index,
            record,
            outbox_index,
            households,
            declared_damage: self.damaged_ids.iter().map(|id| (*id, None)).collect(),
            remaining_files,
            current_file: None,
            unsynced_paths: UnsyncedPaths::default(),
            unsynced_bytes: 0,
            unsynced_household_count: 0,
        });
        contents.begin_next_household(&self.node)
    }
}

impl Contents {
    fn get_current_household(&self) -> Option<&Arc<Household>> {
        self.households.get(self.households.len() - self.remaining_files.len())
    }

    /// Creates the directories through that of the next household that has a file.
    fn begin_next_household(&mut self, node: &Node) -> Result<()> {
        while let Some(household) = self.get_current_household() {
            let directory = node.get_household_directory(household);
            directory.create_directory().with_path(&directory)?;
            if !self.remaining_files[0].is_empty() {
                break;
            }
            self.complete_household(node)?;
        }
        Ok(())
    }

    fn complete_household(&mut self, node: &Node) -> Result<()> {
        let household = self.get_current_household().expect("a household is being received").clone();
        let directory = node.get_household_directory(&household);
        match (verify_files(&directory, &household.get_entry().log), self.declared_damage.get_mut(&household.id)) {
            (Err(error), Some(damage)) if error.is_damage() => *damage = Some(error),
            (Err(error), None) if error.is_damage() => return Err(StorageError::InvalidSnapshot(error.to_string())),
            (result, _) => result?,
        }
        self.remaining_files.pop_front();
        self.unsynced_paths.insert_directory(directory);
        self.unsynced_household_count += 1;
        Ok(())
    }

    fn write_file_bytes(&mut self, node: &Node, bytes: &[u8]) -> Result<usize> {
        let Some(household) = self.get_current_household() else {
            return Err(StorageError::InvalidSnapshot("bytes follow the last file".to_owned()));
        };
        let FileExtent { id, length } = self.remaining_files[0][0];
        let path = id.get_path(&node.get_household_directory(household));
        let (file, offset) = match &mut self.current_file {
            Some(current) => current,
            empty => empty.insert((path.open_file(OpenMode::CreateNew).with_path(&path)?, 0)),
        };
        let (start, consumed_bytes) = (*offset, bytes.len().min((length - *offset) as usize));
        file.write_all_at(&bytes[..consumed_bytes], start).with_path(&path)?;
        *offset += consumed_bytes as u64;
        self.unsynced_paths.insert_file(path, start..*offset);
        self.unsynced_bytes += consumed_bytes;
        if *offset == length {
            self.current_file = None;
            self.remaining_files[0].pop_front();
        }
        if self.remaining_files[0].is_empty() {
            self.complete_household(node)?;
            self.begin_next_household(node)?;
        }
        if self.unsynced_bytes >= MAX_UNSYNCED_BYTES || self.unsynced_household_count >= MAX_UNSYNCED_HOUSEHOLD_COUNT {
            self.sync_files(node)?;
        }
        Ok(consumed_bytes)
    }

    fn sync_files(&mut self, node: &Node) -> Result<()> {
        if std::mem::take(&mut self.unsynced_household_count) > 0 {
            self.unsynced_paths.insert_directory(node.households_directory.clone());
        }
        self.unsynced_bytes = 0;
        self.unsynced_paths.sync_all()
    }
}

impl Drop for ShardImport {
    fn drop(&mut self) {
        self.release_claim(self.claimed_bytes);
        self.node.incoming_inode_count.fetch_sub(self.claimed_inode_count, Relaxed);
        for household in self.contents.iter().flat_map(|contents| &contents.households) {
            if let Err(error) = self.node.get_household_directory(household).remove_directory() {
                tracing::warn!(household = %household.id, %error, "cannot delete an abandoned snapshot");
            }
        }
    }
}
