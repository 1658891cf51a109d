//! Moves a shard between nodes as a byte stream that can be read and resumed at any offset.
//!
//! The stream is the length of a header, the header, and the files that the header lists. Neither
//! side holds more than one chunk of the files in memory. The ids of the households that are sent with their damage, if
//! any, follow the header in its document.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use homestate_core::HouseholdId;
use homestate_fs::{File, Location, OpenMode, PAGE_BYTES};
use serde::{Deserialize, Serialize};

use crate::{
    Result, Storage, StorageError,
    error::PathContext,
    format::{
        catalog::LogState,
        decode_document, encode_document,
        file::{FileExtent, FileId, FileSet},
    },
    household::{Household, PinnedFiles, list_files},
    scrub::verify_files,
    shard_record::ShardRecord,
    storage::{Node, Shard},
    writeback::sync_files,
};

const LENGTH_PREFIX_BYTES: usize = 4;
const MAX_HEADER_BYTES: usize = 256 << 20;

#[derive(Serialize, Deserialize)]
struct Header {
    shard: u32,
    applied_index: u64,
    households: Vec<(HouseholdId, LogState, Vec<FileExtent>)>,
    record: ShardRecord,
}

/// A shard as of one Raft index. Its files are kept until it is dropped.
pub struct ShardExport {
    node: Arc<Node>,
    applied_index: u64,
    households: Vec<PinnedFiles>,
    damaged_ids: BTreeSet<HouseholdId>,
    /// Each household is verified when the stream reaches it, so that no step reads the whole shard.
    verified_count: Cell<usize>,
    header: Bytes,
    /// For each file: the stream offset of its end, its household's index, and its extent.
    files: Vec<(u64, usize, FileExtent)>,
}

impl Storage {
    /// Captures `shard` at its applied index. It blocks on file I/O, but copies no file. It fails while a household of
    /// the shard is damaged.
    pub fn export_shard(&self, shard: u32) -> Result<ShardExport> {
        self.export_damaged_shard(shard, BTreeSet::new())
    }

    /// As [`Self::export_shard`], but the files of those of `damaged_ids` that are damaged are sent unverified.
    pub fn export_damaged_shard(&self, shard: u32, damaged_ids: BTreeSet<HouseholdId>) -> Result<ShardExport> {
        self.export_households(shard, damaged_ids, |_| true)
    }

    /// As [`Self::export_shard`], for the repair of one household.
    pub fn export_household(&self, id: HouseholdId) -> Result<ShardExport> {
        let export = self.export_households(id.shard, BTreeSet::new(), |other| other == id)?;
        if export.households.is_empty() { Err(StorageError::HouseholdRemoved(id)) } else { Ok(export) }
    }

    fn export_households(
        &self,
        shard: u32,
        mut damaged_ids: BTreeSet<HouseholdId>,
        is_included: impl Fn(HouseholdId) -> bool,
    ) -> Result<ShardExport> {
        let (node, state) = (&self.node, self.node.find_shard(shard).unwrap_or_default());
        let mut writer = node.writer.lock();
        let (applied_index, record, mut households) = node.flush_shard(&mut writer, &state, |state, _| {
            (state.applied_index, state.record.clone(), Vec::from_iter(state.households.values().cloned()))
        })?;
        households.retain(|household| is_included(household.id));
        damaged_ids.retain(|id| node.is_damaged(*id));
        let needs_repair = |id| node.is_damaged(id) && !damaged_ids.contains(&id);
        if let Some(damaged) = households.iter().find(|household| needs_repair(household.id)) {
            return Err(StorageError::build_corrupt(&node.get_household_directory(damaged), "it awaits its repair"));
        }
        let households = households.into_iter().map(PinnedFiles::new).collect();
        drop(writer);
        let (header, files, verified_count) = Default::default();
        let mut export =
            ShardExport { node: node.clone(), applied_index, households, damaged_ids, header, files, verified_count };

        let mut header = Header { shard, applied_index, households: Vec::new(), record };
        for PinnedFiles { household, log } in &export.households {
            let files =
                export.tolerate_damage(household.id, list_files(&node.get_household_directory(household), log))?;
            let manifest = log.manifest.filter(|file| file.length > 0);
            let files = files.unwrap_or_else(|| manifest.into_iter().chain(log.iter_tail_files()).collect());
            header.households.push((household.id, log.clone(), files));
        }
        let document = match export.damaged_ids.is_empty() {
            true => encode_document(&header),
            false => encode_document(&(&header, &export.damaged_ids)),
        };
        export.header = [&(document.len() as u32).to_le_bytes()[..], &document].concat().into();
        let mut end_offset = export.header.len() as u64;
        for (household_index, (_, _, files)) in header.households.iter().enumerate() {
            for file in files {
                end_offset += file.length;
                export.files.push((end_offset, household_index, *file));
            }
        }
        Ok(export)
    }

