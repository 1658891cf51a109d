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
    /// From a caller that must not avoid an approval, such as the assistant. The authority checks it against its own policy.
    WithoutApproverRights(ProtectedRequest),
    /// From a signed-in member, whose principal has the token's role.
    RecordToken(membership::sign_in::TokenTimes),
}

/// The requests with which a caller could avoid an approval, as the variants of [`Request`] with the same names have them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ProtectedRequest {
    Change(ChangeId, Box<model::Request>),
    Contract(Box<model::Request>),
    Membership(membership::Request),
    Erasure(erasure::Request),
}

/// `purpose` is what a caller without an approver's rights has tried.
pub fn build_approver_rights_error(purpose: &str) -> crate::Error {
    crate::Error::PermissionDenied(format!(
        "http-token and the bindings' `call` cannot {purpose}; use the `homestate` command, the console, approval-token or a \
         binding's typed method"
    ))
}

impl From<ProtectedRequest> for Request {
    fn from(request: ProtectedRequest) -> Self {
        match request {
            ProtectedRequest::Change(id, request) => Self::Change(id, request),
            ProtectedRequest::Contract(request) => Self::Contract(*request),
            ProtectedRequest::Membership(request) => Self::Membership(request),
            ProtectedRequest::Erasure(request) => Self::Erasure(request),
        }
    }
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
    /// Returns the request as a caller without an approver's rights sends it.
    pub fn drop_approver_rights(self) -> Self {
        Self::WithoutApproverRights(match self {
            Self::Change(id, request) => ProtectedRequest::Change(id, request),
            Self::Contract(request)
                if request.is_owner_change() || matches!(request, model::Request::Refund { .. }) =>
            {
                ProtectedRequest::Contract(request.into())
            }
            Self::Membership(request @ membership::Request::RemoveDevice { .. }) => {
                ProtectedRequest::Membership(request)
            }
            Self::Erasure(request @ erasure::Request::RemoveMember { .. }) => ProtectedRequest::Erasure(request),
            request => return request,
        })
    }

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
