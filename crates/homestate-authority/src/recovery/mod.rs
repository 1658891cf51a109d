//! Everything that the authority does only after a cloud restore.
//!
//! | From | Event | To |
//! |---|---|---|
//! | `Serving` | A restore, or a store's cursor that reveals a rollback ([`generation`]) | `AwaitingReports` |
//! | Either | A store's upload is complete ([`reporting`]) | `Merging` |
//! | Either | The staged writes of leaves are due ([`leaf_reports`]) | `Merging` |
//! | `Merging` | The last round of the [merge](reupload) | The previous mode |
//! | `AwaitingReports` | The last awaited store reports or is removed, or the operator overrides the hold | `Serving` |

mod generation;
mod late_commits;
mod leaf_reports;
mod reporting;
mod reupload;

use homestate_core::{
    Position, Principal, Result, recovery,
    request::Request,
    restore::{self, RestoreState},
    system,
    view::ItemView,
};

pub use self::generation::begin_generation;
use self::reupload::{LeafMerge, ReportMerge};
pub(crate) use self::{
    leaf_reports::{discard_leaf_reports, read_report_progress},
    reupload::upload::{Upload, discard_uploads, is_upload_finished},
};
use crate::{Authority, Round, markers::CopiedVersions, overlay::Overlay, round::Evaluator};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HouseholdMode {
    Serving,
    /// The restore hold. The gate decides nothing, no write is confirmed, and no tombstone is purged.
    AwaitingReports,
    /// The rounds apply one store's report, or those of the leaves. They evaluate no message, and no session gets the log.
    Merging,
}

/// A household's standing with its restores.
#[derive(Debug)]
pub(crate) struct Recovery {
    pub state: RestoreState,
    /// The end of the last merge. A download that starts before it is staged.
    pub repair_horizon: Position,
    /// Present in [`HouseholdMode::Merging`].
    merge: Option<Box<MergeProgress>>,
}

/// What a merge keeps between its rounds. A new leader derives it from the log again.
#[derive(Debug, Default)]
struct MergeProgress {
    /// For the next batch.
    copied_versions: CopiedVersions,
    /// It runs once every batch is appended.
    leaf_merge: Option<Box<LeafMerge>>,
    /// Present after that.
    report_merge: Option<Box<ReportMerge>>,
}

impl Recovery {
    pub fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        Ok(Self {
            state: generation::load_restore_state(overlay)?,
            repair_horizon: system::get_repair_horizon(overlay)?,
            merge: system::is_reupload_running(overlay)?.then(Box::default),
        })
    }

    pub fn get_mode(&self) -> HouseholdMode {
        match (&self.merge, self.state.is_held()) {
            (Some(_), _) => HouseholdMode::Merging,
            (None, true) => HouseholdMode::AwaitingReports,
            (None, false) => HouseholdMode::Serving,
        }
    }

    pub fn was_restored(&self) -> bool {
        self.state.id != Default::default()
    }

    /// Call it after a step that may have changed the hold.
    pub fn reload_state(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        self.state = restore::get_state(overlay)?;
        Ok(())
    }

    fn get_merge(&mut self) -> &mut MergeProgress {
        self.merge.as_mut().expect("the household is merging")
    }
}

impl Authority {
    /// Prepares a round in [`HouseholdMode::Merging`].
    pub(crate) fn prepare_merge_round<'a>(&'a mut self, overlay: Overlay<'a>) -> Result<Round> {
        let household = self.household.as_mut().expect("the round has loaded it");
        let mut evaluator = Evaluator::new(overlay, household, Vec::new(), self.archive_progress);
        evaluator.continue_reupload()?;
        evaluator.household.record_unfinished_step(&mut evaluator.overlay)?;
        self.quota_enforcer.forget_usage();
        for session in self.sessions.values_mut() {
            // The merge may retire the markers of a batch that is waiting.
            session.copied_versions.clear();
            session.queue_keepalive();
            evaluator.close_removed_session(session)?;
        }
        self.expected_head = Some(evaluator.overlay.get_knowledge()?.cursor);
        Ok(evaluator.overlay.finish().map_or(Round::Barrier, Round::Append))
    }
}

impl Evaluator<'_> {
    /// Fails if a missing report may change the answer to `request`. A round's own messages can begin or end the hold.
    pub(crate) fn check_hold(&mut self, principal: &Principal, request: &Request) -> Result<()> {
        match self.household.recovery.get_mode() {
            HouseholdMode::Serving => Ok(()),
            HouseholdMode::AwaitingReports => {
                self.run_step(principal, |context| recovery::check_request(context, request))
            }
            HouseholdMode::Merging => unreachable!("a merge evaluates no request"),
        }
    }

    pub(crate) fn evaluate_restore_request(&mut self, principal: &Principal, request: restore::Request) -> Result<()> {
        self.run_step(principal, |context| recovery::handle_request(context, request))?;
        self.household.recovery.reload_state(&mut self.overlay)
    }
}
