//! Budgets and escrow: bounded counters that let a device spend offline.
//!
//! | Key | Writer | Value |
//! |---|---|---|
//! | `\0budget/<name>` | authority | [`Ledger`]: the period's charges and each holder's cumulative grant |
//! | `\0holder/<holder id>` | that holder | [`HolderCounters`]: cumulative spends, releases and transfers, and its spends per history |
//! | `\0closed/<name>\x01<holder id>` | authority | the [`Account`] of a former holder that had money and has none left |
//! | `\0past-spends/<name>` | authority | the ended periods to which recent escrow spends were charged |
//! | `\0received/<name>` | authority | the transfers that their recipients keep above their targets |
//! | `\0recorded-spends` | authority | the `spent` counters that only action records show |
//! | `\0deferral` | authority | what awaits the end of a time that may be behind |
//! | `\0directive` | authority | the last fleet-wide [`Directive`] |
//!
//! A holder's share is what it was granted or received, minus what it spent, released or
//! transferred. Every term only grows, so a replayed or reordered message changes nothing. The
//! authority grants or debits only if afterwards `charged + outstanding <= limit`, and grants only
//! if afterwards `outstanding <= escrow`. Money returns only with the holder's release.

mod account;
mod archive;
mod authority;
mod budget;
mod deferral;
mod forks;
mod guard;
mod history;
mod holder;
mod holders;
mod ledger;
mod lost_transfers;
mod missing_charges;
mod past;
mod past_adjustments;
mod past_spends;
mod received;
mod recorded_spends;
mod split;
mod status;
mod version_1;

pub use self::{
    account::{Account, find_account},
    archive::{find_pending_grant, has_pending_grant},
    authority::{Directive, RECALL_TIMEOUT_MS, get_deadline_ms, has_reservation, rebuild_ledgers, reconcile_ledgers},
    budget::{BudgetDefinition, MAX_AMOUNT, Period, PeriodLength},
    deferral::get_deferral,
    guard::{GuardState, MAX_GUARDED_COMMITS, MIN_GUARDED_COMMITS},
    holder::{
        Counters, HOLDER_PREFIX, HolderCounters, compute_release, compute_transfer, discard_unused_counters,
        find_release_for_spend, get_counters, get_share, has_recalls, merge_counters, record_demand, release_shares,
    },
    ledger::{BUDGET_PREFIX, Funding, Ledger, count_budgets, list_ledgers},
    lost_transfers::GuardedTransfers,
    status::{BudgetStatus, ShareStatus, get_budget_status, list_budget_statuses, list_stranded_shares},
};
pub(crate) use self::{
    authority::{
        Debit, apply_directive, credit_budget, debit_budget, find_lost_holders, revoke_share, set_budget,
        set_budget_limit, split_budget, write_off_share,
    },
    budget::{validate_amount, validate_budget_name},
    deferral::{Deferral, defer_if_time_lags, delete_deferral},
    holder::spend_share,
    recorded_spends::note_recorded_spend,
};
pub use crate::id::HolderId;

/// Reports whether `key` holds a ledger or a holder's counters.
pub fn is_escrow_key(key: &str) -> bool {
    key.starts_with(HOLDER_PREFIX) || key.starts_with(BUDGET_PREFIX)
}
