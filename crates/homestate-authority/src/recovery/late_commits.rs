//! Applies to the ledger a gated spend or a credit that a restore has lost, and whose record an ordinary upload brings
//! after the hold.

use homestate_core::{
    Principal, Result,
    batch::Batch,
    contract::{self, ActionId},
    escrow,
    view::ItemView,
};

use crate::round::Evaluator;

/// What an action's record says that the authority has already applied to the ledger.
#[derive(Default, PartialEq)]
pub(crate) struct LedgerEffect {
    has_gated_charge: bool,
    credited: i64,
}

impl Evaluator<'_> {
    /// Returns the actions whose record `batch` writes, with their effects before it, if a restore may have lost one.
    pub(crate) fn list_ledger_effects(&mut self, batch: &Batch) -> Result<Vec<(ActionId, LedgerEffect)>> {
        let mut effects = Vec::new();
        // The end of a hold charges every commit.
        if self.household.recovery.was_restored() && !self.household.recovery.state.is_held() {
            for id in batch.iter_entries().filter_map(|entry| ActionId::parse_key(entry.header.key)) {
                let effect = get_ledger_effect(&mut self.overlay, &id)?;
                effects.push((id, effect));
            }
        }
        Ok(effects)
    }

    /// Rebuilds the ledgers if an upload has changed one of `effects`. A leaf makes such an upload, and so does a peer for
    /// a store that never reports.
    pub(crate) fn charge_lost_commits(
        &mut self,
        principal: &Principal,
        effects: &[(ActionId, LedgerEffect)],
    ) -> Result<()> {
        for (id, effect) in effects {
            if get_ledger_effect(&mut self.overlay, id)? != *effect {
                return self.run_step(principal, escrow::rebuild_ledgers);
            }
        }
        Ok(())
    }
}

fn get_ledger_effect(view: &mut dyn ItemView, id: &ActionId) -> Result<LedgerEffect> {
    let record = contract::get_record(view, id)?;
    let effect = record.as_ref().and_then(|record| record.get_commit()).and_then(|commit| {
        let credited = commit.charge.as_ref()?.credited;
        Some(LedgerEffect { has_gated_charge: commit.class == contract::Consistency::Gated, credited })
    });
    Ok(effect.unwrap_or_default())
}
