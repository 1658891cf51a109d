//! The cloud's executor: sends the effects in a household's outbox as signed webhooks.
//!
//! The order is start record, request, outcome, and both records go through the household's log. So
//! a dispatcher that finds another's start record cannot know whether the request was sent. It sends
//! again only to a target that is declared idempotent, within that target's window, and otherwise
//! records `unknown`.

mod node;
#[cfg(test)]
mod tests;
mod webhook;

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::future::BoxFuture;
use homestate_core::{
    HouseholdId,
    contract::{ActionId, Outcome, Request, Response},
};
use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

pub(crate) use self::node::{observe_activation, observe_append, sweep_shards};
use self::webhook::Target;
pub use self::webhook::WebhookConfig;

/// The target of every kind that has none of its own.
const DEFAULT_KIND: &str = "*";
const MAX_CONCURRENT_WEBHOOKS: usize = 256;
/// A dispatch that is older than this when it could be sent is requested again, with a recheck.
const DISPATCH_LIFETIME: Duration = Duration::from_secs(10);
const MIN_BACKOFF: Duration = Duration::from_millis(200);
const MAX_BACKOFF: Duration = Duration::from_secs(300);
/// With the backoff this spans about 25 s, which outlasts an election.
const MAX_SUBMIT_ATTEMPTS: u32 = 8;

/// The way to a household's authority.
pub trait OutboxAuthority: Send + Sync + 'static {
    /// Submits `request` as the operator. After an error it may or may not have been applied.
    fn submit_request(&self, household: HouseholdId, request: Request) -> BoxFuture<'_, Result<Response>>;
}

/// A household's listing (`None`) or one of its effects.
type TaskKey = (HouseholdId, Option<ActionId>);

pub struct Outbox {
    targets: BTreeMap<String, Target>,
    webhook_permits: Semaphore,
    /// The running tasks, and whether each was requested again meanwhile.
    tasks: Mutex<HashMap<TaskKey, bool>>,
}

impl Outbox {
    /// `configs` is by action kind.
    pub fn new(configs: &BTreeMap<String, WebhookConfig>) -> Result<Arc<Self>> {
        let targets = configs.iter().map(|(kind, config)| {
            Ok((kind.clone(), Target::new(config).with_context(|| format!("webhooks.{kind:?} is invalid"))?))
        });
        let (webhook_permits, tasks) = (Semaphore::new(MAX_CONCURRENT_WEBHOOKS), Mutex::default());
        Ok(Arc::new(Self { targets: targets.collect::<Result<_>>()?, webhook_permits, tasks }))
    }

    pub fn has_targets(&self) -> bool {
        !self.targets.is_empty()
    }

    /// Dispatches the household's pending effects in the background. Call it when its outbox may
    /// have one: after a commit, and when this node starts to lead the household.
    pub fn dispatch_effects(self: &Arc<Self>, authority: Arc<dyn OutboxAuthority>, household: HouseholdId) {
        self.spawn_task((household, None), move |outbox| {
            let authority = authority.clone();
            async move {
                let Response::Outbox(entries) = submit_with_retries(&*authority, household, Request::GetOutbox).await?
                else {
                    bail!("the authority did not return the outbox");
                };
                for (id, entry) in entries {
                    let authority = authority.clone();
                    outbox.spawn_task((household, Some(id.clone())), move |outbox| {
                        let (authority, id, kind) = (authority.clone(), id.clone(), entry.kind.clone());
                        async move { outbox.run_effect(&*authority, household, id, &kind).await }
                    });
                }
                Ok(())
            }
        });
    }

    /// Runs at most one task per key. A request for a running task repeats it afterwards.
    fn spawn_task<F>(self: &Arc<Self>, key: TaskKey, build_task: impl Fn(Arc<Self>) -> F + Send + 'static)
    where
        F: Future<Output = Result<()>> + Send,
    {
        match self.tasks.lock().entry(key.clone()) {
            Entry::Occupied(mut running) => return *running.get_mut() = true,
            Entry::Vacant(vacant) => vacant.insert(false),
        };
        let outbox = self.clone();
        tokio::spawn(async move {
            loop {
                if let Err(error) = build_task(outbox.clone()).await {
                    tracing::info!(household = %key.0, "the outbox is left to the household's next leader: {error:#}");
                }
                let mut tasks = outbox.tasks.lock();
                if tasks.insert(key.clone(), false) != Some(true) {
                    tasks.remove(&key);
                    return;
                }
            }
        });
    }

    async fn run_effect(
        &self,
        authority: &dyn OutboxAuthority,
        household: HouseholdId,
        id: ActionId,
        kind: &str,
    ) -> Result<()> {
        let Some(target) = self.targets.get(kind).or_else(|| self.targets.get(DEFAULT_KIND)) else {
            return submit_with_retries(authority, household, Request::SkipEffect { id }).await.map(drop);
        };
        // The id stands for "nothing was sent", and only an idempotent target is asked again afterwards.
        let (dispatcher, retry_window_ms) = (rand::random(), target.retry_window_ms);
        let mut attempt_index = 0;
        let result = loop {
            let permit = self.webhook_permits.acquire().await?;
            let requested_at = Instant::now();
            let request = Request::StartEffect { id: id.clone(), dispatcher, retry_window_ms };
            let Response::Dispatch(Some(dispatch)) = submit_with_retries(authority, household, request).await? else {
                return Ok(());
            };
            let window =
                retry_window_ms.map(|window_ms| Duration::from_millis(window_ms.saturating_sub(dispatch.elapsed_ms)));
            if requested_at.elapsed() > window.map_or(DISPATCH_LIFETIME, |window| window.min(DISPATCH_LIFETIME)) {
                continue;
            }
            let result = target.send_effect(household, &dispatch).await;
            drop(permit);
            let backoff = compute_backoff(attempt_index);
            if result.outcome != Outcome::Unknown
                || window.is_none_or(|window| requested_at.elapsed() + backoff >= window)
            {
                break result;
            }
            tokio::time::sleep(backoff).await;
            attempt_index += 1;
        };
        submit_with_retries(authority, household, Request::FinishEffect { id, result }).await.map(drop)
    }
}

async fn submit_with_retries(
    authority: &dyn OutboxAuthority,
    household: HouseholdId,
    request: Request,
) -> Result<Response> {
    for attempt_index in 0..MAX_SUBMIT_ATTEMPTS - 1 {
        match authority.submit_request(household, request.clone()).await {
            Ok(response) => return Ok(response),
            Err(_) => tokio::time::sleep(compute_backoff(attempt_index)).await,
        }
    }
    authority.submit_request(household, request).await
}

fn compute_backoff(attempt_index: u32) -> Duration {
    MIN_BACKOFF.saturating_mul(1 << attempt_index.min(20)).min(MAX_BACKOFF).mul_f64(rand::random_range(0.75..1.25))
}
