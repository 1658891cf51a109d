//! Budgets and escrow: bounded counters that let a device spend offline.
//!
//! A holder's share is what it was granted or received, minus what it spent, released or
//! transferred. Every term only grows, so a replayed or reordered message changes nothing. The
//! authority grants or debits only if afterwards `spent + outstanding <= limit`, and grants only
//! if afterwards `outstanding <= escrow`. Money returns only with the holder's release.
//!
//! `spent` is a function of the holders' facts and of the actions' [charges](ChargeFact). The ledger
//! only caches it. No merge trusts that cache: the authority computes it again.

mod account;
mod accounting;
mod archive;
mod authority;
mod calendar;
mod configuration;
mod deferral;
mod facts;
mod guard;
mod history;
mod holder;
mod holders;
mod ledger;
mod lost_transfers;
mod migration;
mod received;
mod recorded_spends;
mod split;
mod status;
mod totals;
mod tree;
mod write_off;

use self::facts::HolderFacts;
pub use self::{
    account::{Account, find_account},
    archive::{find_pending_grant, has_pending_grant},
    authority::{RECALL_TIMEOUT_MS, get_deadline_ms, has_reservation, rebuild_ledgers, reconcile_ledgers},
    calendar::{Day, Period},
    deferral::get_deferral,
    guard::{GuardCapacity, GuardState, MAX_GUARDED_COMMITS, MIN_GUARDED_COMMITS},
    holder::{
        Counters, HOLDER_PREFIX, HolderCounters, compute_release, compute_transfer, discard_unused_counters,
        find_release_for_spend, get_counters, get_share, has_recalls, merge_counters, record_demand, release_shares,
    },
    ledger::{BUDGET_PREFIX, Ledger, count_budgets, list_ledgers},
    lost_transfers::GuardedTransfers,
    status::{BudgetStatus, ShareStatus, get_budget_status, list_budget_statuses, list_stranded_shares},
    totals::Totals,
};
pub(crate) use self::{
    authority::{Debit, apply_directive, credit_budget, debit_budget, reserve_amount},
    configuration::{revoke_share, set_budget, split_budget},
    deferral::{Deferral, defer_if_time_lags, delete_deferral},
    holder::spend_share,
    recorded_spends::note_recorded_spend,
    tree::{counts_against, find_first_excess, find_member_violation, get_unspent_amount},
    write_off::{prepare_write_off, write_off_share},
};
use crate::model::budget::{validate_amount, validate_budget_name};
pub use crate::{
    id::HolderId,
    model::{
        budget::{BudgetChange, BudgetDefinition, Directive, MAX_AMOUNT, PeriodLength},
        charge::{ChargeFact, ChargeId, Funding},
    },
};

/// Reports whether `key` holds a ledger or a holder's counters.
pub fn is_escrow_key(key: &str) -> bool {
    key.starts_with(HOLDER_PREFIX) || key.starts_with(BUDGET_PREFIX)
}
