//! The cloud's executor: sends the effects in a household's outbox as signed webhooks.
//!
//! [`Dispatcher`] decides each step of one effect. This module does its I/O, with one task for each effect that the [`Backlog`] admits.

mod backlog;
#[cfg(test)]
mod backlog_tests;
mod capacity;
#[cfg(test)]
mod delivery_tests;
#[cfg(test)]
mod fixture;
mod handover;
mod message;
mod metrics;
mod node;
mod resolver;
mod response;
mod send_deadline;
#[cfg(test)]
mod tests;
mod webhook;

use std::{
    collections::{BTreeMap, HashMap},
    hash::Hash,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use homestate_authority::dispatcher::{Command, Delivery, Dispatcher, Input};
use homestate_core::{
    HouseholdId,
    contract::{ActionId, OutboxEntry, Outcome, Request, Response},
};
use parking_lot::Mutex;
use tokio::{
    sync::RwLock,
    time::{Instant, sleep, timeout},
};

pub use self::webhook::WebhookConfig;
use self::{
    backlog::{Backlog, TargetIndex},
    capacity::Capacity,
    handover::ObservedStart,
    metrics::Counters,
    webhook::Target,
};
pub(crate) use self::{
    capacity::MAX_CONNECTIONS,
    node::{observe_activation, observe_append, sweep_shards},
    webhook::{build_https_connector, parse_secure_url},
};
use crate::archive::LeaseExpiry;

/// The target of every kind that has none of its own.
const DEFAULT_KIND: &str = "*";
/// Beyond a target's timeout, the time that a drain allows for the start record and the outcome.
const DRAIN_MARGIN: Duration = Duration::from_secs(10);
const LISTING_RETRY_DELAY: Duration = Duration::from_millis(500);
/// An effect keeps its task for this many failed attempts, which take about 3 s, even if others wait for one.
const MIN_ATTEMPTS_PER_TURN: u32 = 4;
/// It exceeds every backoff, so only the wait for a `Retry-After` is interrupted for another effect's turn.
const MAX_TURN_SLEEP: Duration = Duration::from_secs(80);

/// The way to a household's authority.
pub trait OutboxAuthority: Send + Sync + 'static {
    /// Submits `request` as the operator. After an error it may or may not have been applied.
    fn submit_request(&self, household: HouseholdId, request: Request) -> BoxFuture<'_, Result<Response>>;

    /// Returns the term in which this node leads the household, if it does.
    fn get_led_term(&self, household: HouseholdId) -> Option<u64>;

    fn is_leader(&self, household: HouseholdId) -> bool {
        self.get_led_term(household).is_some()
    }

    /// Returns when the outbox is not paused, or when this node does not lead the household.
    fn wait_until_resumed(&self, household: HouseholdId) -> BoxFuture<'_, ()>;

    /// Returns the time from which on no request for `household` may begin, if there is one.
    fn get_send_deadline(&self, _household: HouseholdId) -> Option<LeaseExpiry> {
        None
    }
}

/// A running task. There is one per key.
struct Task {
    /// The task was requested again, so it repeats when it ends.
    is_repeated: bool,
    committed_at_ms: Option<i64>,
}

/// Why a dispatcher has stopped.
enum TurnEnd {
    /// It has the outcome if this dispatcher recorded one.
    Finished(Option<Outcome>),
    /// The effect is still pending, and another one waits for a task.
    Yielded { failed_attempt_count: u32 },
}

type Tasks<K> = Mutex<HashMap<K, Task>>;

pub struct Outbox {
    targets: BTreeMap<String, Target>,
    capacity: Capacity,
    listings: Tasks<HouseholdId>,
    effects: Tasks<(HouseholdId, ActionId)>,
    /// It is locked before `effects`.
    backlog: Mutex<Backlog>,
    /// Each attempt holds it shared from its start record to its outcome, and a drain takes it for good.
    attempts: RwLock<()>,
    counters: Counters,
}

impl Outbox {
    /// `configs` is by action kind.
    pub fn new(configs: &BTreeMap<String, WebhookConfig>) -> Result<Arc<Self>> {
        let targets = configs.iter().map(|(kind, config)| {
            Ok((kind.clone(), Target::new(config).with_context(|| format!("webhooks.{kind:?} is invalid"))?))
        });
        Ok(Arc::new(Self {
            targets: targets.collect::<Result<_>>()?,
            capacity: Capacity::new(),
            listings: Tasks::default(),
            effects: Tasks::default(),
            backlog: Mutex::new(Backlog::new()),
            attempts: RwLock::new(()),
            counters: Counters::new(),
        }))
    }

    pub fn set_connection_limit(&self, connection_count: usize) {
        self.capacity.set_limit(connection_count);
    }

    pub fn has_targets(&self) -> bool {
        !self.targets.is_empty()
    }

