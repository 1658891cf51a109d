//! The table of operations. The HTTP routes and the OpenAPI document are derived from it.

use futures::stream::BoxStream;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::{Serialize, de::DeserializeOwned};

use crate::*;

/// A replica that executes operations: a device, or a cloud node for one household.
pub trait Backend: Clone + Send + Sync + 'static {
    fn execute(&self, request: Request) -> impl Future<Output = Result<Response>> + Send;

    /// As [`Self::execute`], for a caller that can send a response before all of its values are in memory.
    fn execute_deferred(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<(Response, http::DeferredValues)>> + Send {
        async { Ok((self.execute(request).await?, http::DeferredValues::new())) }
    }

    /// Yields after each change that follows this call. Changes may be coalesced.
    fn subscribe(&self) -> impl Future<Output = Result<BoxStream<'static, ()>>> + Send;

    fn call<O: Operation>(&self, operation: O) -> impl Future<Output = Result<O::Response>> + Send {
        async { self.execute(operation.into()).await?.try_into() }
    }
}

/// A typed request.
pub trait Operation: Serialize + Into<Request> + Send {
    const NAME: &str;
    type Response: Serialize + DeserializeOwned + TryFrom<Response, Error = Error>;
}

/// Where an operation is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    Device,
    DeviceAndCloud,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// Has no side effect. Served as GET with a query string, and as POST.
    Get,
    Post,
}

pub struct Descriptor {
    pub name: &'static str,
    pub summary: &'static str,
    pub scope: Scope,
    pub method: Method,
    pub parse_body: fn(&[u8]) -> Result<Request>,
    pub parse_query: fn(&str) -> Result<Request>,
    pub build_request_schema: fn(&mut SchemaGenerator) -> Schema,
    pub build_response_schema: fn(&mut SchemaGenerator) -> Schema,
}

impl Descriptor {
    pub(crate) fn is_served(&self, scope: Scope) -> bool {
        scope == Scope::Device || self.scope == Scope::DeviceAndCloud
    }
}

