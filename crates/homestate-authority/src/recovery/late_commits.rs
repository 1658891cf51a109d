//! Charges a gated spend that a restore has lost, and whose record an ordinary upload brings after the hold.

use homestate_core::{Principal, Result, batch::Batch, contract, escrow, view::ItemView};

use super::HouseholdMode;
use crate::round::Evaluator;

impl Evaluator<'_> {
    /// Returns the actions whose record `batch` writes and whose gated charge a restore may have lost.
    pub(crate) fn list_unknown_actions(&mut self, batch: &Batch) -> Result<Vec<contract::ActionId>> {
        let mut ids = Vec::new();
        // The end of a hold charges every commit.
        if self.household.recovery.was_restored() && self.household.recovery.get_mode() == HouseholdMode::Serving {
            for id in batch.iter_entries().filter_map(|entry| contract::ActionId::parse_key(entry.header.key)) {
                if !has_gated_charge(&mut self.overlay, &id)? {
                    ids.push(id);
                }
            }
        }
        Ok(ids)
    }

    /// Rebuilds the ledgers if one of `ids` is a gated spend. A peer may deliver it for a store that never reports.
    pub(crate) fn charge_lost_commits(&mut self, principal: &Principal, ids: &[contract::ActionId]) -> Result<()> {
        for id in ids {
            if has_gated_charge(&mut self.overlay, id)? {
                return self.run_step(principal, escrow::rebuild_ledgers);
            }
        }
        Ok(())
    }
}

fn has_gated_charge(view: &mut dyn ItemView, id: &contract::ActionId) -> Result<bool> {
    let record = contract::get_record(view, id)?;
    let commit = record.as_ref().and_then(|record| record.get_commit());
    Ok(commit.is_some_and(|commit| commit.class == contract::Consistency::Gated && commit.charge.is_some()))
}
