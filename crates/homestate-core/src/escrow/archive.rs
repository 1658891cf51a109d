//! A grant is reserved at once, and becomes spendable when the archive has it. A restore that lost it would otherwise
//! grant the same money again, if the operator overrides the hold.

use serde::{Deserialize, Serialize};

use super::{HolderId, Ledger, list_ledgers};
use crate::{Position, Result, view::ItemView};

/// The part of an account's `granted` that its holder may not spend yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PendingGrant {
    pub amount: u64,
    /// A position, and the part of `amount` that was logged by then. Later grants do not postpone it.
    logged: Option<(Position, u64)>,
}

impl PendingGrant {
    /// For an `amount` from merged ledgers, whose positions may belong to a lost log.
    pub(super) fn new_unlogged(amount: u64) -> Self {
        Self { amount, logged: None }
    }
}

/// Makes the archived grants spendable, and stamps the others with `position`, at which the ledger is written.
pub(super) fn advance_grants(ledger: &mut Ledger, position: Position, archived_position: Position) {
    // A late report may bring a lost grant whose money has been granted again. It waits for the recall.
    let unspent = ledger.definition.limit.saturating_sub(ledger.get_spent());
    let is_covered = ledger.get_outstanding() <= unspent.min(ledger.definition.escrow);
    for pending in ledger.accounts.iter_mut().map(|account| &mut account.pending_grant) {
        if position <= archived_position && is_covered {
            *pending = PendingGrant::default();
        }
        if let Some((_, amount)) = pending.logged.take_if(|(logged, _)| *logged <= archived_position && is_covered) {
            pending.amount -= amount;
        }
        if pending.amount > 0 {
            pending.logged.get_or_insert((position, pending.amount));
        }
    }
}

/// Returns the lowest position above `archived_position` for whose archiving a grant waits.
pub fn find_pending_grant(view: &mut dyn ItemView, archived_position: Position) -> Result<Option<Position>> {
    let ledgers = list_ledgers(view)?;
    let logged = ledgers.iter().flat_map(|ledger| &ledger.accounts).filter_map(|account| account.pending_grant.logged);
    Ok(logged.map(|(position, _)| position).filter(|position| *position > archived_position).min())
}

/// Reports whether `holder` has a grant that it cannot spend yet.
pub fn has_pending_grant(view: &mut dyn ItemView, holder: HolderId) -> Result<bool> {
    let is_pending =
        |ledger: &Ledger| ledger.get_account(holder).is_some_and(|account| account.pending_grant.amount > 0);
    Ok(list_ledgers(view)?.iter().any(is_pending))
}