macro_rules! define_operations {
    ($($method:ident $name:literal $request:ident -> $response:ident, $scope:ident, $summary:literal;)*) => {
        #[derive(Clone, Debug)]
        #[allow(clippy::large_enum_variant, reason = "a request is moved once and never stored")]
        pub enum Request {
            $(#[doc = $summary] $request($request),)*
        }

        pub const OPERATIONS: &[Descriptor] = &[$(Descriptor {
            name: $name,
            summary: $summary,
            scope: Scope::$scope,
            method: Method::$method,
            parse_body: |body| parse_json(body).map(Request::$request),
            parse_query: |query| serde_urlencoded::from_str(query).map(Request::$request).map_err(Error::invalid_input),
            build_request_schema: <$request>::json_schema,
            build_response_schema: SchemaGenerator::subschema_for::<$response>,
        },)*];

        $(
            impl Operation for $request {
                const NAME: &str = $name;
                type Response = $response;
            }

            impl From<$request> for Request {
                fn from(request: $request) -> Self {
                    Self::$request(request)
                }
            }
        )*
    };
}

macro_rules! define_responses {
    ($($response:ident),* $(,)?) => {
        #[derive(Clone, Debug, Serialize)]
        #[serde(untagged)]
        #[allow(clippy::large_enum_variant, reason = "a response is moved once and never stored")]
        pub enum Response {
            $($response($response),)*
        }

        $(
            impl From<$response> for Response {
                fn from(response: $response) -> Self {
                    Self::$response(response)
                }
            }

            impl TryFrom<Response> for $response {
                type Error = Error;

                fn try_from(response: Response) -> Result<Self> {
                    match response {
                        Response::$response(response) => Ok(response),
                        _ => Err(Error::new(ErrorCode::Internal, concat!("expected response ", stringify!($response)))),
                    }
                }
            }
        )*
    };
}

define_operations! {
    Get "get" Get -> Item, DeviceAndCloud, "Read one key. An absent key has no versions and still has a token.";
    Get "list" List -> ItemPage, DeviceAndCloud, "Read the items under a prefix, one page at a time.";
    Get "conflicts" ListConflicts -> ItemPage, Device, "Read the items that have concurrent versions, one page at a time.";
    Get "unsynced" ListUnsynced -> UnsyncedItems, Device, "Read the items that have a write which is not yet in the cloud.";
    Get "changes" Changes -> ChangePage, DeviceAndCloud, "Read the items that changed after a cursor.";
    Post "put" Put -> Written, DeviceAndCloud, "Write one key.";
    Post "delete" Delete -> Written, DeviceAndCloud, "Delete one key.";
    Post "write" Write -> WrittenTransaction, DeviceAndCloud, "Write several keys in one transaction.";
    Get "status" GetStatus -> Status, Device, "Report what this device has not yet synchronized.";
    Post "sync" Synchronize -> SyncReport, Device, "Exchange history with the cloud or a peer, and get held actions decided.";
    Get "cloud/show" ShowCloud -> CloudAddresses, Device, "List the addresses at which this device looks for its cloud.";
    Post "cloud/set" SetCloud -> CloudAddresses, Device, "Replace the cloud's addresses. It works offline.";
    Post "verify" Verify -> Verification, Device, "Check every stored record, and report what is damaged.";
    Post "compact" Compact -> Status, Device, "Compact the local store now.";
    Get "device/list" ListDevices -> DeviceList, DeviceAndCloud, "List the household's devices.";
    Post "device/remove" RemoveDevice -> DeviceList, Device, "Remove a device. Online, owner only.";
    Get "policy/show" ShowPolicy -> Policy, DeviceAndCloud, "Read the household's policy.";
    Post "policy/set" SetPolicy -> Policy, Device, "Replace the household's policy. Online, owner only.";
    Get "budget/show" ShowBudget -> BudgetStatus, DeviceAndCloud, "Read one budget, as this replica knows it.";
    Get "budget/list" ListBudgets -> BudgetList, DeviceAndCloud, "Read every budget, as this replica knows it.";
    Post "budget/set" SetBudget -> BudgetStatus, Device, "Create or change a budget. Online, owner only.";
    Post "budget/split" SplitBudget -> BudgetStatus, Device, "Set the target escrow shares. Online, owner only.";
    Post "budget/revoke" RevokeShare -> BudgetStatus, Device, "Ask a device to release its share. Online, owner only.";
    Post "budget/write-off" WriteOffShare -> BudgetStatus, Device, "Write off a lost device's share. Online, owner only.";
    Post "budget/transfer" TransferShare -> BudgetStatus, Device, "Give part of this device's share to another device.";
    Post "action/submit" SubmitAction -> ActionStatus, DeviceAndCloud, "Submit an action. A retry returns the same decision.";
    Post "action/explain" ExplainAction -> ActionStatus, DeviceAndCloud, "Report whether an action can run now, with no side effect.";
    Get "action/status" GetActionStatus -> ActionStatus, DeviceAndCloud, "Read the state of an action that this principal submitted.";
    Get "action/list" ListActions -> ActionList, DeviceAndCloud, "List the household's actions.";
    Post "action/cancel" CancelAction -> ActionStatus, DeviceAndCloud, "Cancel a held action.";
    Post "action/report" ReportOutcome -> ActionStatus, DeviceAndCloud, "Settle a committed action with its outcome.";
    Post "action/refund" RefundAction -> ActionStatus, DeviceAndCloud, "Return money to the period that an action charged.";
    Post "effect/finish" FinishEffect -> Empty, Device, "Return the outcome of an effect received from the effect stream.";
    Post "effect/close" CloseEffectStream -> Empty, Device, "End an effect stream once its effects are finished.";
    Post "write/delegated" DelegatedWrite -> Written, Device, "Write with the rights of the MCP server's model.";
}

define_responses! {
    ActionList, ActionStatus, BudgetList, BudgetStatus, ChangePage, CloudAddresses, DeviceList, Empty, Item, ItemPage,
    Policy, Status, SyncReport, UnsyncedItems, Verification, Written, WrittenTransaction,
}
