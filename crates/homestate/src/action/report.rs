//! A session's part in restores: its report to a restored cloud, and its wait for a grant to be archived.

use homestate_core::{
    contract::{ActionId, Submission, get_record},
    escrow::{self, HolderId},
    restore::{self, RestoreId},
};

use super::{coordinator::Step, entry::CONTENT_PREFIX};
use crate::{Result, Store, StoreTransaction};

/// Whether the store may have lost a part of the log. It overrides the comparison with the guard, and exists only until
/// a sync with a cloud that does not await the store.
const DATA_LOSS_DOCUMENT: &str = "has_lost_data";
/// How long a sync waits for a grant to become spendable. The archive may be down.
const GRANT_TIMEOUT_MS: u64 = 5_000;

/// Sends each due report once in a session.
#[derive(Debug, Default)]
pub(super) struct Reporter {
    reported_id: Option<RestoreId>,
}

impl Reporter {
    /// Returns the report that is due. The step must have written the decisions that the log lacks, because the
    /// request states that the store has uploaded everything.
    pub fn take_request(&mut self, step: &mut Step<'_, '_>) -> Result<Option<restore::Request>> {
        let holder = step.process.holder;
        let Some(id) = restore::find_due_report(step.transaction, step.principal.device, holder)? else {
            return Ok(None);
        };
        // A restored store has yet to merge the counters of its guard.
        let is_incomplete = step.holder.is_restored || read_data_loss(step.transaction)? == Some(true);
        Ok((!is_incomplete && self.reported_id.replace(id) != Some(id))
            .then_some(restore::Request::Report { id, holder }))
    }
}

/// Returns `Some(false)` from a repair that has lost nothing, of a store that was not restored, until the next sync.
pub(super) fn read_data_loss(transaction: &StoreTransaction<'_>) -> Result<Option<bool>> {
    transaction.read_document(DATA_LOSS_DOCUMENT)
}

/// Call it once after a repair, which puts the store behind its guard even if it has lost nothing.
pub(super) fn record_salvage(transaction: &StoreTransaction<'_>, has_loss: bool) -> Result<()> {
    transaction.write_document(DATA_LOSS_DOCUMENT, &(has_loss || read_data_loss(transaction)? == Some(true)))
}

pub(super) fn record_data_loss(transaction: &StoreTransaction<'_>) -> Result<()> {
    transaction.write_document(DATA_LOSS_DOCUMENT, &true)
}

/// Call it when the store has the cloud's log. That replaces what the store has lost, unless a restore hold awaits it.
pub(super) fn update_data_loss(
    transaction: &mut StoreTransaction<'_>,
    holder: HolderId,
    is_restored: bool,
) -> Result<()> {
    let (device, recorded) =
        (transaction.get_store().get_principal().device, transaction.read_document(DATA_LOSS_DOCUMENT)?);
    let is_incomplete =
        recorded.unwrap_or(is_restored) && restore::record_incomplete_report(transaction, device, holder)?;
    match (recorded, is_incomplete) {
        (None, true) => record_data_loss(transaction),
        (Some(_), false) => transaction.delete_document(DATA_LOSS_DOCUMENT),
        _ => Ok(()),
    }
}

/// Keeps a sync from ending just before its device can spend a new share offline.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum GrantWait {
    #[default]
    Idle,
    Waiting {
        deadline_ms: u64,
    },
    TimedOut,
}

impl GrantWait {
    pub fn advance(&mut self, step: &mut Step<'_, '_>) -> Result<()> {
        let now_ms = step.now.boot_time.uptime_ms;
        *self = match *self {
            _ if !escrow::has_pending_grant(step.transaction, step.process.holder)? => Self::Idle,
            Self::Idle => Self::Waiting { deadline_ms: now_ms + GRANT_TIMEOUT_MS },
            Self::Waiting { deadline_ms } if now_ms >= deadline_ms => Self::TimedOut,
            unchanged => unchanged,
        };
        Ok(())
    }

    pub fn get_deadline_ms(self) -> Option<u64> {
        match self {
            Self::Waiting { deadline_ms } => Some(deadline_ms),
            Self::Idle | Self::TimedOut => None,
        }
    }
}

impl Store {
    /// Returns the id under which the cloud activates this store, or `None` while its guard is unavailable.
    pub(crate) fn find_holder_id(&self) -> Option<HolderId> {
        if self.is_repairing() {
            return self.read(|transaction| read_holder_id(transaction)).ok()?;
        }
        self.actions.lock().run_query(self, |step, _| Ok(step.process.holder)).ok()
    }
}

/// Returns the stored id, without consulting the guard. It also works during a repair.
pub(crate) fn read_holder_id(transaction: &StoreTransaction<'_>) -> Result<Option<HolderId>> {
    super::holder::Holder::read_id(transaction)
}

/// As [`read_holder_id`], but returns `None` for a store that may be a copy.
pub(crate) fn read_guarded_holder_id(transaction: &mut StoreTransaction<'_>) -> Result<Option<HolderId>> {
    super::holder::Holder::read_guarded_id(transaction)
}

/// Reports whether an action of this store has writes, and no record in the log. It also works during a repair.
pub(crate) fn has_undecided_action_writes(transaction: &mut StoreTransaction<'_>) -> Result<bool> {
    let device = transaction.get_store().get_principal().device;
    for (_, submission) in transaction.list_documents::<Submission>(CONTENT_PREFIX)? {
        if !submission.writes.is_empty()
            && get_record(transaction, &ActionId::new(&submission.request_id, device))?.is_none()
        {
            return Ok(true);
        }
    }
    Ok(false)
}
