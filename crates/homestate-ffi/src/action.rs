//! The records of actions, effects and budgets, and the foreign effect handler.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use homestate_core::{
    contract::{self, ActionState, Consistency, ContestedCause, Executor, JsonText, OnUnavailable, Outcome, Spend},
    escrow::BudgetStatus,
};
use serde_json::json;

use crate::{
    error::Result,
    permit::{PermitDeadline, call_handler},
};

#[uniffi::remote(Enum)]
pub enum ActionState {
    Committed,
    Held,
    Refused,
}

#[uniffi::remote(Enum)]
pub enum Consistency {
    Local,
    Escrow,
    Gated,
}

#[uniffi::remote(Enum)]
pub enum ContestedCause {
    Unverifiable,
    Write,
}

#[uniffi::remote(Enum)]
pub enum Executor {
    None,
    Device,
    Cloud,
    Default,
}

#[uniffi::remote(Enum)]
pub enum Outcome {
    Unknown,
    NotRun,
    Failed,
    Succeeded,
}

#[uniffi::remote(Record)]
pub struct Spend {
    pub budget: String,
    pub amount: u64,
}

#[derive(uniffi::Record)]
pub struct ActionWrite {
    pub key: String,
    /// Absent for a delete.
    pub value: Option<Vec<u8>>,
}

impl From<contract::ActionWrite> for ActionWrite {
    fn from(contract::ActionWrite { key, value }: contract::ActionWrite) -> Self {
        Self { key, value: value.map(Into::into) }
    }
}

#[derive(uniffi::Record)]
pub struct Action {
    pub request_id: String,
    pub kind: String,
    /// The tokens of the reads that the action relies on.
    #[uniffi(default = [])]
    pub reads: Vec<String>,
    #[uniffi(default = None)]
    pub spend: Option<Spend>,
    #[uniffi(default = [])]
    pub writes: Vec<ActionWrite>,
    #[uniffi(default = None)]
    pub executor: Option<Executor>,
    #[uniffi(default = None)]
    pub payload_json: Option<String>,
    #[uniffi(default = None)]
    pub consistency: Option<Consistency>,
    #[uniffi(default = None)]
    pub idempotency_key: Option<String>,
    #[uniffi(default = [])]
    pub fresh_from: Vec<String>,
    #[uniffi(default = None)]
    pub expires_in_s: Option<u64>,
    #[uniffi(default = false)]
    pub refuse_if_unavailable: bool,
    #[uniffi(default = false)]
    pub accept_conflicts: bool,
    /// The request ids of this device's actions that must have succeeded first.
    #[uniffi(default = [])]
    pub depends_on: Vec<String>,
    #[uniffi(default = [])]
    pub writes_on_success: Vec<ActionWrite>,
    /// The scope of the writes, whose audience alone sees the action.
    #[uniffi(default = None)]
    pub scope: Option<String>,
    /// Such as `2027-03-01T08:00:00Z`. The gate holds the action until then.
    #[uniffi(default = None)]
    pub not_before: Option<String>,
}

#[derive(uniffi::Record)]
pub struct GroupStatus {
    pub group_id: String,
    pub state: ActionState,
    pub actions: Vec<ActionStatus>,
}

impl From<contract::GroupStatus> for GroupStatus {
    fn from(contract::GroupStatus { group_id, state, actions }: contract::GroupStatus) -> Self {
        Self { group_id, state, actions: actions.into_iter().map(Into::into).collect() }
    }
}

pub(crate) fn parse_json_text(text: Option<String>) -> Result<Option<JsonText>> {
    Ok(text.as_deref().map(str::parse).transpose()?)
}

