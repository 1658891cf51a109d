//! P3, P5 and P6 for each action: its decisions, its declared reads and its effects. Amounts are
//! checked in `budgets`.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{ActionState, Consistency, Operation, RefusalReason, Replica, Selector};
use crate::household::{ActionRecord, Author, GATE, GatePeriod, Household, Status};
use crate::registers::Registers;
use crate::report::{Category, Report};

pub fn check_actions(registers: &Registers, report: &mut Report) {
    let household = registers.household;
    let periods = household.list_gate_periods();
    let mut actions_by_key = FxHashMap::<u64, Vec<&ActionRecord>>::default();
    for record in &household.actions {
        if let Some(key) = record.action.idempotency_key {
            actions_by_key.entry(key).or_default().push(record);
        }
    }
    for record in &household.actions {
        let id = record.action.id;
        let same_key = record.action.idempotency_key.map_or(&[][..], |key| &actions_by_key[&key]);
        check_effects(household, record, report);
        let Some((decided_ns, decision)) = record.find_decision() else {
            if !household.is_retired(record.action.get_client()) {
                report.add_finding(Category::UndecidedAction, format!("action {id} has no final decision"));
            }
            continue;
        };
        // The other decision on a waived action may replace a refusal, and never a commit that the submitter knows.
        let may_change = record.is_waived && *decision != ActionState::Committed || may_repeat(household, record);
        if let Some((decision, state)) = find_changed_decision(record).filter(|_| !may_change) {
            report.add_finding(Category::P3, format!("action {id} was decided as {decision:?}, then as {state:?}"));
        }
        if let ActionState::Refused(reason) = decision {
            report.coverage.refusal_count += 1;
            if !is_refusal_justified(registers, record, reason, decided_ns, same_key) {
                let message =
                    format!("action {id} was refused with {reason:?} at {decided_ns} ns, but its contract was met");
                report.add_finding(Category::P6, message);
            }
        } else {
            report.coverage.commit_count += 1;
            check_commit(registers, record, report);
            check_idempotency_key(household, &periods, record, same_key, report);
        }
    }
}

/// Returns true if both the gate and the submitter can have lost the decision.
fn may_repeat(household: &Household, record: &ActionRecord) -> bool {
    record.is_waived && household.may_have_forgotten(record)
}

/// Returns true if `record` has more webhooks than one, and one for each gap in the archive after its submission. No
/// other restore loses the commit of a webhook that was sent.
fn has_repeated_webhook(household: &Household, record: &ActionRecord) -> bool {
    let webhook = Operation::WebhookSent { action: record.action.id };
    let gap_count = household.iter_gaps().filter(|[_, restore_ns]| record.submitted_ns < *restore_ns).count();
    household.events.iter().filter(|event| event.operation == webhook).count() > 1 + gap_count
}

fn has_repeating_store(household: &Household, record: &ActionRecord) -> bool {
    let mut stores = FxHashSet::default();
    household.events.iter().any(|event| {
        matches!(event.operation, Operation::EffectRunner { action, device }
            if action == record.action.id && !stores.insert(device))
    })
}

fn check_effects(household: &Household, record: &ActionRecord, report: &mut Report) {
    let (id, effect_count) = (record.action.id, record.effect_times_ns.len());
    let transaction = &household.transactions[record.transaction];
    report.coverage.effect_count += effect_count as u64;
    // A gate that has lost the commit can give each copy of the store a permit of its own.
    let copy_count = if record.is_waived { household.count_copies_with(record) } else { 0 };
    let max_effect_count = 1 + copy_count;
    let is_repeated = effect_count > max_effect_count || effect_count > 1 && has_repeating_store(household, record);
    if is_repeated && (!may_repeat(household, record) || has_repeated_webhook(household, record)) {
        report.add_finding(Category::P3, format!("action {id} took effect {effect_count} times"));
    }
    if effect_count > 0 && transaction.status == Status::Rejected {
        report.add_finding(Category::P5, format!("action {id} was refused but took effect"));
    }
    if record.effect_times_ns.iter().any(|&time_ns| time_ns < transaction.start_ns) {
        report.add_finding(Category::P5, format!("action {id} took effect before its device could reach the gate"));
    }
}

