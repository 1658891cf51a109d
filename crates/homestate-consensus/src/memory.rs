//! A state machine in memory, for simulators and tests.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{
    CommittedEntry, Result, ShardId, SnapshotSink, SnapshotSource, StateMachine, StateMachineError, StateMachineHealth,
};

#[derive(Clone, Default)]
struct ShardContents {
    /// The payload of entry `n` is at `n - 1`.
    payloads: Vec<Bytes>,
    durable_count: usize,
}

#[derive(Default)]
struct StateMachineContents {
    shards: BTreeMap<ShardId, ShardContents>,
    corrupt_shards: BTreeSet<ShardId>,
    damaged_parts: BTreeSet<(ShardId, u64)>,
    /// The index of the entry that creates each part. Any other part always exists.
    creation_indexes: BTreeMap<(ShardId, u64), u64>,
    restoring_shards: Vec<ShardId>,
    is_disk_full: bool,
    is_checkpoint_failing: bool,
    /// For the payloads of all shards.
    capacity_bytes: Option<u64>,
    /// The reported size of each byte of a payload.
    size_scale: Option<u64>,
    max_transfer_bytes: Option<u64>,
    /// The shard's payloads count against the limit of a transfer.
    is_transfer_space_shared: bool,
}

/// A state machine whose state is the list of applied payloads. Clones share the state.
#[derive(Clone, Default)]
pub struct MemoryStateMachine(Arc<Mutex<StateMachineContents>>);

impl MemoryStateMachine {
    /// The payload of entry `n` is at `n - 1`.
    pub fn get_payloads(&self, shard: ShardId) -> Vec<Bytes> {
        self.0.lock().shards.get(&shard).map(|contents| contents.payloads.clone()).unwrap_or_default()
    }

    pub fn get_applied_index(&self, shard: ShardId) -> u64 {
        self.0.lock().shards.get(&shard).map_or(0, |contents| contents.payloads.len() as u64)
    }

    /// An independent copy of what survives a power loss.
    pub fn copy_durable_state(&self) -> Self {
        let mut shards = self.0.lock().shards.clone();
        shards.values_mut().for_each(|contents| contents.payloads.truncate(contents.durable_count));
        Self(Arc::new(Mutex::new(StateMachineContents { shards, ..Default::default() })))
    }

    /// Reports `shard` as corrupt until it is replaced or removed.
    pub fn mark_corrupt(&self, shard: ShardId) {
        self.0.lock().corrupt_shards.insert(shard);
    }

    /// Reports `part` as damaged until it is repaired or the shard is replaced.
    pub fn mark_part_damaged(&self, shard: ShardId, part: u64) {
        self.0.lock().damaged_parts.insert((shard, part));
    }

    pub fn set_creation_index(&self, shard: ShardId, part: u64, index: u64) {
        self.0.lock().creation_indexes.insert((shard, part), index);
    }

    pub fn set_restoring_shards(&self, shards: &[ShardId]) {
        self.0.lock().restoring_shards = shards.to_vec();
    }

    pub fn mark_part_intact(&self, shard: ShardId, part: u64) {
        self.0.lock().damaged_parts.remove(&(shard, part));
    }

    pub fn set_disk_full(&self, is_disk_full: bool) {
        self.0.lock().is_disk_full = is_disk_full;
    }

    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Reports each byte of a payload as `size_scale` bytes, so that a test needs no large shards.
    pub fn set_size_scale(&self, size_scale: u64) {
        self.0.lock().size_scale = Some(size_scale);
    }

    /// Refuses a snapshot or a repair above `max_transfer_bytes` for lack of space. `None` applies the capacity.
    pub fn set_max_transfer_bytes(&self, max_transfer_bytes: Option<u64>) {
        self.0.lock().max_transfer_bytes = max_transfer_bytes;
    }

    /// Makes a snapshot fit only if the shard's payloads fit beside it.
    pub fn share_transfer_space(&self) {
        self.0.lock().is_transfer_space_shared = true;
    }

    /// Fails every checkpoint, including the one that ends the installation of a snapshot.
    pub fn set_checkpoint_failing(&self, is_checkpoint_failing: bool) {
        self.0.lock().is_checkpoint_failing = is_checkpoint_failing;
    }

