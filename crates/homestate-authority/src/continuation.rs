//! Finishes the steps whose writes have no bound, over several rounds.
//!
//! | Step | What the log keeps of the rest |
//! |---|---|
//! | The writes of the commits that a restore lost | The devices' reports |
//! | Marking the cloud service's actions that a round contests | A private item with the positions of their watches |
//! | The outcomes and credits at the end of a restore hold, or after a late report | A system item, and the action records |
//! | The charges that arrived while the time may have been behind | A system item, and the action records |
//!
//! Such a step stops only in a full round, and each later round begins with its rest. So the authority evaluates no
//! message and no held action in between, and a new leader continues.

use homestate_core::{
    Principal, Result, Role,
    contract::{self, ContestedWatches},
    escrow,
};

use super::{Household, contested, overlay::Overlay, round::Evaluator};

pub(super) fn has_unfinished_step(overlay: &mut Overlay<'_>, is_clock_unconfirmed: bool) -> Result<bool> {
    Ok(contested::has_unmarked_actions(overlay)?
        || contract::has_due_reported_writes(overlay)?
        || contract::has_due_settlement(overlay)?
        || (!is_clock_unconfirmed && escrow::get_deferral(overlay)?.is_some()))
}

impl Household {
    /// Call it after the round's last step.
    pub(super) fn record_unfinished_step(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        // The rounds of a reupload continue no step.
        let may_have_step = self.has_unfinished_step || !overlay.has_capacity();
        self.has_unfinished_step = may_have_step && has_unfinished_step(overlay, self.is_clock_unconfirmed)?;
        Ok(())
    }
}

impl Evaluator<'_> {
    pub fn continue_unfinished_steps(&mut self) -> Result<()> {
        if !self.household.has_unfinished_step {
            return Ok(());
        }
        self.run_step(&Principal::for_cloud(Role::Owner), contract::apply_reported_writes)?;
        self.run_step(&Principal::for_cloud(Role::Owner), contract::continue_settlement)?;
        self.run_step(&Principal::for_cloud(Role::Owner), contract::apply_deferred_charges)?;
        self.contest_actions(ContestedWatches::new())?;
        self.mark_contested_actions()
    }
}