fn check_idempotency_key(
    household: &Household,
    periods: &[GatePeriod],
    record: &ActionRecord,
    same_key: &[&ActionRecord],
    report: &mut Report,
) {
    let find_earlier_holder = |&period: &GatePeriod| {
        // An action that failed or did not run releases its key.
        let keeps_key = |record: &ActionRecord| household.is_charged_in(record, period) && record.refunded_amount == 0;
        let first = same_key.iter().find(|other| keeps_key(other))?;
        (first.action.id != record.action.id && keeps_key(record)).then_some(first)
    };
    if let Some(first) = periods.iter().find_map(find_earlier_holder) {
        let message =
            format!("actions {} and {} committed with one idempotency key", first.action.id, record.action.id);
        report.add_finding(Category::P3, message);
    }
}

fn check_commit(registers: &Registers, record: &ActionRecord, report: &mut Report) {
    let (household, action) = (registers.household, record.action);
    let transaction = &household.transactions[record.transaction];
    let needs_gate = action.consistency == Consistency::Gated
        || action.idempotency_key.is_some()
        || action.consistency == Consistency::Local && record.was_held() && !household.may_have_forgotten(record);
    if needs_gate && household.find_send_time(record) > transaction.end_ns {
        report.add_finding(Category::P5, format!("action {} committed without a link to the gate", action.id));
    }
    let removal = household.removals.get(&action.device);
    let is_removed = removal.is_some_and(|removal| removal.end_ns < transaction.start_ns);
    if transaction.author == GATE && is_removed && !household.may_use_old_cloud(transaction) {
        report.add_finding(Category::P5, format!("action {} committed after its device was removed", action.id));
    }
    for &device in record.fresh_from.iter().flatten().filter(|device| !household.removals.contains_key(device)) {
        if household.connectivity.find_any_link(device, transaction.start_ns) > transaction.end_ns {
            let message = format!("action {} committed while its fresh_from device {device} had no link", action.id);
            report.add_finding(Category::P5, message);
        }
    }
    let category = if transaction.author == GATE { Category::P3 } else { Category::P5 };
    let held = &registers.knowledge.pasts[record.transaction];
    for &index in &record.reads {
        let read = &household.reads[index];
        if read.is_flagged() && !action.accepts_conflicts {
            let message = format!("action {} committed on a flagged {}", action.id, household.describe_read(index));
            report.add_finding(Category::P5, message);
        }
        let unseen = (read.keys.clone()).find_map(|key| {
            registers.find_missing(key, read.find_item(key), held, transaction.author, transaction.end_ns)
        });
        if let Some(write) = unseen {
            let message = format!(
                "action {} committed although its {} had not seen the {}",
                action.id,
                household.describe_read(index),
                household.describe_write(write)
            );
            report.add_finding(category, message);
        }
    }
}

fn is_refusal_justified(
    registers: &Registers,
    record: &ActionRecord,
    reason: &RefusalReason,
    decided_ns: u64,
    same_key: &[&ActionRecord],
) -> bool {
    let (household, action) = (registers.household, record.action);
    let may_have_invalid_read = || {
        record.reads.iter().any(|&read| {
            (household.reads[read].is_flagged() && !action.accepts_conflicts)
                || may_be_stale(registers, read, action.get_client(), decided_ns)
                || may_be_stale_by_lost_commit(household, record, read)
        })
    };
    match reason {
        RefusalReason::StaleRead | RefusalReason::Conflict => may_have_invalid_read(),
        // `relations` checks these.
        RefusalReason::Denied | RefusalReason::DependencyFailed | RefusalReason::GroupFailed => true,
        RefusalReason::OverBudget => action.spend.is_some(),
        RefusalReason::Duplicate => same_key.iter().any(|other| {
            let transaction = &household.transactions[other.transaction];
            transaction.start_ns <= decided_ns
                && (transaction.status != Status::Rejected || may_follow_lost_commit(household, record, other))
        }),
        RefusalReason::Other(_) | RefusalReason::Policy(_) => {
            let is_removed = household.removals.iter().any(|(device, removal)| {
                let is_named = record.fresh_from.iter().any(|named| named.is_none_or(|named| named == *device));
                (*device == action.device || is_named) && removal.start_ns <= decided_ns
            });
            action.expects_refusal || is_removed || may_have_invalid_read()
        }
    }
}

