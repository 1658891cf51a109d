//! The server's webhook dispatchers and their targets, around the production outbox.
//!
//! A dispatcher can crash at any step, and a second one can start for the same effect, as after an election.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use homestate_core::{
    HouseholdId,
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

enum Phase {
    AwaitingAuthority(OperatorRequest),
    /// The webhook was sent, and the authority does not know its outcome.
    AwaitingTarget {
        response_ms: u64,
        next_request: contract::Request,
    },
}

struct Dispatcher {
    action: ActionId,
    /// Repeated while an idempotent target's answer is unknown.
    start_request: contract::Request,
    phase: Phase,
}

#[derive(Default)]
pub struct Dispatchers {
    running: Vec<Dispatcher>,
    /// Every action that has been in the outbox.
    pub enqueued: BTreeSet<ActionId>,
    /// The actions whose webhook has reached its target.
    pub delivered: BTreeSet<ActionId>,
    /// What the idempotent target did with each action.
    stored_outcomes: BTreeMap<ActionId, Outcome>,
}

impl Dispatchers {
    pub fn is_idle(&self) -> bool {
        self.running.is_empty()
    }

    pub fn stop_all(&mut self) {
        self.running.clear();
    }

    pub fn run_step(
        &mut self,
        household: HouseholdId,
        cloud: &mut Cloud,
        random: &mut SmallRng,
        history: &mut History,
    ) -> Result<()> {
        let (has_faults, mut pending) = (cloud.settings.has_faults, contract::Outbox::new());
        for node in cloud.cluster.list_serving_nodes(household.shard) {
            pending.extend(contract::get_outbox(cloud.cluster.get_log(node, household)?)?);
        }
        for (action, entry) in pending {
            self.enqueued.insert(action.clone());
            let is_running = self.running.iter().any(|dispatcher| dispatcher.action == action);
            let start_share = match (is_running, has_faults) {
                (false, false) => 1.0,
                (false, true) => 0.2,
                (true, true) => 0.02,
                (true, false) => 0.0,
            };
            if random.random_bool(start_share) {
                let (id, retry_window_ms) =
                    (action.clone(), (entry.kind == IDEMPOTENT_KIND).then_some(RETRY_WINDOW_MS));
                let start_request = match entry.kind.as_str() {
                    KIND_WITHOUT_TARGET => contract::Request::SkipEffect { id },
                    _ => contract::Request::StartEffect { id, dispatcher: random.random(), retry_window_ms },
                };
                let request = OperatorRequest::send(household, Request::Contract(start_request.clone()), cloud)?;
                self.running.push(Dispatcher { action, start_request, phase: Phase::AwaitingAuthority(request) });
            }
        }
        for mut dispatcher in std::mem::take(&mut self.running) {
            if has_faults && random.random_bool(0.03) {
                history.count_event("outbox.dispatcher_crash");
                continue;
            }
            let response = match &mut dispatcher.phase {
                Phase::AwaitingAuthority(request) => request.poll_response(cloud)?,
                Phase::AwaitingTarget { response_ms, next_request } => {
                    if cloud.now_ms >= *response_ms {
                        let request = OperatorRequest::send(household, Request::Contract(next_request.clone()), cloud)?;
                        dispatcher.phase = Phase::AwaitingAuthority(request);
                    }
                    None
                }
            };
            match response {
                None => {}
                Some(Response::Contract(contract::Response::Dispatch(Some(dispatch)))) => {
                    let (id, outcome) = (dispatcher.action.clone(), self.send_webhook(&dispatch, random, history)?);
                    let next_request = match outcome {
                        Outcome::Unknown if dispatch.effect.kind == IDEMPOTENT_KIND => dispatcher.start_request.clone(),
                        _ => contract::Request::FinishEffect { id, result: outcome.into() },
                    };
                    let response_ms = cloud.now_ms + random.random_range(0..MAX_WEBHOOK_DURATION_MS);
                    dispatcher.phase = Phase::AwaitingTarget { response_ms, next_request };
                }
                Some(Response::Contract(contract::Response::Dispatch(None) | contract::Response::Done { .. })) => {
                    continue;
                }
                Some(response) => bail!("the authority answered a dispatcher with {response:?}"),
            }
            self.running.push(dispatcher);
        }
        Ok(())
    }

    /// The request or its response may be lost, and the outcome is then unknown.
    fn send_webhook(&mut self, dispatch: &Dispatch, random: &mut SmallRng, history: &mut History) -> Result<Outcome> {
        let effect = &dispatch.effect;
        let id = ActionId::new(&effect.request_id, effect.device);
        history.count_event("outbox.webhook");
        if random.random_bool(0.1) {
            return Ok(Outcome::Unknown);
        }
        self.delivered.insert(id.clone());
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
                    history.record_effect(parse_action_id(&effect.request_id));
                }
                self.stored_outcomes.extend((effect.kind == IDEMPOTENT_KIND).then_some((id, outcome)));
                outcome
            }
        };
        Ok(if random.random_bool(0.2) { Outcome::Unknown } else { outcome })
    }
}
