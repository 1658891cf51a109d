//! Keeps a household's few unwritten records in memory until the next checkpoint.
//!
//! An append to a file costs a page, an inode and a sync, however short it is, and the Raft log already makes the records
//! durable. So a full write buffer is emptied by writing only the large tails. The others are *retained*: they leave the
//! buffer's count, and so neither start a flush nor delay new entries. See `journal/steady-state.md`.

use crate::{
    Result,
    erasure::may_raise_horizon,
    format::frame::Frame,
    household::HouseholdState,
    storage::{Node, ShardState},
};

impl Node {
    /// Empties the write buffer, without a sync.
    pub(crate) fn flush_large_tails(&self) -> Result<()> {
        if self.signals.has_write_failure() {
            return self.flush();
        }
        let mut writer = self.writer.lock();
        writer.schedule_removed_households(self);
        self.list_shards().iter().try_for_each(|(_, shard)| {
            let mut state = shard.state.lock();
            let ShardState { households, changed_households, retained_households, .. } = &mut *state;
            retained_households.extend(changed_households.extract_if(.., |id| {
                households.get(id).is_some_and(|household| self.retain_tail(&mut household.state.lock()))
            }));
            self.write_changed_households(&mut writer, shard, state, |_, _| ())
        })
    }

    /// Returns whether the unwritten frames of `state` are retained.
    fn retain_tail(&self, state: &mut HouseholdState) -> bool {
        let byte_count: usize = state.iter_unwritten().map(Frame::get_memory_bytes).sum();
        let is_retained = byte_count <= self.options.get_small_tail_bytes() && !self.is_retention_full()
            // An erasure starts when its record is written.
            && !state.iter_unwritten().any(may_raise_horizon);
        if is_retained {
            self.signals.retain_buffer(byte_count - std::mem::replace(&mut state.retained_bytes, byte_count));
        }
        is_retained
    }

    pub(crate) fn is_retention_full(&self) -> bool {
        self.signals.get_retained_bytes() >= self.options.max_retained_bytes
    }
}
