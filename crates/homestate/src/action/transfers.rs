//! Transfers of this device's share to another device.

use homestate_core::{
    DeviceId,
    escrow::{self, BudgetStatus},
};

use super::{
    coordinator::Step,
    holder::{Debit, TransferReceipt},
    operations::get_spending_holder,
};
use crate::{Error, Result, Store};

/// The transfer ids of earlier releases, which have no receipts.
const TRANSFERS_DOCUMENT: &str = "transfers";
const MAX_TRANSFER_ID_BYTES: usize = 128;

impl Store {
    /// Moves `amount` of this device's share to `recipient`, which can spend it after its next sync
    /// with any replica that has the transfer.
    pub fn transfer_share(&self, name: &str, recipient: DeviceId, amount: u64) -> Result<BudgetStatus> {
        self.transfer_share_once(None, name, recipient, amount)
    }

    /// As [`Self::transfer_share`]. A repetition of a `transfer_id` of this device moves nothing.
    pub fn transfer_share_once(
        &self,
        transfer_id: Option<&str>,
        name: &str,
        recipient: DeviceId,
        amount: u64,
    ) -> Result<BudgetStatus> {
        let terms = (name.to_owned(), recipient, amount);
        let receipt = transfer_id.map(|id| TransferReceipt { transfer_id: id.to_owned(), terms });
        self.actions.lock().run_debit(self, |step| {
            if let Some(receipt) = &receipt
                && !is_new_transfer(step, receipt)?
            {
                return Ok(None);
            }
            let holder = get_spending_holder(step)?.ok_or_else(|| {
                Error::from_invalid_input(
                    "the store is a restore or a copy that has not synchronized, or the device was removed",
                )
            })?;
            let counters = escrow::compute_transfer(step.transaction, holder, name, recipient, amount)?;
            Debit::prepare(step.transaction, holder, counters, receipt).map(Some)
        })?;
        self.get_budget(name)
    }
}

fn is_new_transfer(step: &mut Step<'_, '_>, receipt: &TransferReceipt) -> Result<bool> {
    if !(1..=MAX_TRANSFER_ID_BYTES).contains(&receipt.transfer_id.len()) {
        return Err(Error::from_invalid_input(format!("transfer_id must be 1 to {MAX_TRANSFER_ID_BYTES} bytes")));
    }
    let earlier: Vec<TransferReceipt> = step.transaction.read_document(TRANSFERS_DOCUMENT)?.unwrap_or_default();
    if let Some(previous) = earlier.iter().find(|previous| previous.transfer_id == receipt.transfer_id) {
        return if previous.terms == receipt.terms { Ok(false) } else { Err(receipt.build_reuse_error()) };
    }
    step.holder.drop_confirmed_commits(step.transaction)?;
    // Only the guard has a transfer that a restore has lost before any sync.
    if step.holder.has_recorded(step.transaction, step.principal.device, receipt.compute_fingerprint()?)?
        || receipt.is_saved(step.transaction)?
    {
        return Ok(false);
    }
    if step.holder.is_guard_full() {
        return Err(Error::from_invalid_input("the rollback guard is full; synchronize, then repeat the transfer"));
    }
    Ok(true)
}
