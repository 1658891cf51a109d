//! Replaces a damaged household with another replica's copy, while entries are applied to it.
//!
//! From the start of the repair the household records the frames of each entry. The copy is taken at a later Raft
//! index, and the recorded frames after that index become its pending ones.

use std::sync::Arc;

use homestate_core::HouseholdId;

use crate::{Result, ShardImport, Storage, StorageError, household::Household};

/// Dropping it leaves the household damaged.
pub struct HouseholdRepair {
    /// Receives the stream of [`Storage::export_household`].
    pub import: ShardImport,
    damaged: Arc<Household>,
    start_index: u64,
}

impl Storage {
    pub fn start_repair(&self, id: HouseholdId) -> Result<HouseholdRepair> {
        let shard = self.node.find_shard(id.shard).ok_or(StorageError::HouseholdRemoved(id))?;
        let mut shard = shard.state.lock();
        self.node.seal_events(&mut shard);
        let damaged = shard.households.get(&id).ok_or(StorageError::HouseholdRemoved(id))?.clone();
        let mut state = damaged.state.lock();
        if state.repair_frames.is_some() {
            return Err(StorageError::InvalidSnapshot(format!("household {id} is already being repaired")));
        }
        state.repair_frames = Some(Vec::new());
        drop(state);
        let mut import = self.import_shard(id.shard);
        import.repaired_household = Some(id);
        Ok(HouseholdRepair { import, damaged, start_index: shard.applied_index })
    }
}

impl HouseholdRepair {
    /// Verifies the copy and switches to it. The next checkpoint makes that durable. The copy's index must be from the
    /// shard's applied index at the start of the repair to its current one.
    pub fn finish(mut self) -> Result<()> {
        let (node, id) = (self.import.node.clone(), self.damaged.id);
        let contents = self.import.verify_contents()?;
        // The writer lock keeps a checkpoint from seeing the copy without its pending frames.
        let _writer = node.writer.lock();
        let shard = node.find_shard(id.shard).ok_or(StorageError::HouseholdRemoved(id))?;
        let mut shard = shard.state.lock();
        if !shard.households.get(&id).is_some_and(|current| Arc::ptr_eq(current, &self.damaged)) {
            return Err(StorageError::HouseholdRemoved(id));
        }
        let (copy_index, indexes) = (contents.applied_index, self.start_index..=shard.applied_index);
        if !indexes.contains(&copy_index) || !matches!(&contents.households[..], [copy] if copy.id == id) {
            return Err(StorageError::InvalidSnapshot(format!(
                "expected household {id} alone at an index in {indexes:?}; got {} households at {copy_index}",
                contents.households.len()
            )));
        }
        let copy = contents.households.remove(0);
        {
            let (mut old, mut new) = (self.damaged.state.lock(), copy.state.lock());
            let recorded = old.repair_frames.take().expect("recorded since the start of the repair");
            let frames = recorded.into_iter().filter(|(index, _)| *index > copy_index).map(|(_, frame)| frame);
            node.signals.charge_buffer(new.push_frames(frames), &node.options);
            (new.head, new.restore_attempt) = (old.head, old.restore_attempt);
        }
        shard.insert_household(copy);
        node.record_erasure(id.shard);
        node.retire_household(self.damaged.clone());
        Ok(())
    }
}

impl Drop for HouseholdRepair {
    fn drop(&mut self) {
        self.damaged.state.lock().repair_frames = None;
    }
}
