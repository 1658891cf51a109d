//! The peer protocol. Packets may be lost, duplicated, delayed and reordered.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{LogEntry, LogPosition, Membership};
use crate::{ClusterChange, ClusterMap, DiskIdentity, NodeId, NodeReport, ReplicaId, Result, ShardId};

/// Each lane has its own connection, so that catch-up and snapshots never delay live traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Live,
    Background,
}

/// A packet with no messages is a heartbeat.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Packet {
    pub header: Header,
    pub messages: Vec<Message>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Random at each start of the sender.
    pub boot_id: u64,
    /// The recipient's `boot_id` as the sender knows it. Replies to an earlier boot are dropped.
    pub recipient_boot_id: u64,
    pub map_version: u64,
    pub wall_time_ms: u64,
    pub cluster_time_ms: Option<u64>,
    /// False if `cluster_time_ms` only continues a stored time.
    pub has_followed_median: bool,
    /// The shortest of the recent WAL syncs.
    pub sync_latency_ms: u64,
    /// The latest WAL sync, or the outstanding one if that is longer.
    pub last_sync_ms: u64,
    /// False if the recipient has timed out at the sender. This detects a one-way partition on both sides.
    pub is_receiving: bool,
    /// The sender's monotonic clock, and the recipient's as the sender echoes it.
    pub sent_ms: u64,
    pub echo_ms: Option<u64>,
    /// The round trip to the sender's nearest peer in another zone, once it is known.
    pub round_trip_ms: Option<u64>,
    /// Counts the sender's live packets to the recipient from 1. It is 0 on another lane, and to a peer that is not known.
    pub packet_number: u64,
    /// The packet is on [`Lane::Background`].
    pub is_background: bool,
    /// Counts the messages that the sender has sent to the recipient on that lane, through this packet.
    pub background_number: u64,
    /// The `background_number` of the recipient's last packet on that lane that has arrived.
    pub received_background_number: u64,
    /// How often the recipient's packets were recently lost on their way to the sender.
    pub recipient_loss_count: u64,
    /// The median of what the sender's peers report as its `recipient_loss_count`.
    pub loss_count: u64,
    /// Bit `id % 64` is set for each peer that has been unreachable from the sender for a while.
    pub lost_peer_bits: u64,
    pub requests_heartbeats: bool,
    pub accepts_leadership: bool,
    /// See [`crate::StateMachine::get_disk_allowance`].
    pub disk_allowance_bytes: Option<u64>,
    /// After a stop of all nodes, cluster time has followed some clocks, and fewer than half of all members agree.
    pub has_partial_clock_step: bool,
    /// A stop of all nodes has ended so recently that their clocks may not be synchronized yet.
    pub is_downtime_recent: bool,
    /// The sender drops the entries and snapshots of data shards.
    pub is_disk_full: bool,
    /// See [`crate::Consensus::report_archive`].
    pub reaches_archive: Option<bool>,
    /// The sender cannot connect to the address on which the recipient serves clients.
    pub is_recipient_port_closed: bool,
    /// The packet's entries are all [deferrable](crate::Priority::Deferrable). Only the driver sets and reads it.
    pub is_deferrable: bool,
    pub identity: PeerIdentity,
}

