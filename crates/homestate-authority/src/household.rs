//! What the authority keeps of a household's system items between rounds.

use homestate_core::{
    Position, Result, contract, escrow,
    leaf::{Leaves, read_leaves},
    membership,
    restore::Activations,
    system,
    view::ItemView,
};

use super::{
    continuation, download::RecentWrites, erasure::ErasureState, held::HeldActions, ingest::MarkerRules,
    overlay::Overlay, partial_uploads::PartialUploads, recovery::Recovery, summary_scheduler::SummaryScheduler,
};

/// The system items that every round needs.
#[derive(Debug)]
pub(crate) struct Household {
    pub marker_rules: MarkerRules,
    pub has_unfinished_step: bool,
    pub deadline_ms: Option<i64>,
    pub watches: contract::ServiceWatches,
    pub held: HeldActions,
    pub summary_scheduler: SummaryScheduler,
    pub partial_uploads: PartialUploads,
    pub recent_writes: RecentWrites,
    pub recovery: Recovery,
    pub erasure: ErasureState,
    pub leaves: Leaves,
    /// Loaded by the first round with an archive.
    pub activations: Option<Activations>,
    /// Log position of a pending grant, which a timer event makes spendable once the archive reaches it.
    pub pending_grant_position: Option<Position>,
    /// A restore from backup can fill an empty log between two rounds.
    pub was_log_empty: bool,
    /// See [`homestate_core::request::Context::reconnect_deadline_ms`].
    pub reconnect_deadline_ms: i64,
    /// Copy of `Authority::is_clock_unconfirmed`, taken when the round starts.
    pub is_clock_unconfirmed: bool,
}

impl Household {
    pub fn load(view: &mut Overlay<'_>) -> Result<Self> {
        let recovery = Recovery::load(view)?;
        Ok(Self {
            erasure: ErasureState::load(view, recovery.state.is_held())?,
            recovery,
            leaves: read_leaves(view)?,
            activations: None,
            pending_grant_position: escrow::find_pending_grant(view, 0)?,
            marker_rules: MarkerRules {
                positioned_versions: Default::default(),
                fork: None,
                leaf_versions: None,
                purge_horizon: system::get_purge_horizon(view)?,
                removed_devices: membership::list_removed_devices(view)?,
                policy: Default::default(),
            },
            has_unfinished_step: continuation::has_unfinished_step(view, false)?,
            deadline_ms: contract::get_next_deadline_ms(view)?,
            watches: Default::default(),
            summary_scheduler: SummaryScheduler::default(),
            held: HeldActions::load(view)?,
            partial_uploads: PartialUploads::load(view)?,
            recent_writes: RecentWrites::new(view.get_head_position(), view.now_ms),
            was_log_empty: view.get_knowledge()?.cursor.position == 0,
            reconnect_deadline_ms: i64::MIN,
            is_clock_unconfirmed: false,
        })
    }

    /// Reads the system items again, and keeps what the sessions have sent and the log does not hold.
    pub fn reload(&mut self, view: &mut Overlay<'_>) -> Result<()> {
        let previous = std::mem::replace(self, Self::load(view)?);
        self.partial_uploads = previous.partial_uploads;
        self.is_clock_unconfirmed = previous.is_clock_unconfirmed;
        self.held.adopt_requests(previous.held);
        Ok(())
    }

    pub fn has_leaf(&self) -> bool {
        self.leaves.0.iter().any(|device| !self.marker_rules.removed_devices.contains(device))
    }

    pub fn get_deadline_ms(&self) -> Option<i64> {
        self.deadline_ms.into_iter().chain(self.held.get_deadline_ms()).min()
    }
}