impl Action {
    pub(crate) fn convert(self) -> Result<contract::Action> {
        let convert_write = |ActionWrite { key, value }| contract::ActionWrite { key, value: value.map(Into::into) };
        Ok(contract::Action {
            scope: self.scope,
            request_id: self.request_id,
            kind: self.kind,
            consistency: self.consistency,
            reads: self.reads.iter().map(|token| token.parse()).collect::<Result<_, _>>()?,
            accept_conflicts: self.accept_conflicts,
            spend: self.spend,
            writes: self.writes.into_iter().map(convert_write).collect(),
            idempotency_key: self.idempotency_key,
            fresh_from: self.fresh_from.iter().map(|device| device.parse()).collect::<Result<_, _>>()?,
            expires_in_s: self.expires_in_s,
            on_unavailable: if self.refuse_if_unavailable { OnUnavailable::Refuse } else { OnUnavailable::Hold },
            executor: self.executor.unwrap_or(Executor::Default),
            payload: parse_json_text(self.payload_json)?,
            depends_on: self.depends_on,
            not_before: self.not_before.as_deref().map(str::parse).transpose()?,
            writes_on_success: self.writes_on_success.into_iter().map(convert_write).collect(),
            ..contract::Action::default()
        })
    }
}

#[derive(uniffi::Record)]
pub struct ActionStatus {
    pub request_id: String,
    pub device: String,
    pub kind: String,
    pub state: ActionState,
    /// Such as `stale_read`. Later releases may add reasons.
    pub reason: Option<String>,
    pub detail: Option<String>,
    pub changed_keys: Vec<String>,
    pub outcome: Option<Outcome>,
    pub contested: bool,
    pub contested_cause: Option<ContestedCause>,
    pub charged: Option<u64>,
    /// The effect cost more than the declared amount.
    pub overcharged: bool,
    pub result_json: Option<String>,
    #[uniffi(default = None)]
    pub scope: Option<String>,
    /// The scope of each of `changed_keys`. It is empty if all are in the default scope.
    #[uniffi(default = [])]
    pub changed_key_scopes: Vec<Option<String>>,
    /// The authors and times of `changed_keys`, and of the writes that have set `contested`.
    #[uniffi(default = [])]
    pub changes: Vec<crate::KeyChange>,
    /// The submitter's. Only a listing and an audit have it, and the next field.
    #[uniffi(default = None)]
    pub member: Option<String>,
    #[uniffi(default = None)]
    pub submitted_at_ms: Option<i64>,
}

impl From<contract::ActionStatus> for ActionStatus {
    fn from(status: contract::ActionStatus) -> Self {
        Self {
            request_id: status.request_id,
            scope: status.scope,
            device: status.device.to_string(),
            kind: status.kind,
            state: status.state,
            reason: status.reason.map(|reason| reason.to_string()),
            detail: status.detail,
            changed_keys: status.changed_keys,
            changed_key_scopes: status.changed_key_scopes,
            changes: status.changes.into_iter().map(Into::into).collect(),
            member: status.member,
            submitted_at_ms: status.submitted_at_ms,
            outcome: status.outcome,
            contested: status.contested,
            contested_cause: status.contested_cause,
            charged: status.charged,
            overcharged: status.overcharged,
            result_json: status.result.map(|result| result.as_str().to_owned()),
        }
    }
}

/// Amounts are in minor units.
#[derive(uniffi::Record)]
pub struct Budget {
    pub name: String,
    pub currency: String,
    pub limit: u64,
    pub spent: u64,
    pub escrowed: u64,
    pub available: u64,
    pub local_share: u64,
    pub parent: Option<String>,
    pub member: Option<String>,
}

impl From<BudgetStatus> for Budget {
    fn from(
        BudgetStatus { name, currency, limit, spent, escrowed, available, local_share, parent, member, .. }: BudgetStatus,
    ) -> Self {
        Self { name, currency, limit, spent, escrowed, available, local_share, parent, member }
    }
}

#[derive(Clone, uniffi::Record)]
pub struct Effect {
    pub request_id: String,
    pub kind: String,
    pub spend: Option<Spend>,
    pub idempotency_key: Option<String>,
    pub payload_json: Option<String>,
    /// The expiry of a gated action's permit, by `CLOCK_BOOTTIME`, or `CLOCK_MONOTONIC` on Apple platforms.
    // The last field, because Kotlin checks it while it decodes the record.
    #[uniffi(default = None)]
    pub deadline_uptime_ms: Option<PermitDeadline>,
}

#[derive(uniffi::Record)]
pub struct EffectResult {
    /// `Failed` states that certainly nothing happened.
    pub outcome: Outcome,
    #[uniffi(default = None)]
    pub charged: Option<u64>,
    #[uniffi(default = None)]
    pub result_json: Option<ResultJson>,
}

