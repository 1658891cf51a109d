//! Keeps a policy or a quota that was set after a restore from losing to one of an earlier log.
//!
//! Their concurrent versions merge by time, and the restored cluster's clock may be behind that of the lost log.

use std::ops::RangeInclusive;

use homestate_core::{
    Position, Result,
    contract::{POLICY_KEY, StoredPolicy},
    quota::{QUOTA_KEY, StoredQuota},
    restore::{LastChange, Reuploads},
    system::{self, SystemValue},
    view::ItemView,
};

use crate::overlay::Overlay;

/// `positions` are those between the restore and the reupload that has just been recorded. A setting that is written
/// here follows that reupload's range, so it counts as set since the restore for the next one too.
pub(super) fn rewrite_later_settings(overlay: &mut Overlay<'_>, positions: RangeInclusive<Position>) -> Result<()> {
    if let Some(policy) = find_outranked(overlay, POLICY_KEY, &positions, |stored: &StoredPolicy| stored.set_at_ms)? {
        policy.write(overlay)?;
    }
    if let Some(quota) = find_outranked(overlay, QUOTA_KEY, &positions, |stored: &StoredQuota| stored.set_at_ms)? {
        system::write_value(overlay, QUOTA_KEY, &quota)?;
    }
    Ok(())
}

/// Returns the value of `key` that was set last, if another live value has no earlier time. An earlier release records
/// no [`LastChange`], so without a match that is the value which this log has set within `positions`.
fn find_outranked<T: SystemValue>(
    overlay: &mut Overlay<'_>,
    key: &str,
    positions: &RangeInclusive<Position>,
    get_time_ms: impl Fn(&T) -> i64,
) -> Result<Option<T>> {
    let versions = overlay.get_item(key)?.versions;
    if versions.len() < 2 {
        return Ok(None);
    }
    let (reuploads, last_change) = (Reuploads::load(overlay)?, LastChange::load(overlay, key)?);
    let is_own = |position| positions.contains(&position) && reuploads.find_fork(position).is_none();
    let mut values = Vec::from_iter(versions.into_iter().filter_map(|live| {
        // A decoding error would repeat in each round of a reupload, and block the household.
        let value = system::decode_value(&live.value?).ok()?;
        Some(((last_change.has_time(get_time_ms(&value)), live.position.is_some_and(is_own)), value))
    }));
    values.sort_by_key(|(rank, _)| *rank);
    let last = values.pop().filter(|((is_last, is_own), _)| *is_last || *is_own).map(|(_, value)| value);
    Ok(last.filter(|last| values.iter().any(|(_, other)| get_time_ms(other) >= get_time_ms(last))))
}
