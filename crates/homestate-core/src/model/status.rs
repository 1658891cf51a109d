//! What a caller learns about an action: its state, the reason for it, and the effect's outcome.

use std::{fmt, str::FromStr};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{ActionId, Author, Cause, Consistency, ContestedCause, JsonText, Spend, Submission};
use crate::{DeviceId, Error, Position, Result, Version};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ActionState {
    Committed,
    Held,
    Refused,
}

/// Why an action was refused, or what a held action waits for. Stored by index: append only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    /// Refused: a declared read has changed.
    StaleRead,
    /// Refused: a declared read was in conflict.
    Conflict,
    /// Refused: a read that the policy requires is not declared.
    MissingRead,
    /// Refused: the grant is absent or in conflict.
    NoGrant,
    /// Refused: the amount exceeds what the budget has outside of unreachable shares.
    OverBudget,
    /// Refused: another action has committed with the idempotency key.
    Duplicate,
    Expired,
    Cancelled,
    /// Refused: the class, role, amount, budget or a write is not allowed.
    Policy,
    /// Refused: the action needs the gate, cannot be sent, and asked not to be held.
    Unavailable,
    /// Held: waits for the gate's decision.
    NeedsGate,
    /// Held: the amount exceeds this device's share, so the gate decides.
    InsufficientShare,
    /// Held: the local copy is older than `max_staleness_s` or of unknown age, so the gate decides.
    StaleCopy,
    /// Held: the store was restored or copied and has not synchronized, so the gate decides.
    StoreRestored,
    /// Held: this process has no effect handler.
    NoHandler,
    /// Held: a `fresh_from` device has not synchronized.
    FreshFrom,
    /// Held: connected devices are releasing the escrowed money that the action needs.
    EscrowRecall,
    /// Held: the cloud was restored and waits for the devices to upload what it lost.
    CloudRestored,
    /// Held: the household's outbox, its list of held actions or the rollback guard is full.
    QueueFull,
    /// Held: the action was sent earlier or the rollback guard is full, so its cancellation needs the gate.
    Cancelling,
    /// Refused: the policy names a budget or a largest amount, and the action declares no spend.
    MissingSpend,
    /// Committed: the webhook waits until the cloud's archive has the commit.
    AwaitingArchive,
    /// Committed: a cancellation came after the commit, which stands.
    NotCancelled,
    /// Held: waits for an approver.
    NeedsApproval,
    /// Refused: an approver has denied the action.
    Denied,
    /// Held: waits for an action in `depends_on`, or for another action of its group.
    Dependency,
    /// Refused: an action in `depends_on` was refused, or its effect has failed or was not run.
    DependencyFailed,
    /// Refused: another action of its group was refused. Committed: an earlier effect of its group has not succeeded.
    GroupFailed,
    /// Held: waits for its `not_before`.
    Scheduled,
}

/// What became of a committed action's effect. A later variant wins a merge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The effect may have happened. It stays charged and never runs again.
    Unknown,
    /// The effect was never started.
    NotRun,
    /// The handler stated that nothing happened.
    Failed,
    Succeeded,
}

impl Outcome {
    /// Reports whether the effect certainly did not happen, which refunds the action and releases
    /// its idempotency key.
    pub fn is_void(self) -> bool {
        matches!(self, Self::NotRun | Self::Failed)
    }
}

macro_rules! parse_as_serialized {
    ($($name:ty: $field:literal),*) => {$(
        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self> {
                Self::deserialize(serde::de::value::StrDeserializer::<serde::de::value::Error>::new(text))
                    .map_err(|error| Error::InvalidInput(format!("invalid {}: {error}", $field)))
            }
        }
    )*};
}

parse_as_serialized!(ActionState: "state", Reason: "reason", Outcome: "outcome");

macro_rules! display_as_serialized {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(formatter)
            }
        }
    )*};
}

display_as_serialized!(ActionState, Reason, Outcome, ContestedCause);

/// A write that has refused an action, stopped its effect or contested its commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct KeyChange {
    pub key: String,
    /// `None` for the default scope.
    pub scope: Option<String>,
    /// The author.
    pub device: DeviceId,
    pub member: Option<String>,
    /// By the author's clock.
    pub time_ms: i64,
}