    /// Starts no further attempt, and returns when the running ones have recorded their outcomes.
    pub async fn drain_attempts(&self) {
        let longest = self.targets.values().map(Target::get_timeout).max().unwrap_or_default();
        match timeout(longest.saturating_add(DRAIN_MARGIN), self.attempts.write()).await {
            Ok(exclusive) => std::mem::forget(exclusive),
            Err(_) => tracing::warn!("some webhooks have no recorded outcome, and may become unknown"),
        }
    }

    /// Dispatches the household's pending effects in the background. Call it when its outbox may
    /// have one: after a commit, and when this node starts to lead the household.
    pub fn dispatch_effects(self: &Arc<Self>, authority: Arc<dyn OutboxAuthority>, household: HouseholdId) {
        if !register_task(&self.listings, household) {
            return;
        }
        let outbox = self.clone();
        tokio::spawn(async move {
            loop {
                let term = authority.get_led_term(household);
                let entries = match authority.submit_request(household, Request::GetOutbox).await {
                    Ok(Response::Outbox(entries)) => entries,
                    _ if authority.is_leader(household) => {
                        sleep(LISTING_RETRY_DELAY).await;
                        continue;
                    }
                    _ => Default::default(),
                };
                outbox.start_effects(&authority, household, entries, term);
                if finish_task(&outbox.listings, &household) {
                    return;
                }
            }
        });
    }

    /// Calls [`Self::dispatch_effects`] unless `stored`, the result of reading the household's outbox, shows it empty.
    fn dispatch_stored_effects(
        self: &Arc<Self>,
        authority: Arc<dyn OutboxAuthority>,
        household: HouseholdId,
        stored: Result<homestate_core::contract::Outbox>,
    ) {
        let stored = stored.inspect_err(|error| tracing::warn!(%household, %error, "cannot read the outbox"));
        if !stored.is_ok_and(|entries| entries.is_empty()) {
            self.dispatch_effects(authority, household);
        }
    }

    /// Makes the running tasks of `entries` repeat, and starts those of the others that the backlog admits.
    fn start_effects(
        self: &Arc<Self>,
        authority: &Arc<dyn OutboxAuthority>,
        household: HouseholdId,
        entries: homestate_core::contract::Outbox,
        term: Option<u64>,
    ) {
        let (mut backlog, mut effects) = (self.backlog.lock(), self.effects.lock());
        let mut waiting = BTreeMap::<_, Vec<_>>::new();
        for (id, entry) in entries {
            let key = (household, id);
            match effects.get_mut(&key) {
                Some(task) => task.is_repeated = true,
                None => waiting.entry(self.find_target_index(&entry.kind)).or_default().push((key.1, entry)),
            }
        }
        backlog.start_tasks(
            household,
            waiting,
            |id, OutboxEntry { kind, start, committed_at_ms }, failed_attempt_count| {
                effects.insert((household, id.clone()), Task { is_repeated: false, committed_at_ms });
                let observed = ObservedStart { start, term };
                tokio::spawn(self.clone().run_task(
                    authority.clone(),
                    (household, id),
                    kind,
                    observed,
                    failed_attempt_count,
                ));
            },
        );
    }

    async fn run_task(
        self: Arc<Self>,
        authority: Arc<dyn OutboxAuthority>,
        key: (HouseholdId, ActionId),
        kind: String,
        mut observed: ObservedStart,
        failed_attempt_count: u32,
    ) {
        let (household, target) = (key.0, self.find_target_index(&kind));
        loop {
            let end = self.run_effect(&*authority, &key, &kind, &mut observed, failed_attempt_count).await;
            let mut backlog = self.backlog.lock();
            match end {
                TurnEnd::Finished(outcome) => {
                    outcome.inspect(|&outcome| self.counters.add_outcomes(outcome, 1));
                    if !finish_task(&self.effects, &key) {
                        continue;
                    }
                    backlog.finish_task(household, target, 0);
                    if !backlog.has_waiting_effects(household, target) {
                        return;
                    }
                }
                TurnEnd::Yielded { failed_attempt_count } => {
                    self.effects.lock().remove(&key);
                    backlog.finish_task(household, target, failed_attempt_count);
                }
            }
            return self.dispatch_effects(authority, household);
        }
    }

    fn find_target_index(&self, kind: &str) -> TargetIndex {
        [kind, DEFAULT_KIND].into_iter().find_map(|kind| self.targets.keys().position(|other| other == kind))
    }

    fn find_target(&self, kind: &str) -> Option<&Target> {
        self.targets.values().nth(self.find_target_index(kind)?)
    }