    fn open_source(
        &self,
        shard: ShardId,
        is_intact: bool,
        damaged_parts: &[u64],
    ) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        let payloads = is_intact.then(|| self.get_payloads(shard)).ok_or("the data is damaged")?;
        let mut data = postcard::to_stdvec(&payloads)?;
        data.extend(damaged_parts.iter().flat_map(|part| part.to_le_bytes()));
        Ok(Box::new(MemorySource { index: payloads.len() as u64, data: data.into() }))
    }

    fn replace_shard(&self, shard: ShardId, payloads: Vec<Bytes>) -> Result<(), StateMachineError> {
        let mut contents = self.0.lock();
        contents.corrupt_shards.remove(&shard);
        contents.damaged_parts.retain(|(damaged_shard, _)| *damaged_shard != shard);
        if contents.is_checkpoint_failing {
            let replaced = contents.shards.entry(shard).or_default();
            *replaced = ShardContents { durable_count: replaced.durable_count.min(payloads.len()), payloads };
            return Err("the checkpoint failed".into());
        }
        contents.shards.insert(shard, ShardContents { durable_count: payloads.len(), payloads });
        Ok(())
    }
}

impl StateMachine for MemoryStateMachine {
    fn apply(&self, shard: ShardId, entries: &[CommittedEntry]) -> Result<(), StateMachineError> {
        let mut contents = self.0.lock();
        let payloads = &mut contents.shards.entry(shard).or_default().payloads;
        for entry in entries {
            assert!(entry.index > 0, "an entry of shard {shard} has index 0");
            if entry.index != payloads.len() as u64 + 1 {
                return Err(format!("entry {} of shard {shard} follows {}", entry.index, payloads.len()).into());
            }
            payloads.push(entry.data.clone());
        }
        Ok(())
    }

    fn get_durable_index(&self, shard: ShardId) -> u64 {
        self.0.lock().shards.get(&shard).map_or(0, |contents| contents.durable_count as u64)
    }

    fn get_health(&self) -> StateMachineHealth {
        let contents = self.0.lock();
        let corrupt_shards = contents.corrupt_shards.iter().copied().collect();
        let (is_disk_full, damaged_parts) = (contents.is_disk_full, contents.damaged_parts.clone());
        let restoring_shards = contents.restoring_shards.clone();
        StateMachineHealth { is_disk_full, corrupt_shards, damaged_parts, restoring_shards, ..Default::default() }
    }

    fn get_disk_allowance(&self) -> Option<u64> {
        let capacity_bytes = self.0.lock().capacity_bytes?;
        (self.get_usable_disk_bytes() <= capacity_bytes / 2).then_some(0)
    }

    fn get_usable_disk_bytes(&self) -> u64 {
        let capacity_bytes = self.0.lock().capacity_bytes;
        capacity_bytes.map_or(u64::MAX, |capacity_bytes| capacity_bytes.saturating_sub(self.get_stored_bytes()))
    }

    fn list_shard_bytes(&self) -> BTreeMap<ShardId, u64> {
        let contents = self.0.lock();
        let count_bytes =
            |shard: &ShardContents| shard.payloads.iter().map(|payload| payload.len() as u64).sum::<u64>();
        let scale = contents.size_scale.unwrap_or(1);
        contents.shards.iter().map(|(number, shard)| (*number, scale * count_bytes(shard))).collect()
    }

    fn checkpoint(&self) -> Result<(), StateMachineError> {
        if self.0.lock().is_checkpoint_failing {
            return Err("the checkpoint failed".into());
        }
        self.0.lock().shards.values_mut().for_each(|contents| contents.durable_count = contents.payloads.len());
        Ok(())
    }

