//! Blocking work on the state machine, which the node requests and a driver runs off its event loop.

use std::{collections::BTreeMap, io};

use bytes::Bytes;

use crate::{ShardId, SnapshotSink, SnapshotSource, StateMachine, StateMachineError};

/// The tasks of one shard and of its transfers must run in order. Any others may run concurrently.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    Checkpoint,
    OpenSnapshot {
        transfer_id: u64,
        shard: ShardId,
        damaged_parts: Vec<u64>,
    },
    /// As `OpenSnapshot`, for one part.
    OpenPart {
        transfer_id: u64,
        shard: ShardId,
        part: u64,
    },
    /// Its result is `PartAbsent`, or else `TransferFailed`.
    FindPart {
        transfer_id: u64,
        shard: ShardId,
        part: u64,
    },
    /// The transfer's chunks then replace that part, not the shard.
    BeginRepair {
        transfer_id: u64,
        shard: ShardId,
        part: u64,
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
        /// Refuses the snapshot if [`SnapshotSink::would_replace_intact_part`].
        keeps_intact_parts: bool,
    },
    CloseTransfer {
        transfer_id: u64,
    },
    RemoveShard {
        shard: ShardId,
    },
    /// As `RemoveShard`, with the result `ShardCleared`.
    ClearShard {
        shard: ShardId,
    },
}

impl Task {
    pub(crate) fn get_transfer_id(&self) -> Option<u64> {
        match *self {
            Self::OpenSnapshot { transfer_id, .. }
            | Self::OpenPart { transfer_id, .. }
            | Self::FindPart { transfer_id, .. }
            | Self::BeginRepair { transfer_id, .. }
            | Self::ReadChunk { transfer_id, .. }
            | Self::WriteChunk { transfer_id, .. }
            | Self::CloseTransfer { transfer_id } => Some(transfer_id),
            Self::Checkpoint | Self::RemoveShard { .. } | Self::ClearShard { .. } => None,
        }
    }

