//! The authority's operations on ledgers: configuration, debits, credits and reconciliation.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{
    BudgetDefinition, Funding, HolderId, Ledger, Period,
    account::{Account, close_accounts, find_account, reopen_accounts},
    archive::{PendingGrant, advance_grants},
    deferral::{Deferral, defer_if_time_lags},
    forks::{list_charges, list_ended_spends, rebuild_past_charges, roll_over_shorter_period},
    holders::{Holders, clamp_amount},
    ledger::{
        Reservation, StoredLedger, build_budget_key, build_unknown_budget_error, get_stored_ledger, list_stored_ledgers,
    },
    list_ledgers,
    missing_charges::list_past_charges,
    past::PastCharges,
    past_adjustments::{record_adjustments, roll_over_ledger},
    past_spends::{find_charge_time_ms, record_past_spends},
    received::update_received_transfers,
    split::{SplitInputs, rebalance_shares},
    validate_amount, validate_budget_name,
};
use crate::{
    DeviceId, Error, Result,
    contract::{ActionId, Charge, HoldIndex, Spend},
    membership,
    request::Context,
    restore, system,
    view::{ItemView, Transaction},
};

const DIRECTIVE_KEY: &str = "\0directive";
const MAX_BUDGETS: usize = 32;
const MAX_RESERVATIONS: usize = 64;
/// How long a gated spend waits for connected holders to release.
pub const RECALL_TIMEOUT_MS: i64 = 5_000;
/// How long an expired reservation is kept, so that its action is refused instead of recalling again.
const RESERVATION_RETENTION_MS: i64 = 5_000;

/// A fleet-wide order by the operator. A shard keeps the last one, and applies it to each household
/// when that household is next active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Directive {
    /// Grows with each order.
    pub generation: u64,
    /// Recalls every share and stops grants. A later order without it splits the escrow again.
    pub is_escrow_revoked: bool,
}

impl system::SystemValue for Directive {}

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
    UnknownBudget,
}

/// Brings a ledger up to date, applies `change`, rebalances the shares and writes the ledger if it
/// differs from the stored one.
fn update_ledger<T>(
    context: &mut Context<'_>,
    stored: StoredLedger,
    change: impl FnOnce(&mut Ledger) -> Result<T>,
) -> Result<T> {
    update_ledger_in_transaction(context, stored, |ledger, _| change(ledger))
}

fn update_ledger_in_transaction<T>(
    context: &mut Context<'_>,
    stored: StoredLedger,
    change: impl FnOnce(&mut Ledger, &mut dyn Transaction) -> Result<T>,
) -> Result<T> {
    let holders = Holders::load(context.transaction)?;
    let mut ledger = stored.ledger.clone();
    if stored.has_outdated_period {
        let time_ms = context.now_ms.min(ledger.period.end_ms - 1);
        apply_period_length(context.transaction, &mut ledger, time_ms)?;
    }
    for version in stored.concurrent_versions.iter().filter(|version| version.period.start_ms < ledger.period.start_ms)
    {
        record_adjustments(context.transaction, version, ledger.period.start_ms)?;
    }
    let mut past_spends = list_ended_spends(&ledger, &stored.concurrent_versions);
    past_spends.extend(roll_over_shorter_period(
        context.transaction,
        &mut ledger,
        &stored.concurrent_versions,
        context.now_ms,
    )?);
    past_spends.extend(roll_over_ledger(context.transaction, &mut ledger, context.now_ms)?);
    ledger.reservations.retain(|reservation| context.now_ms < reservation.deadline_ms + RESERVATION_RETENTION_MS);
    reopen_accounts(context.transaction, &mut ledger, &holders, stored.is_forked)?;
    // While the time may be behind, the period may have ended: it is neither charged for spends nor granted from.
    if !defer_if_time_lags(context, if stored.is_forked { Deferral::Rebuild } else { Deferral::Charges })? {
        past_spends.extend(ledger.absorb_counters(&holders));
    }
    record_past_spends(context.transaction, &ledger, past_spends)?;
    ledger.absorb_demand(&holders, context.now_ms);
    if stored.is_forked {
        for pending in ledger.accounts.iter_mut().map(|account| &mut account.pending_grant) {
            *pending = PendingGrant::new_unlogged(pending.amount);
        }
        audit_charges(context.transaction, &mut ledger, &stored.concurrent_versions)?;
    }
    let output = change(&mut ledger, context.transaction)?;
    let enrolled = list_enrolled_devices(context.transaction)?;
    close_accounts(context.transaction, &mut ledger, &holders, &enrolled)?;
    ledger.revoked.retain(|device| enrolled.contains(device));
    let inputs = SplitInputs {
        enrolled_devices: &enrolled,
        connected_devices: if context.is_clock_unconfirmed { &[] } else { context.connected_devices },
        is_revoked_fleet_wide: get_directive(context.transaction)?.is_escrow_revoked,
        holders: &holders,
        held_amounts: HoldIndex::load(context.transaction)?.list_held_amounts(
            context.transaction,
            &ledger.name,
            context.now_ms,
        )?,
    };
    let is_reconfigured =
        (ledger.configured_at_ms, &ledger.targets) != (stored.ledger.configured_at_ms, &stored.ledger.targets);
    update_received_transfers(context.transaction, &mut ledger, &holders, is_reconfigured, |ledger, transfers| {
        rebalance_shares(ledger, &inputs, transfers)
    })?;
    advance_grants(&mut ledger, context.transaction.get_knowledge()?.cursor.position + 1, context.archived_position);
    if stored.is_forked || ledger != stored.ledger {
        store_ledger(context, &ledger)?;
    }
    Ok(output)
}