/// What decides whether two nodes accept each other's connections and packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerIdentity {
    pub disk: DiskIdentity,
    /// That of the sender's credentials.
    pub generation: u64,
    /// The recipient's highest generation that the sender knows.
    pub recipient_generation: u64,
    /// The sender refuses the recipient's disk.
    pub is_recipient_foreign: bool,
    /// The sender knows the leader of at least one group.
    pub knows_leader: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    Raft(RaftMessage),
    /// The sender does not have the replica that an append addressed. `commit_index` echoes the append's.
    Absent {
        shard: ShardId,
        replica: ReplicaId,
        commit_index: u64,
    },
    /// A read barrier. The replica confirms it unless it has seen a higher term.
    ConfirmRequest {
        shard: ShardId,
        replica: ReplicaId,
        term: u64,
        round: u64,
    },
    ConfirmReply {
        shard: ShardId,
        replica: ReplicaId,
        term: u64,
        round: u64,
    },
    /// Serves recovery, the creation of groups and leader lookup. Nonce 0 is for uses that accept a stale reply.
    Query {
        shard: ShardId,
        nonce: u64,
    },
    /// `is_new`: the sender's map lists the shard in `new_shards`.
    QueryReply {
        shard: ShardId,
        nonce: u64,
        is_new: bool,
        state: Option<Box<ReplicaState>>,
    },
    /// Every group that the sender leads.
    LeaderList(Vec<LedShard>),
    /// A group has replaced this node, which it could not reach, as its leader. Each recipient passes that on.
    LeaderReplaced(NodeId),
    SnapshotChunk {
        header: Box<SnapshotHeader>,
        offset: u64,
        data: Bytes,
    },
    SnapshotReply {
        shard: ShardId,
        transfer_id: u64,
        progress: SnapshotProgress,
    },
    /// Creates a witness, or restarts its log, at the header's position.
    StartWitness(Box<SnapshotHeader>),
    /// A member of a group with witnesses may drop its entries through `index`, which two full voters hold.
    CopiedIndex {
        shard: ShardId,
        member: ReplicaId,
        index: u64,
    },
    /// Echoes a vote request to a replica that the sender does not have.
    Abstention(RaftMessage),
    RepairRequest(RepairRequest),
    RepairChunk(RepairChunk),
    /// The sender has no intact copy that is new enough, or no longer has the transfer.
    RepairRefusal {
        transfer_id: u64,
    },
    MapRequest,
    Map(Arc<ClusterMap>),
    ChangeRequest {
        change_id: u64,
        change: ClusterChange,
    },
    ChangeReply {
        change_id: u64,
        result: Result<Arc<ClusterMap>>,
    },
    /// The recipient passes it on to its peers if `nodes` is not empty, and then reports only if it is among them.
    ReportRequest {
        nonce: u64,
        nodes: Vec<NodeId>,
    },
    Report {
        nonce: u64,
        report: NodeReport,
    },
    /// Precedes a `RepairRefusal` if the sender's copy of the part is damaged too, or absent.
    RepairSourceDamaged {
        transfer_id: u64,
    },
    /// Creates the learner of a takeover with an empty log.
    StartLearner(Box<SnapshotHeader>),
    /// The leader asks a witness for the committed entries from `index` on, which `recipient` lacks.
    RelayRequest {
        shard: ShardId,
        term: u64,
        recipient: ReplicaId,
        index: u64,
    },
    RelayEntries {
        shard: ShardId,
        term: u64,
        recipient: ReplicaId,
        previous: LogPosition,
        entries: Vec<LogEntry>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedShard {
    pub shard: ShardId,
    pub term: u64,
    pub membership_version: u32,
    /// The leader has applied all entries of earlier terms.
    pub is_ready: bool,
}

/// The state of a replica or a tombstone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaState {
    pub term: u64,
    pub last_position: LogPosition,
    pub commit_position: LogPosition,
    /// The replica is intact, and a voter in `membership`.
    pub is_electable: bool,
    pub is_ready_leader: bool,
    /// The newest membership known to be committed.
    pub membership: Membership,
    /// The newer memberships in the log.
    pub pending_memberships: Vec<Membership>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotHeader {
    pub shard: ShardId,
    pub transfer_id: u64,
    pub recipient: ReplicaId,
    pub leader_term: u64,
    pub position: LogPosition,
    pub membership: Membership,
    pub length: u64,
    /// The group cannot commit without the recipient, so a damaged voter is replaced under its id.
    pub rebuilds_voter: bool,
    /// The whole snapshot of the metadata group.
    pub map: Option<Arc<ClusterMap>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotProgress {
    /// The offset that the recipient needs next.
    Offset(u64),
    Installed,
    /// It does not fit, or would replace an intact part with a damaged one.
    Refused,
    /// It would fit without the recipient's copy.
    RebuildNeeded,
    /// The recipient is still storing the last chunk that it got.
    Busy,
    /// The recipient had no slot for the transfer, and may have one now.
    SlotFree,
}

/// Asks for the bytes from `offset` of a copy of one part that includes the entries through `min_index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairRequest {
    pub transfer_id: u64,
    pub shard: ShardId,
    pub part: u64,
    pub recipient: ReplicaId,
    pub min_index: u64,
    pub offset: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RepairChunk {
    pub transfer_id: u64,
    /// The last entry that the copy includes.
    pub index: u64,
    pub offset: u64,
    pub data: Bytes,
    pub is_last: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftMessageKind {
    Append,
    AppendReply,
    PreVote,
    PreVoteReply,
    Vote,
    VoteReply,
    TimeoutNow,
}

/// The subset of `raft`'s message that is used.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub shard: ShardId,
    pub kind: RaftMessageKind,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub term: u64,
    pub position: LogPosition,
    pub commit: LogPosition,
    /// The hint of a rejection.
    pub rejection: Option<u64>,
    /// The vote request follows a leadership transfer, and overrides a live leader.
    pub is_transfer: bool,
    /// The quorum does not need this append, so its recipient need not write it at once.
    pub is_surplus: bool,
    pub entries: Vec<LogEntry>,
}

impl RaftMessage {
    pub(super) fn is_reply(&self) -> bool {
        matches!(self.kind, RaftMessageKind::AppendReply | RaftMessageKind::PreVoteReply | RaftMessageKind::VoteReply)
    }

    pub(super) fn get_payload_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.data.len()).sum()
    }

    /// Checks what `raft` assumes without checking: a term, consecutive entries, decodable memberships.
    pub(super) fn is_well_formed(&self) -> bool {
        let is_valid = |(entry, offset): (&LogEntry, u64)| {
            self.position.index.checked_add(offset) == Some(entry.position.index)
                && (!entry.is_membership || Membership::decode(&entry.data).is_some())
        };
        self.term > 0 && self.entries.iter().zip(1..).all(is_valid)
    }
}

impl Packet {
    /// The bytes of entries and snapshot chunks.
    pub fn get_payload_bytes(&self) -> usize {
        self.messages.iter().map(Message::get_payload_bytes).sum()
    }
}

impl Message {
    pub(super) fn get_payload_bytes(&self) -> usize {
        match self {
            Self::Raft(message) => message.get_payload_bytes(),
            Self::RelayEntries { entries, .. } => entries.iter().map(|entry| entry.data.len()).sum(),
            Self::SnapshotChunk { data, .. } | Self::RepairChunk(RepairChunk { data, .. }) => data.len(),
            _ => 0,
        }
    }
}
