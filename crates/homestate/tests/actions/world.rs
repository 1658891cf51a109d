//! A household of real stores and a real authority, connected without sockets and on test clocks.

use std::{sync::Arc, time::Duration};

use homestate::{
    BootTime, Clock, DeviceId, Exchange, LeafSubscription, Options, Principal, Role, SeededRandom, Store,
    action::{
        Action, ActionState, ActionStatus, BudgetDefinition, BudgetStatus, Effect, EffectResult, MemoryGuard, Outcome,
        PeriodLength, Reason, Spend, UnavailableGuard,
    },
    exchange::Event,
};
use homestate_authority::{Authority, Round, begin_generation};
use homestate_core::{
    self as core, EpochId, contract, escrow,
    log::LogSource,
    membership,
    memory_log::MemoryLog,
    request::{Request, Response},
    restore::{Generation, RestoreSource},
    wire::Message,
};
use parking_lot::Mutex;

pub const LAPTOP: usize = 0;
pub const PHONE: usize = 1;
/// The only device whose role is `member`.
pub const WATCH: usize = 2;
pub const BUDGET: &str = "weekly";
pub const DAY_MS: i64 = 24 * 3600 * 1000;
/// Monday, 2027-01-04, 12:00 UTC.
const START_MS: i64 = 1_799_064_000_000;

#[derive(Debug, Default)]
pub struct TestClock(pub Mutex<(i64, BootTime)>);

impl Clock for TestClock {
    fn get_wall_time_ms(&self) -> i64 {
        self.0.lock().0
    }

    fn get_boot_time(&self) -> BootTime {
        self.0.lock().1
    }
}

pub struct TestDevice {
    pub store: Store,
    pub guard: Arc<MemoryGuard>,
    pub clock: Arc<TestClock>,
    pub link: Option<Link>,
}

pub struct Link {
    pub exchange: Exchange,
    pub session: u64,
    pub is_sync_complete: bool,
}

pub struct World {
    pub log: MemoryLog,
    pub now_ms: i64,
    pub devices: Vec<TestDevice>,
    /// Every effect that a handler was given.
    pub effects: Vec<Effect>,
    /// What handlers return. With `None` they never return.
    pub effect_outcome: Option<Outcome>,
    /// What the devices take for the round trip of their next sessions.
    pub round_trip: Duration,
    pub authority: Authority,
    last_id: u64,
}

pub fn get_device_id(index: usize) -> DeviceId {
    DeviceId(index as u64 + 1)
}

pub fn build_purchase(request_id: &str, amount: u64) -> Action {
    Action { spend: Some(Spend { budget: BUDGET.into(), amount }), ..Action::new(request_id, "buy") }
}

pub fn build_booking(request_id: &str, amount: u64) -> Action {
    Action { kind: "book".into(), ..build_purchase(request_id, amount) }
}

#[track_caller]
pub fn assert_committed(status: &ActionStatus) {
    assert_eq!(status.state, ActionState::Committed, "{status:?}");
}

#[track_caller]
pub fn assert_held(status: &ActionStatus, reason: Reason) {
    assert_eq!((status.state, status.reason), (ActionState::Held, Some(reason)), "{status:?}");
}

#[track_caller]
pub fn assert_refused(status: &ActionStatus, reason: Reason) {
    assert_eq!((status.state, status.reason), (ActionState::Refused, Some(reason)), "{status:?}");
}

impl World {
    /// Creates three synchronized devices in Berlin. Kind `buy` is escrow and `timer` is local.
    pub fn create() -> Self {
        Self::create_with_devices(3)
    }

