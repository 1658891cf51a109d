//! A store's report to a restored cloud.

use homestate_core::{
    escrow::HolderId,
    restore::{self, RestoreId},
};

use super::agent::Step;
use crate::{Result, Store};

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
        // A restored store has yet to merge the counters of its guard.
        let due_id = restore::find_due_report(step.transaction, step.principal.device, holder)?
            .filter(|id| !step.holder.is_restored && self.reported_id.replace(*id) != Some(*id));
        Ok(due_id.map(|id| restore::Request::Report { id, holder }))
    }
}

impl Store {
    /// Returns the id under which the cloud activates this store, or `None` while its guard is unavailable.
    pub(crate) fn find_holder_id(&self) -> Option<HolderId> {
        if self.is_repairing() {
            return self.read(|transaction| super::holder::Holder::read_id(transaction)).ok()?;
        }
        self.actions.lock().run_query(self, |step, _| Ok(step.process.holder)).ok()
    }
}
