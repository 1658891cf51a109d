//! The table of operations. The HTTP routes, the OpenAPI document and the bindings' `call` are derived from it.
//!
//! A new operation is one row here, and one module of [`crate::operations`].

use std::collections::HashMap;

use bytes::Bytes;
use futures::{future::BoxFuture, stream::BoxStream};
use homestate_core::Version;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Serialize, de::DeserializeOwned};

use crate::{local::ExecuteOnDevice, *};

/// Each of these versions has an empty value in its response, and a future that loads the real one.
pub type DeferredValues = HashMap<Version, BoxFuture<'static, Result<Bytes>>>;

/// A replica that executes operations: a device, or a cloud node for one household.
pub trait Backend: Clone + Send + Sync + 'static {
    fn execute(&self, request: Request) -> impl Future<Output = Result<Response>> + Send;

    /// As [`Self::execute`], for a caller that can send a response before all of its values are in memory.
    fn execute_deferred(&self, request: Request) -> impl Future<Output = Result<(Response, DeferredValues)>> + Send {
        async { Ok((self.execute(request).await?, DeferredValues::new())) }
    }

    /// Yields after each change that follows this call. Changes may be coalesced.
    fn subscribe(&self) -> impl Future<Output = Result<BoxStream<'static, ()>>> + Send;

    fn call<O: Operation>(&self, operation: O) -> impl Future<Output = Result<O::Response>> + Send {
        async { O::unwrap_response(self.execute(operation.into()).await?) }
    }
}

/// A typed request.
pub trait Operation: Serialize + Into<Request> + Send {
    const NAME: &str;
    type Response: Serialize + DeserializeOwned;

    /// Fails if `response` is of another operation.
    fn unwrap_response(response: Response) -> Result<Self::Response>;
}

/// Where an operation is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    Device,
    DeviceAndCloud,
    /// Only a node serves it, and only to a member's token.
    SignIn,
}

/// Whether a member's sign-in token may call an operation at a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberAccess {
    Denied,
    /// The node's backend acts as that member, and reads only that token's scopes.
    Allowed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Has no side effect. HTTP serves it as GET with a query string too.
    Read,
    /// As `Read`, and the memory of a page is reserved first.
    ReadPage,
    Write,
}

pub struct Descriptor {
    pub name: &'static str,
    pub summary: &'static str,
    pub availability: Availability,
    pub member_access: MemberAccess,
    pub access: Access,
    /// A node may run it again after a leader change. A write is not, unless its row says so.
    pub is_idempotent: bool,
    pub parse_body: fn(&[u8]) -> Result<Request>,
    pub parse_query: fn(&str) -> Result<Request>,
    pub build_request_schema: fn(&mut SchemaGenerator) -> Schema,
    pub build_response_schema: fn(&mut SchemaGenerator) -> Schema,
}

/// Iterates over the operations of a device for [`Availability::Device`], and otherwise over those of a node.
pub fn list_operations(availability: Availability) -> impl Iterator<Item = &'static Descriptor> {
    let excluded = if availability == Availability::Device { Availability::SignIn } else { Availability::Device };
    OPERATIONS.iter().filter(move |descriptor| descriptor.availability != excluded)
}

pub fn find_operation(availability: Availability, name: &str) -> Result<&'static Descriptor> {
    list_operations(availability).find(|descriptor| descriptor.name == name).ok_or_else(|| {
        let names: Vec<_> = list_operations(availability).map(|descriptor| descriptor.name).collect();
        Error::new(ErrorCode::NotFound, format!("there is no operation {name:?}; expected one of {}", names.join(", ")))
    })
}

/// Marks a write whose content, or else the id of its arrival at a node, makes a second run change nothing that matters.
const IDEMPOTENT: bool = true;

