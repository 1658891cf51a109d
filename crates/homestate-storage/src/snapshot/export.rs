//! The sending side of a shard's stream.

use std::{cell::Cell, collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use homestate_core::HouseholdId;
use homestate_fs::PAGE_BYTES;

use super::Header;
use crate::{
    Result, Storage, StorageError,
    format::{
        catalog::LogState,
        encode_document,
        file::{FileExtent, FileId, FileSet, PageCaching},
    },
    household::{Household, PinnedFiles, list_files},
    storage::Node,
};

/// Bounds the duration of a step on each side, as its bytes do for large files.
const MAX_CHUNK_FILE_COUNT: usize = 256;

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
        let (mut header, mut households) = node.flush_shard(&mut writer, &state, |state, _| {
            let (record, outbox_index) = (state.record.clone(), state.outbox_index.clone());
            let header =
                Header { shard, applied_index: state.applied_index, households: Vec::new(), record, outbox_index };
            (header, Vec::from_iter(state.households.values().cloned()))
        })?;
        households.retain(|household| is_included(household.id));
        damaged_ids.retain(|id| node.is_damaged(*id));
        let needs_repair = |id| node.is_damaged(id) && !damaged_ids.contains(&id);
        if let Some(damaged) = households.iter().find(|household| needs_repair(household.id)) {
            return Err(StorageError::build_corrupt(&node.get_household_directory(damaged), "it awaits its repair"));
        }
        let households = households.into_iter().map(PinnedFiles::new).collect();
        drop(writer);
        let mut export = ShardExport {
            node: node.clone(),
            applied_index: header.applied_index,
            households,
            damaged_ids,
            header: Bytes::new(),
            files: Vec::new(),
            verified_count: Cell::new(0),
        };
        for PinnedFiles { household, log } in &export.households {
            let files =
                export.tolerate_damage(household.id, list_files(&node.get_household_directory(household), log))?;
            let manifest = log.manifest.filter(|file| file.length > 0);
            let files = files.unwrap_or_else(|| manifest.into_iter().chain(log.iter_tail_files()).collect());
            header.households.push((household.id, LogState::clone(log), files));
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
        let first_index = self.files.partition_point(|(end_offset, _, _)| *end_offset <= offset);
        let (mut pieces, mut byte_count) = (Vec::new(), 0);
        for &(end_offset, household_index, file) in self.files[first_index..].iter().take(MAX_CHUNK_FILE_COUNT) {
            if byte_count == max_bytes {
                break;
            }
            self.verify_through(household_index)?;
            let remaining_bytes = end_offset - offset - byte_count as u64;
            let length = (max_bytes - byte_count).min(remaining_bytes as usize);
            let household = &self.households[household_index].household;
            pieces.push(self.read_file_bytes(household, file.id, file.length - remaining_bytes, length)?);
            byte_count += length;
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    fn verify_through(&self, household_index: usize) -> Result<()> {
        while self.verified_count.get() <= household_index {
            let files = &self.households[self.verified_count.get()];
            if !self.damaged_ids.contains(&files.household.id) {
                self.node.verify_household(files)?;
            }
            self.verified_count.update(|count| count + 1);
        }
        Ok(())
    }

    /// A missing or unreadable page of a household in `damaged_ids` is zeros, which fail its checksums.
    fn read_file_bytes(&self, household: &Household, file: FileId, offset: u64, length: usize) -> Result<Bytes> {
        let mut files = FileSet::new(self.node.get_household_directory(household));
        files.page_caching = PageCaching::Always;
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