/// As [`update_ledger_in_transaction`], for an owner's `change` of the configuration.
fn configure_ledger(
    context: &mut Context<'_>,
    stored: StoredLedger,
    change: impl FnOnce(&mut Ledger, &mut dyn Transaction) -> Result<()>,
) -> Result<()> {
    let now_ms = context.now_ms;
    update_ledger_in_transaction(context, stored, |ledger, transaction| {
        change(ledger, transaction)?;
        ledger.configured_at_ms = now_ms;
        restore::LastChange::record_change(transaction, &build_budget_key(&ledger.name), now_ms)
    })
}

/// Continues the period as the one of the definition's new length that contains `time_ms`.
fn apply_period_length(transaction: &mut dyn Transaction, ledger: &mut Ledger, time_ms: i64) -> Result<()> {
    ledger.change_period_length(ledger.definition.period, time_ms)?;
    ledger.add_missing_charges(&list_past_charges(transaction, ledger)?);
    Ok(())
}

pub(super) fn list_enrolled_devices(view: &mut dyn ItemView) -> Result<Vec<DeviceId>> {
    let devices = membership::list_devices(view)?;
    Ok(devices.iter().filter(|record| !record.is_removed()).map(|record| record.device).collect())
}

fn store_ledger(context: &mut Context<'_>, ledger: &Ledger) -> Result<()> {
    system::write_value(context.transaction, &build_budget_key(&ledger.name), ledger)
}

/// Computes `charged` again from the action records, after a cloud restore.
fn audit_charges(view: &mut dyn ItemView, ledger: &mut Ledger, concurrent_versions: &[Ledger]) -> Result<()> {
    let charges = list_charges(view, ledger)?;
    if !concurrent_versions.is_empty() {
        rebuild_past_charges(view, ledger, concurrent_versions, &charges)?;
    }
    let escrow_spends = ledger.accounts.iter().map(|account| account.spent.saturating_sub(account.spent_before_period));
    let mut total: i128 = escrow_spends.chain([ledger.get_carried_charge()]).map(i128::from).sum();
    for (charge, _) in charges.iter().filter(|(charge, _)| ledger.is_charged_now(charge.funding)) {
        let debit = if matches!(charge.funding, Funding::Gate { .. }) { charge.spend.amount } else { 0 };
        total += i128::from(debit) - i128::from(charge.credited);
    }
    ledger.charged = clamp_amount(total + ledger.adjustment);
    Ok(())
}

/// Absorbs the holders' counters, starts new periods and rebalances. With `settling_holder`, it
/// first gives that holder of the principal's device an account. Does nothing in a restore hold.
pub fn reconcile_ledgers(context: &mut Context<'_>, settling_holder: Option<HolderId>) -> Result<()> {
    let ledgers = list_stored_ledgers(context.transaction)?;
    if ledgers.is_empty() || restore::get_awaited_devices(context.transaction)?.is_some() {
        return Ok(());
    }
    let device = context.principal.device;
    ledgers.into_iter().try_for_each(|stored| {
        let Some(holder) = settling_holder else { return update_ledger(context, stored, |_| Ok(())) };
        let is_known = find_account(context.transaction, &stored.ledger, holder)?.is_some();
        update_ledger(context, stored, |ledger| {
            match ledger.accounts.iter_mut().find(|account| account.holder == holder) {
                // An account that a transfer opened may have the donor's device.
                Some(account) if account.granted == 0 => account.device = device,
                None if !is_known => ledger.accounts.push(Account::new(holder, device)),
                _ => {}
            }
            revert_write_off(ledger, holder);
            Ok(())
        })
    })
}

