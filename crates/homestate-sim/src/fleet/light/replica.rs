//! A light device's store as the core's sync session sees it. It builds uploads from the model, and checks each
//! downloaded write against it.

use homestate_core::{
    ActorId, Cursor, Error, HouseholdId, Knowledge, Position, Result, Version,
    batch::{Batch, BatchBuilder, Operation, WriteHeader},
    contract::ActionId,
    item::Item,
    knowledge::{EpochHistory, VersionVector},
    log::{ActorEntry, CatchUpEndCache, LogSource, Replica, Takeovers},
    record::Record,
    system::{self, is_system_key},
    token::SelectorSet,
    view::ItemView,
    wire::{CatchUpEnd, LogChunk, OutOfBandLedger, ReuploadActor, StagedCatchUp},
};
use roaring::RoaringTreemap;

use super::model::{Content, DeviceState, Model, Sequences, WriteIndex};
use crate::fleet::schedule::get_virtual_origin_s;

pub struct LightReplica<'a> {
    pub model: &'a mut Model,
    pub content: Content<'a>,
    pub device_index: usize,
    /// Recorded with a decision that arrives in the log.
    pub time_s: f64,
}

/// For the operations of a session with a peer, and of reads through the view.
fn refuse_operation<T>(name: &str) -> Result<T> {
    Err(Error::InvalidInput(format!("a light device does not support {name}")))
}

impl LightReplica<'_> {
    fn get_device(&mut self) -> &mut DeviceState {
        &mut self.model.devices[self.device_index]
    }

    /// Records a violation, and returns the error that stops the device.
    fn report_violation(&mut self, message: String) -> Error {
        self.model.record_violation(format!("device {}: {message}", self.device_index));
        Error::Damaged(message)
    }

    /// Records that the cloud has acknowledged `versions`.
    pub fn record_acknowledgement(&mut self, versions: &VersionVector) {
        for Version { actor, sequence } in versions.iter() {
            if let Some(writer_index) = self.model.find_device(actor) {
                let confirmed = &mut self.get_device().confirmed[writer_index];
                *confirmed = (*confirmed).max(sequence as u32);
            }
        }
    }

    /// Returns the write with `version`, or `None` if the authority made it. Every device must get the same `position`.
    fn locate_write(&mut self, version: Version, position: Position) -> Result<Option<WriteIndex>> {
        let Some(writer_index) = self.model.find_device(version.actor) else { return Ok(None) };
        let own_writes = &self.model.devices[writer_index].own_writes;
        let Some(&index) = own_writes.get((version.sequence as usize).wrapping_sub(1)) else {
            return Err(self.report_violation(format!("the log has {version}, which no device wrote")));
        };
        match std::mem::replace(&mut self.model.writes[index as usize].position, position) {
            known if known == 0 || known == position => Ok(Some(index)),
            known => Err(self.report_violation(format!("{version} has the positions {known} and {position}"))),
        }
    }

    fn is_unaltered(&self, index: WriteIndex, header: &WriteHeader<'_>, value: &[u8]) -> bool {
        let (model, write) = (&*self.model, self.model.get_write(index));
        let is_overwrite = |other: WriteIndex| {
            model.get_write(other).device_index == write.device_index
                && model.get_write(other).supersedes.contains(&index)
        };
        let has_content = match header.operation {
            // An upload elides a value that it overwrites.
            Operation::Retire => model.iter_key_writes(write.key_index).any(is_overwrite),
            Operation::Delete => !write.is_put(),
            Operation::Put => (value.len(), crc32fast::hash(value)) == (write.value_bytes as usize, write.crc32),
        };
        has_content
            && header.key == model.format_key(self.content.workload, write.key_index)
            && header.device == model.devices[usize::from(write.device_index)].id
            && header.supersedes.iter().copied().eq(write.supersedes.iter().map(|&other| model.get_version(other)))
    }

    /// Checks one write of the log, and returns its index if a device made it.
    fn check_write(
        &mut self,
        position: Position,
        header: &WriteHeader<'_>,
        value: &[u8],
    ) -> Result<Option<WriteIndex>> {
        let WriteHeader { version, key, operation, .. } = *header;
        match self.locate_write(version, position)? {
            Some(index) if self.is_unaltered(index, header, value) => return Ok(Some(index)),
            Some(_) => return Err(self.report_violation(format!("{version} of {key:?} differs from what was written"))),
            None if operation != Operation::Put => {}
            None if !is_system_key(key) => {
                return Err(self.report_violation(format!("the log has {version} of {key:?}, which no device wrote")));
            }
            None => {
                if let Some(id) = ActionId::parse_key(key) {
                    let record = system::decode_value(value)?;
                    self.model.record_logged_decision(&id, &record, position, self.device_index, self.time_s);
                }
            }
        }
        Ok(None)
    }

    /// Checks `chunk`, and returns the devices' writes that follow the head, in position order.
    fn check_chunk(&mut self, chunk: &LogChunk) -> Result<Vec<WriteIndex>> {
        let mut indexes = Vec::new();
        for record in &chunk.records {
            record.visit_writes(|position, entry, value| {
                self.check_write(position, &entry.header, value).map(|index| indexes.extend(index))
            })?;
        }
        for assignment in &chunk.assignments {
            for (position, (version, _)) in assignment.positions.iter().zip(assignment.versions.iter()) {
                let Some(index) = self.locate_write(version, position)? else { continue };
                if !self.model.get_write(index).is_covered_by(&self.model.devices[self.device_index].visible) {
                    return Err(self.report_violation(format!("it lacks {version}, and got only its position")));
                }
                indexes.push(index);
            }
        }
        let head = self.get_device().head.position;
        indexes.retain(|&index| self.model.get_write(index).position > head);
        indexes.sort_unstable_by_key(|&index| self.model.get_write(index).position);
        chunk.epochs.iter().for_each(|&epoch| self.get_device().epochs.push(epoch));
        Ok(indexes)
    }

    fn set_positioned(&mut self, writer_index: usize, sequence: u32) {
        let DeviceState { visible, confirmed, positioned, .. } = self.get_device();
        for sequences in [visible, confirmed, positioned] {
            sequences[writer_index] = sequences[writer_index].max(sequence);
        }
    }
}

