//! The received transfers that a holder may keep above its target, until it spends them or an owner changes the budget.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    Account, HolderId, Ledger,
    authority::get_directive,
    holders::{Holders, clamp_amount},
};
use crate::{
    Result, restore,
    system::{self, SystemKey},
    view::{ItemView, Transaction},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    /// Cumulative.
    received: u64,
    /// The part of `received` that is exempt from a recall.
    retained: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReceivedTransfers(BTreeMap<HolderId, Entry>);

impl system::SystemValue for ReceivedTransfers {}

impl ReceivedTransfers {
    fn merge(mut self, other: Self) -> Self {
        for (holder, entry) in other.0 {
            let known = self.0.entry(holder).or_default();
            *known = std::cmp::max_by_key(*known, entry, |entry| (entry.received, entry.retained));
        }
        self
    }

    /// Lowers what `holder` retains to `excess`, the part of its share above its target, and returns it.
    pub fn limit_retained(&mut self, holder: HolderId, excess: u64) -> u64 {
        self.0.get_mut(&holder).map_or(0, |entry| {
            entry.retained = entry.retained.min(excess);
            entry.retained
        })
    }
}

fn build_key(budget: &str) -> String {
    format!("{}{budget}", SystemKey::ReceivedTransfers.get_prefix())
}

/// Returns the share above which the holder of `account` must release, if it has a recall. That spares the transfers which
/// the authority has not seen, if it would let the holder retain them.
pub(super) fn get_recall_threshold(
    view: &mut dyn ItemView,
    ledger: &Ledger,
    holders: &Holders,
    account: &Account,
) -> Result<Option<u64>> {
    let Some(recall_to) = account.recall_to else { return Ok(None) };
    let received = clamp_amount(holders.get_received(account.holder, &ledger.name));
    if received == 0
        || ledger.get_active_account(account.device) != Some(account)
        || ledger.revoked.contains(&account.device)
        || ledger.get_outstanding() > ledger.get_ceiling(get_directive(view)?.is_escrow_revoked)
        // Outside a restore hold the ledger covers all positioned counters, although an earlier release lists no transfers.
        || !(holders.has_pending_donor(account.holder, &ledger.name) || restore::get_awaited_devices(view)?.is_some())
    {
        return Ok(Some(recall_to));
    }
    let stored = system::read_value(view, &build_key(&ledger.name), ReceivedTransfers::merge)?.unwrap_or_default();
    let seen = stored.0.get(&account.holder).map_or(0, |entry| entry.received);
    Ok(Some(recall_to.saturating_add(received.saturating_sub(seen))))
}

/// Adds the new transfers, calls `rebalance`, and stores the result. With `is_reconfigured` no holder retains anything.
pub(super) fn update_received_transfers(
    transaction: &mut dyn Transaction,
    ledger: &mut Ledger,
    holders: &Holders,
    is_reconfigured: bool,
    rebalance: impl FnOnce(&mut Ledger, &mut ReceivedTransfers),
) -> Result<()> {
    let key = build_key(&ledger.name);
    let stored = match holders.iter_recipients(&ledger.name).next() {
        Some(_) => system::read_value(transaction, &key, ReceivedTransfers::merge)?.unwrap_or_default(),
        None => ReceivedTransfers::default(),
    };
    let get_entry = |holder| {
        let received = clamp_amount(holders.get_received(holder, &ledger.name));
        let known = stored.0.get(&holder).copied().unwrap_or_default();
        let retained = known.retained.saturating_add(received.saturating_sub(known.received));
        (received > 0).then_some((holder, Entry { received, retained: if is_reconfigured { 0 } else { retained } }))
    };
    let mut transfers =
        ReceivedTransfers(ledger.accounts.iter().filter_map(|account| get_entry(account.holder)).collect());
    rebalance(ledger, &mut transfers);
    if transfers == stored { Ok(()) } else { system::write_value(transaction, &key, &transfers) }
}
