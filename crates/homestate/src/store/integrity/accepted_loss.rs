//! The repairs that wait for the application's consent, because they would discard writes that may be intact.
//!
//! | Writes | Why they may be intact | Until the consent |
//! |---|---|---|
//! | On a page that cannot be read | A read error that ends later looks like a bad sector | No file is replaced |
//! | Of a transaction with a gap, in a store of 0.2.0 | That release deleted the rows that got positions | The export has them |
//! | Sent to a store whose device has answered from another store | That may be a copy | Later writes wait |

use std::sync::atomic::Ordering::SeqCst;

use homestate_core::{Principal, damage::Losses};
use rusqlite::Connection;

use super::{completion::predict_losses, replay::scan_transactions};
use crate::{
    Error, Result, Store, StoreTransaction,
    store::{documents, revocations::read_revocations},
};

/// Where the confirmed writes of a store are besides on that store.
#[derive(Clone, Copy, PartialEq)]
pub enum ConfirmedWrites {
    Replicated,
    /// The cloud was restored since the store's last sync.
    MayBeLost,
}

impl Store {
    /// Changes [`Options::accept_loss`](crate::Options::accept_loss).
    pub fn set_accept_loss(&self, is_accepted: bool) {
        self.is_loss_accepted.store(is_accepted, SeqCst);
        self.files.iter().for_each(|files| files.monitor.accepts_loss.store(is_accepted, SeqCst));
    }

    /// A store in memory has no read errors and no rows of an earlier release, and does not outlast a crash.
    pub fn accepts_loss(&self) -> bool {
        self.files.as_ref().is_none_or(|files| files.monitor.accepts_loss.load(SeqCst))
    }
}

/// Fails if the database `salvaged`, which lacks the unreadable pages, may lack the only copy of a write or an action.
pub(super) fn check_unreadable_pages(salvaged: &Connection, confirmed_writes: ConfirmedWrites) -> Result<()> {
    let principal: Option<Principal> = documents::read_document(salvaged, documents::PRINCIPAL)?;
    let mut losses = predict_losses(salvaged, principal.expect("a salvage fails without the principal").device)?;
    losses.is_incomplete |= confirmed_writes == ConfirmedWrites::MayBeLost;
    if !losses.may_include_user_data() {
        return Ok(());
    }
    Err(build_refusal(
        "a part of it cannot be read, and no file was changed. Sync again if the read error ends",
        &losses,
    ))
}

/// Fails if the end of the repair would discard intact rows of a transaction that may have lost none.
pub(super) fn check_split_transactions(transaction: &mut StoreTransaction<'_>, losses: &Losses) -> Result<()> {
    if transaction.store.accepts_loss() || !has_doubtful_transaction(transaction)? {
        return Ok(());
    }
    let cause = "a transaction that release 0.2.0 saved may lack a write. An export has its intact writes";
    Err(build_refusal(cause, losses))
}

/// Each later release stores the revocations at its first open, and keeps the rows of a transaction consecutive.
pub(super) fn has_doubtful_transaction(transaction: &StoreTransaction<'_>) -> Result<bool> {
    let mut has_gap = false;
    if read_revocations(transaction)?.is_none() {
        scan_transactions(transaction.connection, |rows, is_intact| {
            has_gap |= !is_intact && !rows.is_empty();
            Ok(())
        })?;
    }
    Ok(has_gap)
}

fn build_refusal(cause: &str, losses: &Losses) -> Error {
    Error::LossNotAccepted(format!(
        "the store is damaged: {cause}. With `accept_loss` (`homestate sync --accept-loss`) the repair discards {losses}"
    ))
}
