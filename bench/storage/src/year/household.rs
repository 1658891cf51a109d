//! The product's authority, node storage and device stores, connected without Raft or sockets.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use homestate::{
    Clock, Exchange, Options, Store,
    action::{BudgetDefinition, Effect, EffectResult, MemoryGuard, Outcome, PeriodLength},
    exchange::Event,
};
use homestate_authority::{Authority, Round};
use homestate_core::{
    DeviceId, EpochId, Principal, Role, contract, membership, record::Append, request::Request, wire::Message,
};
use homestate_storage::{HouseholdHandle, Storage, StorageOptions};

use super::clock::SimulatedClock;
use crate::engines::{Engine, build_household_id};

pub const BUDGET: &str = "weekly";
const POLICY: &str = r#"{"kinds": {"book_flight": {"budget": "weekly"}, "send_message": {},
    "buy_groceries": {"consistency": "escrow", "budget": "weekly"}, "set_timer": {"consistency": "local"}}}"#;

pub struct Household {
    pub clock: Arc<SimulatedClock>,
    pub storage: Storage,
    authority: Authority,
    epoch: EpochId,
    session_count: u64,
}

impl Household {
    /// Every other limit and age is the default.
    pub fn create(directory: &Path, max_tombstone_age: Option<Duration>) -> Result<Self> {
        let (clock, epoch) = (Arc::new(SimulatedClock::default()), EpochId(1));
        let mut options =
            StorageOptions { checkpoint_interval: None, file_system: clock.clone(), ..Default::default() };
        options.max_tombstone_age = max_tombstone_age.unwrap_or(options.max_tombstone_age);
        let storage = Storage::open(directory, options)?;
        let mut household = Self { clock, storage, authority: Authority::new(epoch), epoch, session_count: 0 };
        let definition =
            BudgetDefinition { limit: 2_000_000, currency: "EUR".into(), period: PeriodLength::Week, escrow: 300_000 };
        let setup = vec![
            contract::Request::SetPolicy(serde_json::from_str(POLICY)?),
            contract::Request::SetBudget { name: BUDGET.into(), definition },
        ];
        let (name, time_zone) = ("home".into(), "Europe/Berlin".into());
        household.change_membership(membership::Request::CreateHousehold {
            name,
            external_id: None,
            time_zone,
            setup,
        })?;
        Ok(household)
    }

    pub fn get_log(&self) -> Result<HouseholdHandle> {
        self.storage.get_household(build_household_id(1)).context("the household is missing")
    }

    pub fn change_leader(&mut self, epoch: EpochId) {
        (self.authority, self.epoch) = (Authority::new(epoch), epoch);
    }

    /// Stores the writes of a device that is not modelled, as the authority stores an upload.
    pub fn append_writes(&mut self, append: Append) -> Result<()> {
        Engine::apply(&mut self.storage, 1, Append { epoch: self.epoch, ..append })
    }

    pub fn enroll_device(&mut self, directory: &Path, device: DeviceId) -> Result<Store> {
        let (member, role) = ("gisela".to_owned(), Role::Owner);
        let secret_hash = std::array::from_fn(|index| device.0.to_le_bytes()[index % 8]);
        let invite = membership::Request::CreateInvite { secret_hash, member: member.clone(), role, lifetime_ms: 1000 };
        self.change_membership(invite)?;
        let name = "device".into();
        self.change_membership(membership::Request::Enroll { secret_hash, device, name, key_hash: secret_hash })?;
        let (clock, guard) = (self.clock.clone(), Arc::new(MemoryGuard::default()));
        let options = Options { clock, guard, sync_to_disk: false, ..Options::default() };
        let store = Store::create(directory, Principal { device, member, role }, &options)?;
        store.replace_effect_handler(Some(Arc::new(|_: Effect| std::future::pending::<EffectResult>())));
        Ok(store)
    }

    /// Exchanges messages and runs effects until neither side has anything to do.
    pub fn sync_store(&mut self, store: &Store) -> Result<()> {
        self.session_count += 1;
        let (session, mut exchange, mut incoming) = (self.session_count, Exchange::for_cloud(), Vec::new());
        self.authority.open_session(session, store.get_principal().clone());
        exchange.request_sync();
        let (mut is_complete, mut has_progress) = (false, true);
        while has_progress {
            has_progress = !incoming.is_empty();
            let step = exchange.run_step(store, incoming, usize::MAX);
            step.error.map_or(Ok(()), Err)?;
            is_complete |= step.events.contains(&Event::SyncCompleted);
            has_progress |= !step.messages.is_empty() | finish_effects(store)?;
            step.messages.into_iter().for_each(|message| self.authority.receive(session, message));
            self.run_rounds()?;
            let (log, authority) = (self.get_log()?, &mut self.authority);
            let mut log = log.lock()?;
            incoming = std::iter::from_fn(|| authority.poll_message(&mut log, session).transpose())
                .collect::<Result<_, _>>()?;
            has_progress |= !incoming.is_empty();
        }
        self.authority.close_session(session);
        store.finish_maintenance();
        ensure!(is_complete, "the sync did not complete");
        Ok(())
    }

    fn change_membership(&mut self, request: membership::Request) -> Result<()> {
        self.authority.open_session(0, Principal::for_cloud(Role::Owner));
        self.authority.receive(0, Message::Request { id: 0, request: Request::Membership(request) });
        self.run_rounds()?;
        let reply = self.authority.poll_reply(0);
        let Some(Message::Response { result: Ok(_), .. }) = reply else { bail!("the request failed: {reply:?}") };
        Ok(())
    }

    fn run_rounds(&mut self) -> Result<()> {
        loop {
            let now_ms = self.clock.get_wall_time_ms();
            let round = match self.get_log() {
                Ok(log) => self.authority.prepare_round(&mut log.lock()?, now_ms)?,
                Err(_) => {
                    self.authority.prepare_round(&mut homestate_core::memory_log::MemoryLog::default(), now_ms)?
                }
            };
            match round {
                None => return Ok(()),
                Some(Round::Append(append)) => self.append_writes(append)?,
                Some(Round::Barrier) => {}
            }
            self.authority.finish_round(&mut self.get_log()?.lock()?)?;
        }
    }
}

/// Gives each started effect a result of about 50 bytes, and returns whether there was one.
fn finish_effects(store: &Store) -> Result<bool> {
    let started_effects = store.take_started_effects();
    for started in &started_effects {
        let result = format!(r#"{{"status": "confirmed", "reference": "{:016x}"}}"#, store.get_random().generate_u64());
        let result = EffectResult { outcome: Outcome::Succeeded, charged: None, result: Some(result.parse()?) };
        store.finish_effect(&started.effect.request_id, result)?;
    }
    Ok(!started_effects.is_empty())
}
