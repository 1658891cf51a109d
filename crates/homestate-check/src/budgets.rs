//! P4, and P6 for amounts: spending against shares, the escrow cap and the limit of each period.
//!
//! A device is *isolated* while it has no link at all. Its share can then only fall by its own
//! spends, and the authority still counts those spends as outstanding.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::connectivity::NEVER;
use crate::history::{
    ActionState, BudgetIndex, Consistency, DeviceIndex, Operation, RefusalReason, Replica, SyncDirection,
};
use crate::household::{ActionRecord, Author, GatePeriod, Household, Status, Transaction};
use crate::report::{Category, Report};

#[derive(Clone, Copy)]
struct Interval {
    start_ns: u64,
    end_ns: u64,
}

struct Definition {
    interval: Interval,
    limit: u128,
    escrow_cap: u128,
}

struct ReportedShare {
    interval: Interval,
    device: DeviceIndex,
    amount: u128,
    is_usable: bool,
}

struct SpendRecord<'a> {
    record: &'a ActionRecord<'a>,
    transaction: &'a Transaction,
    amount: u128,
}

impl SpendRecord<'_> {
    /// The part of the amount that cannot have been returned.
    fn get_certain_charge(&self) -> u128 {
        if self.record.is_certainly_charged() { self.get_net_amount() } else { 0 }
    }

    fn get_net_amount(&self) -> u128 {
        self.amount.saturating_sub(self.record.refunded_amount.into())
    }

    fn is_offline_commit(&self) -> bool {
        self.transaction.status == Status::Saved && self.transaction.author == Author::Replica(self.transaction.client)
    }
}

/// One budget's records. Spends are in submission order.
#[derive(Default)]
struct Budget<'a> {
    definitions: Vec<Definition>,
    shares: Vec<ReportedShare>,
    spends: Vec<SpendRecord<'a>>,
}

struct BudgetCheck<'a> {
    household: &'a Household<'a>,
    index: BudgetIndex,
    budget: Budget<'a>,
    /// Period `n` ends at boundary `n`.
    boundaries: &'a [Interval],
    /// Complete synchronizations with the cloud, by start time.
    uploads: &'a [(DeviceIndex, Interval)],
}

pub fn check_budgets(household: &Household, report: &mut Report) {
    let mut budgets = BTreeMap::<BudgetIndex, Budget>::new();
    let mut boundaries = Vec::new();
    let mut uploads = Vec::new();
    for event in household.events {
        let interval = Interval { start_ns: event.start_ns, end_ns: event.end_ns };
        match event.operation {
            Operation::PeriodBoundary => boundaries.push(interval),
            Operation::Sync { device, peer: Replica::Cloud, direction: SyncDirection::Both } => {
                uploads.push((device, interval))
            }
            Operation::SetBudget { budget, limit, escrow_cap } => {
                let definition = Definition { interval, limit: limit.into(), escrow_cap: escrow_cap.into() };
                budgets.entry(budget).or_default().definitions.push(definition);
            }
            Operation::Share { device, budget, amount, is_usable } => {
                let share = ReportedShare { interval, device, amount: amount.into(), is_usable };
                budgets.entry(budget).or_default().shares.push(share);
            }
            _ => {}
        }
    }
    boundaries.sort_by_key(|boundary| boundary.start_ns);
    uploads.sort_by_key(|(_, upload)| upload.start_ns);
    for record in &household.actions {
        if let Some(spend) = record.action.spend {
            let transaction = &household.transactions[record.transaction];
            let spends = &mut budgets.entry(spend.budget).or_default().spends;
            spends.push(SpendRecord { record, transaction, amount: spend.amount.into() });
        }
    }
    for (index, mut budget) in budgets {
        if budget.definitions.is_empty() {
            report.add_finding(Category::InvalidHistory, format!("budget {index} has no SetBudget record"));
            continue;
        }
        budget.shares.sort_by_key(|share| share.interval.end_ns);
        let check = BudgetCheck { household, index, budget, boundaries: &boundaries, uploads: &uploads };
        if let Some(message) = household.list_gate_periods().into_iter().find_map(|gate| check.find_overspend(gate)) {
            report.add_finding(Category::P4, message);
        }
        check.check_escrow_cap(report);
        for spend_index in 0..check.budget.spends.len() {
            check.check_against_share(spend_index, report);
            check.check_refusal(&check.budget.spends[spend_index], report);
        }
    }
}

