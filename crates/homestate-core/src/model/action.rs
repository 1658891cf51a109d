//! An action as its caller states it, and the form in which it is evaluated.

use std::{fmt, sync::Arc};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{ActionWrite, Extension, GroupMembership, JsonText, Timestamp};
use crate::{
    Cursor, DeviceId, Error, Result,
    delegation::Delegation,
    item::PreparedWrite,
    limits::{self, MAX_NAME_BYTES, validate_count, validate_size},
    model::budget::{validate_amount, validate_budget_name},
    scope_id::ScopeId,
    token::{BasisOptions, ReadSet, ReadToken},
};

pub const MAX_PAYLOAD_BYTES: usize = limits::MAX_VALUE_BYTES;
/// A result stays in the action's record, which never expires.
pub const MAX_RESULT_BYTES: usize = 16 << 10;

/// The first 128 bits of a SHA-256 hash.
pub type ContentHash = [u8; 16];

/// The class of an action, ordered from the weakest to the strictest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Consistency {
    /// Runs at once on the local copy, and spends nothing.
    Local,
    /// Runs at once within the device's share, and goes to the gate otherwise.
    Escrow,
    /// Runs after the authority commits it.
    #[default]
    Gated,
}

impl fmt::Display for Consistency {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// Who runs the external effect of a committed action.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Executor {
    #[default]
    None,
    /// The effect handler of the submitting process.
    Device,
    /// The webhook target that the operator configured for the action's kind.
    Cloud,
    /// The `executor` of the kind's policy, or else `none`. Only an [`Action`] has this value.
    Default,
}

impl Executor {
    fn for_action() -> Self {
        Self::Default
    }

    pub(crate) fn resolve(self, policy_executor: Option<Self>) -> Self {
        if self == Self::Default { policy_executor.unwrap_or(Self::None) } else { self }
    }
}

impl fmt::Display for Executor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// What happens to an action that needs the gate and cannot be sent to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum OnUnavailable {
    #[default]
    Hold,
    Refuse,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Spend {
    pub budget: String,
    /// The most that the effect may charge, in minor units.
    pub amount: u64,
}

/// A request to do something once, provided that what the caller read is still current.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Action {
    /// Identifies the action among those of its principal. A retry passes the same content.
    pub request_id: String,
    pub kind: String,
    /// Defaults to the weakest class that the policy allows for `kind`.
    #[serde(default)]
    pub consistency: Option<Consistency>,
    #[serde(default, deserialize_with = "crate::limits::deserialize_short_list")]
    pub reads: Vec<ReadToken>,
    /// The caller saw every version of the items that were in conflict when it read them.
    #[serde(default)]
    pub accept_conflicts: bool,
    /// Required if the policy names a budget or a largest amount for `kind`. The amount may be 0.
    #[serde(default)]
    pub spend: Option<Spend>,
    #[serde(default)]
    pub writes: Vec<ActionWrite>,
    /// At most one action of the household commits with this key. It forces the gate.
    #[serde(default)]
    pub idempotency_key: Option<String>,
    /// Devices that must synchronize after the gate first receives the action. They force the gate.
    #[serde(default, deserialize_with = "crate::limits::deserialize_short_list")]
    pub fresh_from: Vec<DeviceId>,
    #[serde(default)]
    pub expires_in_s: Option<u64>,
    #[serde(default)]
    pub on_unavailable: OnUnavailable,
    #[serde(default = "Executor::for_action")]
    pub executor: Executor,
    #[serde(default)]
    pub payload: Option<JsonText>,
    /// Request ids of this principal's earlier actions. The action is held until each has committed and its effect, if any,
    /// has succeeded. Their writes do not make its reads stale.
    #[serde(default, deserialize_with = "crate::limits::deserialize_short_list")]
    pub depends_on: Vec<String>,
    /// As `writes`, applied with the outcome `succeeded`.
    #[serde(default)]
    pub writes_on_success: Vec<ActionWrite>,
    /// The gate holds the action until this time, and checks it then. Its expiry counts from then.
    #[serde(default)]
    pub not_before: Option<Timestamp>,
    /// The scope of the writes, whose audience alone sees the action. By default the default scope.
    #[serde(default)]
    pub scope: Option<String>,
    /// Set by [`super::ActionGroup::into_actions`].
    #[doc(hidden)]
    #[serde(skip)]
    pub group: Option<Arc<GroupMembership>>,
    /// Only for [`super::Request::SubmitAction`] and [`super::Request::SubmitGroup`]. A device's caller has its own.
    #[doc(hidden)]
    #[serde(skip)]
    pub basis_options: BasisOptions,
}