impl KeyChange {
    pub(super) fn new(key: String, Author { device, member, time_ms }: Author) -> Self {
        Self { key, scope: None, device, member, time_ms }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ActionStatus {
    pub request_id: String,
    /// The submitter.
    pub device: DeviceId,
    pub kind: String,
    /// `None` for the default scope.
    #[serde(default)]
    pub scope: Option<String>,
    pub state: ActionState,
    /// Why the action was refused or is held, or why its effect was not run.
    pub reason: Option<Reason>,
    pub detail: Option<String>,
    pub changed_keys: Vec<String>,
    /// The scope of each of `changed_keys`, with null for the default scope. It is omitted if all are in that.
    #[serde(
        default,
        skip_serializing_if = "Vec::is_empty",
        deserialize_with = "crate::encoding::deserialize_json_field"
    )]
    pub changed_key_scopes: Vec<Option<String>>,
    /// The authors and times of up to 16 `changed_keys`, and of up to 16 writes that have set `contested`.
    #[serde(default)]
    pub changes: Vec<KeyChange>,
    /// `None` until the effect ends, and for an action with no executor and no report.
    pub outcome: Option<Outcome>,
    /// A write that was concurrent with the action's reads has arrived after the commit, or may have.
    pub contested: bool,
    /// `None` unless `contested`, and for a flag that a release before 0.4.0 set.
    #[serde(default)]
    pub contested_cause: Option<ContestedCause>,
    /// The class in which the action committed.
    pub consistency: Option<Consistency>,
    /// A refusal has it only in a listing and an audit.
    pub spend: Option<Spend>,
    /// What a committed spend costs after its outcome and refunds.
    pub charged: Option<u64>,
    /// The effect really cost more than `spend.amount`. The budget is charged the real amount.
    #[serde(default)]
    pub overcharged: bool,
    pub result: Option<JsonText>,
    /// The authority's clock at the decision. `None` if the device decided.
    pub decided_at_ms: Option<i64>,
    /// The end of the log prefix against which the action was decided.
    pub decided_at_position: Option<Position>,
    /// The versions of a committed action's writes, in order.
    pub write_versions: Vec<Version>,
    /// The submitter's. Only a listing and an audit have it, and the next field.
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "crate::encoding::deserialize_json_field"
    )]
    pub member: Option<String>,
    #[serde(
        default,
        skip_serializing_if = "Option::is_none",
        deserialize_with = "crate::encoding::deserialize_json_field"
    )]
    pub submitted_at_ms: Option<i64>,
}

impl ActionStatus {
    pub(crate) fn new(request_id: &str, device: DeviceId, kind: &str, state: ActionState) -> Self {
        Self {
            request_id: request_id.to_owned(),
            device,
            kind: kind.to_owned(),
            scope: None,
            state,
            reason: None,
            detail: None,
            changed_keys: Vec::new(),
            changed_key_scopes: Vec::new(),
            changes: Vec::new(),
            outcome: None,
            contested: false,
            contested_cause: None,
            consistency: None,
            spend: None,
            charged: None,
            overcharged: false,
            result: None,
            decided_at_ms: None,
            decided_at_position: None,
            write_versions: Vec::new(),
            member: None,
            submitted_at_ms: None,
        }
    }

    /// Iterates over `changed_keys`, each after its scope.
    pub fn iter_changed_keys(&self) -> impl Iterator<Item = (Option<&str>, &str)> {
        let scopes = self.changed_key_scopes.iter().map(Option::as_deref).chain(std::iter::repeat(None));
        scopes.zip(self.changed_keys.iter().map(String::as_str))
    }

    /// Replaces `changed_keys` and their scopes.
    pub fn with_changed_keys(self, scoped_keys: Vec<(Option<String>, String)>) -> Self {
        let (mut changed_key_scopes, changed_keys): (Vec<_>, _) = scoped_keys.into_iter().unzip();
        if changed_key_scopes.iter().all(Option::is_none) {
            changed_key_scopes.clear();
        }
        Self { changed_keys, changed_key_scopes, ..self }
    }

    /// Returns the status of a submission that has no record.
    pub fn for_submission(submission: &Submission, device: DeviceId, state: ActionState) -> Self {
        Self { spend: submission.spend.clone(), ..Self::new(&submission.request_id, device, &submission.kind, state) }
    }

    /// Returns the status of a commit that only the rollback guard shows. It is never stored, because a
    /// sync may still deliver the real record.
    pub fn for_lost_commit(id: &ActionId, kind: &str) -> Self {
        let detail = "the action committed before the store was restored, which lost its record and its writes";
        let status = Self::new(&id.request_id, id.device, kind, ActionState::Committed);
        Self { outcome: Some(Outcome::Unknown), detail: Some(detail.to_owned()), ..status }
    }

    pub fn with_cause(mut self, cause: Cause) -> Self {
        let authors = cause.changed_keys.iter().zip(cause.authors);
        self.changes.extend(authors.filter_map(|(key, author)| Some(KeyChange::new(key.clone(), author?))));
        let detail = Some(cause.detail).filter(|detail| !detail.is_empty());
        Self { reason: Some(cause.reason), detail, changed_keys: cause.changed_keys, ..self }
    }
}
