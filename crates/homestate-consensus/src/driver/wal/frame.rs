//! The WAL's format. A frame is one group commit, and is atomic.
//!
//! ```text
//! frame  = crc32 (of the rest) | body length u32 | segment id u64 | number u64 | oldest number u64 | body
//! body   = record*
//! record = postcard(Record), followed by the payload if it is an entry
//! ```

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterMap, ReplicaId, ShardId,
    node::{LegacyMembership, LogEntry, LogPosition, ReplicaRecord, Tombstone, WalOperation},
};

pub(super) const HEADER_BYTES: usize = 32;

#[derive(Clone, Copy, Debug)]
pub(super) struct FrameHeader {
    /// Random for each use of a segment file, so that frames of its previous use are not replayed.
    pub segment_id: u64,
    /// Consecutive over all segments.
    pub number: u64,
    /// Replay starts at the segment that begins with this frame number. Older segments are free.
    pub oldest_number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Record {
    /// Of formats 1 and 2. [`decode_record`] converts it.
    LegacyReplica {
        shard: ShardId,
        is_reset: bool,
        replica: ReplicaId,
        term: u64,
        vote: u64,
        commit_index: u64,
        truncated: LogPosition,
        membership: LegacyMembership,
    },
    /// An appended entry replaces those from its index on. A relocated one is a copy from an old segment.
    Entry {
        shard: ShardId,
        position: LogPosition,
        is_membership: bool,
        is_relocated: bool,
        length: u32,
    },
    /// As `LegacyReplica`.
    LegacyTombstone {
        shard: ShardId,
        term: u64,
        membership: LegacyMembership,
    },
    Map(Arc<ClusterMap>),
    /// Since format 2.
    Time(u64),
    /// Changes the latest `Replica` record. If that was in a freed segment, a later copy has the change. Since format 2.
    Commit {
        shard: ShardId,
        index: u64,
    },
    /// Of format 3. [`decode_record`] converts it.
    Format3Replica {
        shard: ShardId,
        is_reset: bool,
        replica: ReplicaId,
        term: u64,
        vote: u64,
        commit_index: u64,
        truncated: LogPosition,
        membership: LegacyMembership,
        witnesses: Vec<ReplicaId>,
    },
    /// As `Format3Replica`.
    Format3Tombstone {
        shard: ShardId,
        term: u64,
        commit_position: LogPosition,
        membership: LegacyMembership,
        witnesses: Vec<ReplicaId>,
    },
    Replica {
        shard: ShardId,
        is_reset: bool,
        record: ReplicaRecord,
    },
    Tombstone {
        shard: ShardId,
        tombstone: Tombstone,
    },
}

fn upgrade_record(record: Record) -> Record {
    match record {
        Record::LegacyReplica { shard, is_reset, replica, term, vote, commit_index, truncated, membership } => {
            let membership = membership.upgrade(Vec::new());
            let record = ReplicaRecord { replica, term, vote, commit_index, truncated, membership };
            Record::Replica { shard, is_reset, record }
        }
        Record::LegacyTombstone { shard, term, membership } => {
            let membership = membership.upgrade(Vec::new());
            Record::Tombstone { shard, tombstone: Tombstone { term, commit_position: membership.position, membership } }
        }
        Record::Format3Replica {
            shard,
            is_reset,
            replica,
            term,
            vote,
            commit_index,
            truncated,
            membership,
            witnesses,
        } => {
            let membership = membership.upgrade(witnesses);
            let record = ReplicaRecord { replica, term, vote, commit_index, truncated, membership };
            Record::Replica { shard, is_reset, record }
        }
        Record::Format3Tombstone { shard, term, commit_position, membership, witnesses } => {
            let membership = membership.upgrade(witnesses);
            Record::Tombstone { shard, tombstone: Tombstone { term, commit_position, membership } }
        }
        current => current,
    }
}

pub(super) fn encode_record(record: &Record, output: &mut Vec<u8>) {
    homestate_net::encoding::append_document(output, record).expect("records are serializable");
}

pub(super) fn encode_entry(shard: ShardId, entry: &LogEntry, is_relocated: bool, output: &mut Vec<u8>) {
    let LogEntry { position, is_membership, ref data } = *entry;
    encode_record(&Record::Entry { shard, position, is_membership, is_relocated, length: data.len() as u32 }, output);
    output.extend_from_slice(data);
}

pub(super) fn encode_operation(operation: &WalOperation, output: &mut Vec<u8>) {
    match *operation {
        WalOperation::Update { shard, is_reset, ref record, ref entries } => {
            encode_record(&Record::Replica { shard, is_reset, record: record.clone() }, output);
            entries.iter().for_each(|entry| encode_entry(shard, entry, false, output));
        }
        WalOperation::Append { shard, commit_index, ref entries } => {
            encode_record(&Record::Commit { shard, index: commit_index }, output);
            entries.iter().for_each(|entry| encode_entry(shard, entry, false, output));
        }
        WalOperation::Remove { shard, ref tombstone } => {
            encode_record(&Record::Tombstone { shard, tombstone: tombstone.clone() }, output);
        }
        WalOperation::SetMap(ref map) => encode_record(&Record::Map(map.clone()), output),
        WalOperation::SetTime(time_ms) => encode_record(&Record::Time(time_ms), output),
    }
}

/// Returns the first record of `body`, its payload, and the rest.
pub(super) fn decode_record(body: &[u8]) -> Option<(Record, &[u8], &[u8])> {
    let (record, rest) = postcard::take_from_bytes(body).ok()?;
    let length = if let Record::Entry { length, .. } = record { length as usize } else { 0 };
    let (payload, rest) = rest.split_at_checked(length)?;
    Some((upgrade_record(record), payload, rest))
}

/// Fills the first `HEADER_BYTES` of `frame`.
pub(super) fn write_header(header: FrameHeader, frame: &mut [u8]) {
    let body_length = u32::try_from(frame.len() - HEADER_BYTES).expect("the WAL queue is bounded");
    frame[4..8].copy_from_slice(&body_length.to_le_bytes());
    let fields = [header.segment_id, header.number, header.oldest_number].map(u64::to_le_bytes);
    frame[8..HEADER_BYTES].copy_from_slice(fields.as_flattened());
    let checksum = crc32fast::hash(&frame[4..]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// The length of the frame that `data` starts with, not yet verified.
pub(super) fn peek_frame_length(data: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*data.get(4..)?.first_chunk()?) as usize)
}

/// Returns the header and the body of the frame that `data` starts with, if it is intact.
pub(super) fn decode_frame(data: &[u8]) -> Option<(FrameHeader, &[u8])> {
    let frame = data.get(..peek_frame_length(data)?)?;
    let read_field = |index: usize| u64::from_le_bytes(frame.as_chunks().0[index]);
    let header = FrameHeader { segment_id: read_field(1), number: read_field(2), oldest_number: read_field(3) };
    (frame[..4] == crc32fast::hash(&frame[4..]).to_le_bytes()).then(|| (header, &frame[HEADER_BYTES..]))
}
