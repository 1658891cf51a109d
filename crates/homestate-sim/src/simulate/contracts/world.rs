//! An authority on a log in memory, and two connected stores of one owner.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, bail};
use homestate::{
    DeviceId, Exchange, Options, Principal, Role, SeededRandom, Store,
    action::{BudgetDefinition, MemoryGuard, PeriodLength},
};
use homestate_authority::{Authority, Round};
use homestate_core::{
    EpochId, contract, membership,
    memory_log::MemoryLog,
    request::{Request, Response},
    wire::{Message, packing::unpack_message},
};

use super::{
    super::{cloud::ORIGIN_MS, device::SimulatedClock},
    KEYS,
};

pub const BUDGET: &str = "weekly";
/// The index of the store that submits actions.
pub const SUBMITTER: usize = 0;
/// Of the principals without a store. A store's session has its device's id.
const REQUEST_SESSION: u64 = 0;

pub fn build_member(role: Role) -> Principal {
    Principal { device: DeviceId::for_sign_in("jonas", 0), member: "jonas".to_owned(), role }
}

pub struct ConnectedDevice {
    pub store: Store,
    exchange: Exchange,
}

pub struct World {
    authority: Authority,
    pub log: MemoryLog,
    /// Has the same writes as `log`, and is never compacted.
    pub complete_log: MemoryLog,
    pub devices: Vec<ConnectedDevice>,
    clock: Arc<SimulatedClock>,
    pub now_ms: i64,
    /// The next submission of a store spends this long on the link.
    pub submission_delay_ms: i64,
    /// The request ids of the actions that have left a store.
    pub sent_ids: BTreeSet<String>,
}

impl World {
    pub fn create(seed: u64) -> Result<Self> {
        let (log, complete_log, devices, clock, sent_ids) = Default::default();
        let authority = Authority::new(EpochId(1));
        let mut world =
            Self { authority, log, complete_log, devices, clock, now_ms: ORIGIN_MS, submission_delay_ms: 0, sent_ids };
        let (name, time_zone) = ("home".to_owned(), "Europe/Berlin".to_owned());
        world.change_membership(membership::Request::CreateHousehold {
            name,
            external_id: None,
            time_zone,
            setup: Vec::new(),
        })?;
        for number in 1..=2 {
            let (device, hash, member, role) = (DeviceId(number), [number as u8; 32], "gisela".to_owned(), Role::Owner);
            let principal = Principal { device, member: member.clone(), role };
            world.change_membership(membership::Request::CreateInvite {
                secret_hash: hash,
                member,
                role,
                lifetime_ms: 1,
            })?;
            world.change_membership(membership::Request::Enroll {
                secret_hash: hash,
                device,
                name: "device".into(),
                key_hash: hash,
            })?;
            let (guard, random) =
                (Arc::new(MemoryGuard::default()), Arc::new(SeededRandom::new(seed.wrapping_mul(2) ^ number)));
            let options = Options { guard, random, clock: world.clock.clone(), ..Options::default() };
            world.authority.open_session(number, principal.clone());
            world.devices.push(ConnectedDevice {
                store: Store::create_in_memory(principal, &options)?,
                exchange: Exchange::for_cloud(),
            });
        }
        let definition =
            BudgetDefinition { limit: 1 << 20, currency: "EUR".into(), period: PeriodLength::Week, escrow: 0 };
        world.send_as_operator(contract::Request::SetBudget { name: BUDGET.into(), definition })?;
        world.set_policy("{}")?;
        KEYS.iter().try_for_each(|key| world.devices[SUBMITTER].store.put(key, "planned").map(drop))?;
        world.deliver_messages().map(|()| world)
    }

    pub fn advance_time(&mut self, duration_ms: i64) {
        self.now_ms += duration_ms;
        self.clock.advance(duration_ms as u64);
    }

    pub fn run_rounds(&mut self) -> Result<()> {
        while let Some(round) = self.authority.prepare_round(&mut self.log, self.now_ms)? {
            if let Round::Append(append) = round {
                self.log.apply(&append)?;
                self.complete_log.apply(&append)?;
            }
            self.authority.finish_round(&mut self.log)?;
        }
        Ok(())
    }

    fn send_message(&mut self, principal: Principal, request: Request) -> Result<Response> {
        self.authority.open_session(REQUEST_SESSION, principal);
        self.authority.receive(REQUEST_SESSION, Message::Request { id: 0, request });
        self.run_rounds()?;
        match self.authority.poll_reply(REQUEST_SESSION) {
            Some(Message::Response { result, .. }) => Ok(result?),
            other => bail!("the authority answered a request with {other:?}"),
        }
    }

    fn change_membership(&mut self, request: membership::Request) -> Result<()> {
        self.send_message(Principal::for_cloud(Role::Owner), Request::Membership(request)).map(drop)
    }

    pub fn send_request(&mut self, principal: Principal, request: contract::Request) -> Result<contract::Response> {
        match self.send_message(principal, Request::Contract(request))? {
            Response::Contract(response) => Ok(response),
            other => bail!("the gate answered with {other:?}"),
        }
    }

    pub fn send_as_operator(&mut self, request: contract::Request) -> Result<contract::Response> {
        self.send_request(Principal::for_cloud(Role::Owner), request)
    }

    /// `terms` are those of the only kind, as JSON.
    pub fn set_policy(&mut self, terms: &str) -> Result<()> {
        let policy = serde_json::from_str(&format!(r#"{{"kinds": {{"book": {terms}}}}}"#))?;
        self.send_as_operator(contract::Request::SetPolicy(policy)).map(drop)
    }

    /// Gives the store what the authority has for it, and the authority its answer. Returns whether there was any message.
    pub fn run_device_step(&mut self, index: usize) -> Result<bool> {
        self.run_rounds()?;
        let (session, mut incoming) = (index as u64 + 1, Vec::new());
        while let Some(message) = self.authority.poll_message(&mut self.log, session)? {
            incoming.push(message);
        }
        let (ConnectedDevice { store, exchange }, has_input) = (&mut self.devices[index], !incoming.is_empty());
        let step = exchange.run_step(store, incoming, usize::MAX);
        step.error.map_or(Ok(()), Err)?;
        let has_output = !step.messages.is_empty();
        for message in step.messages {
            if message.get_request().is_some()
                && let Message::Request {
                    request: Request::Contract(contract::Request::Submit { submission, followers, .. }),
                    ..
                } = unpack_message(message.clone())?
            {
                self.sent_ids.extend(followers.into_iter().chain([*submission]).map(|sent| sent.request_id));
                let delay_ms = std::mem::take(&mut self.submission_delay_ms);
                self.advance_time(delay_ms);
            }
            self.authority.receive(session, message);
        }
        Ok(has_input || has_output)
    }

    pub fn deliver_messages(&mut self) -> Result<()> {
        while self.run_device_step(0)? | self.run_device_step(1)? {}
        Ok(())
    }
}
