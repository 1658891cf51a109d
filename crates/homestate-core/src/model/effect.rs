//! An effect's stored and reported forms: the outbox, a dispatch, a permit and a report.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{ActionId, ActionWrite, Cause, JsonText, Outcome, Spend, Submission};
use crate::DeviceId;

/// What an executor is told about a committed action.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Effect {
    pub request_id: String,
    /// The submitter.
    pub device: DeviceId,
    pub kind: String,
    pub spend: Option<Spend>,
    pub idempotency_key: Option<String>,
    pub payload: Option<JsonText>,
}

impl Effect {
    pub fn new(submission: &Submission, device: DeviceId) -> Self {
        Self {
            request_id: submission.request_id.clone(),
            device,
            kind: submission.kind.clone(),
            spend: submission.spend.clone(),
            idempotency_key: submission.idempotency_key.clone(),
            payload: submission.payload.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxEntry {
    pub kind: String,
    /// The only attempt that was started, or [`SEVERAL_ATTEMPTS`], and the authority's clock at the first start.
    /// `None` proves that no request has left.
    pub start: Option<(u64, i64)>,
    /// `None` in an entry of format version 1.
    pub committed_at_ms: Option<i64>,
}

pub type Outbox = BTreeMap<ActionId, OutboxEntry>;

/// The permission to send one effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispatch {
    pub effect: Effect,
    pub committed_at_ms: i64,
    /// The time since the effect was first started, which counts against the retry window.
    pub elapsed_ms: u64,
    /// Release 0.1.0 committed the effect, and may have sent it.
    pub is_from_version_1: bool,
}

/// The authority's answer to a dispatcher.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EffectState {
    /// The effect may be started for this much longer, as far as time decides that.
    Pending {
        remaining_ms: u64,
    },
    /// A restore could still lose the commit, and the action would then commit again.
    AwaitingArchive {
        retry_after_ms: u64,
    },
    Started(Box<Dispatch>),
    /// The outbox no longer has the effect. It has the outcome if this request ended it.
    Ended(Option<Outcome>),
    /// The target's `Retry-After` has not passed. The next check is due after `delay_ms`.
    Deferred {
        delay_ms: u64,
    },
}

/// Whether the process that asked may start the effect.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Permit {
    /// The action has no pending effect for this process.
    None,
    Granted,
    /// The recheck failed. Only the process knows whether it has started, so it records `not_run`.
    Denied(Box<Cause>),
    /// The gate is suspended. Ask again when the log has grown.
    Postponed,
}

/// What an executor observed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EffectResult {
    pub outcome: Outcome,
    /// What the effect really cost. More than the declared amount sets `overcharged`.
    #[serde(default)]
    pub charged: Option<u64>,
    /// Replaced by `{"error": TEXT}` if it exceeds [`super::MAX_RESULT_BYTES`].
    #[serde(default)]
    pub result: Option<JsonText>,
}

impl From<Outcome> for EffectResult {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, charged: None, result: None }
    }
}

/// The application's report of a committed action's outcome, at any time after the commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub outcome: Outcome,
    /// What the effect really cost. More than the declared amount sets `overcharged`.
    #[serde(default)]
    pub charged: Option<u64>,
    #[serde(default)]
    pub result: Option<JsonText>,
    /// Applied atomically with the report.
    #[serde(default)]
    pub writes: Vec<ActionWrite>,
}

impl From<Outcome> for Report {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, charged: None, result: None, writes: Vec::new() }
    }
}
