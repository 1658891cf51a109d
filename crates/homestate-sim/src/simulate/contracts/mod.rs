//! A third scenario: the terms of an action change between its reads, its commit and its effect.
//!
//! One authority and two stores run without faults, other than a request that stalls on the link. So each decision has exactly
//! one right answer, which [`checks`] derives from a copy of the log that is never compacted.

mod checks;
mod world;

use std::hash::{DefaultHasher, Hash as _, Hasher as _};

use anyhow::{Context as _, Result};
use homestate::{
    Role,
    action::{Action, ActionGroup, ActionId, ActionWrite, Executor, Spend, Timestamp},
};
use homestate_core::{contract, token::ReadToken, view::ItemView as _};
use rand::{Rng as _, SeedableRng as _, rngs::SmallRng, seq::IndexedRandom as _};

use self::{
    checks::TrackedAction,
    world::{BUDGET, SUBMITTER, World},
};
use super::{Counts, Options, choose};

const STEP_COUNT: usize = 120;
const KEYS: [&str; 2] = ["trip/flight", "trip/hotel"];

struct Scenario {
    world: World,
    random: SmallRng,
    /// Of both stores.
    tokens: Vec<ReadToken>,
    actions: Vec<TrackedAction>,
    /// The role of the signed-in member's last request.
    member_role: Role,
    counts: Counts,
}

impl Scenario {
    fn count_event(&mut self, name: &str) {
        *self.counts.entry(format!("contract.{name}")).or_default() += 1;
    }

