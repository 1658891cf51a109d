//! A household whose cloud is restored without a hold, so that it has several logs. It runs the real gate and escrow
//! code, and notes the raw events from which [`History::compute_expected_spent`] dates each unit of money by itself.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    ActorId, Principal, Role,
    contract::{
        self, Action, ActionId, ActionState, Event, Executor, LocalContext, LocalDecision, Outcome, Process, Report,
        Request, Response, Spend,
    },
    escrow::{self, BudgetChange, BudgetDefinition, Counters, Ledger, PeriodLength},
    request::Context,
};

use crate::{
    replica::Replica,
    world::{BUDGET, DAY_MS, DEVICES, build_principal, create_cloud, get_holder},
};

const LIMIT: u64 = 60;
const ESCROW: u64 = 20;
/// 1970-01-26, a Monday. February starts on the following Sunday.
pub const FIRST_DAY: i64 = 25;

fn build_definition(period: PeriodLength) -> BudgetDefinition {
    BudgetDefinition { limit: LIMIT, currency: "EUR".into(), period, escrow: ESCROW }
}

#[derive(Clone, Copy, Debug)]
enum Source {
    /// The day of the last commit.
    Gate(i64),
    /// The device, and its counter after the spend.
    Share(usize, u64),
}

#[derive(Clone, Debug)]
struct Purchase {
    source: Source,
    amount: u64,
    charged: Option<u64>,
    /// Each returns 1.
    refund_ids: BTreeSet<u8>,
}

/// By unit of a cumulative counter, the earliest day that any log has given it.
#[derive(Clone, Debug, Default)]
pub struct UnitDays(pub BTreeMap<u64, i64>);

impl UnitDays {
    fn add_units(&mut self, counter: u64, day: i64) {
        (1..=counter)
            .for_each(|unit| _ = self.0.entry(unit).and_modify(|known| *known = day.min(*known)).or_insert(day));
    }

    pub fn count_units(&self, above: u64, first_day: i64) -> u64 {
        self.0.range(above + 1..).filter(|(_, day)| **day >= first_day).count() as u64
    }
}

#[derive(Clone, Debug, Default)]
pub struct History {
    pub cloud: Replica,
    pub lost_logs: Vec<Replica>,
    pub stores: [Replica; 2],
    pub day: i64,
    /// Orders the changes of the budget, and numbers the actors.
    step_count: i64,
    purchases: BTreeMap<String, Purchase>,
    pub spends: [UnitDays; 2],
    pub write_offs: [UnitDays; 2],
    overdrafts: [UnitDays; 2],
}

impl History {
    /// Each device has a share of 10 of a daily budget.
    pub fn create() -> Self {
        let cloud = create_cloud(build_definition(PeriodLength::Day)).unwrap();
        let mut history = Self { cloud, day: FIRST_DAY, ..Self::default() };
        for index in 0..2 {
            history.stores[index].actor = history.draw_actor();
            history.sync_device(index);
        }
        history
    }

    pub fn draw_actor(&mut self) -> ActorId {
        self.step_count += 1;
        ActorId(100 + self.step_count as u64)
    }

