//! The messages of a sync session. Each is one frame, encoded with `postcard`.
//!
//! ```text
//! device                               authority
//!   Hello(knowledge)            -->
//!                               <--    Welcome(head, which of the device's writes it has)
//!   Writes ...                  -->
//!                               <--    Log ... (or staged Log ... CatchUpEnd)
//!                               <--    Seen ... (ahead of Log)
//!   BacklogEnd, Request ...     -->
//!                               <--    BacklogConfirmed, Response ... (ahead of Log)
//! ```
//!
//! The first `Writes`, and what follows a complete backlog, may precede `Welcome`.
//! Between two devices, each sends `Hello` and plays both parts, without requests.

mod fragment;
mod manifest;
pub mod packing;
pub mod resumption;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{
    fragment::{Fragment, FragmentKind},
    manifest::{ManifestMessage, Matches},
    packing::Packed,
    resumption::PartialMessage,
};
use crate::{
    ActorId, Cursor, DeviceId, Error, Knowledge, Position, Result,
    batch::Batch,
    id::HolderId,
    knowledge::{Epoch, EpochHistory, VersionVector},
    leaf::{LeafMode, LeafRequest},
    log::ActorEntry,
    record::{Assignment, Record},
    request::{Request, Response},
    restore::{Generation, LeafReportPart, RestoreId},
};

/// The only version that this release speaks. Any change to a message changes it.
pub const PROTOCOL_VERSION: u16 = 4;
/// A node that keeps a session waiting sends [`Message::build_keepalive`] this often.
pub const KEEPALIVE_INTERVAL_MS: u64 = 1_000;
/// The longest time between two of [`Message::Heartbeat`] on an idle connection.
pub const HEARTBEAT_INTERVAL_MS: u64 = 2_000;

/// The first six variants can be resumed by bytes. [`crate::wire::resumption`] relies on their order and
/// on their first fields. A field that may differ in the next session is last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Message {
    /// Replies may come between two fragments of a message.
    Fragment(Fragment),
    Log(LogChunk),
    Writes(Writes),
    /// Stands for a `Log`, `Writes` or `Request`.
    Packed(Box<Packed>),
    CatchUpEnd(CatchUpEnd),
    /// Evaluated after every earlier `Writes` of the session.
    Request {
        request: Request,
        id: u64,
    },
    Hello(Hello),
    Welcome(Welcome),
    /// Replaces `Welcome` if the sender's log does not contain the cursor of `Hello`. The device
    /// rewinds and sends `Hello` again. `epochs` has only the last ones up to that cursor. A device that shares none of them
    /// rewinds to before the first, and its next `Hello` gets the earlier ones.
    Diverged {
        generation: Generation,
        head: Position,
        epochs: EpochHistory,
    },
    /// The sender durably has these writes, whichever device delivered them.
    Seen(VersionVector),
    /// The device has sent every write that it held at `Hello`.
    BacklogEnd,
    /// Answers `BacklogEnd`. The log through `head` has the backlog and all that it caused.
    BacklogConfirmed {
        head: Position,
    },
    /// Confirmed by a quorum.
    Response {
        id: u64,
        result: Result<Response>,
    },
    Ping {
        id: u64,
    },
    /// From the authority it is confirmed by a quorum. To the authority it shows only that the device responds.
    Pong {
        id: u64,
        head: Position,
    },
    /// From a node that proxies the session: the address to use for the next connection.
    LeaderHint {
        address: String,
    },
    /// The cloud's addresses: from a node at the start of a session and when they change, and likewise from a peer.
    Addresses(AddressList),
    Close(CloseReason),
    /// From a node: the session has ended with its leader, and the connection stays open. The node
    /// discards input until the device sends this too, followed by the `Hello` of a new session.
    Restart,
    /// The authority has stored these writes and does not confirm them: the household is held after a restore, or the
    /// device is rewound, so that they take effect only after its `BacklogEnd`. One before `Welcome` resumes an upload.
    Staged(VersionVector),
    /// More bytes of a slow frame have arrived. It shows the frame's sender that the link works.
    FrameProgress,
    /// Acknowledges the oldest fragments that were not acknowledged yet, and in a paced session whole messages too.
    FragmentsReceived {
        fragment_count: u32,
    },
    /// Ledgers that have changed in a part of the log that is still waiting for the link.
    OutOfBandLedgers(Vec<OutOfBandLedger>),
    /// A keepalive: the store's activation, or the reply to a removal, waits for the cloud's archive.
    AwaitingArchive,
    /// Carries the unbounded parts of `Hello` and of its answers.
    Manifest(ManifestMessage),
    /// From a peer, before a `CatchUpEnd` that cannot hold its required writes.
    RequiredPart(RequiredPart),
    /// From a device: starts or stops [`Self::Heartbeat`] for the session. A session starts without.
    SetHeartbeats {
        is_enabled: bool,
    },
    /// The household's leader is running. No quorum has confirmed that, and it has no answer.
    Heartbeat,
    /// In a household with a leaf: every restore from the archive brings back the log through this cursor.
    Archived(Cursor),
    /// To a leaf, before `BacklogConfirmed` and `Pong`: what the household uses of its quota, or 0 if that is little.
    QuotaUsage {
        used_bytes: u64,
    },
    /// Precedes [`CloseReason::DeviceRemoved`] if every restore brings back the removal and the store's whole log.
    EraseStore,
    /// From a leaf whose log the cloud has lost, right behind its `Hello`.
    LeafReport(Box<LeafReportPart>),
}