    /// The first task of a transfer has a shard.
    pub(crate) fn get_shard(&self) -> Option<ShardId> {
        match *self {
            Self::OpenSnapshot { shard, .. }
            | Self::OpenPart { shard, .. }
            | Self::FindPart { shard, .. }
            | Self::BeginRepair { shard, .. }
            | Self::WriteChunk { shard, .. }
            | Self::RemoveShard { shard }
            | Self::ClearShard { shard } => Some(shard),
            Self::Checkpoint | Self::ReadChunk { .. } | Self::CloseTransfer { .. } => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TaskResult {
    /// Successful or not: the durable indexes tell.
    CheckpointEnded,
    ShardCleared {
        shard: ShardId,
        has_succeeded: bool,
    },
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
        end_offset: u64,
    },
    RepairBegun {
        transfer_id: u64,
    },
    PartAbsent {
        transfer_id: u64,
    },
    /// The state machine is unchanged.
    TransferFailed {
        transfer_id: u64,
    },
    /// As `TransferFailed`, because the disk has no room for the transfer, or to keep an intact part.
    TransferRefused {
        transfer_id: u64,
        /// See [`SnapshotSink::would_fit_alone`].
        would_fit_alone: bool,
    },
    /// The shard was replaced, and that is not durable until a later checkpoint succeeds.
    InstallationFailed {
        transfer_id: u64,
    },
}

impl TaskResult {
    pub(super) fn get_transfer_id(&self) -> Option<u64> {
        match *self {
            Self::CheckpointEnded | Self::ShardCleared { .. } => None,
            Self::SnapshotOpened { transfer_id, .. }
            | Self::ChunkRead { transfer_id, .. }
            | Self::ChunkWritten { transfer_id, .. }
            | Self::RepairBegun { transfer_id }
            | Self::PartAbsent { transfer_id }
            | Self::TransferFailed { transfer_id }
            | Self::TransferRefused { transfer_id, .. }
            | Self::InstallationFailed { transfer_id } => Some(transfer_id),
        }
    }
}

/// Runs tasks, and holds the open snapshots between them.
#[derive(Default)]
pub struct TaskRunner {
    sources: BTreeMap<u64, Box<dyn SnapshotSource>>,
    sinks: BTreeMap<u64, Box<dyn SnapshotSink>>,
}

impl TaskRunner {
    pub fn run_task(&mut self, task: Task, state_machine: &dyn StateMachine) -> Option<TaskResult> {
        let mut failure = match task {
            Task::Checkpoint => Some(TaskResult::CheckpointEnded),
            Task::ClearShard { shard } => Some(TaskResult::ShardCleared { shard, has_succeeded: false }),
            Task::CloseTransfer { .. } => None,
            _ => task.get_transfer_id().map(|transfer_id| TaskResult::TransferFailed { transfer_id }),
        };
        self.try_run_task(task, state_machine, &mut failure).unwrap_or_else(|error| {
            tracing::warn!(%error, "a state machine task failed");
            failure
        })
    }

    fn insert_source(&mut self, transfer_id: u64, source: Box<dyn SnapshotSource>) -> TaskResult {
        let (index, length) = (source.get_index(), source.get_length());
        self.sources.insert(transfer_id, source);
        TaskResult::SnapshotOpened { transfer_id, index, length }
    }

    /// `failure` is the task's result if this returns an error.
    fn try_run_task(
        &mut self,
        task: Task,
        state_machine: &dyn StateMachine,
        failure: &mut Option<TaskResult>,
    ) -> Result<Option<TaskResult>, StateMachineError> {
        Ok(match task {
            Task::Checkpoint => {
                state_machine.checkpoint()?;
                Some(TaskResult::CheckpointEnded)
            }
            Task::OpenSnapshot { transfer_id, shard, damaged_parts } => {
                Some(self.insert_source(transfer_id, state_machine.open_snapshot(shard, &damaged_parts)?))
            }
            Task::OpenPart { transfer_id, shard, part } => {
                Some(self.insert_source(transfer_id, state_machine.open_part(shard, part)?))
            }
            Task::FindPart { transfer_id, shard, part } => Some(match state_machine.has_part(shard, part) {
                true => TaskResult::TransferFailed { transfer_id },
                false => TaskResult::PartAbsent { transfer_id },
            }),
            Task::BeginRepair { transfer_id, shard, part } => {
                self.sinks.insert(transfer_id, state_machine.receive_part(shard, part)?);
                Some(TaskResult::RepairBegun { transfer_id })
            }
            Task::ReadChunk { transfer_id, offset, max_length } => {
                let source = self.sources.get_mut(&transfer_id).ok_or("the snapshot is closed")?;
                let is_at_end = offset >= source.get_length();
                let data = if is_at_end { Bytes::new() } else { source.read_chunk(offset, max_length)? };
                Some(TaskResult::ChunkRead { transfer_id, offset, data })
            }
            Task::WriteChunk { transfer_id, shard, offset, data, is_last, keeps_intact_parts } => {
                // A sink that fails is dropped, so the chunks that are queued behind this one fail too.
                let mut sink = match self.sinks.remove(&transfer_id) {
                    Some(sink) => sink,
                    None if offset == 0 => state_machine.receive_snapshot(shard)?,
                    None => return Err(format!("an earlier chunk of shard {shard} has failed").into()),
                };
                let result = sink.write_chunk(offset, &data);
                if keeps_intact_parts && sink.would_replace_intact_part() {
                    *failure = Some(TaskResult::TransferRefused { transfer_id, would_fit_alone: false });
                    return Err(format!("a snapshot of shard {shard} has damage in a part that is intact here").into());
                }
                result.inspect_err(|error| {
                    if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::StorageFull)
                    {
                        let would_fit_alone = sink.would_fit_alone();
                        *failure = Some(TaskResult::TransferRefused { transfer_id, would_fit_alone });
                    }
                })?;
                if is_last {
                    sink.verify()?;
                    *failure = Some(TaskResult::InstallationFailed { transfer_id });
                    sink.finish()?;
                } else {
                    self.sinks.insert(transfer_id, sink);
                }
                Some(TaskResult::ChunkWritten { transfer_id, end_offset: offset + data.len() as u64 })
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
            Task::ClearShard { shard } => {
                state_machine.remove_shard(shard)?;
                Some(TaskResult::ShardCleared { shard, has_succeeded: true })
            }
        })
    }
}
