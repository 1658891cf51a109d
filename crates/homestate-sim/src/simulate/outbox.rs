//! The webhook targets, and the I/O of the production [`Dispatcher`].
//!
//! A dispatcher can crash at any step, and a second one can start for the same effect, as after an election. Each
//! belongs to one cluster, so those of a replaced cluster keep sending for as long as it runs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use homestate_authority::dispatcher::{Command, Delivery, Dispatcher, Input, TargetTerms};
use homestate_core::{
    HouseholdId, Role,
    contract::{self, ActionId, Dispatch, Outcome},
    request::{Request, Response},
};
use rand::{Rng as _, rngs::SmallRng};

use super::{cloud::Cloud, history::History, operator::OperatorRequest};
use crate::fleet::household::parse_action_id;

/// Its target deduplicates requests within [`RETRY_WINDOW_MS`]. The other kinds' target does not.
pub const IDEMPOTENT_KIND: &str = "notify";
pub const KIND_WITHOUT_TARGET: &str = "print";
const RETRY_WINDOW_MS: u64 = 1_500;
const MAX_WEBHOOK_DURATION_MS: u64 = 500;

/// A command whose result has not reached its dispatcher.
enum PendingInput {
    Response(OperatorRequest),
    Scheduled { due_ms: u64, input: Input },
}

struct Task {
    generation: u64,
    action: ActionId,
    dispatcher: Dispatcher,
    pending: PendingInput,
}

#[derive(Default)]
pub struct Dispatchers {
    running: Vec<Task>,
    /// What the idempotent target did with each action.
    stored_outcomes: BTreeMap<ActionId, Outcome>,
    /// The actions whose webhooks took effect, each with the generation that sent it.
    pub effects: BTreeSet<(u64, homestate_check::history::ActionId)>,
}

impl Dispatchers {
    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn run_step(
        &mut self,
        household: HouseholdId,
        cloud: &mut Cloud,
        random: &mut SmallRng,
        history: &mut History,
    ) -> Result<()> {
        let has_faults = cloud.settings.has_faults;
        let mut outboxes = BTreeMap::new();
        for cluster in cloud.iter_clusters() {
            outboxes.insert(cluster.generation, contract::get_outbox(cluster.reference.get_log(household))?);
        }
        self.running.retain(|task| outboxes.contains_key(&task.generation));
        let entries = outboxes
            .into_iter()
            .flat_map(|(generation, outbox)| outbox.into_iter().map(move |entry| (generation, entry)));
        for (generation, (action, entry)) in entries {
            let is_running = self.running.iter().any(|task| task.action == action && task.generation == generation);
            let start_share = match (is_running, has_faults) {
                (false, false) => 1.0,
                (false, true) => 0.2,
                (true, true) => 0.02,
                (true, false) => 0.0,
            };
            if random.random_bool(start_share) {
                let retry_window_ms = (entry.kind == IDEMPOTENT_KIND).then_some(RETRY_WINDOW_MS);
                let target = (entry.kind != KIND_WITHOUT_TARGET).then_some(TargetTerms { retry_window_ms });
                let pending = PendingInput::Scheduled { due_ms: 0, input: Input::Timer };
                self.running.push(Task {
                    generation,
                    dispatcher: Dispatcher::new(action.clone(), target),
                    action,
                    pending,
                });
            }
        }
        for mut task in std::mem::take(&mut self.running) {
            if has_faults && random.random_bool(0.03) {
                history.count_event("outbox.dispatcher_crash");
                continue;
            }
            let now_ms = cloud.now_ms;
            let input = match &mut task.pending {
                PendingInput::Scheduled { due_ms, input } => (now_ms >= *due_ms).then(|| input.clone()),
                PendingInput::Response(request) => match request.poll_response(cloud)? {
                    // The request stays in flight, and may be applied after the dispatcher's next one.
                    _ if has_faults && random.random_bool(0.02) => Some(Input::Response(None)),
                    Some(Response::Contract(response)) => Some(Input::Response(Some(response))),
                    Some(response) => bail!("the authority answered a dispatcher with {response:?}"),
                    None => None,
                },
            };
            if let Some(input) = input {
                let schedule_input = |delay_ms, input| PendingInput::Scheduled { due_ms: now_ms + delay_ms, input };
                task.pending = match task.dispatcher.handle_input(input, now_ms, random.random()) {
                    Command::Submit(request) => PendingInput::Response(OperatorRequest::send_to(
                        Some(task.generation),
                        Role::Owner,
                        household,
                        Request::Contract(request),
                        cloud,
                    )),
                    Command::Connect => {
                        schedule_input(0, Input::Connection { is_open: !has_faults || random.random_bool(0.8) })
                    }
                    Command::Send(_) if has_faults && random.random_bool(0.1) => {
                        history.count_event("outbox.unsent_request");
                        schedule_input(0, Input::Delivery(Delivery::NotSent))
                    }
                    Command::Send(dispatch) => {
                        if let Some(archive) = &mut cloud.archive {
                            archive.check_webhook(household, &task.action, task.generation)?;
                        }
                        let delivery = match self.send_webhook(task.generation, &dispatch, random, history)? {
                            Outcome::Unknown => {
                                let retry_after_ms = random.random_bool(0.2).then(|| random.random_range(0..2_000));
                                Delivery::Inconclusive { result: Outcome::Unknown.into(), retry_after_ms }
                            }
                            outcome => Delivery::Final(outcome.into()),
                        };
                        schedule_input(random.random_range(0..MAX_WEBHOOK_DURATION_MS), Input::Delivery(delivery))
                    }
                    Command::Sleep { duration_ms } => schedule_input(duration_ms, Input::Timer),
                    Command::Stop(_) => continue,
                };
            }
            self.running.push(task);
        }
        Ok(())
    }

    /// The request or its response may be lost, and the outcome is then unknown.
    fn send_webhook(
        &mut self,
        generation: u64,
        dispatch: &Dispatch,
        random: &mut SmallRng,
        history: &mut History,
    ) -> Result<Outcome> {
        let effect = &dispatch.effect;
        let id = ActionId::new(&effect.request_id, effect.device);
        history.count_event("outbox.webhook");
        if random.random_bool(0.1) {
            return Ok(Outcome::Unknown);
        }
        let outcome = match self.stored_outcomes.get(&id) {
            Some(&outcome) => {
                ensure!(
                    dispatch.elapsed_ms < RETRY_WINDOW_MS,
                    "{id:?} was sent again after {} ms",
                    dispatch.elapsed_ms
                );
                history.count_event("outbox.deduplicated_retry");
                outcome
            }
            None => {
                let outcome = if random.random_bool(0.8) { Outcome::Succeeded } else { Outcome::Failed };
                if outcome == Outcome::Succeeded {
                    let action = parse_action_id(&effect.request_id);
                    history.record_effect(action);
                    history.record(homestate_check::history::Operation::WebhookSent { action });
                    self.effects.insert((generation, action));
                }
                self.stored_outcomes.extend((effect.kind == IDEMPOTENT_KIND).then_some((id, outcome)));
                outcome
            }
        };
        Ok(if random.random_bool(0.2) { Outcome::Unknown } else { outcome })
    }
}