macro_rules! define_operations {
    ($($access:ident $(($is_idempotent:ident))? $name:literal $request:ident -> $response:ident, $availability:ident, $member_access:ident, $summary:literal;)*) => {
        #[derive(Clone, Debug)]
        #[allow(clippy::large_enum_variant, reason = "a request is moved once and never stored")]
        pub enum Request {
            $(#[doc = $summary] $request($request),)*
        }

        /// Each variant has the name of its request.
        #[derive(Clone, Debug, Serialize)]
        #[serde(untagged)]
        #[allow(clippy::large_enum_variant, reason = "a response is moved once and never stored")]
        pub enum Response {
            $($request($response),)*
        }

        const OPERATIONS: &[Descriptor] = &[$(Descriptor {
            name: $name,
            summary: $summary,
            availability: Availability::$availability,
            member_access: MemberAccess::$member_access,
            access: Access::$access,
            is_idempotent: !matches!(Access::$access, Access::Write) $(|| $is_idempotent)?,
            parse_body: |body| input::parse_object(body).map(Request::$request),
            parse_query: |query| serde_urlencoded::from_str(query).map(Request::$request).map_err(Error::invalid_input),
            build_request_schema: <$request>::json_schema,
            build_response_schema: SchemaGenerator::subschema_for::<$response>,
        },)*];

        impl Request {
            pub(crate) async fn execute_on_device(self, backend: &LocalBackend) -> Result<Response> {
                match self {
                    $(Self::$request(request) => request.execute(backend).await.map(Response::$request),)*
                }
            }
        }

        $(
            impl Operation for $request {
                const NAME: &str = $name;
                type Response = $response;

                fn unwrap_response(response: Response) -> Result<$response> {
                    match response {
                        Response::$request(response) => Ok(response),
                        _ => Err(Error::new(ErrorCode::Internal, concat!("expected the response of ", $name))),
                    }
                }
            }

            impl From<$request> for Request {
                fn from(request: $request) -> Self {
                    Self::$request(request)
                }
            }
        )*
    };
}

// The columns are the access, the name, the types, the availability, the access of a member's token, and the summary.
define_operations! {
    Read "get" Get -> Item, DeviceAndCloud, Allowed, "Read one key. An absent key has no versions and still has a token.";
    ReadPage "list" List -> ItemPage, DeviceAndCloud, Allowed, "Read the items under a prefix, one page at a time.";
    ReadPage "conflicts" ListConflicts -> ItemPage, Device, Denied, "Read the items that have concurrent versions, one page at a time.";
    ReadPage "search" Search -> SearchHits, Device, Denied, "Find the items that have every word of a query, best first.";
    ReadPage "unsynced" ListUnsynced -> UnsyncedItems, Device, Denied, "Read the items that have a write which is not yet in the cloud.";
    ReadPage "changes" Changes -> ChangePage, DeviceAndCloud, Allowed, "Read the items that changed after a cursor.";
    Write "put" Put -> Written, DeviceAndCloud, Allowed, "Write one key.";
    Write "delete" Delete -> Written, DeviceAndCloud, Allowed, "Delete one key.";
    Write "write" Write -> WrittenTransaction, DeviceAndCloud, Allowed, "Write several keys in one transaction.";
    Read "status" GetStatus -> Status, Device, Denied, "Report what this device has not yet synchronized.";
    Write "sync" Synchronize -> SyncReport, Device, Denied, "Exchange history with the cloud or a peer, and get held actions decided.";
    Read "cloud/show" ShowCloud -> CloudAddresses, Device, Denied, "List the addresses at which this device looks for its cloud.";
    Write "application-state/set" SetApplicationState -> Empty, Device, Denied, "Say whether the application is in the foreground or the background.";
    Write "cloud/set" SetCloud -> CloudAddresses, Device, Denied, "Replace the cloud's addresses. It works offline.";
    Write "verify" Verify -> Verification, Device, Denied, "Check every stored record, and report what is damaged.";
    Write "compact" Compact -> Status, Device, Denied, "Compact the local store now.";
    Read "device/list" ListDevices -> DeviceList, DeviceAndCloud, Allowed, "List the household's devices.";
    Write "device/remove" RemoveDevice -> DeviceList, Device, Denied, "Remove a device. Online, owner only.";
    Write(IDEMPOTENT) "device/invite" InviteDevice -> DeviceInvite, SignIn, Allowed, "Create a single-use invite for a device of the token's member and role.";
    Read "scope/list" ListScopes -> ScopeList, DeviceAndCloud, Allowed, "List the household's scopes.";
    Read "scope/subscription" ShowSubscription -> SubscriptionInfo, Device, Denied, "Report whether this device is a leaf, and what it subscribes to.";
    Write "scope/subscribe" Subscribe -> SubscriptionInfo, Device, Denied, "Make a leaf store a scope or a prefix from its next sync on.";
    Write "scope/unsubscribe" Unsubscribe -> SubscriptionInfo, Device, Denied, "Make a leaf drop a scope or a prefix. Unsent writes stay.";
    Write(IDEMPOTENT) "scope/create" CreateScope -> ScopeInfo, DeviceAndCloud, Allowed, "Create a scope. Online. A retry returns the same scope.";
    Write(IDEMPOTENT) "scope/delete" DeleteScope -> Erased, DeviceAndCloud, Allowed, "Erase a scope and its key. Online. It cannot be undone.";
    Write "scope/discard" DiscardKeptWrites -> Empty, Device, Denied, "Erase the unsent writes that this device keeps of a deleted scope.";
    Write(IDEMPOTENT) "erase" Erase -> Erased, DeviceAndCloud, Allowed, "Remove every version under a prefix from all replicas. Online. It cannot be undone.";
    Write "member/remove" RemoveMember -> Erased, Device, Denied, "Remove a member, its devices and the scopes that only it has. Online, owner only.";
    Read "policy/show" ShowPolicy -> Policy, DeviceAndCloud, Allowed, "Read the household's policy.";
    Write "policy/set" SetPolicy -> Policy, Device, Denied, "Replace the household's policy. Online, owner only.";
    Read "budget/show" ShowBudget -> BudgetStatus, DeviceAndCloud, Allowed, "Read one budget, as this replica knows it.";
    Read "budget/list" ListBudgets -> BudgetList, DeviceAndCloud, Allowed, "Read every budget, as this replica knows it.";
    Write "budget/set" SetBudget -> BudgetStatus, Device, Denied, "Create or change a budget. Online, owner only.";
    Write "budget/split" SplitBudget -> BudgetStatus, Device, Denied, "Set the target escrow shares. Online, owner only.";
    Write "budget/revoke" RevokeShare -> BudgetStatus, Device, Denied, "Ask a device to release its share. Online, owner only.";
    Write "budget/write-off" WriteOffShare -> BudgetStatus, Device, Denied, "Write off a lost device's share. Online, owner only.";
    Write "budget/transfer" TransferShare -> BudgetStatus, Device, Denied, "Give part of this device's share to another device.";
    Write(IDEMPOTENT) "action/submit" SubmitAction -> ActionStatus, DeviceAndCloud, Allowed, "Submit an action. A retry returns the same decision.";
    Write(IDEMPOTENT) "action/submit-group" SubmitGroup -> GroupStatus, DeviceAndCloud, Allowed, "Submit actions that all commit, or none does.";
    ReadPage "action/approvals" ListApprovals -> ApprovalList, DeviceAndCloud, Allowed, "List the actions that wait for an approver, with their content. Online.";
    Write "action/approve" ApproveAction -> ActionStatus, Device, Denied, "Approve a held action. Online, with the approval token.";
    Write "action/deny" DenyAction -> ActionStatus, Device, Denied, "Refuse an action that needs an approval. Online, with the approval token.";
    Write(IDEMPOTENT) "action/explain" ExplainAction -> ActionStatus, DeviceAndCloud, Allowed, "Report whether an action can run now, with no side effect.";
    Read "action/status" GetActionStatus -> ActionStatus, DeviceAndCloud, Allowed, "Read the state of an action that this principal submitted.";
    ReadPage "action/list" ListActions -> ActionList, DeviceAndCloud, Allowed, "List the household's actions that match the filters, newest first.";
    ReadPage "action/audit" AuditAction -> ActionAudit, DeviceAndCloud, Allowed, "Show what an action read, its payload, the policy, its member, its approver and its times.";
    ReadPage "action/changes" ListActionChanges -> ActionChanges, Device, Denied, "Read the actions that changed after a cursor.";
    Write(IDEMPOTENT) "action/cancel" CancelAction -> ActionStatus, DeviceAndCloud, Allowed, "Cancel a held action.";
    Write(IDEMPOTENT) "action/report" ReportOutcome -> ActionStatus, DeviceAndCloud, Allowed, "Settle a committed action with its outcome.";
    Write(IDEMPOTENT) "action/refund" RefundAction -> ActionStatus, DeviceAndCloud, Allowed, "Return money to the period that an action charged.";
    Write "effect/finish" FinishEffect -> Empty, Device, Denied, "Return the outcome of an effect received from the effect stream.";
    Write "effect/close" CloseEffectStream -> Empty, Device, Denied, "End an effect stream once its effects are finished.";
    Write "write/delegated" DelegatedWrite -> Written, Device, Denied, "Write with the rights of the MCP server's model.";
    Write "erase/delegated" DelegatedErase -> Erased, Device, Denied, "Erase with the rights of the MCP server's model.";
}