    pub fn create_with_devices(device_count: usize) -> Self {
        let mut world = Self {
            log: MemoryLog::default(),
            now_ms: START_MS,
            devices: Vec::new(),
            effects: Vec::new(),
            effect_outcome: Some(Outcome::Succeeded),
            round_trip: Duration::ZERO,
            authority: Authority::new(EpochId(1)),
            last_id: 1,
        };
        let (name, time_zone) = ("home".into(), "Europe/Berlin".into());
        world.change_membership(membership::Request::CreateHousehold {
            name,
            external_id: None,
            time_zone,
            setup: vec![],
        });
        (0..device_count).for_each(|_| _ = world.enroll_device());
        world
            .set_policy(r#"{"kinds": {"buy": {"consistency": "escrow"}, "timer": {"consistency": "local"}, "*": {}}}"#);
        world
    }

    /// Enrolls a device that has not synchronized, and returns its index.
    pub fn enroll_device(&mut self) -> usize {
        self.enroll_store(None)
    }

    /// As [`Self::enroll_device`]. With a subscription the device is a leaf.
    pub fn enroll_store(&mut self, leaf: Option<LeafSubscription>) -> usize {
        let index = self.devices.len();
        let (member, role) = if index == WATCH { ("kim", Role::Member) } else { ("gisela", Role::Owner) };
        let (device, secret_hash, member) = (
            get_device_id(index),
            std::array::from_fn(|byte| (index as u64).to_le_bytes()[byte % 8]),
            member.to_owned(),
        );
        self.change_membership(membership::Request::CreateInvite {
            secret_hash,
            member: member.clone(),
            role,
            lifetime_ms: 1,
        });
        self.change_membership(membership::Request::Enroll {
            secret_hash,
            device,
            name: "device".into(),
            key_hash: secret_hash,
        });
        let (guard, clock) = Default::default();
        if leaf.is_some() {
            self.send_as_operator(Request::DeclareLeaf(device)).unwrap();
        }
        let options = Options { leaf, ..self.build_options(&guard, &clock) };
        let store = Store::create_in_memory(Principal { device, member, role }, &options);
        self.devices.push(TestDevice { store: store.unwrap(), guard, clock, link: None });
        self.register_handler(index);
        index
    }

    /// As [`Self::create`], with a weekly budget of 1,000 of which the devices hold `shares`.
    pub fn create_with_shares(shares: [u64; 3]) -> Self {
        let mut world = Self::create();
        world.set_budget(1000, 600);
        world.split_budget(shares);
        world.sync_all();
        world
    }

    fn build_options(&mut self, guard: &Arc<MemoryGuard>, clock: &Arc<TestClock>) -> Options {
        self.last_id += 1;
        let random = Arc::new(SeededRandom::new(self.last_id));
        Options { guard: guard.clone(), clock: clock.clone(), random, ..Options::default() }
    }

    pub fn register_handler(&self, index: usize) {
        let handler = |_: Effect| std::future::pending::<EffectResult>();
        self.devices[index].store.replace_effect_handler(Some(Arc::new(handler)));
    }

    pub fn get_store(&self, index: usize) -> &Store {
        &self.devices[index].store
    }

    /// Returns an unchanged copy of the device's store, with its pending effects.
    pub fn take_backup(&self, index: usize) -> Store {
        self.get_store(index)
            .copy_to_memory(&Options { guard: Arc::new(UnavailableGuard), ..Options::default() })
            .unwrap()
    }

    /// Opens `backup`, or else the device's own store, in a new process.
    pub fn reopen_device(&mut self, index: usize, backup: Option<&Store>) {
        self.disconnect(index);
        let (guard, clock) = (self.devices[index].guard.clone(), self.devices[index].clock.clone());
        let options = self.build_options(&guard, &clock);
        self.devices[index].store = backup.unwrap_or(self.get_store(index)).copy_to_memory(&options).unwrap();
        self.register_handler(index);
    }

    /// Opens the device's store in a new process, as a repair rebuilds it after `damage` has changed its database.
    pub fn damage_device(&mut self, index: usize, damage: impl FnOnce(&mut Vec<u8>)) {
        self.disconnect(index);
        let (guard, clock) = (self.devices[index].guard.clone(), self.devices[index].clock.clone());
        let options = self.build_options(&guard, &clock);
        self.devices[index].store = self.get_store(index).salvage_to_memory(&options, damage).unwrap();
        self.register_handler(index);
    }

    pub fn restart_device(&mut self, index: usize) {
        self.reopen_device(index, None);
    }

    pub fn reboot_device(&mut self, index: usize) {
        let boot_id = self.devices[index].clock.get_boot_time().boot_id + 1;
        self.devices[index].clock.0.lock().1 = BootTime { boot_id, uptime_ms: 0 };
        self.restart_device(index);
    }

    /// Opens a copy of the device's store on a machine without its guard, and returns its index.
    pub fn copy_device(&mut self, index: usize) -> usize {
        let (guard, clock) = Default::default();
        let options = self.build_options(&guard, &clock);
        let store = self.get_store(index).copy_to_memory(&options).unwrap();
        self.devices.push(TestDevice { store, guard, clock, link: None });
        self.register_handler(self.devices.len() - 1);
        self.devices.len() - 1
    }

    /// Replaces the cloud's log without beginning a generation, as a rollback of every replica's disk does.
    pub fn restore_cloud(&mut self, backup: MemoryLog) {
        (0..self.devices.len()).for_each(|index| self.disconnect(index));
        self.last_id += 1;
        self.advance_time(1);
        (self.log, self.authority) = (backup, Authority::new(EpochId(self.last_id)));
    }

    /// Starts a new authority on the same log.
    pub fn change_leader(&mut self) {
        self.restore_cloud(self.log.clone());
    }

    /// Restores a backup that has no archive, in the next generation.
    pub fn restore_snapshot(&mut self, mut backup: MemoryLog) {
        self.last_id += 1;
        let (generation, epoch) = (Generation(self.last_id), EpochId(self.last_id));
        let append = begin_generation(&mut backup, generation, RestoreSource::Snapshot, epoch, self.now_ms);
        assert!(backup.apply(&append.unwrap().unwrap()).unwrap());
        self.restore_cloud(backup);
    }

    pub fn advance_time(&mut self, duration_ms: i64) {
        self.now_ms += duration_ms;
        for device in &self.devices {
            let (wall_ms, boot_time) = &mut *device.clock.0.lock();
            *wall_ms += duration_ms;
            boot_time.uptime_ms += duration_ms as u64;
        }
    }

    pub fn run_rounds(&mut self) {
        while let Some(round) = self.authority.prepare_round(&mut self.log, self.now_ms).unwrap() {
            if let Round::Append(append) = round {
                assert!(self.log.apply(&append).unwrap());
            }
            self.authority.finish_round(&mut self.log).unwrap();
        }
    }

    pub fn send_as_operator(&mut self, request: Request) -> core::Result<Response> {
        self.authority.open_session(0, Principal::for_cloud(Role::Owner));
        self.authority.receive(0, Message::Request { id: 0, request });
        self.run_rounds();
        let Some(Message::Response { result, .. }) = self.authority.poll_reply(0) else { panic!("no response") };
        result
    }

    pub fn change_membership(&mut self, request: membership::Request) {
        self.send_as_operator(Request::Membership(request)).unwrap();
    }

    pub fn send_request(&mut self, request: contract::Request) -> core::Result<Response> {
        self.send_as_operator(Request::Contract(request))
    }

    pub fn put_from_cloud(&mut self, key: &str, value: &'static str) {
        let write = core::item::PreparedWrite { key: key.into(), value: Some(value.into()), basis: Default::default() };
        self.send_as_operator(Request::Write(vec![write])).unwrap();
    }

    pub fn set_policy(&mut self, json: &str) {
        self.send_request(contract::Request::SetPolicy(serde_json::from_str(json).unwrap())).unwrap();
        self.sync_all();
    }

    pub fn set_budget(&mut self, limit: u64, escrow: u64) {
        let definition = BudgetDefinition { limit, currency: "EUR".into(), period: PeriodLength::Week, escrow };
        self.send_request(contract::Request::SetBudget { name: BUDGET.into(), definition }).unwrap();
    }

    pub fn split_budget(&mut self, shares: impl IntoIterator<Item = u64>) {
        let targets = (0..).map(get_device_id).zip(shares).collect();
        self.send_request(contract::Request::SplitBudget { name: BUDGET.into(), targets }).unwrap();
    }

    /// Returns the budget as the authority knows it.
    pub fn get_budget(&mut self) -> BudgetStatus {
        self.run_rounds();
        escrow::get_budget_status(&mut self.log, BUDGET, None).unwrap()
    }

    pub fn get_share(&self, index: usize) -> u64 {
        self.get_store(index).get_budget(BUDGET).unwrap().local_share
    }

    pub fn get_head(&mut self) -> u64 {
        self.log.get_head().unwrap().position
    }

    pub fn get_status(&self, index: usize, request_id: &str) -> ActionStatus {
        self.get_store(index).get_action_status(request_id).unwrap()
    }

    /// Submits the action on the device as it is, connected or not, and delivers every message.
    pub fn submit(&mut self, index: usize, action: Action) -> ActionStatus {
        let request_id = self.get_store(index).submit_action(action).unwrap().request_id;
        self.deliver_messages();
        self.get_status(index, &request_id)
    }

    pub fn submit_and_sync(&mut self, index: usize, action: Action) -> ActionStatus {
        let request_id = self.submit(index, action).request_id;
        self.sync(index);
        self.get_status(index, &request_id)
    }

    /// Opens a session without exchanging a message.
    pub fn open_link(&mut self, index: usize) {
        self.disconnect(index);
        self.last_id += 1;
        self.authority.open_session(self.last_id, self.get_store(index).get_principal().clone());
        self.devices[index].link = Some(Link {
            exchange: Exchange::for_cloud().with_round_trip(self.round_trip),
            session: self.last_id,
            is_sync_complete: false,
        });
    }

    pub fn connect(&mut self, index: usize) {
        self.open_link(index);
        self.deliver_messages();
    }

    pub fn disconnect(&mut self, index: usize) {
        if let Some(link) = self.devices[index].link.take() {
            self.authority.close_session(link.session);
        }
    }

    /// The device stops responding, and the authority does not notice.
    pub fn disconnect_silently(&mut self, index: usize) {
        self.devices[index].link = None;
    }

    /// Connects, and disconnects as soon as the sync reports completion, as the command line does.
    pub fn sync(&mut self, index: usize) {
        self.open_link(index);
        self.devices[index].link.as_mut().unwrap().exchange.request_sync();
        while self.devices[index].link.as_ref().is_some_and(|link| !link.is_sync_complete) && self.run_round_trip() {}
        self.disconnect(index);
        self.deliver_messages();
    }

    pub fn sync_all(&mut self) {
        (0..self.devices.len()).for_each(|index| self.sync(index));
    }

    /// Exchanges a ping on each open session, as an idle connection does.
    pub fn ping_cloud(&mut self) {
        self.devices.iter_mut().flat_map(|device| &mut device.link).for_each(|link| link.exchange.send_probe());
        self.deliver_messages();
    }

    pub fn deliver_messages(&mut self) {
        while self.run_round_trip() {}
    }

    /// Returns whether anything happened.
    pub fn run_round_trip(&mut self) -> bool {
        let mut has_progress = false;
        for index in 0..self.devices.len() {
            let messages = self.take_cloud_messages(index);
            has_progress |= !messages.is_empty();
            has_progress |= self.step_device(index, messages) | self.run_effects(index);
        }
        has_progress
    }

    /// Returns what the authority has for the device, without delivering it.
    pub fn take_cloud_messages(&mut self, index: usize) -> Vec<Message> {
        self.run_rounds();
        let Some(link) = &self.devices[index].link else { return Vec::new() };
        std::iter::from_fn(|| self.authority.poll_message(&mut self.log, link.session).unwrap()).collect()
    }

    /// Delivers `incoming`, and the device's answer to the authority. Returns whether it had one.
    pub fn step_device(&mut self, index: usize, incoming: Vec<Message>) -> bool {
        let TestDevice { store, link: Some(link), .. } = &mut self.devices[index] else { return false };
        let step = link.exchange.run_step(store, incoming, usize::MAX);
        link.is_sync_complete |= step.events.contains(&Event::SyncCompleted);
        let has_output = !step.messages.is_empty();
        step.messages.into_iter().for_each(|message| self.authority.receive(link.session, message));
        match step.error {
            None => {}
            Some(homestate::Error::Closed(homestate::CloseReason::DeviceRemoved)) => self.disconnect(index),
            Some(error) => panic!("device {index}: {error}"),
        }
        has_output
    }

    pub fn run_effects(&mut self, index: usize) -> bool {
        let started_effects = self.get_store(index).take_started_effects();
        for started in &started_effects {
            if let Some(outcome) = self.effect_outcome {
                self.get_store(index).finish_effect(&started.effect.request_id, outcome.into()).unwrap();
            }
            self.effects.push(started.effect.clone());
        }
        !started_effects.is_empty()
    }

    pub fn sync_peers(&mut self, left: usize, right: usize) {
        let stores = [self.get_store(left), self.get_store(right)];
        let mut exchanges = [1, 0].map(|other| Exchange::for_peer(stores[other].get_principal().device));
        let (mut messages, mut idle_count) = (Vec::new(), 0);
        for side in [0, 1].into_iter().cycle() {
            let step = exchanges[side].run_step(stores[side], messages, usize::MAX);
            assert!(step.error.is_none(), "{:?}", step.error);
            messages = step.messages;
            idle_count = if messages.is_empty() { idle_count + 1 } else { 0 };
            if idle_count == 2 {
                break;
            }
        }
    }
}