    fn open_snapshot(
        &self,
        shard: ShardId,
        damaged_parts: &[u64],
    ) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        let is_rest_intact = self.get_health().iter_damaged_parts(shard).all(|part| damaged_parts.contains(&part));
        self.open_source(shard, is_rest_intact, damaged_parts)
    }

    fn has_part(&self, shard: ShardId, part: u64) -> bool {
        let creation_index = self.0.lock().creation_indexes.get(&(shard, part)).copied();
        creation_index <= Some(self.get_applied_index(shard))
    }

    /// Every part holds all payloads.
    fn open_part(&self, shard: ShardId, part: u64) -> Result<Box<dyn SnapshotSource>, StateMachineError> {
        self.open_source(shard, !self.get_health().damaged_parts.contains(&(shard, part)), &[])
    }

    fn receive_part(&self, shard: ShardId, part: u64) -> Result<Box<dyn SnapshotSink>, StateMachineError> {
        let repair = Some((part, self.get_applied_index(shard)));
        Ok(Box::new(MemorySink { state_machine: self.clone(), shard, repair, data: Vec::new() }))
    }

    fn receive_snapshot(&self, shard: ShardId) -> Result<Box<dyn SnapshotSink>, StateMachineError> {
        Ok(Box::new(MemorySink { state_machine: self.clone(), shard, repair: None, data: Vec::new() }))
    }

    fn remove_shard(&self, shard: ShardId) -> Result<(), StateMachineError> {
        self.replace_shard(shard, Vec::new())
    }
}

struct MemorySource {
    index: u64,
    data: Bytes,
}

impl SnapshotSource for MemorySource {
    fn get_index(&self) -> u64 {
        self.index
    }

    fn get_length(&self) -> u64 {
        self.data.len() as u64
    }

    fn read_chunk(&mut self, offset: u64, max_length: usize) -> Result<Bytes, StateMachineError> {
        Ok(self.data.slice(offset as usize..self.data.len().min(offset as usize + max_length)))
    }
}

struct MemorySink {
    state_machine: MemoryStateMachine,
    shard: ShardId,
    /// The part to repair, and the applied index at the start.
    repair: Option<(u64, u64)>,
    data: Vec<u8>,
}

impl SnapshotSink for MemorySink {
    fn write_chunk(&mut self, offset: u64, data: &[u8]) -> Result<(), StateMachineError> {
        assert_eq!(offset, self.data.len() as u64, "chunks arrive in order, each once");
        self.data.extend_from_slice(data);
        let contents = self.state_machine.0.lock();
        let shard = contents.shards.get(&self.shard).filter(|_| contents.is_transfer_space_shared);
        let stored_bytes: usize = shard.into_iter().flat_map(|shard| &shard.payloads).map(Bytes::len).sum();
        match contents.max_transfer_bytes.or(contents.capacity_bytes) {
            Some(capacity_bytes) if (stored_bytes + self.data.len()) as u64 > capacity_bytes => {
                Err(std::io::Error::from(std::io::ErrorKind::StorageFull).into())
            }
            _ => Ok(()),
        }
    }

    fn would_fit_alone(&self) -> bool {
        let contents = self.state_machine.0.lock();
        contents.is_transfer_space_shared && contents.max_transfer_bytes >= Some(self.data.len() as u64)
    }

    fn would_replace_intact_part(&self) -> bool {
        let Ok((_, declared_parts)) = postcard::take_from_bytes::<Vec<Bytes>>(&self.data) else { return false };
        let damaged_parts = self.state_machine.0.lock().damaged_parts.clone();
        let mut declared_parts = declared_parts.as_chunks().0.iter().map(|part| u64::from_le_bytes(*part));
        declared_parts
            .any(|part| self.state_machine.has_part(self.shard, part) && !damaged_parts.contains(&(self.shard, part)))
    }

    fn finish(self: Box<Self>) -> Result<(), StateMachineError> {
        let (payloads, damaged_parts) = postcard::take_from_bytes::<Vec<Bytes>>(&self.data)?;
        let Some((part, start_index)) = self.repair else {
            let result = self.state_machine.replace_shard(self.shard, payloads);
            for part in damaged_parts.as_chunks().0 {
                self.state_machine.mark_part_damaged(self.shard, u64::from_le_bytes(*part));
            }
            return result;
        };
        if self.state_machine.0.lock().damaged_parts.remove(&(self.shard, part)) {
            assert!(payloads.len() as u64 >= start_index, "the copy is older than the repair");
            assert!(self.state_machine.get_payloads(self.shard).starts_with(&payloads), "the copy is ahead");
        }
        Ok(())
    }
}
