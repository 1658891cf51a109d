//! The content of a stream's objects, and how a household's log is cut into pieces for them.

use homestate_core::{
    HouseholdId, Position,
    encoding::encode_positions,
    knowledge::Epoch,
    log::{self, LogSource},
    record::Record,
};
use homestate_storage::ArchiveSession;
use serde::{Deserialize, Serialize};

use crate::{Result, layout::HouseholdState};

/// The household's other readers wait for at most one read of this size.
pub(crate) const READ_BYTES: usize = 256 << 10;
/// The commit time of writes that another leader committed, or whose times were dropped.
pub const UNKNOWN_TIME_MS: u64 = u64::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Segment {
    /// Written by a restore. Every shard must join the stream again before it writes after this.
    Fence,
    Sections(Vec<Section>),
}

/// One shard's part of a segment.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Section {
    pub shard: u32,
    pub session: ArchiveSession,
    /// The pieces were read by this Raft index, at which their households existed, and by this Unix time.
    pub applied_index: u64,
    pub read_at_ms: u64,
    /// Each with the Raft index of the deletion.
    pub deletions: Vec<(HouseholdId, u64)>,
    pub pieces: Vec<Piece>,
}

/// The writes in `(after, through]` that the log still held. Consecutive pieces form an increment, which counts only
/// once one of them has reached the head: any other prefix may end within a round, or lack compacted writes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub household: HouseholdId,
    pub after: Position,
    pub through: Position,
    pub records: Vec<Record>,
    pub end: Option<IncrementEnd>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum IncrementEnd {
    /// The increment has every write. `commit_times` gives heads, each with the Unix time of the writes since the
    /// previous one. An increment without writes has those of the compacted one that precedes it.
    Consecutive {
        epochs: Vec<Epoch>,
        commit_times: Vec<(Position, u64)>,
    },
    Compacted(HouseholdState),
}

/// An increment that is being read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IncrementReader {
    pub start: Position,
    pub position: Position,
    /// The end must carry the household's state.
    pub needs_state: bool,
}

impl IncrementReader {
    pub fn new(start: Position, needs_state: bool) -> Self {
        Self { start, position: start, needs_state }
    }

    /// Returns the next records and, if they reach the head, the end at that same head.
    pub fn read_records(&mut self, log: &mut dyn LogSource) -> Result<(Vec<Record>, Option<IncrementEnd>)> {
        self.needs_state |= self.position < log.get_compaction_horizon()?;
        let (head, records) = (log.get_head()?.position, log.read_records(self.position, READ_BYTES)?);
        self.position = records.last().map_or(head, |record| record.positions.get_last());
        if self.position < head {
            return Ok((records, None));
        }
        let epochs = log.get_epochs()?;
        let end = if self.needs_state {
            // An earlier increment may lack a superseded write.
            let positions =
                if self.start == 0 { log::list_retained_positions(log)? } else { log.get_live_positions()? };
            let live_positions = encode_positions(&positions);
            IncrementEnd::Compacted(HouseholdState { epochs, actors: log.get_actor_changes(0)?, live_positions })
        } else {
            IncrementEnd::Consecutive { epochs: epochs.get_range(self.start, head).to_vec(), commit_times: Vec::new() }
        };
        Ok((records, Some(end)))
    }
}

pub(crate) fn count_bytes(records: &[Record]) -> usize {
    records.iter().map(|record| record.batch.get_encoded_bytes()).sum()
}