/// Gives a holder that has reported the part of this period's write-off that its counters do not explain.
/// What exceeds the escrow cap stays charged: a holder settles before it downloads the write-off, and may spend until then.
fn revert_write_off(ledger: &mut Ledger, holder: HolderId) {
    let unallocated_escrow = ledger.definition.escrow.saturating_sub(ledger.get_outstanding());
    let Some(account) = ledger.accounts.iter_mut().find(|account| account.holder == holder) else { return };
    let amount = account.written_off.saturating_sub(account.written_off_before_period).min(unallocated_escrow);
    account.written_off -= amount;
    account.share = account.share.saturating_add(amount);
    ledger.charged = ledger.charged.saturating_sub(amount);
    ledger.adjustment -= i128::from(amount);
}

/// Reconciles every ledger against the action records, at the end of a restore hold.
pub fn rebuild_ledgers(context: &mut Context<'_>) -> Result<()> {
    list_stored_ledgers(context.transaction)?
        .into_iter()
        .try_for_each(|stored| update_ledger(context, StoredLedger { is_forked: true, ..stored }, |_| Ok(())))
}

/// Charges a gated spend to the free pool, or recalls what is missing from connected holders.
pub(crate) fn debit_budget(context: &mut Context<'_>, action: &ActionId, spend: &Spend) -> Result<Debit> {
    let Some(mut stored) = get_stored_ledger(context.transaction, &spend.budget)? else {
        return Ok(Debit::UnknownBudget);
    };
    let (now_ms, connected_devices) = (context.now_ms, context.connected_devices);
    let reconnect_deadline_ms = context.reconnect_deadline_ms;
    let charge = |ledger: &mut Ledger| {
        ledger.charged += spend.amount;
        Debit::Charged(Funding::Gate { period_start_ms: ledger.period.start_ms })
    };
    // Counters are absorbed as they arrive, so the common case reads and writes only the ledger.
    let is_current = !stored.is_forked && now_ms < stored.ledger.period.end_ms && stored.ledger.reservations.is_empty();
    if is_current && spend.amount <= stored.ledger.get_available() {
        let debit = charge(&mut stored.ledger);
        return store_ledger(context, &stored.ledger).map(|()| debit);
    }
    update_ledger(context, stored, |ledger| {
        let index = ledger.reservations.iter().position(|reservation| reservation.action == *action);
        let deadline_ms = index.map_or(now_ms + RECALL_TIMEOUT_MS, |index| ledger.reservations[index].deadline_ms);
        let available = ledger.get_available();
        let connected = connected_devices.iter().collect::<BTreeSet<_>>().into_iter();
        let recallable: u64 = connected.filter_map(|&device| Some(ledger.get_active_account(device)?.share)).sum();
        let unreachable = ledger.get_outstanding().saturating_sub(recallable);
        let unspent = ledger.definition.limit.saturating_sub(ledger.charged);
        let needs_reconnect = spend.amount > unspent.saturating_sub(unreachable);
        let wait_end_ms = if needs_reconnect { deadline_ms.min(reconnect_deadline_ms) } else { deadline_ms };
        if spend.amount > available && spend.amount <= unspent && now_ms < wait_end_ms {
            // Without room the action waits for the other recalls, and its timeout starts with its own.
            if index.is_none() && ledger.reservations.len() < MAX_RESERVATIONS {
                ledger.reservations.push(Reservation { action: action.clone(), amount: spend.amount, deadline_ms });
            }
            return Ok(Debit::Recalling { timeout_ms: wait_end_ms.abs_diff(now_ms) });
        }
        ledger.reservations.retain(|reservation| reservation.action != *action);
        Ok(if spend.amount <= available { charge(ledger) } else { Debit::Insufficient { available } })
    })
}

