//! An owner's changes of a budget: its definition, its split and revocations.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    BudgetChange, BudgetDefinition, Ledger,
    authority::{store_ledger, update_ledger},
    count_budgets, counts_against, find_member_violation,
    ledger::{StoredLedger, build_budget_key, build_unknown_budget_error, get_stored_ledger},
    validate_amount, validate_budget_name,
};
use crate::{DeviceId, Error, Principal, Result, Role, membership, request::Context, restore};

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
        ledger.reset_absent_devices();
        restore::LastChange::record_change(transaction, &build_budget_key(&ledger.name), now_ms)
    })
}

/// Creates or changes a budget. A change keeps every fact and every share. `None` keeps the parent or the member, and an
/// empty name removes it.
pub(crate) fn set_budget(
    context: &mut Context<'_>,
    name: &str,
    change: BudgetChange,
    parent_and_member: [Option<String>; 2],
) -> Result<()> {
    validate_budget_name(name)?;
    let stored = get_stored_ledger(context.transaction, name)?;
    let definition = change.build_definition(stored.as_ref().map_or(0, |stored| stored.ledger.definition.escrow));
    definition.validate()?;
    check_not_held(context)?;
    let [parent, member] = parent_and_member.map(|name| name.map(|name| Some(name).filter(|name| !name.is_empty())));
    member.iter().flatten().try_for_each(|member| check_member(context, member))?;
    parent.iter().flatten().try_for_each(|parent| adopt_child(context, parent, name, &definition.currency))?;
    let stored = match stored {
        None if parent.is_none() && member.is_none() => return create_budget(context, name, definition),
        None => create_budget(context, name, definition.clone()).and_then(|()| load_for_owner(context, name, &[]))?,
        // The update of the parent may have changed it.
        Some(_) => load_for_owner(context, name, &[])?,
    };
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
        ledger.parent = parent.unwrap_or(ledger.parent.take());
        ledger.member = member.unwrap_or(ledger.member.take());
        ledger.update_period()
    })
}

/// Fails unless `member` has a device or an open invite, or is the cloud service. A misspelled name would cap nobody.
fn check_member(context: &mut Context<'_>, member: &str) -> Result<()> {
    crate::model::validate_name("member", member)?;
    let devices = membership::list_devices(context.transaction)?.into_iter().filter(|record| !record.is_removed());
    let mut invites = membership::list_invites(context.transaction)?;
    invites.retain(|invite| invite.redeemed_by.is_none() && context.now_ms < invite.expires_at_ms);
    let mut members = BTreeSet::from_iter(devices.map(|record| record.member));
    members.extend(invites.into_iter().map(|invite| invite.member));
    if members.contains(member) || member == Principal::for_cloud(Role::Member).member {
        return Ok(());
    }
    Err(Error::InvalidInput(format!("member {member:?} has no device and no open invite; the members are {members:?}")))
}

/// Prepares `parent` for counting the amounts of the budget `child`.
fn adopt_child(context: &mut Context<'_>, parent: &str, child: &str, currency: &str) -> Result<()> {
    let stored = load_for_owner(context, parent, &[])?;
    let problem = match &stored.ledger.definition.currency {
        own if own != currency => format!("it is in {own}, not {currency}"),
        _ if counts_against(context.transaction, parent, child)? => {
            "it is that budget, or one of its descendants".to_owned()
        }
        _ => {
            return update_ledger(context, stored, |ledger, _| {
                ledger.has_had_children = true;
                Ok(())
            });
        }
    };
    Err(Error::InvalidInput(format!("budget {parent:?} cannot be the parent of {child:?}: {problem}")))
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
    for (&device, _) in by_device.iter().filter(|(_, target)| **target > 0) {
        let member =
            membership::get_device(context.transaction, device)?.map(|record| record.member).unwrap_or_default();
        if let Some(detail) = find_member_violation(context.transaction, name, &member)? {
            return Err(Error::InvalidInput(format!("device {device} cannot have a share: {detail}")));
        }
    }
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
