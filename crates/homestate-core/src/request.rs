//! Requests to a household's authority, and the context in which it evaluates them.

use serde::{Deserialize, Serialize};

use crate::{
    DeviceId, Position, Principal, Version, comparison::PageDigest, erasure, item::PreparedWrite, membership, model,
    restore, scope, view::Transaction,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a request is moved once and never stored")]
pub enum Request {
    Contract(model::Request),
    Membership(membership::Request),
    /// One transaction of user writes by a principal that has no replica.
    Write(Vec<PreparedWrite>),
    /// As `Write`. Repeating it returns the first versions and stores nothing.
    WriteOnce(model::WriteId, Vec<PreparedWrite>),
    Restore(restore::Request),
    /// Operator only.
    SetQuota {
        quota_bytes: u64,
    },
    /// A change of the policy or a budget that applies at most once, and never after a change that its sender did not
    /// know.
    Change(ChangeId, Box<model::Request>),
    Compare(PageDigest),
    /// Operator only. Records that a device which has just enrolled is a leaf.
    DeclareLeaf(DeviceId),
    Scope(scope::Request),
    Erasure(erasure::Request),
}

/// Fixed by the sender of a [`Request::Change`], and the same in each copy of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeId {
    /// Random.
    pub id: u64,
    /// The household's last change, from [`Response::Outdated`]. `None` only asks for that.
    pub previous_id: Option<u64>,
}

impl Request {
    /// Reports whether the request succeeds only once it is archived. It takes effect at once.
    pub fn requires_archive_acknowledgement(&self) -> bool {
        matches!(
            self,
            Self::Membership(membership::Request::Enroll { .. } | membership::Request::RemoveDevice { .. })
                | Self::Scope(scope::Request::Create(_))
        ) || matches!(self, Self::Erasure(request) if *request != erasure::Request::CheckFiles)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    Contract(model::Response),
    Membership(membership::Response),
    Written(Vec<Version>),
    Done,
    /// This copy of a [`Request::Change`] changed nothing, because the household's last change is `last_id`.
    Outdated {
        last_id: u64,
        /// Too many changes have followed to tell whether another copy was among them.
        may_have_applied: bool,
    },
    /// Whether the page of a [`Request::Compare`] equals the authority's. `None` if the log has grown since.
    Compared(Option<bool>),
    Scope(scope::Response),
    Erasure(erasure::Response),
}

/// One atomic step of the authority. If the step returns an error, its writes are discarded.
///
/// User writes are attributed to the principal's device, and system writes to the cloud.
pub struct Context<'a> {
    pub transaction: &'a mut dyn Transaction,
    pub principal: &'a Principal,
    /// The median wall clock of the shard's replicas.
    pub now_ms: i64,
    /// The devices that have an open session and have sent their backlog.
    pub connected_devices: &'a [DeviceId],
    /// Until then, the devices that were connected to the previous leader may still be reconnecting.
    pub reconnect_deadline_ms: i64,
    /// `now_ms` may lack the duration of a stop of all nodes.
    pub is_clock_unconfirmed: bool,
    /// Every restore brings back the log through this position. [`Position::MAX`] if the cluster has no archive.
    pub archived_position: Position,
}