    /// Runs one dispatcher until it stops or gives up its turn. The large futures are boxed, because most tasks sleep.
    async fn run_effect(
        &self,
        authority: &dyn OutboxAuthority,
        &(household, ref id): &(HouseholdId, ActionId),
        kind: &str,
        observed: &mut ObservedStart,
        initial_failure_count: u32,
    ) -> TurnEnd {
        let target = self.find_target(kind);
        let is_idempotent = target.is_some_and(Target::is_idempotent);
        let dispatcher = Dispatcher::new(id.clone(), target.map(Target::get_terms));
        let (mut dispatcher, started_at) =
            (dispatcher.with_failed_attempt_count(initial_failure_count), Instant::now());
        let has_waiting_effects = || self.backlog.lock().has_waiting_effects(household, self.find_target_index(kind));
        let (mut input, mut connection, mut attempt) = (Input::Timer, None, None);
        loop {
            let command = dispatcher.handle_input(input, started_at.elapsed().as_millis() as u64, rand::random());
            if let Command::Stop(outcome) = command {
                return TurnEnd::Finished(outcome);
            }
            let failed_attempt_count = dispatcher.get_failed_attempt_count();
            // The backoff has passed, so the next effect makes the attempt that is due.
            if command == Command::Connect
                && failed_attempt_count >= MIN_ATTEMPTS_PER_TURN.max(initial_failure_count.saturating_add(1))
                && has_waiting_effects()
            {
                return TurnEnd::Yielded { failed_attempt_count };
            }
            if !dispatcher.is_attempt_open() {
                drop((connection.take(), attempt.take()));
                authority.wait_until_resumed(household).await;
                if !authority.is_leader(household) {
                    return TurnEnd::Finished(None);
                }
            }
            input = match (command, target) {
                (Command::Submit(request), _) => {
                    let ends_attempt = matches!(
                        request,
                        Request::FinishEffect { .. } | Request::ReleaseEffect { .. } | Request::DeferEffect { .. }
                    );
                    if !ends_attempt
                        && Box::pin(observed.wait_for_predecessor(authority, household, id, target)).await.is_none()
                    {
                        return TurnEnd::Finished(None);
                    }
                    let is_renewed = !is_idempotent && dispatcher.is_attempt_open();
                    let response = tokio::select! {
                        response = authority.submit_request(household, request) => response,
                        never = handover::renew_start(authority, household, id), if is_renewed => match never {},
                    };
                    Input::Response(response.inspect_err(|error| tracing::info!(%household, "outbox: {error:#}")).ok())
                }
                (Command::Connect, Some(target)) => {
                    let permit = self.capacity.acquire_permit(household).await;
                    match Box::pin(target.open_connection()).await {
                        Ok(opened) => {
                            (connection, attempt) = (Some(opened), Some((permit, self.attempts.read().await)))
                        }
                        Err(error) => {
                            self.counters.connection_failures.inc();
                            if target.admit_warning() {
                                tracing::warn!(%household, kind, "cannot reach the webhook target: {error:#}");
                            }
                        }
                    }
                    Input::Connection { is_open: connection.is_some() }
                }
                (Command::Send(dispatch), Some(target)) => {
                    let connection = connection.take().expect("a dispatcher sends only after it has connected");
                    connection.set_deadline(authority.get_send_deadline(household));
                    let delivery = tokio::select! {
                        delivery = Box::pin(target.send_effect(connection, household, &dispatch)) => delivery,
                        never = handover::renew_start(authority, household, id), if !is_idempotent => match never {},
                    };
                    self.counters.requests.inc_by(u64::from(delivery != Delivery::NotSent));
                    Input::Delivery(delivery)
                }
                (Command::Sleep { duration_ms }, _) => {
                    let mut remaining = Duration::from_millis(duration_ms);
                    while remaining > MAX_TURN_SLEEP {
                        sleep(MAX_TURN_SLEEP).await;
                        remaining -= MAX_TURN_SLEEP;
                        if !dispatcher.is_attempt_open() && has_waiting_effects() {
                            return TurnEnd::Yielded { failed_attempt_count };
                        }
                    }
                    sleep(remaining).await;
                    Input::Timer
                }
                (command, _) => unreachable!("a dispatcher with no target issued {command:?}"),
            };
        }
    }
}

/// Returns whether the caller must start the task. Otherwise the running one repeats.
fn register_task<K: Eq + Hash>(tasks: &Tasks<K>, key: K) -> bool {
    let mut tasks = tasks.lock();
    let task = tasks.entry(key).and_modify(|task| task.is_repeated = true);
    !task.or_insert(Task { is_repeated: false, committed_at_ms: None }).is_repeated
}

/// Returns whether the task has ended, which it has unless it was requested again.
fn finish_task<K: Eq + Hash>(tasks: &Tasks<K>, key: &K) -> bool {
    let mut tasks = tasks.lock();
    !tasks.get_mut(key).is_some_and(|task| std::mem::take(&mut task.is_repeated)) && tasks.remove(key).is_some()
}
