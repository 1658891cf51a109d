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

use bytes::Bytes;
use homestate_core::{
    DeviceId, Error, Principal, Result, Role,
    contract::{self, ContestedWatches},
    encoding::{decode_positions, encode_positions},
    escrow, system,
    view::ItemView,
};
use roaring::RoaringTreemap;

use super::{Household, overlay::Overlay, round::Evaluator};

const CONTESTED_KEY: &str = "\0contested";
/// Even a full round marks this many actions. The record of one has about 20 KiB at most.
const MIN_CONTESTED_PER_ROUND: usize = 64;

/// From [`encode_positions`], so an action takes a few bytes whatever its request id.
#[derive(serde::Serialize, serde::Deserialize)]
struct WatchPositions(Bytes);

impl system::SystemValue for WatchPositions {}

pub(super) fn has_unfinished_step(overlay: &mut Overlay<'_>, is_clock_unconfirmed: bool) -> Result<bool> {
    Ok(!overlay.get_item(CONTESTED_KEY)?.is_absent()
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

    /// Marks the service's actions of `watches` and those that earlier rounds left, and stores those that do not fit.
    pub fn contest_actions(&mut self, mut watches: ContestedWatches) -> Result<()> {
        let stored = system::read_value::<WatchPositions>(&mut self.overlay, CONTESTED_KEY, |first, _| first)?;
        let mut positions = stored.map(|stored| decode_positions(&stored.0)).transpose()?.unwrap_or_default();
        positions.extend(watches.keys().copied());
        self.overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            let mut marked_count = 0;
            while (marked_count < MIN_CONTESTED_PER_ROUND || overlay.has_capacity())
                && let Some(position) = positions.min()
            {
                if !watches.contains_key(&position) {
                    read_watches(overlay, &positions, &mut watches)?;
                }
                positions.remove(position);
                watches
                    .remove(&position)
                    .map_or(Ok(()), |request_id| contract::contest_action(overlay, &request_id))?;
                marked_count += 1;
            }
            Ok(())
        })?;
        let encode = || system::encode_value(&WatchPositions(encode_positions(&positions)));
        self.overlay.replace_authority_only_item(CONTESTED_KEY, (!positions.is_empty()).then(encode).transpose()?)
    }
}

/// Adds to `watches` those at `positions` in the committed record that has the first of them.
fn read_watches(overlay: &mut Overlay<'_>, positions: &RoaringTreemap, watches: &mut ContestedWatches) -> Result<()> {
    let records = overlay.log.read_records(positions.min().unwrap_or_default().saturating_sub(1), 1)?;
    records.iter().try_for_each(|record| {
        record.visit_selected_writes::<Error>(
            |position, _| positions.contains(position),
            |position, _, value| {
                // A decoding error would repeat in each round, and block the household.
                watches.extend(contract::decode_watched_id(value).ok().map(|request_id| (position, request_id)));
                Ok(())
            },
        )
    })
}