/// Returns `credit` to the period that `charge` was charged to. An earlier period is closed, so
/// its credit frees nothing. A negative credit charges again. Returns the funding that later credits must name.
pub(crate) fn credit_budget(
    context: &mut Context<'_>,
    charge: &Charge,
    decided_at_ms: Option<i64>,
    credit: i128,
) -> Result<Funding> {
    let Some(stored) = get_stored_ledger(context.transaction, &charge.spend.budget)? else { return Ok(charge.funding) };
    update_ledger_in_transaction(context, stored, |ledger, view| {
        let funding = match charge.funding {
            // A spend of 0 does not move its holder's counter, so only a later spend proves it to be of an earlier period.
            Funding::Share { holder, spent }
                if (charge.spend.amount, charge.credited) == (0, 0)
                    && ledger.get_account(holder).is_none_or(|account| spent >= account.spent_before_period) =>
            {
                Funding::Gate { period_start_ms: ledger.period.start_ms }
            }
            funding => ledger.resolve_funding(funding, decided_at_ms),
        };
        // A merge may have charged a gated spend to the period of its decision, which starts later than the named one.
        // A period without an entry gets one at the decision, which may be in a later month than its start.
        let has_entry = |time_ms| ledger.past_charges.contains_time(time_ms);
        let charge_time_ms = match (funding, decided_at_ms) {
            (Funding::Gate { period_start_ms }, Some(time_ms))
                if time_ms >= period_start_ms && (has_entry(time_ms) || !has_entry(period_start_ms)) =>
            {
                Some(time_ms)
            }
            _ => find_charge_time_ms(view, &ledger.name, funding)?,
        };
        ledger.add_charge(funding, charge_time_ms, -credit);
        Ok(funding)
    })
}

fn check_not_held(context: &mut Context<'_>) -> Result<()> {
    match restore::get_awaited_devices(context.transaction)? {
        None => Ok(()),
        Some(devices) => Err(Error::PermissionDenied(format!(
            "budgets are held after a cloud restore until devices {devices:?} synchronize or the operator overrides the hold"
        ))),
    }
}

/// Loads a ledger for a change by an owner that names `devices`.
fn load_for_owner(context: &mut Context<'_>, name: &str, devices: &[DeviceId]) -> Result<StoredLedger> {
    validate_budget_name(name)?;
    check_not_held(context)?;
    for &device in devices {
        if membership::get_device(context.transaction, device)?.is_none() {
            return Err(Error::NotFound(format!("device {device} is not in this household")));
        }
    }
    get_stored_ledger(context.transaction, name)?.ok_or_else(|| build_unknown_budget_error(name))
}

/// As [`set_budget`], but an existing budget keeps its escrow cap, as far as the new limit allows.
pub(crate) fn set_budget_limit(context: &mut Context<'_>, name: &str, definition: BudgetDefinition) -> Result<()> {
    validate_budget_name(name)?;
    let stored = get_stored_ledger(context.transaction, name)?;
    let escrow = stored.map_or(definition.escrow, |stored| stored.ledger.definition.escrow.min(definition.limit));
    set_budget(context, name, BudgetDefinition { escrow, ..definition })
}

/// Creates or changes a budget. A change keeps the current period's charges and every share.
pub(crate) fn set_budget(context: &mut Context<'_>, name: &str, definition: BudgetDefinition) -> Result<()> {
    validate_budget_name(name)?;
    definition.validate()?;
    check_not_held(context)?;
    let now_ms = context.now_ms;
    let Some(stored) = get_stored_ledger(context.transaction, name)? else {
        return create_budget(context, name, definition);
    };
    configure_ledger(context, stored, |ledger, transaction| {
        if definition.currency != ledger.definition.currency {
            let currency = &ledger.definition.currency;
            return Err(Error::InvalidInput(format!("budget {name:?} is in {currency}; a currency cannot change")));
        }
        let length = definition.period;
        match std::mem::replace(&mut ledger.definition, definition).period == length {
            true => ledger.change_period_length(length, now_ms),
            false => apply_period_length(transaction, ledger, now_ms),
        }
    })
}

fn create_budget(context: &mut Context<'_>, name: &str, definition: BudgetDefinition) -> Result<()> {
    if list_ledgers(context.transaction)?.len() >= MAX_BUDGETS {
        return Err(Error::InvalidInput(format!("the household has {MAX_BUDGETS} budgets, the limit")));
    }
    let time_zone = membership::get_household(context.transaction)?.map_or("UTC".to_owned(), |record| record.time_zone);
    let period = Period::find_containing(context.now_ms, definition.period, &time_zone)?;
    let ledger = Ledger {
        name: name.to_owned(),
        period,
        counted_from_ms: period.start_ms,
        past_charges: PastCharges::default(),
        definition,
        time_zone,
        configured_at_ms: context.now_ms,
        targets: None,
        revoked: BTreeSet::new(),
        charged: 0,
        adjustment: 0,
        accounts: Vec::new(),
        reservations: Vec::new(),
        demand_decayed_at_ms: context.now_ms,
    };
    restore::LastChange::record_change(context.transaction, &build_budget_key(name), context.now_ms)?;
    store_ledger(context, &ledger)
}

