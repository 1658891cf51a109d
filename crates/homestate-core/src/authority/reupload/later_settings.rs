//! Keeps a policy or a quota that was set since the restore from losing to a reuploaded one.
//!
//! Their concurrent versions merge by time, and the restored cluster's clock may be behind that of the lost log.

use std::ops::RangeInclusive;

use crate::{
    Position, Result,
    authority::overlay::Overlay,
    contract::{POLICY_KEY, StoredPolicy},
    quota::{QUOTA_KEY, StoredQuota},
    restore::Reuploads,
    system::{self, SystemValue},
    view::ItemView,
};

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

/// Returns the value of `key` that this log has set within `positions`, if another live value has no earlier time.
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
    let (reuploads, mut own_value, mut other_time_ms) = (Reuploads::load(overlay)?, None, None);
    let is_own = |position| positions.contains(&position) && reuploads.find_fork(position).is_none();
    for live in versions {
        // A decoding error would repeat in each round of a reupload, and block the household.
        let Some(value) = live.value.and_then(|bytes| system::decode_value(&bytes).ok()) else { continue };
        match live.position.is_some_and(is_own) {
            true => own_value = Some(value),
            false => other_time_ms = other_time_ms.max(Some(get_time_ms(&value))),
        }
    }
    Ok(own_value.filter(|value| other_time_ms >= Some(get_time_ms(value))))
}