impl BudgetCheck<'_> {
    /// Returns the first and the last period in which `transaction` can have run.
    fn find_periods(&self, transaction: &Transaction) -> (usize, usize) {
        (
            self.boundaries.iter().filter(|boundary| boundary.end_ns < transaction.start_ns).count(),
            self.boundaries.iter().filter(|boundary| boundary.start_ns <= transaction.end_ns).count(),
        )
    }

    /// A lowered limit or cap does not take back outstanding shares, so the highest value binds.
    fn find_highest(&self, time_ns: u64, select: fn(&Definition) -> u128) -> u128 {
        let definitions = self.budget.definitions.iter();
        definitions.filter(|definition| definition.interval.start_ns <= time_ns).map(select).max().unwrap_or(0)
    }

    /// The spends that lie entirely within consecutive periods cannot exceed those periods' limits.
    fn find_overspend(&self, gate_period: GatePeriod) -> Option<String> {
        let mut totals = BTreeMap::<(usize, usize), u128>::new();
        for spend in self.budget.spends.iter().filter(|spend| self.household.is_charged_in(spend.record, gate_period)) {
            *totals.entry(self.find_periods(spend.transaction)).or_default() += spend.get_net_amount();
        }
        for first in 0..=self.boundaries.len() {
            let mut limit = 0;
            for last in first..=self.boundaries.len() {
                let end_ns = self.boundaries.get(last).map_or(NEVER, |boundary| boundary.end_ns);
                limit += self.find_highest(end_ns, |definition| definition.limit);
                let within = totals.iter().filter(|(periods, _)| periods.0 >= first && periods.1 <= last);
                let total: u128 = within.map(|(_, amount)| amount).sum();
                if total > limit {
                    return Some(format!(
                        "budget {}: {total} spent in periods {first} to {last}, above the limit of {limit}",
                        self.index
                    ));
                }
            }
        }
        None
    }

    /// Returns the time until which the authority cannot have learned what `device` did at `from_ns`.
    fn find_isolation_end(&self, device: DeviceIndex, from_ns: u64) -> u64 {
        let retired_ns = self.household.retirement_times_ns.get(&device).copied().unwrap_or(NEVER);
        self.household.connectivity.find_any_link(device, from_ns).min(retired_ns)
    }

    /// The isolated devices' spends and remaining shares together cannot exceed the escrow cap.
    fn check_escrow_cap(&self, report: &mut Report) {
        let spends = self.budget.spends.iter().filter(|spend| spend.is_offline_commit()).map(|spend| {
            let interval = Interval { start_ns: spend.transaction.start_ns, end_ns: spend.transaction.end_ns };
            (interval, spend.record.action.device, spend.get_certain_charge(), true)
        });
        let shares = self.budget.shares.iter().filter(|share| share.is_usable);
        let mut observations: Vec<_> =
            spends.chain(shares.map(|share| (share.interval, share.device, share.amount, false))).collect();
        observations.sort_by_key(|(interval, ..)| interval.end_ns);

        #[derive(Default)]
        struct Isolation {
            end_ns: u64,
            spent: u128,
            last_spend_ns: u64,
            exposure: u128,
        }
        let mut isolations = FxHashMap::<DeviceIndex, Isolation>::default();
        for (interval, device, amount, is_spend) in observations {
            let (time_ns, end_ns) = (interval.end_ns, self.find_isolation_end(device, interval.start_ns));
            if end_ns <= time_ns {
                continue;
            }
            isolations.retain(|_, isolation| isolation.end_ns > time_ns);
            let isolation = isolations.entry(device).or_insert(Isolation { end_ns, ..Isolation::default() });
            if is_spend {
                isolation.spent += amount;
                isolation.last_spend_ns = time_ns;
                isolation.exposure = isolation.exposure.max(isolation.spent);
            } else if isolation.spent == 0 || isolation.last_spend_ns < interval.start_ns {
                isolation.exposure = isolation.exposure.max(isolation.spent + amount);
            }
            let total: u128 = isolations.values().map(|isolation| isolation.exposure).sum();
            let cap = self.find_highest(time_ns, |definition| definition.escrow_cap);
            if total > cap {
                let message = format!(
                    "budget {}: offline devices spent or hold {total} at {time_ns} ns, above the escrow cap of {cap}",
                    self.index
                );
                return report.add_finding(Category::P4, message);
            }
        }
    }

    /// An isolated device commits an escrow spend if and only if its reported share covers it.
    fn check_against_share(&self, spend_index: usize, report: &mut Report) {
        let spend = &self.budget.spends[spend_index];
        let (record, action) = (spend.record, spend.record.action);
        report.coverage.offline_spend_count += u64::from(spend.is_offline_commit());
        let Some(&(replied_ns, state)) = record.replies.first().filter(|_| action.consistency == Consistency::Escrow)
        else {
            return;
        };
        let earlier_count = self.budget.shares.partition_point(|share| share.interval.end_ns < record.submitted_ns);
        // The device's reports during this isolation, latest first.
        let mut shares = (self.budget.shares[..earlier_count].iter().rev())
            .filter(|share| share.device == action.device)
            .take_while(|share| self.find_isolation_end(action.device, share.interval.start_ns) > replied_ns);
        let Some(share) = shares.next() else { return };
        let others = (self.budget.spends.iter().enumerate())
            .filter(|(other, spend)| *other != spend_index && spend.record.action.device == action.device)
            .map(|(_, spend)| spend);
        if *state == ActionState::Committed {
            // A store that forgets a debit reports too much later, so the first report binds too.
            let overdraft =
                [share].into_iter().chain(shares.filter(|share| share.is_usable).last()).find_map(|share| {
                    let earlier = others.clone().filter(|other| {
                        other.is_offline_commit()
                            && other.transaction.start_ns > share.interval.end_ns
                            && other.transaction.end_ns <= replied_ns
                    });
                    let total = spend.amount + earlier.map(SpendRecord::get_certain_charge).sum::<u128>();
                    (total > share.amount).then_some((total, share.amount))
                });
            if let Some((total, share)) = overdraft {
                let message =
                    format!("action {} raised offline spending to {total}, above the share of {share}", action.id);
                report.add_finding(Category::P4, message);
            } else if !share.is_usable {
                report.add_finding(Category::P5, format!("action {} spent a share that was not usable", action.id));
            }
        } else if share.is_usable
            && action.reads.is_empty()
            && action.idempotency_key.is_none()
            && !action.expects_refusal
        {
            let concurrent = others.filter(|other| {
                other.record.submitted_ns <= replied_ns
                    && other.transaction.end_ns >= share.interval.start_ns
                    && other.record.action.consistency == Consistency::Escrow
                    && other.record.replies.first().is_none_or(|(_, state)| **state == ActionState::Committed)
            });
            if spend.amount + concurrent.map(|other| other.amount).sum::<u128>() <= share.amount {
                let message = format!(
                    "offline action {} of amount {} was {state:?} within a share of {}",
                    action.id, spend.amount, share.amount
                );
                report.add_finding(Category::P6, message);
            }
        }
    }

    /// An `over_budget` refusal needs a period in which the unescrowed budget may not have sufficed.
    fn check_refusal(&self, spend: &SpendRecord, report: &mut Report) {
        let Some((decided_ns, ActionState::Refused(RefusalReason::OverBudget))) = spend.record.find_decision() else {
            return;
        };
        let action = spend.record.action;
        if spend.transaction.author == Author::Replica(spend.transaction.client)
            && action.consistency == Consistency::Escrow
        {
            // The device refused it for exceeding its share, which `check_against_share` covers.
            return;
        }
        let definitions = &self.budget.definitions;
        let is_replaced = |old: &Definition| {
            (definitions.iter()).any(|new| {
                new.interval.start_ns > old.interval.end_ns && new.interval.end_ns < spend.record.submitted_ns
            })
        };
        let in_force = definitions.iter().filter(|old| old.interval.start_ns <= decided_ns && !is_replaced(old));
        let limit = in_force.map(|definition| definition.limit).min().unwrap_or(0);
        let escrow_cap = self.find_highest(decided_ns, |definition| definition.escrow_cap);
        let (first, last) = self.find_periods(spend.transaction);
        let earlier_members = crate::relations::list_earlier_members(self.household, action.id);
        let may_be_insufficient = (first..=last).any(|period| {
            let mut required = spend.amount + escrow_cap;
            self.budget.spends.iter().rev().any(|other| {
                let may_have_committed = other.transaction.status != Status::Rejected
                    || crate::actions::may_follow_lost_commit(self.household, spend.record, other.record);
                if may_have_committed && other.transaction.start_ns <= decided_ns && self.may_be_charged(other, period)
                    || earlier_members.contains(&other.record.action.id)
                {
                    required += other.amount;
                }
                required > limit
            })
        });
        if !may_be_insufficient {
            let message = format!(
                "action {} of amount {} was refused as over budget {}, whose unescrowed part sufficed",
                action.id, spend.amount, self.index
            );
            report.add_finding(Category::P6, message);
        }
    }

    fn may_be_charged(&self, spend: &SpendRecord, period: usize) -> bool {
        let (first, last) = self.find_periods(spend.transaction);
        if period < first {
            return false;
        }
        if period <= last {
            return true;
        }
        // An escrow spend may be charged to the period in which the authority learns of it.
        let action = spend.record.action;
        action.consistency == Consistency::Escrow
            && !self.is_uploaded_between(action.device, spend.transaction.end_ns, self.boundaries[period - 1].start_ns)
    }

    fn is_uploaded_between(&self, device: DeviceIndex, after_ns: u64, before_ns: u64) -> bool {
        let first = self.uploads.partition_point(|(_, upload)| upload.start_ns <= after_ns);
        let upload = self.uploads[first..].iter().find(|(uploader, _)| *uploader == device);
        upload.is_some_and(|(_, upload)| upload.end_ns < before_ns)
    }
}