pub(crate) fn split_budget(context: &mut Context<'_>, name: &str, targets: &[(DeviceId, u64)]) -> Result<()> {
    let by_device: BTreeMap<DeviceId, u64> = targets.iter().copied().collect();
    if by_device.len() != targets.len() {
        return Err(Error::InvalidInput("the split names a device twice".to_owned()));
    }
    let stored = load_for_owner(context, name, &by_device.keys().copied().collect::<Vec<_>>())?;
    by_device.values().try_for_each(|&target| validate_amount("a target share", target))?;
    let (total, cap) =
        (by_device.values().fold(0, |sum: u64, target| sum.saturating_add(*target)), stored.ledger.definition.escrow);
    if total > cap {
        return Err(Error::InvalidInput(format!("the target shares total {total}; the escrow cap is {cap}")));
    }
    configure_ledger(context, stored, |ledger, _| {
        ledger.targets = Some(by_device).filter(|targets| !targets.is_empty());
        ledger.revoked.clear();
        Ok(())
    })
}

pub(crate) fn revoke_share(context: &mut Context<'_>, name: &str, device: DeviceId) -> Result<()> {
    let stored = load_for_owner(context, name, &[device])?;
    configure_ledger(context, stored, |ledger, _| {
        ledger.revoked.insert(device);
        Ok(())
    })
}

/// Returns the holders of `device` that a write-off applies to: the stranded ones, or else the active one.
/// A connected holder is not lost, and a write-off that is repeated in its period spares the successor's share.
pub(crate) fn find_lost_holders(context: &mut Context<'_>, name: &str, device: DeviceId) -> Result<Vec<HolderId>> {
    let ledger = load_for_owner(context, name, &[device])?.ledger;
    let enrolled = list_enrolled_devices(context.transaction)?;
    let accounts = ledger.accounts.iter().filter(|account| account.device == device);
    let (active, former): (Vec<&Account>, Vec<&Account>) =
        accounts.partition(|account| ledger.is_current_holder(account, &enrolled));
    let is_active_lost = former.iter().all(|account| account.share == 0 && account.written_off == 0);
    let is_connected = context.principal.device == device || context.connected_devices.contains(&device);
    if is_active_lost && is_connected && active.iter().any(|account| account.share > 0) {
        return Err(Error::InvalidInput(format!(
            "device {device} is connected, so its share is not lost; revoke the share, or remove the device first"
        )));
    }
    let lost = former.into_iter().chain(active.into_iter().filter(|_| is_active_lost));
    Ok(lost.filter(|account| account.share > 0).map(|account| account.holder).collect())
}

/// Charges a lost holder's share to the current period, since it may have been spent.
pub(crate) fn write_off_share(context: &mut Context<'_>, name: &str, holder: HolderId) -> Result<()> {
    let Some(stored) = get_stored_ledger(context.transaction, name)? else { return Ok(()) };
    update_ledger(context, stored, |ledger| {
        if let Some(account) = ledger.accounts.iter_mut().find(|account| account.holder == holder) {
            let share = std::mem::take(&mut account.share);
            account.written_off = account.written_off.saturating_add(share);
            ledger.charged = ledger.charged.saturating_add(share);
            ledger.adjustment += i128::from(share);
        }
        Ok(())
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
    reconcile_ledgers(context, None)
}

/// Reports whether shares are being recalled for a gated spend.
pub fn has_reservation(view: &mut dyn ItemView) -> Result<bool> {
    Ok(list_ledgers(view)?.iter().any(|ledger| !ledger.reservations.is_empty()))
}

/// Returns the next end of a period or of a reservation.
pub fn get_deadline_ms(view: &mut dyn ItemView) -> Result<Option<i64>> {
    let get_deadline = |ledger: &Ledger| {
        let expiries = ledger.reservations.iter().map(|reservation| reservation.deadline_ms + RESERVATION_RETENTION_MS);
        expiries.fold(ledger.period.end_ms, i64::min)
    };
    Ok(list_ledgers(view)?.iter().map(get_deadline).min())
}