/// A handler's JSON text. Kotlin cannot encode a lone surrogate, so it passes the escaped form (see `uniffi.toml`).
pub struct ResultJson(pub String);

uniffi::custom_newtype!(ResultJson, String);

/// Runs each committed action's effect at most once, on a thread of the library. An exception makes
/// the outcome unknown.
#[uniffi::export(with_foreign)]
pub trait EffectHandler: Send + Sync {
    fn run_effect(&self, effect: Effect) -> EffectResult;
}

/// Each running handler has a thread.
const MAX_RUNNING_HANDLERS: usize = 512;
const SPAWN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const SPAWN_TIMEOUT: Duration = Duration::from_secs(60);

/// Calls `spawn` until the system has a thread, because the number of handlers of local commits has no limit.
async fn retry_spawn<T>(timeout: Duration, mut spawn: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    let started_at = tokio::time::Instant::now();
    loop {
        match spawn() {
            Err(_) if started_at.elapsed() < timeout => tokio::time::sleep(SPAWN_RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

pub(crate) struct ForeignHandler {
    handler: Arc<dyn EffectHandler>,
    /// The [`Effect::deadline_uptime_ms`] of the accepted effects, by request id. A local commit has none.
    deadlines: parking_lot::Mutex<std::collections::HashMap<String, Option<u64>>>,
}

impl ForeignHandler {
    pub fn new(handler: Arc<dyn EffectHandler>) -> Self {
        Self { handler, deadlines: Default::default() }
    }
}

impl homestate::action::EffectHandler for ForeignHandler {
    /// A foreign call cannot be cancelled, so a timeout would only detach it.
    fn get_timeout(&self) -> Duration {
        Duration::MAX
    }

    fn get_capacity(&self, running_count: usize) -> homestate::action::EffectCapacity {
        let mut slots = running_count..MAX_RUNNING_HANDLERS;
        Box::new(move |_, _| slots.next().is_some())
    }

    fn accept_effect(&self, effect: &contract::Effect, permit_expiry: Option<homestate::BootTime>) {
        self.deadlines.lock().insert(effect.request_id.clone(), permit_expiry.map(|expiry| expiry.uptime_ms));
    }

    fn run_effect(&self, effect: contract::Effect) -> BoxFuture<'_, contract::EffectResult> {
        let contract::Effect { request_id, kind, spend, idempotency_key, payload, .. } = effect;
        let payload_json = payload.map(|payload| payload.as_str().to_owned());
        let deadline_uptime_ms = self.deadlines.lock().remove(&request_id).flatten().map(PermitDeadline);
        let spawn_timeout = if deadline_uptime_ms.is_none() { SPAWN_TIMEOUT } else { Duration::ZERO };
        let (handler, effect) = (
            self.handler.clone(),
            Effect { request_id, kind, spend, idempotency_key, payload_json, deadline_uptime_ms },
        );
        Box::pin(async move {
            // The blocking pool is bounded, and the handler's calls of the device need it.
            let spawn_thread = move || {
                let (sender, result) = tokio::sync::oneshot::channel();
                let (handler, effect, runtime) = (handler.clone(), effect.clone(), tokio::runtime::Handle::current());
                let run_handler = move || {
                    // `Device::close` recognizes a handler's thread by this context.
                    let _context = runtime.enter();
                    let result = call_handler(&*handler, effect);
                    // The last reference calls the foreign runtime, which may exit once the result is sent.
                    drop(handler);
                    drop(sender.send(result));
                };
                std::thread::Builder::new().name("homestate-effect".to_owned()).spawn(run_handler).map(|_| result)
            };
            let Ok(result) = retry_spawn(spawn_timeout, spawn_thread).await else { return Outcome::NotRun.into() };
            match result.await {
                Ok(EffectResult { outcome, charged, result_json }) => {
                    // The effect has ended, so an invalid result does not change the outcome.
                    let describe_error =
                        |error| Some(json!({ "error": format!("the handler's result is {error}") }).into());
                    let result = parse_json_text(result_json.map(|text| text.0)).unwrap_or_else(describe_error);
                    contract::EffectResult { outcome, charged, result }
                }
                Err(_) => Outcome::Unknown.into(),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{pin::pin, sync::mpsc};

    use futures::FutureExt;
    use homestate::{Clock, SystemClock, action::EffectHandler as _};
    use parking_lot::Mutex;

    use super::*;

    /// Returns the outcome that its channel delivers.
    struct BlockedHandler(Mutex<mpsc::Receiver<Outcome>>);

    impl EffectHandler for BlockedHandler {
        fn run_effect(&self, _effect: Effect) -> EffectResult {
            EffectResult { outcome: self.0.lock().recv().unwrap(), charged: None, result_json: None }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_start_of_a_thread_is_retried_until_its_timeout() {
        for (timeout, failure_count, expected) in
            [(SPAWN_TIMEOUT, 100, true), (SPAWN_TIMEOUT, usize::MAX, false), (Duration::ZERO, 1, false)]
        {
            let mut failures = 0..failure_count;
            let spawn = || failures.next().map_or(Ok(()), |_| Err(std::io::ErrorKind::WouldBlock.into()));
            assert_eq!(retry_spawn(timeout, spawn).await.is_ok(), expected);
        }
    }

    /// Returns the effect's deadline as its charge.
    struct DeadlineHandler;

    impl EffectHandler for DeadlineHandler {
        fn run_effect(&self, effect: Effect) -> EffectResult {
            EffectResult {
                outcome: Outcome::Succeeded,
                charged: effect.deadline_uptime_ms.map(|deadline| deadline.0),
                result_json: None,
            }
        }
    }

    #[tokio::test]
    async fn foreign_handler_gets_its_deadline_and_is_not_called_after_it() {
        let handler = ForeignHandler::new(Arc::new(DeadlineHandler));
        let now = SystemClock.get_boot_time();
        for (permit_expiry, expected) in [
            (Some(homestate::BootTime { uptime_ms: u64::MAX, ..now }), (Outcome::Succeeded, Some(u64::MAX))),
            (Some(now), (Outcome::NotRun, None)),
            (None, (Outcome::Succeeded, None)),
        ] {
            let effect = r#"{"request_id": "call-1", "device": "0000000000000001", "kind": "call"}"#;
            let effect = serde_json::from_str(effect).unwrap();
            // A postponed effect is accepted and not run.
            handler.accept_effect(&effect, Some(now));
            handler.accept_effect(&effect, permit_expiry);
            let result = handler.run_effect(effect).await;
            assert_eq!((result.outcome, result.charged), expected);
        }
    }

    #[test]
    fn foreign_handler_leaves_the_blocking_pool_free() {
        let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build();
        runtime.unwrap().block_on(async {
            let (sender, receiver) = mpsc::channel();
            let handler = ForeignHandler::new(Arc::new(BlockedHandler(receiver.into())));
            let effect = r#"{"request_id": "call-1", "device": "0000000000000001", "kind": "call"}"#;
            let mut execution = handler.run_effect(serde_json::from_str(effect).unwrap());
            assert!((&mut execution).now_or_never().is_none());
            let store_call = tokio::time::timeout(Duration::from_secs(30), tokio::task::spawn_blocking(|| ())).await;
            sender.send(Outcome::Succeeded).unwrap();
            assert!(store_call.is_ok(), "the handler occupies the pool's only thread");
            assert_eq!(execution.await.outcome, Outcome::Succeeded);
        });
    }

    #[tokio::test(start_paused = true)]
    async fn foreign_handler_that_runs_for_a_year_keeps_its_outcome() {
        let (sender, receiver) = mpsc::channel();
        let handler = ForeignHandler::new(Arc::new(BlockedHandler(receiver.into())));
        let effect = json!({ "request_id": "call-1", "device": "0000000000000001", "kind": "call" });
        let effect = serde_json::from_str(&effect.to_string()).unwrap();
        let mut execution = pin!(tokio::time::timeout(handler.get_timeout(), handler.run_effect(effect)));
        assert!(execution.as_mut().now_or_never().is_none());

        tokio::time::advance(Duration::from_secs(365 * 24 * 3600)).await;
        assert!(execution.as_mut().now_or_never().is_none());
        sender.send(Outcome::Failed).unwrap();
        assert_eq!(execution.await.unwrap().outcome, Outcome::Failed);
    }
}
