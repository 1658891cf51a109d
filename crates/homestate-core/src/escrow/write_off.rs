//! Write-offs. A lost holder's share is presumed spent, until the holder's counters show where it went.

use super::{
    Account, HolderId, Ledger,
    account::list_closed_accounts,
    authority::{list_enrolled_devices, store_facts, update_ledger},
    configuration::load_for_owner,
    facts::{FactsUpdate, list_facts},
    holders::{Holders, clamp_amount},
    ledger::get_stored_ledger,
};
use crate::{DeviceId, Error, Result, request::Context, view::ItemView};

/// A holder that has used a transfer which no donor's counters show. A write-off of the donor would charge it again.
struct MissingTransfer {
    amount: u64,
    /// Waives the transfer.
    update: FactsUpdate,
}

/// Omits the recipients among `lost_holders`.
fn list_missing_transfers(
    view: &mut dyn ItemView,
    ledger: &Ledger,
    lost_holders: &[HolderId],
) -> Result<Vec<MissingTransfer>> {
    let (holders, closed) = (Holders::load_counters(view)?, list_closed_accounts(view, &ledger.name)?);
    let mut missing = Vec::new();
    for (holder, mut facts) in list_facts(view, &ledger.name)? {
        let explained = clamp_amount(holders.get_received(holder, &ledger.name)).max(facts.waived_transfers);
        let amount = facts.expected_transfers.saturating_sub(explained);
        if let Some(account) = ledger.get_account(holder).or(closed.get(&holder))
            && amount > 0
            && !lost_holders.contains(&holder)
        {
            facts.waived_transfers = facts.expected_transfers;
            missing.push(MissingTransfer { amount, update: FactsUpdate { holder, device: account.device, facts } });
        }
    }
    Ok(missing)
}

/// Returns the holders of `device` that a write-off applies to: the stranded ones, or else the active one.
/// A connected holder is not lost, and a write-off that is repeated in its period spares the successor's share.
pub(crate) fn prepare_write_off(
    context: &mut Context<'_>,
    name: &str,
    device: DeviceId,
    is_forced: bool,
) -> Result<Vec<HolderId>> {
    let stored = load_for_owner(context, name, &[device])?;
    let is_connected = context.principal.device == device || context.connected_devices.contains(&device);
    let ledger = update_ledger(context, stored, |ledger, _| Ok(ledger.clone()))?;
    let enrolled = list_enrolled_devices(context.transaction)?;
    let accounts = ledger.accounts.iter().filter(|account| account.device == device);
    let (active, former): (Vec<&Account>, Vec<&Account>) =
        accounts.partition(|account| ledger.is_current_holder(account, &enrolled));
    let is_active_lost = former.iter().all(|account| account.share == 0 && ledger.get_charged_write_off(account) == 0);
    if is_active_lost && is_connected && active.iter().any(|account| account.share > 0) {
        return Err(Error::InvalidInput(format!(
            "device {device} is connected, so its share is not lost; revoke the share, or remove the device first"
        )));
    }
    let lost = former.into_iter().chain(active.into_iter().filter(|_| is_active_lost));
    let lost_holders = Vec::from_iter(lost.filter(|account| account.share > 0).map(|account| account.holder));
    if lost_holders.is_empty() {
        return Ok(lost_holders);
    }
    let missing = list_missing_transfers(context.transaction, &ledger, &lost_holders)?;
    if let Some(MissingTransfer { amount, update }) = missing.first().filter(|_| !is_forced) {
        return Err(Error::InvalidInput(format!(
            "device {} has used {amount} of budget {name:?} from a transfer that no donor has reported, so a write-off \
             may charge that twice; synchronize device {device}, or accept the risk with --force (force)",
            update.device
        )));
    }
    store_facts(context.transaction, &ledger, missing.into_iter().map(|transfer| transfer.update))?;
    Ok(lost_holders)
}

/// Charges a lost holder's share to the current day, since it may have been spent. Returns false and charges nothing
/// if a missing transfer has appeared since [`prepare_write_off`].
pub(crate) fn write_off_share(context: &mut Context<'_>, name: &str, holder: HolderId) -> Result<bool> {
    let Some(stored) = get_stored_ledger(context.transaction, name)? else { return Ok(true) };
    update_ledger(context, stored, |ledger, transaction| {
        let index = ledger.accounts.iter().position(|account| account.holder == holder && account.share > 0);
        let Some(index) = index else { return Ok(true) };
        if !list_missing_transfers(transaction, ledger, &[holder])?.is_empty() {
            return Ok(false);
        }
        let (holders, today) = (Holders::load_counters(transaction)?, ledger.totals.get_day());
        let update = ledger.change_facts(transaction, index, |facts, account| {
            facts.write_offs.append_mark(today, holders.get_inflow(account, name));
            (account.share, account.explained_write_off) = (0, holders.get_outflow(account, name));
        })?;
        store_facts(transaction, ledger, update).map(|()| true)
    })
}
