//! Readings of the authority's clock in this device's last boots. They date an action that was submitted in an earlier
//! boot, whatever the wall clock has done since the submission.

use homestate_core::sync::SubmissionBound;
use serde::{Deserialize, Serialize};

use super::{
    entry::{LocalTime, Progress},
    holder::{CLOCK_MARGIN_MS, MAX_DRIFT_DIVISOR},
};
use crate::{BootTime, Result, StoreTransaction};

const DOCUMENT_NAME: &str = "clock_history";
const MAX_BOOT_COUNT: usize = 16;
/// A reading of this age is replaced by the next one that a reply delivers.
const REPLACEMENT_AGE_MS: u64 = 15 * 60 * 1000;
/// Cluster time loses at most one part in this many while it falls back to the servers' clocks.
const MAX_SLOWDOWN_DIVISOR: u64 = 10;
/// At this age a session asks for a new reading.
const MAX_READING_AGE_MS: u64 = 6 * 3600 * 1000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Reading {
    cloud_ms: i64,
    requested_at: LocalTime,
}

impl Reading {
    /// Returns an upper bound of the authority's clock at `time`. In another boot it depends on the wall clock.
    fn convert_time(&self, time: LocalTime) -> i64 {
        self.compute_range_ms(time).1
    }

    /// Returns the first and the last value of the authority's clock at `time`, if it has advanced with this device's.
    fn compute_range_ms(&self, time: LocalTime) -> (i64, i64) {
        let (start, end) = (self.requested_at.boot_time, time.boot_time);
        let elapsed_ms = match start.boot_id == end.boot_id {
            true => end.uptime_ms.wrapping_sub(start.uptime_ms).cast_signed(),
            false => {
                time.wall_ms.saturating_sub(self.requested_at.wall_ms).max(time.get_minimum_age_ms(self.requested_at))
            }
        };
        let margin_ms = elapsed_ms.unsigned_abs() / MAX_DRIFT_DIVISOR + CLOCK_MARGIN_MS;
        let time_ms = self.cloud_ms.saturating_add(elapsed_ms);
        (time_ms.saturating_sub_unsigned(margin_ms), time_ms.saturating_add_unsigned(margin_ms))
    }

    /// Whether the monotonic clock proves that `later`, of the same boot, lacks time that the authority may still add.
    fn proves_lag(&self, later: &Self) -> bool {
        let Some(elapsed_ms) = later.requested_at.boot_time.get_elapsed_ms(self.requested_at.boot_time) else {
            return false;
        };
        let advance_ms = later.cloud_ms.saturating_sub(self.cloud_ms).saturating_add_unsigned(CLOCK_MARGIN_MS);
        advance_ms < (elapsed_ms - elapsed_ms / MAX_SLOWDOWN_DIVISOR).cast_signed()
    }
}

/// At most one reading per boot, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClockHistory(Vec<Reading>);

impl ClockHistory {
    pub fn load(transaction: &StoreTransaction<'_>) -> Result<Self> {
        Ok(transaction.read_document(DOCUMENT_NAME)?.unwrap_or_default())
    }

    fn find_reading(&self, time: BootTime) -> Option<&Reading> {
        self.0.iter().rfind(|reading| reading.requested_at.boot_time.boot_id == time.boot_id)
    }

    fn get_age_ms(&self, now: BootTime) -> u64 {
        self.find_reading(now)
            .map_or(u64::MAX, |reading| now.uptime_ms.abs_diff(reading.requested_at.boot_time.uptime_ms))
    }

    pub fn is_reading_due(&self, now: BootTime) -> bool {
        self.get_age_ms(now) >= MAX_READING_AGE_MS
    }

    /// Stores the reading of a request that was queued at `sent_at`, unless a recent one agrees with it or it lags.
    pub fn add_reading(
        &mut self,
        transaction: &StoreTransaction<'_>,
        cloud_ms: i64,
        sent_at: BootTime,
        now: LocalTime,
    ) -> Result<()> {
        let Some(delay_ms) = now.boot_time.get_elapsed_ms(sent_at) else { return Ok(()) };
        let requested_at = LocalTime { boot_time: sent_at, wall_ms: now.wall_ms.saturating_sub_unsigned(delay_ms) };
        let get_wall_offset_ms = |time: LocalTime| time.wall_ms.saturating_sub_unsigned(time.boot_time.uptime_ms);
        let is_in_agreement = self.find_reading(sent_at).is_some_and(|known| {
            known.convert_time(requested_at).abs_diff(cloud_ms) <= 2 * CLOCK_MARGIN_MS + delay_ms
                && get_wall_offset_ms(known.requested_at).abs_diff(get_wall_offset_ms(now)) <= CLOCK_MARGIN_MS
        });
        let reading = Reading { cloud_ms, requested_at };
        let is_lagging = self.find_reading(sent_at).is_some_and(|known| known.proves_lag(&reading));
        if is_lagging || is_in_agreement && self.get_age_ms(sent_at) < REPLACEMENT_AGE_MS {
            return Ok(());
        }
        self.0.retain(|known| known.requested_at.boot_time.boot_id != sent_at.boot_id);
        self.0.push(reading);
        self.0.drain(..self.0.len().saturating_sub(MAX_BOOT_COUNT));
        transaction.write_document(DOCUMENT_NAME, self)
    }

    /// Returns an upper bound of the authority's clock at a submission: from the reading of its boot, or else the last before it.
    pub fn get_submission_bound(&self, progress: &Progress) -> Option<SubmissionBound> {
        let find_earlier = || self.0.iter().rfind(|reading| Some(reading.cloud_ms) <= progress.not_before_ms);
        let reading = self.find_reading(progress.submitted_at.boot_time).or_else(find_earlier)?;
        let not_after_ms = reading.convert_time(progress.submitted_at);
        let earlier = self.0.iter().take_while(|earlier| !std::ptr::eq(*earlier, reading));
        let ranges_ms = earlier.map(|earlier| earlier.compute_range_ms(progress.submitted_at));
        let earlier_reading_range_ms = ranges_ms.filter(|(first_ms, _)| *first_ms > not_after_ms).last();
        Some(SubmissionBound { not_after_ms, earlier_reading_range_ms })
    }
}