impl Default for Action {
    fn default() -> Self {
        Self {
            request_id: String::new(),
            kind: String::new(),
            consistency: None,
            reads: Vec::new(),
            accept_conflicts: false,
            spend: None,
            writes: Vec::new(),
            idempotency_key: None,
            fresh_from: Vec::new(),
            expires_in_s: None,
            on_unavailable: OnUnavailable::Hold,
            executor: Executor::Default,
            payload: None,
            depends_on: Vec::new(),
            writes_on_success: Vec::new(),
            not_before: None,
            scope: None,
            group: None,
            basis_options: BasisOptions::default(),
        }
    }
}

impl Action {
    pub fn new(request_id: impl Into<String>, kind: impl Into<String>) -> Self {
        Self { request_id: request_id.into(), kind: kind.into(), ..Self::default() }
    }

    /// Iterates over `writes` and then `writes_on_success`. A key may be in both.
    pub fn iter_writes(&self) -> impl Iterator<Item = &ActionWrite> + Clone {
        self.writes.iter().chain(&self.writes_on_success)
    }
}

/// An [`Action`] whose writes have a basis, so that they never overwrite a concurrent write.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Submission {
    pub request_id: String,
    /// Covers exactly what the caller passed.
    pub content_hash: ContentHash,
    pub kind: String,
    pub consistency: Option<Consistency>,
    pub reads: ReadSet,
    pub accept_conflicts: bool,
    pub spend: Option<Spend>,
    pub writes: Vec<PreparedWrite>,
    /// Identifies the log to which the read positions of `writes` belong.
    pub cursor: Cursor,
    pub idempotency_key: Option<String>,
    pub fresh_from: Vec<DeviceId>,
    pub expires_in_s: Option<u64>,
    pub executor: Executor,
    /// The gate needs it only for [`Executor::Cloud`] and for an approval.
    pub payload: Option<JsonText>,
    pub extension: Extension,
}

impl Submission {
    /// As [`Action::iter_writes`].
    pub fn iter_writes(&self) -> impl Iterator<Item = &PreparedWrite> + Clone {
        self.writes.iter().chain(&self.extension.writes_on_success)
    }

    /// Reports whether the gate will hold the action for long, and so commit it with no permit.
    pub fn expects_long_hold(&self) -> bool {
        self.extension.expects_approval || self.extension.not_before.is_some()
    }

    pub fn get_group(&self) -> Option<&GroupMembership> {
        self.extension.relations.group.as_ref()
    }

    pub fn validate(&self) -> Result<()> {
        validate_stored_name("request_id", &self.request_id)?;
        validate_name("kind", &self.kind)?;
        if self.executor == Executor::Default {
            return Err(Error::InvalidInput("a submission's executor must be none, device or cloud".to_owned()));
        }
        self.idempotency_key.iter().try_for_each(|key| validate_stored_name("idempotency_key", key))?;
        validate_count("reads", self.reads.iter().count(), limits::MAX_READS_PER_ACTION)?;
        self.extension.relations.validate(&self.request_id)?;
        validate_count("fresh_from", self.fresh_from.len(), limits::MAX_DEVICES_PER_HOUSEHOLD)?;
        self.reads.iter().try_for_each(|read| limits::validate_stored_prefix(read.get_name()))?;
        Delegation::from_reads(self.reads.iter()).iter().try_for_each(Delegation::validate)?;
        validate_json_size("payload", self.payload.as_ref(), MAX_PAYLOAD_BYTES)?;
        if let Some(spend) = &self.spend {
            validate_budget_name(&spend.budget)?;
            validate_amount("spend.amount", spend.amount)?;
        }
        limits::validate_transaction(self.iter_writes().map(|write| (write.key.as_str(), write.value.as_deref())))?;
        let read_bytes = postcard::serialize_with_flavor(&self.reads, postcard::ser_flavors::Size::default())?;
        validate_size("reads", read_bytes, limits::MAX_TRANSACTION_BYTES)
    }

    /// The gate answers a failure with a refusal, because a device may have saved the action.
    pub(crate) fn validate_total_size(&self) -> Result<()> {
        let byte_count = postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())?;
        validate_size("the action with its reads, writes and payload", byte_count, limits::MAX_ACTION_BYTES)
    }
}

pub(crate) fn compute_hash(value: &impl Serialize) -> Result<ContentHash> {
    let digest = Sha256::digest(postcard::to_stdvec(value)?);
    Ok(std::array::from_fn(|index| digest[index]))
}

pub(crate) fn validate_name(field: &str, name: &str) -> Result<()> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES || name.chars().any(char::is_control) {
        return Err(Error::InvalidInput(format!(
            "{field} must be 1 to {MAX_NAME_BYTES} bytes without control characters"
        )));
    }
    Ok(())
}

/// As [`validate_name`], for the stored form of a name of any scope.
pub(crate) fn validate_stored_name(field: &str, name: &str) -> Result<()> {
    validate_name(field, ScopeId::split_name(name).map_or(name, |(_, rest)| rest))
}

pub(crate) fn validate_json_size(field: &str, text: Option<&JsonText>, limit: usize) -> Result<()> {
    validate_size(field, text.map_or(0, |text| text.as_str().len()), limit)
}
