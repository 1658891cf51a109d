//! Finishes the steps whose writes have no bound, over several rounds.
//!
//! | Step | What the log keeps of the rest |
//! |---|---|
//! | The writes of the commits that a restore lost | The devices' reports |
//! | Marking the cloud service's actions that a round contests | A private item with their request ids |
//! | The charges that arrived while the time may have been behind | A system item, and the action records |
//!
//! Such a step stops only in a full round, and each later round begins with its rest. So the authority evaluates no
//! message and no held action in between, and a new leader continues.

use std::collections::BTreeSet;

use super::{Household, overlay::Overlay, round::Evaluator};
use crate::{DeviceId, Principal, Result, Role, contract, escrow, system, view::ItemView};

const CONTESTED_KEY: &str = "\0contested";
/// Even a full round marks this many actions. The record of one has about 20 KiB at most.
const MIN_CONTESTED_PER_ROUND: usize = 64;

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct ContestedIds(BTreeSet<String>);

impl system::SystemValue for ContestedIds {}

pub(super) fn has_unfinished_step(overlay: &mut Overlay<'_>, may_time_be_behind: bool) -> Result<bool> {
    Ok(!overlay.get_item(CONTESTED_KEY)?.is_absent()
        || contract::has_due_reported_writes(overlay)?
        || (!may_time_be_behind && escrow::get_deferral(overlay)?.is_some()))
}

impl Household {
    /// Call it after the round's last step.
    pub(super) fn record_unfinished_step(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        // The rounds of a reupload continue no step.
        let may_have_step = self.has_unfinished_step || !overlay.has_room();
        self.has_unfinished_step = may_have_step && has_unfinished_step(overlay, self.may_time_be_behind)?;
        Ok(())
    }
}

impl Evaluator<'_> {
    pub fn continue_unfinished_steps(&mut self) -> Result<()> {
        if !self.household.has_unfinished_step {
            return Ok(());
        }
        self.run_step(&Principal::for_cloud(Role::Owner), contract::apply_reported_writes)?;
        self.run_step(&Principal::for_cloud(Role::Owner), contract::apply_deferred_charges)?;
        self.mark_contested_actions()?;
        self.contest_actions(BTreeSet::new())
    }

    /// Marks the service's actions `request_ids` and those that earlier rounds left, and stores the ids that do not fit.
    pub fn contest_actions(&mut self, mut request_ids: BTreeSet<String>) -> Result<()> {
        let stored = system::read_value::<ContestedIds>(&mut self.overlay, CONTESTED_KEY, |first, _| first)?;
        request_ids.append(&mut stored.unwrap_or_default().0);
        self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            let mut marked_count = 0;
            while (marked_count < MIN_CONTESTED_PER_ROUND || overlay.has_room())
                && let Some(request_id) = request_ids.pop_first()
            {
                contract::contest_action(overlay, &request_id)?;
                marked_count += 1;
            }
            Ok(())
        })?;
        let value = (!request_ids.is_empty()).then(|| system::encode_value(&ContestedIds(request_ids))).transpose()?;
        self.overlay.replace_private_item(CONTESTED_KEY, value)
    }
}
