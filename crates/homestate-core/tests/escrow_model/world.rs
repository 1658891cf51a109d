//! An authority and two devices that run the real gate and escrow code, and what the world has seen.

use std::sync::Arc;

use homestate_core::{
    ActorId, DeviceId, Knowledge, Principal, Result, Role,
    contract::{
        self, Action, ActionId, Attempt, Consistency, Event, GateReply, KindPolicy, LocalContext, LocalDecision,
        Outcome, Policy, Process, Request, Response, Spend,
    },
    enrollment,
    escrow::{self, BudgetDefinition, GuardState, HolderId, Ledger, PeriodLength},
    item::{Item, PreparedWrite},
    membership, recovery,
    request::Context,
    restore::{self, Generation, Input, RestoreId, RestoreSource},
    system,
    token::ReadToken,
    view::{ItemView, Transaction},
};

use crate::replica::Replica;

pub const LIMIT: u64 = 4;
const GATED_AMOUNT: u64 = 2;
pub const BUDGET: &str = "daily";
const RULE_KEY: &str = "rule";
pub const DAY_MS: i64 = 24 * 3600 * 1000;
pub const DEVICES: [DeviceId; 2] = [DeviceId(1), DeviceId(2)];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store {
    replica: Replica,
    sequence: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Device {
    store: Store,
    guard: GuardState,
    is_restored: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    cloud: Arc<Replica>,
    devices: [Arc<Device>; 2],
    cloud_backup: Arc<Replica>,
    device_backups: [Arc<Device>; 2],
    /// A message that the network may deliver any number of times, to anyone.
    delayed_message: Option<Arc<Replica>>,
    pub day: usize,
    pub has_restored: bool,
    escrow_spend_count: usize,
    /// By day, what the effects really cost.
    pub real_spend: [u64; 2],
    /// By device, how often its gated action has taken effect.
    pub gated_effect_counts: [u8; 2],
    pub has_committed_stale_read: bool,
}

pub fn build_principal(index: usize) -> Principal {
    Principal { device: DEVICES[index], member: "gisela".to_owned(), role: Role::Owner }
}

fn build_spend(amount: u64) -> Option<Spend> {
    Some(Spend { budget: BUDGET.to_owned(), amount })
}

pub fn get_holder(index: usize) -> HolderId {
    HolderId(DEVICES[index].0)
}

/// Returns the log of a household with two devices and one budget.
pub fn create_cloud(definition: BudgetDefinition) -> Result<Replica> {
    let mut world = World::default();
    Arc::make_mut(&mut world.cloud).actor = ActorId(10);
    let kind = KindPolicy { consistency: Consistency::Escrow, ..KindPolicy::default() };
    let setup = vec![
        Request::SetPolicy(Policy {
            kinds: [("buy".to_owned(), kind), ("*".to_owned(), KindPolicy::default())].into(),
            ..Policy::default()
        }),
        Request::SetBudget { name: BUDGET.into(), definition },
    ];
    let creation =
        membership::Request::CreateHousehold { name: "home".into(), external_id: None, time_zone: "UTC".into(), setup };
    let enrollments = DEVICES.into_iter().flat_map(|device| {
        let secret_hash = [device.0 as u8; 32];
        [
            membership::Request::CreateInvite {
                secret_hash,
                member: "gisela".into(),
                role: Role::Owner,
                lifetime_ms: 1,
            },
            membership::Request::Enroll { secret_hash, device, name: "phone".into(), key_hash: secret_hash },
        ]
    });
    for request in [creation].into_iter().chain(enrollments) {
        world.run_authority(None, |context| enrollment::handle_request(context, request))?;
    }
    Ok(Arc::unwrap_or_clone(world.cloud))
}

impl World {
    /// Starts with shares of 2 and 1, and 1 at the gate.
    pub fn create() -> Result<Self> {
        let definition =
            BudgetDefinition { limit: LIMIT, currency: "EUR".into(), period: PeriodLength::Day, escrow: 3 };
        let mut world = Self { cloud: create_cloud(definition)?.into(), ..Self::default() };
        world.split_budget([2, 1])?;
        for (index, device) in DEVICES.into_iter().enumerate() {
            Arc::make_mut(&mut world.devices[index]).store.replica.actor = ActorId(device.0);
            world.settle(index)?;
        }
        (0..2).try_for_each(|index| world.download(index))?;
        world.take_backups();
        Ok(world)
    }

    /// Runs one step of the authority, with the device `sender` as its only connection.
    fn run_authority<T>(
        &mut self,
        sender: Option<usize>,
        step: impl FnOnce(&mut Context<'_>) -> Result<T>,
    ) -> Result<T> {
        let principal = sender.map_or(Principal::for_cloud(Role::Owner), build_principal);
        let connected_devices = sender.map_or(&[][..], |index| &DEVICES[index..=index]);
        let (now_ms, transaction) = (self.day as i64 * DAY_MS, Arc::make_mut(&mut self.cloud));
        step(&mut Context {
            transaction,
            principal: &principal,
            now_ms,
            connected_devices,
            reconnect_deadline_ms: i64::MIN,
            is_clock_unconfirmed: false,
            archived_position: u64::MAX,
        })
    }

    fn send_request(&mut self, sender: Option<usize>, request: Request) -> Result<Response> {
        self.run_authority(sender, |context| contract::handle_request(context, request))
    }

    fn deliver_to_cloud(&mut self, sender: Option<usize>, message: &Replica) -> Result<()> {
        let keys = Arc::make_mut(&mut self.cloud).merge(message);
        self.run_authority(sender, |context| contract::handle_event(context, Event::SystemWrites(keys)))
    }

    fn deliver_to_device(&mut self, index: usize, message: &Replica) -> Result<()> {
        let device = Arc::make_mut(&mut self.devices[index]);
        device.store.replica.merge(message);
        if !device.is_restored && escrow::release_shares(&mut device.store.replica, get_holder(index))? {
            device.write_guard(index)?;
        }
        Ok(())
    }

    /// Uploads the device's writes and settles. The reply is lost, unless a download follows.
    pub fn settle(&mut self, index: usize) -> Result<()> {
        let mut replica = self.devices[index].store.replica.clone();
        self.deliver_to_cloud(Some(index), &replica)?;
        let (device, holder) = (DEVICES[index], get_holder(index));
        if let Some(id) = restore::find_due_report(&mut replica, device, holder)? {
            self.run_authority(Some(index), |context| {
                recovery::apply_input(context, Input::Report { id, device, holder })
            })?;
        }
        let wait_ids = contract::list_sync_wait_ids(&mut replica, DEVICES[index])?;
        self.send_request(Some(index), Request::Settle { holder: get_holder(index), wait_ids }).map(drop)
    }

    pub fn download(&mut self, index: usize) -> Result<()> {
        let device = Arc::make_mut(&mut self.devices[index]);
        if std::mem::take(&mut device.is_restored) {
            device.store.replica.merge(&self.cloud);
            escrow::merge_counters(&mut device.store.replica, get_holder(index), device.guard.counters.clone())?;
            device.write_guard(index)?;
        }
        self.deliver_to_device(index, &self.cloud.clone())
    }

    pub fn receive_from_peer(&mut self, index: usize) -> Result<()> {
        self.deliver_to_device(index, &self.devices[1 - index].clone().store.replica)
    }

    pub fn delay_message(&mut self, sender: Option<usize>) {
        self.delayed_message =
            Some(sender.map_or(self.cloud.clone(), |index| self.devices[index].store.replica.clone().into()));
    }

    pub fn replay_message(&mut self, receiver: Option<usize>) -> Result<()> {
        match (self.delayed_message.clone(), receiver) {
            (Some(message), Some(index)) => self.deliver_to_device(index, &message),
            (Some(message), None) => self.deliver_to_cloud(None, &message),
            (None, _) => Ok(()),
        }
    }

    /// Tries an escrow spend. The device's monotonic clock bounds the cloud's time `clock_lead_days`
    /// too late, or not at all after a reboot. Its wall clock is no input of the code.
    pub fn spend_offline(
        &mut self,
        index: usize,
        amount: u64,
        clock_lead_days: Option<i64>,
        outcome: Outcome,
    ) -> Result<()> {
        let action =
            Action { spend: build_spend(amount), ..Action::new(format!("buy-{}", self.escrow_spend_count), "buy") };
        let (device, principal) = (Arc::make_mut(&mut self.devices[index]), build_principal(index));
        let context = LocalContext {
            principal: &principal,
            process: Process { holder: get_holder(index), nonce: 0 },
            is_restored: device.is_restored,
            is_guard_full: false,
            is_connected: false,
            has_handler: true,
            staleness_ms: None,
            latest_cloud_ms: clock_lead_days.map(|day_count| (self.day as i64 + day_count) * DAY_MS),
        };
        let replica = &mut device.store.replica;
        let submission = action.prepare(replica, principal.device)?;
        let LocalDecision::Commit(class) = contract::evaluate_locally(replica, &context, &submission)? else {
            return Ok(());
        };
        let record = contract::commit_locally(replica, &context, &submission, class, 0)?;
        contract::record_outcome(
            replica,
            &ActionId::new(&action.request_id, principal.device),
            record,
            outcome.into(),
        )?;
        self.escrow_spend_count += 1;
        self.real_spend[self.day] += if outcome.is_void() { 0 } else { amount };
        device.write_guard(index)
    }

    pub fn transfer_share(&mut self, index: usize) -> Result<()> {
        let device = Arc::make_mut(&mut self.devices[index]);
        let replica = &mut device.store.replica;
        if !device.is_restored
            && let Ok(counters) = escrow::compute_transfer(replica, get_holder(index), BUDGET, DEVICES[1 - index], 1)
        {
            escrow::merge_counters(replica, get_holder(index), counters)?;
            device.write_guard(index)?;
        }
        Ok(())
    }

    /// Sends the device's one gated action, which read that no rule exists. The effect runs if the
    /// reply arrives and the device had no decision before.
    pub fn submit_gated(&mut self, index: usize, is_reply_lost: bool) -> Result<()> {
        let token = ReadToken::for_item(&Item::new(RULE_KEY, Vec::new()), Knowledge::default());
        let action = Action { spend: build_spend(GATED_AMOUNT), reads: vec![token], ..Action::new("book", "book") };
        let id = ActionId::new(&action.request_id, DEVICES[index]);
        self.settle(index)?;
        let cloud = Arc::make_mut(&mut self.cloud);
        let is_stale = contract::get_record(cloud, &id)?.is_none() && !cloud.get_item(RULE_KEY)?.is_absent();
        let request = Request::Submit {
            submission: action.prepare(cloud, id.device)?.into(),
            followers: Vec::new(),
            attempt: Attempt::default(),
        };
        let was_decided = contract::get_record(&mut self.devices[index].store.replica.clone(), &id)?.is_some();
        let Response::Gate { reply, .. } = self.send_request(Some(index), request)? else { unreachable!() };
        let commit_time_ms = match reply {
            GateReply::Decided { record, .. } if record.get_commit().is_some() => record.decided_at_ms,
            _ => None,
        };
        self.has_committed_stale_read |= is_stale && commit_time_ms.is_some();
        if is_reply_lost {
            return Ok(());
        }
        // After a restore the device cannot tell whether it has run the effect, so it does not.
        let may_have_run = was_decided || self.devices[index].store.replica.actor.0 > 100;
        if let Some(time_ms) = commit_time_ms.filter(|_| !may_have_run) {
            self.gated_effect_counts[index] += 1;
            self.real_spend[(time_ms / DAY_MS) as usize] += GATED_AMOUNT;
        }
        self.download(index)
    }

    pub fn write_rule(&mut self) -> Result<()> {
        let replica = &mut Arc::make_mut(&mut self.devices[1]).store.replica;
        if replica.get_item(RULE_KEY)?.is_absent() {
            replica.write(PreparedWrite {
                key: RULE_KEY.into(),
                value: Some("no".into()),
                basis: Default::default(),
            })?;
        }
        Ok(())
    }

    /// Fails during a restore hold.
    pub fn split_budget(&mut self, targets: [u64; 2]) -> Result<()> {
        let targets = DEVICES.into_iter().zip(targets).collect();
        self.send_request(None, Request::SplitBudget { name: BUDGET.into(), targets }).map(drop)
    }

    pub fn start_next_day(&mut self) -> Result<()> {
        self.day += 1;
        self.run_authority(None, |context| contract::handle_event(context, Event::Timer))
    }

    pub fn take_backups(&mut self) {
        (self.cloud_backup, self.device_backups) = (self.cloud.clone(), self.devices.clone());
    }

    pub fn restore_device(&mut self, index: usize, checks_guard: bool) -> Result<()> {
        let device = Arc::make_mut(&mut self.devices[index]);
        device.store = self.device_backups[index].store.clone();
        device.store.replica.actor.0 += 100;
        let stored = GuardState::read(&mut device.store.replica, get_holder(index), device.store.sequence)?;
        device.is_restored = checks_guard && device.guard.is_ahead_of(&stored);
        self.has_restored = true;
        Ok(())
    }

    pub fn restore_cloud(&mut self, holds_gate: bool) -> Result<()> {
        self.cloud = self.cloud_backup.clone();
        Arc::make_mut(&mut self.cloud).actor.0 += 100;
        self.has_restored = true;
        self.run_authority(None, |context| {
            let id = RestoreId { generation: Generation(1), rollback_count: 0 };
            let (source, now_ms) = (RestoreSource::Snapshot, context.now_ms);
            let begin = Input::Begin { id, source, position: 0, now_ms, active_stores: Vec::new() };
            if holds_gate { recovery::apply_input(context, begin) } else { Ok(()) }
        })
    }

    /// The seeded bug: the authority takes back a silent holder's share without its release.
    pub fn reclaim_by_timeout(&mut self, index: usize) -> Result<()> {
        let mut ledger = self.get_ledger();
        let account = &mut ledger.accounts[index];
        account.granted = account.granted.saturating_sub(std::mem::take(&mut account.share));
        system::write_value(Arc::make_mut(&mut self.cloud), &format!("{}{BUDGET}", escrow::BUDGET_PREFIX), &ledger)
    }

    pub fn get_ledger(&self) -> Ledger {
        escrow::list_ledgers(&mut Replica::clone(&self.cloud)).expect("the ledger decodes").remove(0)
    }
}

impl Device {
    fn write_guard(&mut self, index: usize) -> Result<()> {
        self.guard.advance(GuardState::read(&mut self.store.replica, get_holder(index), self.store.sequence)?);
        self.store.sequence = self.guard.sequence;
        Ok(())
    }
}