    /// Starts receiving the stream of a [`ShardExport`]. The shard is unchanged until `finish`, unless the disk cannot
    /// hold both copies: households that were deleted before the export then lose their files, and are damaged.
    pub fn import_shard(&self, shard: u32) -> ShardImport {
        ShardImport {
            node: self.node.clone(),
            shard,
            repaired_household: None,
            claimed_bytes: 0,
            would_fit_alone: false,
            damaged_ids: BTreeSet::new(),
            offset: 0,
            header_bytes: Vec::new(),
            contents: None,
        }
    }
}

impl ShardExport {
    pub fn get_applied_index(&self) -> u64 {
        self.applied_index
    }

    pub fn get_length(&self) -> u64 {
        self.files.last().map_or(self.header.len() as u64, |(end_offset, _, _)| *end_offset)
    }

    /// Returns between 1 and `max_bytes` bytes from `offset`, or none at the end of the stream.
    pub fn read_chunk(&self, offset: u64, max_bytes: usize) -> Result<Bytes> {
        if offset < self.header.len() as u64 {
            // A receiver that found damage starts again. Nothing else verifies a file that only this export still has.
            self.verified_count.set(0);
            let rest = self.header.slice(offset as usize..);
            return Ok(rest.slice(..max_bytes.min(rest.len())));
        }
        let file_index = self.files.partition_point(|(end_offset, _, _)| *end_offset <= offset);
        let Some(&(end_offset, household_index, file)) = self.files.get(file_index) else { return Ok(Bytes::new()) };
        while self.verified_count.get() <= household_index {
            let files = &self.households[self.verified_count.get()];
            if !self.damaged_ids.contains(&files.household.id) {
                self.node.verify_household(files)?;
            }
            self.verified_count.update(|count| count + 1);
        }
        let (household, remaining_bytes) = (&self.households[household_index].household, end_offset - offset);
        self.read_file_bytes(household, file.id, file.length - remaining_bytes, max_bytes.min(remaining_bytes as usize))
    }

    /// A missing or unreadable page of a household in `damaged_ids` is zeros, which fail its checksums.
    fn read_file_bytes(&self, household: &Household, file: FileId, offset: u64, length: usize) -> Result<Bytes> {
        let mut files = FileSet::new(self.node.get_household_directory(household));
        if let Some(bytes) = self.tolerate_damage(household.id, files.read_bytes(file, offset, length))? {
            return Ok(bytes);
        }
        let mut bytes = vec![0; length];
        for (page, offset) in bytes.chunks_mut(PAGE_BYTES).zip((offset..).step_by(PAGE_BYTES)) {
            if let Some(stored) = self.tolerate_damage(household.id, files.read_bytes(file, offset, page.len()))? {
                page.copy_from_slice(&stored);
            }
        }
        Ok(bytes.into())
    }