/// Writes without a position that become visible with the end of a staged catch-up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequiredPart {
    /// The end of the chunks so far. The writes may depend on the log through it.
    pub cursor: Cursor,
    /// `None` asks for a [`Message::Staged`] with the writes of the parts that the receiver has stored.
    pub batch: Option<Batch>,
}

impl Message {
    /// Says that the node is busy with the session. It changes no state.
    pub fn build_keepalive() -> Self {
        Self::Seen(VersionVector::default())
    }

    pub fn is_keepalive(&self) -> bool {
        matches!(self, Self::Seen(seen) if seen.is_empty()) || matches!(self, Self::AwaitingArchive)
    }

    pub(crate) fn is_resumable(&self) -> bool {
        self.is_download() || matches!(self, Self::Writes(_) | Self::Request { .. })
    }

    /// Reports whether this, coming from the cloud, is a part of its log. Replies overtake those that are not sent yet.
    pub fn is_download(&self) -> bool {
        match self {
            Self::Fragment(fragment) => fragment.kind != FragmentKind::Preview,
            other => matches!(other, Self::Log(_) | Self::Packed(_) | Self::CatchUpEnd(_)),
        }
    }

    /// Returns the request, and the size of the reads that packing has removed from it.
    pub fn get_request(&self) -> Option<(&Request, usize)> {
        match self {
            Self::Request { request, .. } => Some((request, 0)),
            Self::Packed(packed) => packed.get_request(),
            _ => None,
        }
    }

    /// Returns the size of the batches in this message, for scheduling and admission control.
    pub fn get_bulk_bytes(&self) -> usize {
        match self {
            Self::Log(chunk) => chunk.get_encoded_bytes(),
            Self::Fragment(fragment) => fragment.bytes.len(),
            Self::Packed(packed) => packed.get_bulk_bytes(),
            Self::LeafReport(part) => match &**part {
                LeafReportPart::Writes(batch) => batch.get_encoded_bytes(),
                LeafReportPart::End { .. } => 0,
            },
            Self::Writes(Writes { batch, .. })
            | Self::RequiredPart(RequiredPart { batch: Some(batch), .. })
            | Self::CatchUpEnd(CatchUpEnd { writes: Some(batch), .. }) => batch.get_encoded_bytes(),
            _ => 0,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub knowledge: Knowledge,
    pub staged: Option<StagedCatchUp>,
    /// The [`LogChunk::required_writes`] of `staged`. Only a sender that has them can resume it.
    pub staged_required_writes: VersionVector,
    /// What the device holds of a message from the same counterpart.
    pub partial: Option<PartialMessage>,
    /// The requests that follow the backlog. The authority starts the download once it has answered
    /// them, so that no decision waits behind bulk data on a slow link.
    pub request_count: u32,
    /// On a slow link the authority sends [`Message::Packed`] and [`Message::Fragment`], which cost it
    /// CPU time, and save bytes and waiting.
    pub round_trip_ms: u32,
    /// A reply has waited behind the download, so all of it is to be sent under a window, whatever `round_trip_ms` is.
    pub is_paced: bool,
    /// Present from a rewind until the next finished catch-up: one entry for each actor seen.
    pub reupload: Option<Vec<ReuploadActor>>,
    /// Identifies the store among those of its device. `None` while its rollback guard is unavailable.
    pub holder: Option<HolderId>,
    /// The last restore that the store has seen.
    pub restore_id: RestoreId,
    /// Present if the store is a leaf.
    pub leaf: Option<Box<LeafRequest>>,
}

impl Hello {
    /// Returns the cursor after which the download starts.
    pub fn get_download_start(&self) -> Cursor {
        let is_reload = self.leaf.as_ref().is_some_and(|leaf| leaf.mode != LeafMode::Following);
        if is_reload { Cursor::default() } else { self.knowledge.cursor }
    }
}

/// One actor's writes as a device holds them after a rewind.
///
/// The device may have dropped superseded writes that the restored cloud lost, so its upload alone
/// does not tell the cloud which older versions are superseded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReuploadActor {
    pub actor: ActorId,
    pub device: DeviceId,
    /// The highest sequence seen, with or without a position.
    pub sequence: u64,
    /// The highest sequence that had a position before the rewind.
    pub positioned_sequence: u64,
    /// The sequences of the actor's live puts and deletes, from [`encode_positions`].
    pub live_sequences: Bytes,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    /// The generation of the authority. A peer sends 0.
    pub generation: Generation,
    /// For progress only: a deposed leader may send it. `BacklogConfirmed` needs a quorum.
    pub head: Position,
    /// The sender's highest sequence for each actor that `Hello` listed.
    pub seen: VersionVector,
    /// What the authority holds of a message from the device. A peer states that in its `Hello`.
    pub partial: Option<PartialMessage>,
    /// Another device is uploading most of the backlog to the authority, so this one should pause. It affects only pacing.
    pub is_backlog_shared: bool,
}

/// The `host:port` addresses at which devices reach the cloud.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressList {
    /// By the clock of the node that sent it.
    pub issued_at_ms: i64,
    pub addresses: Vec<String>,
}