/// Returns the first two decisions of `record` that differ in more than the absence of a policy's detail.
fn find_changed_decision<'a>(record: &ActionRecord<'a>) -> Option<(&'a ActionState, &'a ActionState)> {
    use {ActionState::Refused, RefusalReason::Policy};
    let mut decisions = record.replies.iter().map(|(_, state)| *state).filter(|state| **state != ActionState::Held);
    let mut expected = decisions.next()?;
    for state in decisions {
        match (expected, state) {
            (Refused(Policy(None)), Refused(Policy(_))) => expected = state,
            (Refused(Policy(_)), Refused(Policy(None))) => {}
            _ if state != expected => return Some((expected, state)),
            _ => {}
        }
    }
    None
}

/// Returns true if the gate can have committed `other`, then decided `record`, and lost that commit in a restore
/// before any device learned of it. A device that has downloaded the commit reports it.
pub(crate) fn may_follow_lost_commit(household: &Household, record: &ActionRecord, other: &ActionRecord) -> bool {
    let [refusal, commit] = [record, other].map(|record| &household.transactions[record.transaction]);
    let [refused_ns, redecided_ns] = [record, other].map(|record| record.find_decision().map(|(time_ns, _)| time_ns));
    record.action.id != other.action.id
        && other.has_lost_commit
        && household.lost_intervals_ns.iter().any(|&[backup_ns, restore_ns]| {
            refusal.start_ns.max(commit.start_ns) <= household.find_cluster_end(restore_ns)
                && Some(backup_ns) <= refused_ns
                && Some(restore_ns) <= redecided_ns
                && (household.is_retired(refusal.client)
                    || !household.has_downloaded_between(refusal.client, refusal.end_ns, restore_ns))
        })
}

/// Returns true if a commit that a restore lost can have written a key of `read` before `record` was decided.
fn may_be_stale_by_lost_commit(household: &Household, record: &ActionRecord, read: usize) -> bool {
    let read = &household.reads[read];
    let is_prefix = matches!(read.selector, Some(Selector::Prefix(_)));
    household.actions.iter().filter(|other| may_follow_lost_commit(household, record, other)).any(|other| {
        household.writes[household.transactions[other.transaction].writes.clone()].iter().any(|write| {
            read.keys.contains(&write.key)
                && (is_prefix || write.value.is_some() || read.find_item(write.key).is_some())
        })
    })
}

/// Returns true if a write that `read` may not have seen can have reached the submitter or the
/// authority by `time_ns`.
fn may_be_stale(registers: &Registers, read: usize, submitter: Replica, time_ns: u64) -> bool {
    let household = registers.household;
    let (record, seen) = (&household.reads[read], &registers.knowledge.read_clocks[read]);
    let is_prefix = matches!(record.selector, Some(Selector::Prefix(_)));
    // The gate cannot list the changes since a purged or a lost position.
    let may_be_lost = |&[backup_ns, restore_ns]: &[u64; 2]| {
        backup_ns <= record.end_ns
            && restore_ns <= time_ns
            && !household.has_downloaded_between(record.replica, restore_ns, record.start_ns)
    };
    if is_prefix && (household.may_purge || household.lost_intervals_ns.iter().any(may_be_lost)) {
        return true;
    }
    if household.losses.has_lost_write(record.replica, record.end_ns..=time_ns) {
        return true;
    }
    record.keys.clone().any(|key| {
        let was_present = record.find_item(key).is_some();
        let mut reachable = registers.find_reachable(key, GATE, time_ns);
        reachable.merge(&registers.find_reachable(key, Author::Replica(submitter), time_ns));
        // Only a put makes an absent-key read stale, and a copied value is one.
        (was_present && household.may_have_marker(key))
            || household.may_have_copy(key, time_ns)
            || household.losses.is_key_affected(key, GATE, time_ns)
            || registers
                .list_between(key, seen, &reachable)
                .any(|write| is_prefix || was_present || registers.is_put(write))
    })
}
