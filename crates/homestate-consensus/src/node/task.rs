//! Blocking work on the state machine, which the node requests and a driver runs off the Raft thread.

use std::collections::{BTreeMap, btree_map::Entry};

use bytes::Bytes;

use crate::{ShardId, SnapshotSink, SnapshotSource, StateMachine, StateMachineError};

/// Tasks must run in order, except that `Checkpoint` may run concurrently with the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    Checkpoint,
    OpenSnapshot {
        transfer_id: u64,
        shard: ShardId,
    },
    ReadChunk {
        transfer_id: u64,
        offset: u64,
        max_length: usize,
    },
    /// The last chunk also installs the snapshot.
    WriteChunk {
        transfer_id: u64,
        shard: ShardId,
        offset: u64,
        data: Bytes,
        is_last: bool,
    },
    CloseTransfer {
        transfer_id: u64,
    },
    RemoveShard {
        shard: ShardId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TaskResult {
    /// Successful or not: the durable indexes tell.
    CheckpointEnded,
    SnapshotOpened {
        transfer_id: u64,
        index: u64,
        length: u64,
    },
    ChunkRead {
        transfer_id: u64,
        offset: u64,
        data: Bytes,
    },
    ChunkWritten {
        transfer_id: u64,
    },
    TransferFailed {
        transfer_id: u64,
    },
}

/// Runs tasks, and holds the open snapshots between them.
#[derive(Default)]
pub struct TaskRunner {
    sources: BTreeMap<u64, Box<dyn SnapshotSource>>,
    sinks: BTreeMap<u64, Box<dyn SnapshotSink>>,
}

impl TaskRunner {
    pub fn run_task(&mut self, task: Task, state_machine: &dyn StateMachine) -> Option<TaskResult> {
        let failure = match task {
            Task::Checkpoint => Some(TaskResult::CheckpointEnded),
            Task::OpenSnapshot { transfer_id, .. }
            | Task::ReadChunk { transfer_id, .. }
            | Task::WriteChunk { transfer_id, .. } => Some(TaskResult::TransferFailed { transfer_id }),
            Task::CloseTransfer { .. } | Task::RemoveShard { .. } => None,
        };
        self.try_run_task(task, state_machine).unwrap_or_else(|error| {
            tracing::warn!(%error, "a state machine task failed");
            failure
        })
    }

    fn try_run_task(
        &mut self,
        task: Task,
        state_machine: &dyn StateMachine,
    ) -> Result<Option<TaskResult>, StateMachineError> {
        Ok(match task {
            Task::Checkpoint => {
                state_machine.checkpoint()?;
                Some(TaskResult::CheckpointEnded)
            }
            Task::OpenSnapshot { transfer_id, shard } => {
                let source = state_machine.open_snapshot(shard)?;
                let (index, length) = (source.get_index(), source.get_length());
                self.sources.insert(transfer_id, source);
                Some(TaskResult::SnapshotOpened { transfer_id, index, length })
            }
            Task::ReadChunk { transfer_id, offset, max_length } => {
                let source = self.sources.get_mut(&transfer_id).ok_or("the snapshot is closed")?;
                let is_at_end = offset >= source.get_length();
                let data = if is_at_end { Bytes::new() } else { source.read_chunk(offset, max_length)? };
                Some(TaskResult::ChunkRead { transfer_id, offset, data })
            }
            Task::WriteChunk { transfer_id, shard, offset, data, is_last } => {
                let mut sink = match self.sinks.entry(transfer_id) {
                    Entry::Occupied(entry) => entry,
                    Entry::Vacant(entry) => entry.insert_entry(state_machine.receive_snapshot(shard)?),
                };
                sink.get_mut().write_chunk(offset, &data)?;
                if is_last {
                    sink.remove().finish()?;
                }
                Some(TaskResult::ChunkWritten { transfer_id })
            }
            Task::CloseTransfer { transfer_id } => {
                self.sources.remove(&transfer_id);
                self.sinks.remove(&transfer_id);
                None
            }
            Task::RemoveShard { shard } => {
                state_machine.remove_shard(shard)?;
                None
            }
        })
    }
}