impl ItemView for LightReplica<'_> {
    fn get_knowledge(&mut self) -> Result<Knowledge> {
        Ok(self.model.get_knowledge(self.device_index))
    }

    fn contains_cursor(&mut self, cursor: Cursor) -> Result<bool> {
        let device = self.get_device();
        Ok(cursor.position <= device.head.position && device.epochs.get_cursor(cursor.position) == cursor)
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> Result<u64> {
        Ok(self.model.find_device(actor).map_or(0, |writer_index| self.get_device().visible[writer_index].into()))
    }

    /// The session reads only the record of a restore, and no workload restores the cloud.
    fn get_item(&mut self, key: &str) -> Result<Item> {
        if is_system_key(key) { Ok(Item::new(key, Vec::new())) } else { refuse_operation("get_item") }
    }

    fn list_items(&mut self, _: &str, _: Option<&str>, _: usize) -> Result<Vec<Item>> {
        refuse_operation("list_items")
    }

    fn scan_changes(
        &mut self,
        _: Position,
        _: &SelectorSet<'_>,
        _: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> Result<()> {
        refuse_operation("scan_changes")
    }

    fn get_household(&self) -> HouseholdId {
        self.model.household
    }

    fn is_device(&self) -> bool {
        true
    }
}

impl LogSource for LightReplica<'_> {
    fn get_head(&mut self) -> Result<Cursor> {
        Ok(self.get_device().head)
    }

    fn get_epochs(&mut self) -> Result<EpochHistory> {
        Ok(self.get_device().epochs.clone())
    }

    fn get_compaction_horizon(&mut self) -> Result<Position> {
        Ok(self.get_device().head.position)
    }

    fn read_records(&mut self, _: Position, _: usize) -> Result<Vec<Record>> {
        refuse_operation("read_records")
    }

    fn get_live_positions(&mut self) -> Result<RoaringTreemap> {
        refuse_operation("get_live_positions")
    }

    fn get_actor_changes(&mut self, _: Position) -> Result<Vec<ActorEntry>> {
        refuse_operation("get_actor_changes")
    }
}