    /// Returns the name of the step.
    fn run_step(&mut self) -> Result<&'static str> {
        let (index, key) = (self.random.random_range(0..2), choose(&mut self.random, &KEYS));
        Ok(match self.random.random_range(0..20) {
            0 | 1 => {
                self.synchronize()?;
                let store = &self.world.devices[index].store;
                self.tokens.push(if self.random.random() { store.get(key)?.token } else { store.list("trip/")?.token });
                "read"
            }
            2 => {
                self.synchronize()?;
                let store = &self.world.devices[index].store;
                store.get(key)?;
                store.put(key, "changed")?;
                self.synchronize().map(|()| "put")?
            }
            3..=6 => self.submit_dependent(key).map(|()| "submission")?,
            7 | 8 => self.submit_group().map(|()| "group")?,
            9 | 10 => self.submit_as_member().map(|()| "member_submission")?,
            11 => {
                self.member_role = choose(&mut self.random, &[Role::Owner, Role::Member]);
                let request = contract::Request::ListApprovals { after: None };
                self.world.send_request(world::build_member(self.member_role), request).map(|_| "role_change")?
            }
            12 | 13 => {
                let terms = choose(&mut self.random, &["{}", "{}", r#"{"max_amount": 5}"#, r#"{"roles": ["owner"]}"#]);
                self.world.set_policy(terms).map(|()| "policy_change")?
            }
            14 | 15 => self.world.log.compact().map(|()| "compaction")?,
            16 | 17 => self.start_webhooks().map(|()| "dispatch")?,
            _ => {
                self.world.advance_time(choose(&mut self.random, &[500, 4000]));
                self.synchronize().map(|()| "wait")?
            }
        })
    }

    fn build_action(&mut self, offset: usize) -> Action {
        let delay_ms = self.random.random_bool(0.2).then_some(3000);
        Action {
            spend: Some(Spend { budget: BUDGET.into(), amount: choose(&mut self.random, &[1, 1, 9]) }),
            executor: choose(&mut self.random, &[Executor::None, Executor::Cloud]),
            not_before: delay_ms.map(|delay_ms| Timestamp(self.world.now_ms + delay_ms)),
            ..Action::new((self.actions.len() + offset).to_string(), "book")
        }
    }

    /// The action writes `key`, declares a recent read, and depends on the writes of the last actions.
    fn submit_dependent(&mut self, key: &str) -> Result<()> {
        let has_writes = |tracked: &&TrackedAction| !tracked.action.writes.is_empty() && tracked.is_committed;
        let dependencies = self.actions.iter().rev().filter(has_writes).take(self.random.random_range(0..6));
        let depends_on = dependencies.map(|tracked| tracked.action.request_id.clone()).collect();
        let recent_tokens = &self.tokens[self.tokens.len().saturating_sub(2)..];
        let reads =
            Vec::from_iter(recent_tokens.choose(&mut self.random).filter(|_| self.random.random_bool(0.6)).cloned());
        let writes =
            Vec::from_iter(reads.is_empty().then(|| ActionWrite { key: key.into(), value: Some("reserved".into()) }));
        let action = Action {
            depends_on,
            reads,
            writes,
            accept_conflicts: true,
            executor: Executor::None,
            ..self.build_action(0)
        };
        self.synchronize()?;
        let store = &self.world.devices[SUBMITTER].store;
        store.get(key)?;
        store.submit_action(action.clone())?;
        self.actions.push(TrackedAction::new(action, store.get_principal().device, self.world.now_ms));
        self.synchronize()
    }

    /// One action of the group may expire soon. One may be cancelled while the request waits behind an upload.
    fn submit_group(&mut self) -> Result<()> {
        let mut actions = Vec::from_iter((0..3).map(|offset| Action { not_before: None, ..self.build_action(offset) }));
        let (selected, is_cancelled) = (self.random.random_range(0..3), self.random.random_bool(0.5));
        actions[selected].expires_in_s = (!is_cancelled).then_some(2);
        self.synchronize()?;
        let store = &self.world.devices[SUBMITTER].store;
        for index in (0..24).filter(|_| is_cancelled) {
            let mut value = vec![0_u8; 64 << 10];
            self.random.fill(&mut value[..]);
            store.put(&format!("photo/{}/{index}", self.actions.len()), &value)?;
        }
        store.submit_group(ActionGroup { group_id: actions[0].request_id.clone(), actions: actions.clone() })?;
        let (device, request_id) = (store.get_principal().device, actions[selected].request_id.clone());
        let first_index = self.actions.len();
        self.actions.extend(actions.into_iter().map(|action| TrackedAction::new(action, device, self.world.now_ms)));
        if is_cancelled {
            self.world.run_device_step(SUBMITTER)?;
            self.actions[first_index + selected].is_cancelled_unsent = !self.world.sent_ids.contains(&request_id);
            self.world.devices[SUBMITTER].store.cancel_action(&request_id)?;
        }
        self.world.submission_delay_ms = choose(&mut self.random, &[0, 1000, 8000]);
        self.synchronize()
    }

    fn submit_as_member(&mut self) -> Result<()> {
        let (action, member) = (self.build_action(0), world::build_member(self.member_role));
        self.actions.push(TrackedAction::new(action.clone(), member.device, self.world.now_ms));
        self.world.send_request(member, contract::Request::SubmitAction(action)).map(drop)
    }

    fn start_webhooks(&mut self) -> Result<()> {
        for id in contract::get_outbox(&mut self.world.log)?.into_keys() {
            let request = contract::Request::StartAttempt { id: id.clone(), dispatcher: 1, retry_window_ms: None };
            let is_started = matches!(
                self.world.send_as_operator(request)?,
                contract::Response::Effect(contract::EffectState::Started(_))
            );
            self.check_attempt(&id, is_started)?;
            self.world.send_as_operator(contract::Request::FinishEffect {
                id,
                result: contract::Outcome::Succeeded.into(),
            })?;
        }
        Ok(())
    }

    fn synchronize(&mut self) -> Result<()> {
        self.world.deliver_messages()?;
        self.check_decisions()
    }

    fn find_action(&self, id: &ActionId) -> Result<&TrackedAction> {
        self.actions.iter().find(|tracked| tracked.id == *id).context("nobody has submitted the action")
    }
}

pub fn run_scenario(seed: u64, options: &Options) -> Result<(u64, Counts)> {
    let (tokens, actions, counts) = Default::default();
    let (world, random) = (World::create(seed)?, SmallRng::seed_from_u64(seed));
    let mut scenario = Scenario { world, random, tokens, actions, member_role: Role::Owner, counts };
    let mut trace = DefaultHasher::new();
    for step_index in 0..STEP_COUNT {
        let name = scenario.run_step().and_then(|name| scenario.check_decisions().map(|()| name));
        let name = name.with_context(|| format!("in step {step_index}"))?;
        let position = scenario.world.log.get_knowledge()?.cursor.position;
        if options.trace {
            eprintln!("step {step_index}: {name}; the log ends at {position}");
        }
        (name, position).hash(&mut trace);
        scenario.count_event(name);
    }
    Ok((trace.finish(), scenario.counts))
}
