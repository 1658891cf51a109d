//! Converts entries and messages to and from those of `raft`. No received bytes reach its protobuf decoder.

use bytes::Bytes;
use raft::eraftpb::{self, Entry, EntryType, MessageType};

use crate::{
    ReplicaId, ShardId,
    node::{LogEntry, LogPosition, RaftMessage, RaftMessageKind},
};

const MESSAGE_TYPES: [(RaftMessageKind, MessageType); 7] = [
    (RaftMessageKind::Append, MessageType::MsgAppend),
    (RaftMessageKind::AppendReply, MessageType::MsgAppendResponse),
    (RaftMessageKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftMessageKind::PreVoteReply, MessageType::MsgRequestPreVoteResponse),
    (RaftMessageKind::Vote, MessageType::MsgRequestVote),
    (RaftMessageKind::VoteReply, MessageType::MsgRequestVoteResponse),
    (RaftMessageKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

pub fn read_entry(entry: Entry) -> LogEntry {
    LogEntry {
        position: LogPosition { term: entry.term, index: entry.index },
        is_membership: entry.entry_type != EntryType::EntryNormal,
        data: entry.data,
    }
}

pub fn build_entry(entry: LogEntry) -> Entry {
    Entry {
        entry_type: if entry.is_membership { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal },
        term: entry.position.term,
        index: entry.position.index,
        data: entry.data,
        ..Default::default()
    }
}

pub fn read_message(shard: ShardId, message: eraftpb::Message) -> Option<RaftMessage> {
    let (kind, _) = MESSAGE_TYPES.into_iter().find(|(_, message_type)| *message_type == message.msg_type)?;
    Some(RaftMessage {
        shard,
        kind,
        from: ReplicaId(message.from),
        to: ReplicaId(message.to),
        term: message.term,
        position: LogPosition { term: message.log_term, index: message.index },
        commit: LogPosition { term: message.commit_term, index: message.commit },
        rejection: message.reject.then_some(message.reject_hint),
        is_transfer: message.context == raft::CAMPAIGN_TRANSFER,
        is_surplus: false,
        entries: message.entries.into_iter().map(read_entry).collect(),
    })
}

pub fn build_message(message: RaftMessage) -> eraftpb::Message {
    eraftpb::Message {
        msg_type: MESSAGE_TYPES[message.kind as usize].1,
        from: message.from.0,
        to: message.to.0,
        term: message.term,
        log_term: message.position.term,
        index: message.position.index,
        commit_term: message.commit.term,
        commit: message.commit.index,
        reject: message.rejection.is_some(),
        reject_hint: message.rejection.unwrap_or(0),
        context: if message.is_transfer { Bytes::from_static(raft::CAMPAIGN_TRANSFER) } else { Bytes::new() },
        entries: message.entries.into_iter().map(build_entry).collect(),
        ..Default::default()
    }
}