    fn run_authority<T>(&mut self, sender: Option<usize>, step: impl FnOnce(&mut Context<'_>) -> T) -> T {
        self.step_count += 1;
        let output = step(&mut Context {
            transaction: &mut self.cloud,
            principal: &sender.map_or(Principal::for_cloud(Role::Owner), build_principal),
            now_ms: self.day * DAY_MS + self.step_count,
            connected_devices: sender.map_or(&[], |index| &DEVICES[index..=index]),
            reconnect_deadline_ms: i64::MIN,
            is_clock_unconfirmed: false,
            archived_position: u64::MAX,
        });
        self.observe_counters();
        output
    }

    fn send_request(&mut self, sender: Option<usize>, request: Request) -> Option<Response> {
        self.run_authority(sender, |context| contract::handle_request(context, request).ok())
    }

    fn get_counters(&mut self, index: usize) -> Counters {
        escrow::get_counters(&mut self.cloud, get_holder(index)).unwrap().0.remove(BUDGET).unwrap_or_default()
    }

    /// Dates what the cloud has just learned.
    fn observe_counters(&mut self) {
        for (index, device) in DEVICES.into_iter().enumerate() {
            let counters = self.get_counters(index);
            self.spends[index].add_units(counters.spent, self.day);
            for (end_ms, spent) in counters.spent_before {
                self.spends[index].add_units(spent, (end_ms - 1) / DAY_MS);
            }
            let own = self
                .purchases
                .iter()
                .filter(|(_, own)| matches!(own.source, Source::Share(spender, _) if spender == index));
            let known = own
                .filter(|(id, _)| contract::get_record(&mut self.cloud, &ActionId::new(id, device)).unwrap().is_some());
            let total: u64 = known.map(|(_, purchase)| purchase.amount).sum();
            self.overdrafts[index].add_units(total - counters.spent, self.day);
        }
    }

    pub fn get_ledger(&mut self) -> Ledger {
        escrow::list_ledgers(&mut self.cloud).unwrap().remove(0)
    }

    pub fn advance_days(&mut self, day_count: i64) {
        self.day += day_count;
        self.run_authority(None, |context| contract::handle_event(context, Event::Timer)).unwrap();
    }

    /// Returns whether the authority accepts the change.
    pub fn set_period(&mut self, period: PeriodLength, count_undated: bool) -> bool {
        let change = BudgetChange { count_undated, ..build_definition(period).into() };
        self.send_request(None, Request::ChangeBudget { name: BUDGET.into(), change }).is_some()
    }

    pub fn split_budget(&mut self, targets: [u64; 2]) {
        let targets = DEVICES.into_iter().zip(targets).collect();
        self.send_request(None, Request::SplitBudget { name: BUDGET.into(), targets }).unwrap();
    }

    fn build_action(request_id: &str, kind: &str, amount: u64) -> Action {
        let spend = Some(Spend { budget: BUDGET.into(), amount });
        Action { spend, executor: Executor::None, ..Action::new(request_id, kind) }
    }

    /// The same `amount` names the same action, which another log may have committed too.
    pub fn spend_at_gate(&mut self, amount: u64) {
        let request_id = format!("gated-{amount}");
        let response = self.send_request(None, Request::SubmitAction(Self::build_action(&request_id, "book", amount)));
        let Some(Response::Status(status)) = response else { panic!("{response:?}") };
        if let Some(day) = status.decided_at_ms.filter(|_| status.state == ActionState::Committed).map(|ms| ms / DAY_MS)
        {
            let purchase = Purchase { source: Source::Gate(day), amount, charged: None, refund_ids: BTreeSet::new() };
            let known = self.purchases.entry(request_id).or_insert(purchase);
            if matches!(known.source, Source::Gate(known_day) if known_day < day) {
                known.source = Source::Gate(day);
            }
        }
    }

    /// With `has_proof`, the device's monotonic clock proves the period of the spend.
    pub fn spend_offline(&mut self, index: usize, amount: u64, has_proof: bool) {
        let (request_id, principal) = (format!("offline-{}", self.draw_actor().0), build_principal(index));
        let store = &mut self.stores[index];
        let context = LocalContext {
            principal: &principal,
            process: Process { holder: get_holder(index), nonce: store.actor.0 },
            is_restored: false,
            is_guard_full: false,
            is_connected: false,
            has_handler: true,
            staleness_ms: None,
            latest_cloud_ms: has_proof.then_some(self.day * DAY_MS),
        };
        let submission = Self::build_action(&request_id, "buy", amount).prepare(store, principal.device).unwrap();
        if let LocalDecision::Commit(class) = contract::evaluate_locally(store, &context, &submission).unwrap() {
            contract::commit_locally(store, &context, &submission, class, 0).unwrap();
            let source = Source::Share(index, escrow::get_counters(store, get_holder(index)).unwrap().0[BUDGET].spent);
            self.purchases.insert(request_id, Purchase { source, amount, charged: None, refund_ids: BTreeSet::new() });
        }
    }

    pub fn transfer_share(&mut self, index: usize, amount: u64) {
        let (store, holder) = (&mut self.stores[index], get_holder(index));
        if let Ok(counters) = escrow::compute_transfer(store, holder, BUDGET, DEVICES[1 - index], amount) {
            escrow::merge_counters(store, holder, counters).unwrap();
        }
    }

    fn select_purchase(&self, number: usize) -> Option<String> {
        self.purchases.keys().cycle().nth(number).cloned()
    }

    pub fn refund_purchase(&mut self, number: usize, refund_id: u8) {
        let Some(request_id) = self.select_purchase(number) else { return };
        let request = Request::Refund { request_id: request_id.clone(), refund_id: refund_id.to_string(), amount: 1 };
        if self.send_request(None, request).is_some() {
            self.purchases.get_mut(&request_id).unwrap().refund_ids.insert(refund_id);
        }
    }

    /// Reports a cost that is above the declared amount for some purchases, and below it for the others.
    pub fn report_charge(&mut self, number: usize) {
        let Some(request_id) = self.select_purchase(number) else { return };
        let charged = Some(self.purchases[&request_id].amount * 5 % 7);
        let report = Report { charged, ..Outcome::Succeeded.into() };
        if self
            .send_request(
                None,
                Request::Report { request_id: request_id.clone(), report, on_unread: Default::default() },
            )
            .is_some()
        {
            self.purchases.get_mut(&request_id).unwrap().charged = charged;
        }
    }

    /// The device may bring writes of a lost log.
    pub fn sync_device(&mut self, index: usize) {
        for _ in 0..2 {
            let mut store = self.stores[index].clone();
            self.merge_log(&store);
            let wait_ids = contract::list_sync_wait_ids(&mut store, DEVICES[index]).unwrap();
            self.send_request(Some(index), Request::Settle { holder: get_holder(index), wait_ids }).unwrap();
            self.stores[index].merge(&self.cloud);
            escrow::release_shares(&mut self.stores[index], get_holder(index)).unwrap();
        }
    }

    /// Only a log with writes of another cloud actor makes the authority compute its totals again.
    pub fn merge_log(&mut self, log: &Replica) {
        let keys = self.cloud.merge(log);
        let is_report = keys.iter().any(|key| key.starts_with(escrow::BUDGET_PREFIX));
        let event = if is_report { Event::LateReport } else { Event::SystemWrites(keys) };
        self.run_authority(None, |context| contract::handle_event(context, event)).unwrap();
    }

    pub fn write_off_share(&mut self, index: usize) {
        self.sync_device(1 - index);
        let get_share = |history: &mut Self| history.get_ledger().get_account(get_holder(index)).unwrap().share;
        let request = Request::WriteOffShare { name: BUDGET.into(), device: DEVICES[index], is_forced: true };
        if get_share(self) > 0 && self.send_request(None, request).is_some() {
            self.sync_device(1 - index);
            let received = self.get_counters(1 - index).transferred.get(&get_holder(index)).copied().unwrap_or(0);
            let granted = self.get_ledger().get_account(get_holder(index)).unwrap().granted;
            assert_eq!(get_share(self), 0);
            self.write_offs[index].add_units(granted + received, self.day);
        }
    }

    pub fn restore_cloud(&mut self, backup: Replica) {
        self.lost_logs.push(std::mem::replace(&mut self.cloud, backup));
        self.cloud.actor = self.draw_actor();
        self.advance_days(0);
    }

    /// Rolls back the store together with its guard.
    pub fn roll_back_store(&mut self, index: usize, backup: Replica) {
        self.stores[index] = backup;
        self.stores[index].actor = self.draw_actor();
    }

    /// Returns `spent` for the day, the week and the month.
    pub fn list_spent(&self) -> [u64; 3] {
        PeriodLength::ALL.map(|period| {
            let mut history = self.clone();
            assert!(history.set_period(period, true));
            history.get_ledger().get_spent()
        })
    }

    /// As [`Self::list_spent`], from the raw events. It holds once the cloud has every log.
    pub fn compute_expected_spent(&mut self) -> [u64; 3] {
        let month_start = [0, 31, 59, 90, 120, 151].into_iter().rfind(|day| *day <= self.day).unwrap();
        [self.day, self.day - (self.day - FIRST_DAY) % 7, month_start].map(|first_day| self.sum_events_since(first_day))
    }

    pub fn sum_events_since(&mut self, first_day: i64) -> u64 {
        let mut total = 0;
        for index in 0..2 {
            let counters = self.get_counters(index);
            let outflow = counters.spent + counters.released + counters.transferred.values().sum::<u64>();
            total += self.spends[index].count_units(0, first_day)
                + self.overdrafts[index].count_units(0, first_day)
                + self.write_offs[index].count_units(outflow, first_day);
        }
        for purchase in self.purchases.values() {
            let net = purchase.charged.unwrap_or(purchase.amount).saturating_sub(purchase.refund_ids.len() as u64);
            let (day, debit) = match purchase.source {
                Source::Gate(day) => (Some(day), 0),
                Source::Share(index, spent) => (self.spends[index].0.get(&spent).copied(), purchase.amount),
            };
            total = if day >= Some(first_day) { total + net - debit } else { total };
        }
        total
    }
}
