//! Begins a restore in a household's log, whether an operator announced it or a device's cursor revealed it.

use homestate_core::{
    DeviceId, EpochId, Principal, Result, Role, contract, enrollment,
    log::HouseholdLog,
    membership,
    record::Append,
    recovery,
    restore::{self, ArchiveProgress, Generation, Input, RESTORE_KEY, RestoreId, RestoreSource, RestoreState},
    system,
    view::ItemView,
    wire::CloseReason,
};

use crate::{Household, overlay::Overlay, round::Evaluator};

/// Returns the append that begins `generation` in a restored household, before any authority runs on it. `epoch` is
/// new, so that a device that has more of the earlier log detects the fork. Returns `None` if the log has already
/// begun `generation`.
pub fn begin_generation(
    log: &mut dyn HouseholdLog,
    generation: Generation,
    source: RestoreSource,
    epoch: EpochId,
    now_ms: i64,
) -> Result<Option<Append>> {
    let mut overlay = Overlay::new(log, epoch, now_ms)?;
    let mut household = Household::load(&mut overlay)?;
    if generation == household.recovery.state.id.generation && generation != Generation::default() {
        return Ok(None);
    }
    let id = RestoreId { generation, rollback_count: 0 }.max(household.recovery.state.id.add_rollback());
    let mut evaluator = Evaluator::new(overlay, &mut household, Vec::new(), ArchiveProgress::Through(0));
    evaluator.begin_restore(id, source)?;
    Ok(evaluator.overlay.finish())
}

/// Reads the restore state. If the log has none and has a restore hold of format version 1, it logs that hold's
/// conversion first.
pub(super) fn load_restore_state(overlay: &mut Overlay<'_>) -> Result<RestoreState> {
    let state = restore::get_state(overlay)?;
    if state.id != RestoreId::default() {
        return Ok(state);
    }
    let Some((awaited, overridden)) = contract::get_version_1_restore_hold(overlay)? else { return Ok(state) };
    let (position, devices) = (overlay.get_head_position(), membership::list_devices(overlay)?);
    let state = RestoreState::from_version_1(&awaited, &overridden, position, &devices);
    overlay.run_transaction(DeviceId::CLOUD, |overlay| system::write_value(overlay, RESTORE_KEY, &state))?;
    Ok(state)
}

impl Evaluator<'_> {
    /// Returns why a store of `device` that has seen `generation` gets no session.
    pub fn find_rejection(&self, device: DeviceId, generation: Generation) -> Option<CloseReason> {
        if self.overlay.get_head_position() == 0 {
            Some(CloseReason::UnknownHousehold)
        } else if generation > self.household.recovery.state.id.generation {
            Some(CloseReason::StaleGeneration)
        } else {
            self.household.marker_rules.removed_devices.contains(&device).then_some(CloseReason::DeviceRemoved)
        }
    }

    /// Begins a restore if a store that has seen the restore `seen_id` has a part of the log that no known restore lost.
    pub fn detect_rollback(&mut self, seen_id: RestoreId, has_diverged: bool) -> Result<()> {
        let own_id = self.household.recovery.state.id;
        if seen_id > own_id || (seen_id == own_id && has_diverged) {
            self.begin_restore(seen_id.add_rollback(), RestoreSource::Snapshot)?;
        }
        Ok(())
    }

    /// Lists the device of `principal`, whose backlog has ended, if a restore has lost its enrollment.
    pub fn add_unlisted_device(&mut self, principal: &Principal) -> Result<()> {
        if self.household.recovery.state.may_lack_enrollments()
            && principal.device != DeviceId::CLOUD
            && membership::get_device(&mut self.overlay, principal.device)?.is_none()
        {
            self.run_step(&Principal::for_cloud(Role::Owner), |context| {
                enrollment::add_placeholder(context, principal)
            })?;
        }
        Ok(())
    }

    fn begin_restore(&mut self, id: RestoreId, source: RestoreSource) -> Result<()> {
        super::leaf_reports::reset_report_progress(&mut self.overlay)?;
        let active_stores = restore::read_activations(&mut self.overlay)?.list_stores();
        let position = self.overlay.get_knowledge()?.cursor.position;
        self.apply_restore_input(Input::Begin { id, source, position, now_ms: self.overlay.now_ms, active_stores })
    }

    pub fn apply_restore_input(&mut self, input: Input) -> Result<()> {
        self.run_step(&Principal::for_cloud(Role::Owner), |context| recovery::apply_input(context, input))?;
        self.household.recovery.reload_state(&mut self.overlay)
    }
}
