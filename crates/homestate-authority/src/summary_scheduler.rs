//! Finds out which duplicate records are old, and has them [summarized](homestate_core::contract::SummaryPass).
//!
//! A write's own timestamp is its device's, and may be wrong by years. So the authority notes the log's end about once a
//! week, in shard time, and only in a round that appends anyway. A household that writes nothing does not grow either.
//!
//! The request ids of writes are summarized at any age once they take a substantial part of the quota.

use homestate_core::{
    DeviceId, Error, Position, Result,
    contract::SummaryPass,
    log::HouseholdLog,
    membership,
    system::{self, SystemKey},
    view::ItemView,
};
use serde::{Deserialize, Serialize};

use super::{Authority, Round, overlay::Overlay, quota_enforcer::QuotaEnforcer};

pub const DEFAULT_SUMMARY_AGE_MS: i64 = 90 * 24 * 3600 * 1000;
const MARKS_KEY: &str = SystemKey::Ages.get_key();
const MARKS_PER_AGE: i64 = 12;
/// The receipts of writes are summarized early once they take the quota divided by this.
const RECEIPT_QUOTA_DIVISOR: u64 = 16;
/// Their size is estimated at most once in this many writes.
const ESTIMATE_INTERVAL_WRITES: Position = 512;
/// A step of that pass precedes the other rounds after this many writes, which have fewer receipts than it summarizes.
const STEP_INTERVAL_WRITES: Position = 256;

/// A private item.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Marks {
    /// The log's end at some times that are not yet old, oldest first.
    heads: Vec<(i64, Position)>,
    /// Every write through this position is old, and no pass has finished for it.
    due_position: Option<Position>,
}

impl system::SystemValue for Marks {}

impl Marks {
    fn load(overlay: &mut Overlay<'_>) -> Result<Self> {
        Ok(system::read_first_value(overlay, MARKS_KEY)?.unwrap_or_default())
    }

    fn store(&self, overlay: &mut Overlay<'_>) -> Result<()> {
        overlay.replace_authority_only_item(MARKS_KEY, Some(system::encode_value(self)?))
    }
}

/// What an authority remembers of it between rounds.
#[derive(Debug, Default)]
pub(super) struct SummaryScheduler {
    /// `None` until the first round that appends.
    last_mark_ms: Option<i64>,
    pass: Option<SummaryPass>,
    /// The log's end at the last estimate of the receipts' size.
    estimate_position: Option<Position>,
    /// Present during an early pass: the log's end after its last step.
    step_position: Option<Position>,
}

impl Authority {
    /// Sets the age from which on a duplicate record is summarized.
    pub fn set_summary_age_ms(&mut self, age_ms: i64) {
        self.summary_age_ms = age_ms;
    }

    /// Reports whether a pass is running. It waits for the end of a restore hold.
    pub(super) fn is_summary_due(&self) -> bool {
        self.household
            .as_ref()
            .is_some_and(|household| household.summary_scheduler.pass.is_some() && !household.recovery.state.is_held())
    }

    /// Reports whether the running pass must not yield to the next round, as it otherwise does.
    pub(super) fn is_summary_urgent(&self) -> bool {
        self.household.as_ref().is_some_and(|household| {
            let step_position = household.summary_scheduler.step_position.filter(|_| !household.has_unfinished_step);
            step_position.is_some_and(|position| self.last_head.position >= position + STEP_INTERVAL_WRITES)
        }) && !self.is_merging()
    }

    pub(super) fn prepare_summary_round(&mut self, log: &mut dyn HouseholdLog, now_ms: i64) -> Result<Round> {
        let mut overlay = Overlay::new(log, self.epoch, now_ms)?;
        self.household.iter_mut().try_for_each(|household| household.summary_scheduler.continue_pass(&mut overlay))?;
        self.quota_enforcer.record_round(&overlay);
        self.expected_head = Some(overlay.get_knowledge()?.cursor);
        Ok(overlay.finish().map_or(Round::Barrier, Round::Append))
    }
}

impl SummaryScheduler {
    /// Adds a mark to the round if one is due, and starts a pass if writes have reached `age_ms`.
    pub fn record_head(&mut self, overlay: &mut Overlay<'_>, age_ms: i64) -> Result<()> {
        let (now_ms, interval_ms) = (overlay.now_ms, age_ms / MARKS_PER_AGE);
        let is_mark_due = |last_mark_ms: i64| now_ms.saturating_sub(last_mark_ms) > interval_ms;
        if overlay.get_write_count() == 0 || !self.last_mark_ms.is_none_or(is_mark_due) {
            return Ok(());
        }
        let mut marks = Marks::load(overlay)?;
        let mut last_mark_ms = match marks.heads.last() {
            Some((time_ms, _)) => *time_ms,
            None => membership::get_household(overlay)?.map_or(now_ms, |record| record.created_at_ms),
        };
        if is_mark_due(last_mark_ms) {
            let old_count = marks.heads.partition_point(|(time_ms, _)| now_ms - time_ms >= age_ms);
            marks.due_position = marks.heads.drain(..old_count).next_back().map(|head| head.1).or(marks.due_position);
            marks.heads.push((now_ms, overlay.get_head_position()));
            marks.store(overlay)?;
            last_mark_ms = now_ms;
        }
        self.last_mark_ms = Some(last_mark_ms);
        if let Some(position) = marks.due_position.filter(|_| self.pass.is_none()) {
            let kept_actions = match homestate_core::contract::list_related_actions(overlay) {
                Err(error @ Error::Storage(_)) => return Err(error),
                // An item that does not decode would fail each round.
                result => result.unwrap_or_default(),
            };
            self.pass = Some(SummaryPass::new(position, &kept_actions)?);
        }
        Ok(())
    }

    /// Starts an early pass if the household may use half of its quota, and has many receipts.
    pub fn check_receipts(&mut self, overlay: &mut Overlay<'_>, quota_enforcer: &QuotaEnforcer) -> Result<()> {
        let head = overlay.get_head_position();
        if let Some(quota_bytes) = quota_enforcer.find_half_used_quota_bytes()
            && self.pass.is_none()
            && self.estimate_position.is_none_or(|position| head >= position + ESTIMATE_INTERVAL_WRITES)
        {
            self.pass = SummaryPass::plan_for_write_receipts(overlay, quota_bytes / RECEIPT_QUOTA_DIVISOR)?;
            (self.estimate_position, self.step_position) = (Some(head), self.pass.as_ref().map(|_| head));
        }
        Ok(())
    }

    /// Fills an empty round with the running pass's next step.
    fn continue_pass(&mut self, overlay: &mut Overlay<'_>) -> Result<()> {
        let Some(mut pass) = self.pass.take() else { return Ok(()) };
        let result = overlay.run_transaction(DeviceId::CLOUD, |overlay| {
            // A retirement leaves no tombstone.
            for item in pass.run_step(overlay)? {
                item.versions.iter().try_for_each(|live| overlay.retire(&item.key, live.version))?;
            }
            Ok(())
        });
        match result {
            Err(error @ Error::Storage(_)) => return Err(error),
            Ok(()) if !pass.is_finished() => {
                self.pass = Some(pass);
                self.step_position = self.step_position.map(|_| overlay.get_head_position());
            }
            _ if self.step_position.take().is_some() => {}
            // Any other failure would repeat in each round. It has changed nothing, and the next mark starts another pass.
            _ => {
                let mut marks = Marks::load(overlay)?;
                if marks.due_position.take_if(|position| *position == pass.position).is_some() {
                    marks.store(overlay)?;
                }
            }
        }
        Ok(())
    }
}