impl Replica for LightReplica<'_> {
    fn read_unpositioned(&mut self, excluded: &VersionVector, max_raw_bytes: usize) -> Result<Option<Batch>> {
        let (model, workload) = (&*self.model, self.content.workload);
        let device = &model.devices[self.device_index];
        let get_start =
            |(writer, &sequence): (&DeviceState, &u32)| sequence.max(excluded.get_sequence(writer.actor) as u32);
        let after: Sequences = model.devices.iter().zip(&device.positioned).map(get_start).collect();
        let mut builder = BatchBuilder::default();
        for index in model.list_writes(&after, &device.visible) {
            let write = model.get_write(index);
            let header = WriteHeader {
                version: model.get_version(index),
                device: model.devices[usize::from(write.device_index)].id,
                operation: if write.is_put() { Operation::Put } else { Operation::Delete },
                key: &model.format_key(workload, write.key_index),
                supersedes: write.supersedes.iter().map(|&other| model.get_version(other)).collect(),
                read_position: write.read_position,
                timestamp_ms: ((get_virtual_origin_s(workload) + f64::from(write.time_s)) * 1e3) as i64,
                ends_transaction: true,
            };
            let class_index = model.keys[write.key_index as usize].class_index.into();
            let value = write.is_put().then(|| self.content.generate_value(class_index, index));
            builder.push(&header, &value.unwrap_or_default());
            if builder.get_raw_bytes() >= max_raw_bytes {
                break;
            }
        }
        Ok((!builder.is_empty()).then(|| builder.finish_for_transfer()))
    }

    fn apply_unpositioned(&mut self, _: &Batch) -> Result<()> {
        refuse_operation("apply_unpositioned")
    }

    fn apply_chunk(&mut self, chunk: &LogChunk) -> Result<()> {
        for index in self.check_chunk(chunk)? {
            let (write, positioned) = (self.model.get_write(index), &self.model.devices[self.device_index].positioned);
            let (writer_index, sequence) = (usize::from(write.device_index), write.sequence);
            let is_causal = sequence == positioned[writer_index] + 1
                && write.supersedes.iter().all(|&other| self.model.get_write(other).is_covered_by(positioned));
            if !is_causal {
                let version = self.model.get_version(index);
                return Err(self.report_violation(format!("the log has {version} without a write that precedes it")));
            }
            self.model.show_write(self.device_index, index);
            self.set_positioned(writer_index, sequence);
        }
        self.get_device().head = chunk.through;
        if self.get_device().staged.is_some_and(|staged| staged.through.position <= chunk.through.position) {
            self.discard_staged()?;
        }
        Ok(())
    }

    /// A light device holds no escrow.
    fn add_out_of_band_ledgers(&mut self, _: Vec<OutOfBandLedger>) {}

    fn get_staged(&mut self) -> Result<Option<StagedCatchUp>> {
        Ok(self.get_device().staged)
    }

    /// Only a peer requires writes that have no position.
    fn get_staged_required_writes(&mut self) -> Result<VersionVector> {
        Ok(VersionVector::default())
    }

    fn stage_chunk(&mut self, chunk: &LogChunk, staged: StagedCatchUp) -> Result<()> {
        let indexes = self.check_chunk(chunk)?;
        self.get_device().staged_writes.extend(indexes);
        self.get_device().staged = Some(staged);
        Ok(())
    }

    fn stage_required_part(&mut self, _: &Batch) -> Result<()> {
        refuse_operation("stage_required_part")
    }

    fn get_staged_part_writes(&mut self) -> Result<VersionVector> {
        Ok(VersionVector::default())
    }

    fn discard_staged(&mut self) -> Result<()> {
        let device = self.get_device();
        (device.staged, device.staged_writes) = (None, Vec::new());
        Ok(())
    }

    fn read_catch_up_ends(&mut self) -> Result<CatchUpEndCache> {
        refuse_operation("read_catch_up_ends")
    }

    fn write_catch_up_ends(&mut self, _: &CatchUpEndCache) -> Result<()> {
        refuse_operation("write_catch_up_ends")
    }

    fn read_takeovers(&mut self) -> Result<Takeovers> {
        refuse_operation("read_takeovers")
    }

    fn write_takeovers(&mut self, _: &Takeovers) -> Result<()> {
        refuse_operation("write_takeovers")
    }

    fn finish_catch_up(&mut self, end: &CatchUpEnd, live_positions: &RoaringTreemap, _: bool) -> Result<()> {
        for index in std::mem::take(&mut self.get_device().staged_writes) {
            self.model.show_write(self.device_index, index);
        }
        for entry in &end.actors {
            let Some(writer_index) = self.model.find_device(entry.actor) else { continue };
            if entry.sequence > self.model.devices[writer_index].own_writes.len() as u64 {
                return Err(self.report_violation(format!("the catch-up ends with {entry:?}, which no device wrote")));
            }
            self.set_positioned(writer_index, entry.sequence as u32);
        }
        let device = &mut self.model.devices[self.device_index];
        for (is_live, write) in device.is_live.iter_mut().zip(&self.model.writes) {
            *is_live &= !write.is_covered_by(&device.positioned) || live_positions.contains(write.position);
        }
        device.head = end.head;
        self.model.result.add_count("light.staged_catch_ups", 1);
        self.discard_staged()
    }

    /// No workload restores the cloud, so its log must never become shorter.
    fn rewind(&mut self, fork: Position) -> Result<()> {
        let head = self.get_device().head.position;
        Err(self.report_violation(format!("the cloud has lost its log from position {fork} to {head}")))
    }

    fn get_reupload_actors(&mut self) -> Result<Option<Vec<ReuploadActor>>> {
        Ok(None)
    }
}
