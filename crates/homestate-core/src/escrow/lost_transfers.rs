//! The transfers that a holder has used, so that a restore of its store does not leave them in their donors' shares too.
//!
//! The rollback guard's encoding is fixed, so they are stored as the counters of a name that no budget can have.

use std::collections::BTreeMap;

use super::{
    Counters, HolderCounters, HolderId,
    holder::Transfers,
    holders::{Holders, clamp_amount},
    list_ledgers, merge_counters,
};
use crate::{
    Result,
    view::{ItemView, Transaction},
};

const NAME_PREFIX: &str = "\0";
/// Per budget. It bounds the size of the guard.
const MAX_DONORS: usize = 8;

/// Cumulative amounts, by budget and donor.
#[derive(Debug, Default)]
pub struct GuardedTransfers(BTreeMap<String, Transfers>);

impl GuardedTransfers {
    /// Omits the budgets in which `holder` has received nothing.
    pub fn read(view: &mut dyn ItemView, holder: HolderId) -> Result<Self> {
        let (holders, mut transfers) = (Holders::load_counters(view)?, Self::default());
        for ledger in list_ledgers(view)? {
            if holders.get_received(holder, &ledger.name) > 0 {
                let donors = holders.iter_donors(holder, &ledger.name).take(MAX_DONORS).collect();
                transfers.0.insert(ledger.name, donors);
            }
        }
        Ok(transfers)
    }

    /// Removes what [`Self::attach_to`] has added to `counters`, and returns it.
    pub fn detach_from(counters: &mut HolderCounters) -> Self {
        let entries = counters.0.extract_if(.., |name, _| name.starts_with(NAME_PREFIX));
        Self(entries.map(|(name, entry)| (name[NAME_PREFIX.len()..].to_owned(), entry.transferred)).collect())
    }

    pub fn attach_to(&self, counters: &mut HolderCounters) {
        for (budget, transferred) in self.0.clone() {
            counters.0.insert(format!("{NAME_PREFIX}{budget}"), Counters { transferred, ..Counters::default() });
        }
    }

    /// Raises the donors' counters as far as `holder` has a debt. Call it after its own counters were merged.
    pub fn record_lost_transfers(&self, transaction: &mut dyn Transaction, holder: HolderId) -> Result<()> {
        let holders = Holders::load_counters(transaction)?;
        for ledger in list_ledgers(transaction)? {
            let Some((donors, account)) = self.0.get(&ledger.name).zip(ledger.get_account(holder)) else { continue };
            let known = Transfers::from_iter(holders.iter_donors(holder, &ledger.name));
            let mut debt = clamp_amount(-holders.get_balance(account, &ledger.name));
            for (donor, guarded_amount) in donors {
                let known_amount = known.get(donor).copied().unwrap_or(0);
                let lost_amount = guarded_amount.saturating_sub(known_amount).min(debt);
                if lost_amount > 0 {
                    debt -= lost_amount;
                    let transferred = [(holder, known_amount + lost_amount)].into();
                    let counters = [(ledger.name.clone(), Counters { transferred, ..Counters::default() })];
                    merge_counters(transaction, *donor, HolderCounters(counters.into()))?;
                }
            }
        }
        Ok(())
    }
}
