//! An owner's changes of a budget: its definition, its split and revocations.

use std::collections::BTreeMap;

use super::{
    BudgetChange, BudgetDefinition, Ledger,
    authority::{store_ledger, update_ledger},
    count_budgets,
    ledger::{StoredLedger, build_budget_key, build_unknown_budget_error, get_stored_ledger},
    validate_amount, validate_budget_name,
};
use crate::{DeviceId, Error, Result, membership, request::Context, restore};

const MAX_BUDGETS: usize = 32;

fn check_not_held(context: &mut Context<'_>) -> Result<()> {
    match restore::get_awaited_devices(context.transaction)? {
        None => Ok(()),
        Some(devices) => Err(Error::PermissionDenied(format!(
            "budgets are held after a cloud restore until devices {devices:?} synchronize or the operator overrides the hold"
        ))),
    }
}

/// Loads a ledger for a change by an owner that names `devices`.
pub(super) fn load_for_owner(context: &mut Context<'_>, name: &str, devices: &[DeviceId]) -> Result<StoredLedger> {
    validate_budget_name(name)?;
    check_not_held(context)?;
    for &device in devices {
        if membership::get_device(context.transaction, device)?.is_none() {
            return Err(Error::NotFound(format!("device {device} is not in this household")));
        }
    }
    get_stored_ledger(context.transaction, name)?.ok_or_else(|| build_unknown_budget_error(name))
}

/// As [`update_ledger`], and records the time of the `change`.
fn configure_ledger(
    context: &mut Context<'_>,
    stored: StoredLedger,
    change: impl FnOnce(&mut Ledger) -> Result<()>,
) -> Result<()> {
    let now_ms = context.now_ms;
    update_ledger(context, stored, |ledger, transaction| {
        change(ledger)?;
        ledger.configured_at_ms = now_ms;
        restore::LastChange::record_change(transaction, &build_budget_key(&ledger.name), now_ms)
    })
}

/// Creates or changes a budget. A change keeps every fact and every share.
pub(crate) fn set_budget(context: &mut Context<'_>, name: &str, change: BudgetChange) -> Result<()> {
    validate_budget_name(name)?;
    let stored = get_stored_ledger(context.transaction, name)?;
    let definition = change.build_definition(stored.as_ref().map_or(0, |stored| stored.ledger.definition.escrow));
    definition.validate()?;
    check_not_held(context)?;
    let Some(stored) = stored else { return create_budget(context, name, definition) };
    configure_ledger(context, stored, |ledger| {
        if definition.currency != ledger.definition.currency {
            let currency = &ledger.definition.currency;
            return Err(Error::InvalidInput(format!("budget {name:?} is in {currency}; a currency cannot change")));
        }
        let period = change.period;
        if ledger.would_count_undated(period) && !change.count_undated {
            return Err(Error::InvalidInput(format!(
                "budget {name:?} has amounts that a release before 0.4.0 stored without a day, and that may precede this \
                 {period}; count them all with --count-undated (count_undated), or change the period in the next {period}"
            )));
        }
        ledger.definition = definition;
        ledger.update_period()
    })
}

fn create_budget(context: &mut Context<'_>, name: &str, definition: BudgetDefinition) -> Result<()> {
    if count_budgets(context.transaction)? >= MAX_BUDGETS {
        return Err(Error::InvalidInput(format!("the household has {MAX_BUDGETS} budgets, the limit")));
    }
    let time_zone = membership::get_household(context.transaction)?.map_or("UTC".to_owned(), |record| record.time_zone);
    let ledger = Ledger::new(name.to_owned(), definition, time_zone, context.now_ms)?;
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
    configure_ledger(context, stored, |ledger| {
        ledger.targets = Some(by_device).filter(|targets| !targets.is_empty());
        ledger.revoked.clear();
        Ok(())
    })
}

pub(crate) fn revoke_share(context: &mut Context<'_>, name: &str, device: DeviceId) -> Result<()> {
    let stored = load_for_owner(context, name, &[device])?;
    configure_ledger(context, stored, |ledger| {
        ledger.revoked.insert(device);
        Ok(())
    })
}
