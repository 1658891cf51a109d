//! The effect stream, through which a client acts as the device's effect handler.

use homestate_core::contract::{Effect, JsonText};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{LocalBackend, Outcome, Result, local::ExecuteOnDevice};

/// Selects the effects that a client of the effect stream handles. By default all.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StreamEffects {
    /// One request id, or several with a line feed between them.
    pub request_id: Option<String>,
    pub kind: Option<String>,
    /// A unique name, for `effect/close`.
    pub stream_id: Option<String>,
    /// How many effects the client runs at a time, by default 1. With 0 it gets only those of local commits.
    pub max_running: Option<usize>,
    /// Extends the 10 minutes after which an unfinished effect is `unknown`.
    pub extra_timeout_s: Option<u32>,
}

impl StreamEffects {
    pub(crate) fn names_action(&self, request_id: &str) -> bool {
        self.request_id.as_ref().is_some_and(|ids| ids.split('\n').any(|id| id == request_id))
    }
}

/// An event of the effect stream. It is delivered to one client, once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingEffect {
    pub effect_id: String,
    pub action: Effect,
    /// The device has committed the action itself, so the effect has no permit that could expire.
    #[serde(default)]
    pub is_local: bool,
    /// From this uptime of the machine on, the effect must not start.
    #[serde(default)]
    pub deadline_uptime_ms: Option<u64>,
    /// While the handler has a shared lock on this file, a report of `failed` or `not_run` is refused. Once the file is
    /// removed, the effect must not start. It is `None` if the file cannot be created.
    #[serde(default)]
    pub lock_path: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Empty {}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishEffect {
    pub effect_id: String,
    /// `failed` states that certainly nothing happened.
    pub outcome: Outcome,
    /// The amount really charged, if it is less than the declared amount.
    pub charged: Option<u64>,
    pub result: Option<JsonText>,
}

impl ExecuteOnDevice for FinishEffect {
    async fn execute(self, backend: &LocalBackend) -> Result<Empty> {
        backend.effects.finish_effect(self).await.map(|()| Empty {})
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CloseEffectStream {
    pub stream_id: String,
}

impl ExecuteOnDevice for CloseEffectStream {
    async fn execute(self, backend: &LocalBackend) -> Result<Empty> {
        backend.close_effect_stream(self.stream_id);
        Ok(Empty {})
    }
}