/// A committed value of a budget's ledger. A device uses it until its own log reaches `position`.
///
/// A ledger's counters are cumulative, so a share computed from it and from older counters of the
/// other holders is never too large.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutOfBandLedger {
    pub key: String,
    pub position: Position,
    pub value: Bytes,
}

/// The progress of a catch-up that is not visible yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StagedCatchUp {
    pub through: Cursor,
    /// A staged write was omitted only if a write at or before this cursor supersedes it, or a required write. So any
    /// sender that has both can finish the catch-up. A restored cloud may not.
    pub required_head: Cursor,
}

/// The log in `(after, through]`, as records and as positions of writes that the receiver holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogChunk {
    pub through: Cursor,
    pub after: Cursor,
    /// The epochs that start in the chunk.
    pub epochs: Vec<Epoch>,
    /// In position order. The first may start at or before `after`.
    pub records: Vec<Record>,
    pub assignments: Vec<Assignment>,
    /// Present if superseded writes may be omitted, so that the chunk must be staged. See
    /// [`StagedCatchUp::required_head`].
    pub required_head: Option<Cursor>,
    /// Writes without a position that supersede omitted ones. The catch-up must not become visible without them.
    pub required_writes: VersionVector,
    /// In a leaf's chunk that is not staged: the changes to the actor table, which its filtered records do not show.
    pub actors: Vec<ActorEntry>,
}

impl LogChunk {
    pub fn get_encoded_bytes(&self) -> usize {
        self.records.iter().map(|record| record.batch.get_encoded_bytes()).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatchUpEnd {
    /// A serialized `RoaringTreemap`.
    pub live_positions: Bytes,
    /// The changes to the actor table since the receiver's visible cursor.
    pub actors: Vec<ActorEntry>,
    /// As [`LogChunk::required_writes`], with every write without a position on which they depend.
    pub required_writes: VersionVector,
    /// Those of `required_writes` that the receiver lacks. They depend on `head`.
    pub writes: Option<Batch>,
    pub head: Cursor,
}

/// Writes that have no position. They depend on `cursor` and on the session's earlier `Writes`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Writes {
    pub batch: Batch,
    pub cursor: Cursor,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum CloseReason {
    #[error("the server is overloaded; retry after {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u64 },
    #[error("the household has no reachable leader")]
    Unavailable,
    #[error("this device was removed from the household; its unsent writes can still be exported")]
    DeviceRemoved,
    #[error("the cloud does not know the household; it may be waiting for a restore")]
    UnknownHousehold,
    #[error(transparent)]
    Failed(Error),
    /// Sent only for a stored record of the deletion.
    #[error("the household was deleted; this device's items can still be exported")]
    HouseholdDeleted,
    #[error("this cluster was replaced by a restore that the device has already seen; connect to the restored cluster")]
    StaleGeneration,
    /// A device that has something to send need not wait for `retry_after_ms`.
    #[error("the server is at its connection limit, and has given this device's connection to another")]
    Evicted { retry_after_ms: u64 },
    /// As `Unavailable`, from a node that has given no input of this session to an authority.
    #[error("the household has no reachable leader")]
    NotEvaluated,
}

impl crate::system::SystemValue for Vec<ReuploadActor> {}
