//! The authority's operations on ledgers: debits, credits and reconciliation.

use super::{
    ChargeId, Day, Directive, Funding, HolderId, Ledger,
    account::{Account, close_accounts, find_account, reopen_accounts},
    archive::{PendingGrant, advance_grants},
    deferral::{Deferral, defer_if_time_lags},
    facts::{FactsUpdate, get_facts},
    holders::Holders,
    ledger::{Reservation, StoredLedger, build_budget_key, get_stored_ledger, list_stored_ledgers},
    list_ledgers,
    received::update_received_transfers,
    split::{SplitInputs, rebalance_shares},
    tree::Relatives,
};
use crate::{
    DeviceId, Result, membership,
    model::{Spend, hold_index::list_held_spends},
    request::Context,
    restore,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

const DIRECTIVE_KEY: &str = SystemKey::Directive.get_key();
const MAX_RESERVATIONS: usize = 64;
/// How long a gated spend waits for connected holders to release.
pub const RECALL_TIMEOUT_MS: i64 = 5_000;
/// How long an expired reservation is kept, so that its action is refused instead of recalling again.
const RESERVATION_RETENTION_MS: i64 = 5_000;

/// The result of a gated spend.
pub(crate) enum Debit {
    Charged(Funding),
    /// Connected holders have been asked to release the missing amount.
    Recalling {
        timeout_ms: u64,
    },
    Insufficient {
        available: u64,
    },
    /// The budget is another member's.
    Forbidden(String),
    UnknownBudget,
}

/// Brings a ledger up to date, applies `change`, rebalances the shares and writes the ledger if it
/// differs from the stored one. Its relatives then recall or grant what that requires.
pub(super) fn update_ledger<T>(
    context: &mut Context<'_>,
    stored: StoredLedger,
    change: impl FnOnce(&mut Ledger, &mut dyn Transaction) -> Result<T>,
) -> Result<T> {
    // A change may detach the ledger from its parent.
    let had_relatives = stored.ledger.has_relatives();
    let (output, mut ledger) = update_one_ledger(context, stored, change)?;
    ledger.has_had_children |= had_relatives;
    update_relatives(context, &ledger).map(|()| output)
}

fn update_relatives(context: &mut Context<'_>, ledger: &Ledger) -> Result<()> {
    for stored in if ledger.has_relatives() { list_stored_ledgers(context.transaction)? } else { Vec::new() } {
        if stored.ledger.has_relatives() && stored.ledger.name != ledger.name {
            update_one_ledger(context, stored, |_, _| Ok(()))?;
        }
    }
    Ok(())
}

/// Applies `change` to every ledger, and then lets each relative use what a later one has freed.
fn update_all_ledgers(
    context: &mut Context<'_>,
    ledgers: Vec<StoredLedger>,
    change: impl Fn(&mut Ledger, &mut dyn Transaction) -> Result<()>,
) -> Result<()> {
    let mut last_relative = None;
    for stored in ledgers {
        let ((), ledger) = update_one_ledger(context, stored, &change)?;
        last_relative = Some(ledger).filter(Ledger::has_relatives).or(last_relative);
    }
    last_relative.map_or(Ok(()), |ledger| update_relatives(context, &ledger))
}

fn update_one_ledger<T>(
    context: &mut Context<'_>,
    StoredLedger { ledger: mut unchanged, migration }: StoredLedger,
    change: impl FnOnce(&mut Ledger, &mut dyn Transaction) -> Result<T>,
) -> Result<(T, Ledger)> {
    let holders = Holders::load(context.transaction)?;
    // A new day within the period is written only with another change, so that an idle sync writes nothing.
    let is_write_due = migration.is_some() || context.now_ms >= unchanged.period_end_ms;
    unchanged.advance_time(context.now_ms)?;
    let mut ledger = unchanged.clone();
    ledger.reservations.retain(|reservation| context.now_ms < reservation.deadline_ms + RESERVATION_RETENTION_MS);
    reopen_accounts(context.transaction, &mut ledger, &holders, migration.is_some())?;
    if let Some(migration) = &migration {
        for pending in ledger.accounts.iter_mut().map(|account| &mut account.pending_grant) {
            *pending = PendingGrant::new_unlogged(pending.amount);
        }
        let updates = ledger.recompute_totals(context.transaction, migration)?;
        store_facts(context.transaction, &ledger, updates)?;
    }
    // While the clock is unconfirmed the day may have ended, so nothing is charged to it or granted from it.
    if !defer_if_time_lags(context, if migration.is_some() { Deferral::Rebuild } else { Deferral::Charges })? {
        let updates = ledger.absorb_counters(context.transaction, &holders)?;
        store_facts(context.transaction, &ledger, updates)?;
    }
    ledger.absorb_demand(&holders, context.now_ms);
    let output = change(&mut ledger, context.transaction)?;
    let enrolled = list_enrolled_devices(context.transaction)?;
    close_accounts(context.transaction, &mut ledger, &holders, &enrolled)?;
    ledger.revoked.retain(|device| enrolled.contains(device));
    let (relatives, mut eligible) = (Relatives::load(context.transaction, &ledger, Some(context.now_ms))?, enrolled);
    if let tree = relatives.build_tree(&ledger)
        && tree.is_restricted()
    {
        let mut records = membership::list_devices(context.transaction)?;
        records.retain(|record| tree.find_member_violation(&record.member).is_none());
        eligible.retain(|device| records.iter().any(|record| record.device == *device));
    }
    let inputs = SplitInputs {
        enrolled_devices: &eligible,
        connected_devices: if context.is_clock_unconfirmed || relatives.has_migration {
            &[]
        } else {
            context.connected_devices
        },
        relatives: &relatives,
        is_revoked_fleet_wide: get_directive(context.transaction)?.is_escrow_revoked,
        holders: &holders,
        held_spends: list_held_spends(context.transaction, context.now_ms)?,
    };
    let is_reconfigured =
        (ledger.configured_at_ms, &ledger.targets) != (unchanged.configured_at_ms, &unchanged.targets);
    update_received_transfers(context.transaction, &mut ledger, &holders, is_reconfigured, |ledger, transfers| {
        rebalance_shares(ledger, &inputs, transfers)
    })?;
    advance_grants(&mut ledger, context.transaction.get_knowledge()?.cursor.position + 1, context.archived_position);
    if is_write_due || ledger != unchanged {
        // The split has counted them as present. Their return alone is not worth a write.
        ledger.absent_devices.retain(|device| !inputs.connected_devices.contains(device));
        store_ledger(context, &ledger)?;
    }
    Ok((output, ledger))
}

pub(super) fn store_facts(
    transaction: &mut dyn Transaction,
    ledger: &Ledger,
    updates: impl IntoIterator<Item = FactsUpdate>,
) -> Result<()> {
    updates.into_iter().try_for_each(|update| update.store(transaction, &ledger.name, ledger.totals.get_day()))
}

pub(super) fn list_enrolled_devices(view: &mut dyn ItemView) -> Result<Vec<DeviceId>> {
    let devices = membership::list_devices(view)?;
    Ok(devices.iter().filter(|record| !record.is_removed()).map(|record| record.device).collect())
}

pub(super) fn store_ledger(context: &mut Context<'_>, ledger: &Ledger) -> Result<()> {
    system::write_value(context.transaction, &build_budget_key(&ledger.name), ledger)
}

/// Absorbs the holders' counters, starts new periods and rebalances. With `settling_holder`, it
/// first gives that holder of the principal's device an account. Does nothing in a restore hold.
pub fn reconcile_ledgers(context: &mut Context<'_>, settling_holder: Option<HolderId>) -> Result<()> {
    let device = context.principal.device;
    update_unless_held(context, |ledger, view| {
        let Some(holder) = settling_holder else { return Ok(()) };
        let is_known = find_account(view, ledger, holder)?.is_some();
        match ledger.accounts.iter_mut().find(|account| account.holder == holder) {
            // An account that a transfer opened may have the donor's device.
            Some(account) if account.granted == 0 => account.device = device,
            None if !is_known => ledger.accounts.push(Account::new(holder, device)),
            _ => {}
        }
        Ok(())
    })
}

/// Applies `change` to every ledger, except in a restore hold.
fn update_unless_held(
    context: &mut Context<'_>,
    change: impl Fn(&mut Ledger, &mut dyn Transaction) -> Result<()>,
) -> Result<()> {
    let ledgers = list_stored_ledgers(context.transaction)?;
    if ledgers.is_empty() || restore::get_awaited_devices(context.transaction)?.is_some() {
        return Ok(());
    }
    update_all_ledgers(context, ledgers, change)
}

/// Computes the totals of every ledger from its facts. Call it after facts from another log have arrived.
pub fn rebuild_ledgers(context: &mut Context<'_>) -> Result<()> {
    let mut ledgers = list_stored_ledgers(context.transaction)?;
    ledgers.iter_mut().for_each(|stored| _ = stored.migration.get_or_insert_default());
    // A relative's totals may be too low until its turn, so nothing is granted before the second pass.
    let connected_devices = context.connected_devices;
    let has_relatives = ledgers.iter().any(|stored| stored.ledger.has_relatives());
    context.connected_devices = if has_relatives { &[] } else { connected_devices };
    let result = update_all_ledgers(context, ledgers, |_, _| Ok(()));
    context.connected_devices = connected_devices;
    if has_relatives { result.and_then(|()| reconcile_ledgers(context, None)) } else { result }
}

/// Charges a gated spend of `member` to the free pool, or recalls what is missing from connected holders.
pub(crate) fn debit_budget(
    context: &mut Context<'_>,
    spend: &Spend,
    member: &str,
    compute_id: impl FnOnce() -> ChargeId,
) -> Result<Debit> {
    request_amount::<true>(context, spend, member, compute_id)
}

/// As [`debit_budget`], but in place of a charge it keeps the amount free for a debit with the same id.
pub(crate) fn reserve_amount(context: &mut Context<'_>, spend: &Spend, member: &str, id: ChargeId) -> Result<Debit> {
    request_amount::<false>(context, spend, member, || id)
}

fn request_amount<const CHARGES: bool>(
    context: &mut Context<'_>,
    spend: &Spend,
    member: &str,
    compute_id: impl FnOnce() -> ChargeId,
) -> Result<Debit> {
    let Some(mut stored) = get_stored_ledger(context.transaction, &spend.budget)? else {
        return Ok(Debit::UnknownBudget);
    };
    let (now_ms, connected_devices) = (context.now_ms, context.connected_devices);
    let reconnect_deadline_ms = context.reconnect_deadline_ms;
    let charge = |ledger: &mut Ledger| {
        if CHARGES {
            ledger.totals.add_amount(ledger.totals.get_day(), spend.amount.into());
        }
        Debit::Charged(Funding::Gate { time_ms: ledger.day_end_ms - 1 })
    };
    // Counters are absorbed as they arrive, so the common case reads and writes only the ledger.
    let is_current =
        stored.migration.is_none() && now_ms < stored.ledger.day_end_ms && stored.ledger.reservations.is_empty();
    let is_allowance = stored.ledger.has_relatives() || stored.ledger.member.is_some();
    if is_current && !is_allowance && spend.amount <= stored.ledger.get_available() {
        let debit = charge(&mut stored.ledger);
        return if CHARGES { store_ledger(context, &stored.ledger).map(|()| debit) } else { Ok(debit) };
    }
    if Relatives::load(context.transaction, &stored.ledger, None)?.has_migration {
        update_relatives(context, &stored.ledger)?;
    }
    let id = compute_id();
    update_ledger(context, stored, |ledger, view| {
        let relatives = Relatives::load(view, ledger, Some(now_ms))?;
        if let Some(detail) = relatives.build_tree(ledger).find_member_violation(member) {
            return Ok(Debit::Forbidden(detail));
        }
        let (mut available, mut unspent, mut reachable) = (u64::MAX, u64::MAX, u64::MAX);
        for level in relatives.build_tree(ledger).list_levels() {
            // A group may spend from several budgets of one level.
            let others =
                level.members.iter().filter(|other| other.name != ledger.name).flat_map(|other| &other.reservations);
            let claimed: u64 =
                others.filter(|reservation| reservation.charge == id).map(|reservation| reservation.amount).sum();
            let (level_unspent, level_reachable) = level.compute_recall_bounds(connected_devices);
            available = available.min(level.get_available().saturating_sub(claimed));
            unspent = unspent.min(level_unspent.saturating_sub(claimed));
            reachable = reachable.min(level_reachable.saturating_sub(claimed));
        }
        let index = ledger.reservations.iter().position(|reservation| reservation.charge == id);
        let deadline_ms = index.map_or(now_ms + RECALL_TIMEOUT_MS, |index| ledger.reservations[index].deadline_ms);
        let wait_end_ms = if spend.amount > reachable { deadline_ms.min(reconnect_deadline_ms) } else { deadline_ms };
        if spend.amount > available && spend.amount <= unspent && now_ms < wait_end_ms {
            // Without capacity the action waits for the other recalls, and its timeout starts with its own.
            if index.is_none() && ledger.reservations.len() < MAX_RESERVATIONS {
                ledger.reservations.push(Reservation { charge: id, amount: spend.amount, deadline_ms });
            }
            return Ok(Debit::Recalling { timeout_ms: wait_end_ms.abs_diff(now_ms) });
        }
        ledger.reservations.retain(|reservation| reservation.charge != id);
        if spend.amount > available {
            return Ok(Debit::Insufficient { available });
        }
        if !CHARGES {
            ledger.reservations.push(Reservation { charge: id, amount: spend.amount, deadline_ms });
        }
        Ok(charge(ledger))
    })
}

/// Returns `credit` to the day to which `spend` was charged, so it frees nothing if that period has ended. A negative
/// credit charges again. Returns the funding that later credits must name.
pub(crate) fn credit_budget(
    context: &mut Context<'_>,
    spend: &Spend,
    mut funding: Funding,
    credit: i128,
) -> Result<Funding> {
    let Some(stored) = get_stored_ledger(context.transaction, &spend.budget)? else { return Ok(funding) };
    update_ledger(context, stored, |ledger, view| {
        let day = match funding {
            Funding::Gate { time_ms } => Some(Day::find_containing(time_ms, &ledger.time_zone)?),
            Funding::Share { holder, spent } => {
                get_facts(view, &ledger.name, holder)?.find_spend_day(spent, spend.amount)
            }
        };
        // No later spend dates this spend of 0, so its first credit does.
        if day.is_none() && spend.amount == 0 {
            funding = Funding::Gate { time_ms: ledger.day_end_ms - 1 };
        }
        let day = day.unwrap_or(ledger.totals.get_day());
        ledger.totals.add_amount(day, -credit);
        if matches!(funding, Funding::Share { .. }) {
            ledger.credit_undated_totals(day, credit);
        }
        ledger.update_period().map(|()| funding)
    })
}

pub(super) fn get_directive(view: &mut dyn ItemView) -> Result<Directive> {
    Ok(system::read_value(view, DIRECTIVE_KEY, Directive::max)?.unwrap_or_default())
}

pub(crate) fn apply_directive(context: &mut Context<'_>, directive: Directive) -> Result<()> {
    let applied = get_directive(context.transaction)?;
    if directive.generation <= applied.generation {
        return Ok(());
    }
    system::write_value(context.transaction, DIRECTIVE_KEY, &directive)?;
    update_unless_held(context, |ledger, _| {
        ledger.reset_absent_devices();
        Ok(())
    })
}

/// Reports whether shares are being recalled for a gated spend.
pub fn has_reservation(view: &mut dyn ItemView) -> Result<bool> {
    Ok(list_ledgers(view)?.iter().any(|ledger| !ledger.reservations.is_empty()))
}

/// Returns the next end of a period or of a reservation.
pub fn get_deadline_ms(view: &mut dyn ItemView) -> Result<Option<i64>> {
    let get_deadline = |ledger: &Ledger| {
        let expiries = ledger.reservations.iter().map(|reservation| reservation.deadline_ms + RESERVATION_RETENTION_MS);
        expiries.fold(ledger.period_end_ms, i64::min)
    };
    Ok(list_ledgers(view)?.iter().map(get_deadline).min())
}