    /// Reports the error of `result`, and returns `None` if that is damage of a household in `damaged_ids`.
    fn tolerate_damage<T>(&self, id: HouseholdId, result: Result<T>) -> Result<Option<T>> {
        match result.map_err(|error| self.node.report_error(id, error)) {
            Err(error) if error.is_damage() && self.damaged_ids.contains(&id) => Ok(None),
            result => result.map(Some),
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
    would_fit_alone: bool,
    /// From the header. It is also set if the copy does not fit.
    damaged_ids: BTreeSet<HouseholdId>,
    offset: u64,
    header_bytes: Vec<u8>,
    contents: Option<Contents>,
}

pub(crate) struct Contents {
    pub applied_index: u64,
    is_verified: bool,
    record: ShardRecord,
    pub households: Vec<Arc<Household>>,
    /// The households that the sender has declared damaged, each with the error of its verification.
    declared_damage: BTreeMap<HouseholdId, Option<StorageError>>,
    /// The files still to come, last first, each with its length.
    remaining_files: Vec<(Location, u64)>,
    /// With its received bytes.
    current_file: Option<(File, u64)>,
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
                    let written_bytes = contents.write_file_bytes(bytes)?;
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

    /// Checks that the stream is whole, verifies every checksum, and syncs the directories. It changes no shard.
    /// It also fails if a checkpoint does, because a failure of the one in [`Self::finish`] costs the replica.
    pub fn verify_files(&mut self) -> Result<()> {
        self.verify_contents()?;
        self.node.checkpoint()
    }

    pub(crate) fn verify_contents(&mut self) -> Result<&mut Contents> {
        let Some(contents) = self.contents.as_mut().filter(|contents| contents.remaining_files.is_empty()) else {
            return Err(StorageError::InvalidSnapshot(format!("the stream ends early, at offset {}", self.offset)));
        };
        if contents.is_verified {
            return Ok(contents);
        }
        for household in &contents.households {
            let directory = self.node.get_household_directory(household);
            match (
                verify_files(&directory, &household.get_entry().log),
                contents.declared_damage.get_mut(&household.id),
            ) {
                (Err(error), Some(damage)) if error.is_damage() => *damage = Some(error),
                (Err(error), None) if error.is_damage() => {
                    return Err(StorageError::InvalidSnapshot(error.to_string()));
                }
                (result, _) => result?,
            }
            sync_directory(&directory)?;
        }
        sync_directory(&self.node.households_directory)?;
        contents.is_verified = true;
        Ok(contents)
    }

    /// Verifies the files, durably replaces the shard, and returns its applied index. No `apply` to the shard may run
    /// concurrently.
    pub fn finish(mut self) -> Result<u64> {
        let contents = self.verify_contents()?;
        let (applied_index, households) = (contents.applied_index, std::mem::take(&mut contents.households));
        let shard = Shard::new(applied_index, 0, households.into_iter(), std::mem::take(&mut contents.record));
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
            self.create_directories(header)?;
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
        let freed =
            self.node.free_space_for_copy(required_bytes, &self.list_deleted_households(copy_index, copied_ids));
        if let Err(StorageError::NoSpace { usable_bytes, .. }) = freed {
            let shard = self.node.find_shard(self.shard).unwrap_or_default();
            let households = Vec::from_iter(shard.state.lock().households.values().cloned());
            let stored_bytes: u64 =
                households.iter().map(|household| household.state.lock().written.get_stored_bytes()).sum();
            self.would_fit_alone = required_bytes <= usable_bytes.saturating_add(stored_bytes);
        }
        freed?;
        self.claimed_bytes = required_bytes;
        self.node.incoming_bytes.fetch_add(required_bytes, Relaxed);
        Ok(())
    }

    /// After [`StorageError::NoSpace`]: whether the copy would fit if this node removed the shard.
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

    fn create_directories(&mut self, header: Header) -> Result<()> {
        let Header { shard, applied_index, households, record } = header;
        if shard != self.shard {
            return Err(StorageError::InvalidSnapshot(format!("it holds shard {shard}, expected {}", self.shard)));
        }
        let required_bytes = households.iter().flat_map(|(_, _, files)| files).map(|file| file.length).sum();
        self.claim_space(required_bytes, applied_index, &households.iter().map(|(id, _, _)| *id).collect())?;
        let contents = Contents {
            applied_index,
            is_verified: false,
            record,
            households: Vec::new(),
            declared_damage: self.damaged_ids.iter().map(|id| (*id, None)).collect(),
            remaining_files: Vec::new(),
            current_file: None,
        };
        let contents = self.contents.insert(contents);
        for (id, log, files) in households {
            let household = Household::generate(&self.node.directory, id, log);
            let directory = self.node.get_household_directory(&household);
            directory.create_directory().with_path(&directory)?;
            contents.households.push(household);
            contents.remaining_files.extend(files.iter().map(|file| (file.id.get_path(&directory), file.length)));
        }
        contents.remaining_files.reverse();
        Ok(())
    }
}

impl Contents {
    fn write_file_bytes(&mut self, bytes: &[u8]) -> Result<usize> {
        let Some((path, length)) = self.remaining_files.last() else {
            return Err(StorageError::InvalidSnapshot("bytes follow the last file".to_owned()));
        };
        let (file, offset) = match &mut self.current_file {
            Some(current) => current,
            empty => empty.insert((path.open_file(OpenMode::CreateNew).with_path(path)?, 0)),
        };
        let consumed_bytes = bytes.len().min((length - *offset) as usize);
        file.write_all_at(&bytes[..consumed_bytes], *offset).with_path(path)?;
        *offset += consumed_bytes as u64;
        if offset == length {
            sync_files(self.current_file.take().map(|(file, length)| (file, 0..length)).as_slice()).with_path(path)?;
            self.remaining_files.pop();
        }
        Ok(consumed_bytes)
    }
}

impl Drop for ShardImport {
    fn drop(&mut self) {
        self.release_claim(self.claimed_bytes);
        for household in self.contents.iter().flat_map(|contents| &contents.households) {
            if let Err(error) = self.node.get_household_directory(household).remove_directory() {
                tracing::warn!(household = %household.id, %error, "cannot delete an abandoned snapshot");
            }
        }
    }
}

fn sync_directory(directory: &Location) -> Result<()> {
    directory.sync_directory().with_path(directory)
}
