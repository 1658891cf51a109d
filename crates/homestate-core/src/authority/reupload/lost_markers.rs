//! The rules for a report whose store was damaged, and so may have a forbidden write without its markers.

use crate::{
    Position, Result,
    authority::overlay::Overlay,
    contract::{POLICY_KEY, StoredPolicy},
    system::DAMAGED_REPORT_KEY,
    view::ItemView,
};

/// `upload_position` is the log's head before the upload.
pub(super) fn is_report_damaged(overlay: &mut Overlay<'_>, upload_position: Position) -> Result<bool> {
    Ok(overlay.get_item(DAMAGED_REPORT_KEY)?.versions.iter().any(|live| live.position > Some(upload_position)))
}

/// Returns the last policy from before the restore that precedes the upload.
pub(super) fn find_initial_policy(
    overlay: &mut Overlay<'_>,
    upload_position: Position,
    restore_time_ms: i64,
) -> Result<Option<StoredPolicy>> {
    let mut uploaded = overlay.get_item(POLICY_KEY)?.versions;
    uploaded.retain(|live| live.position > Some(upload_position));
    let earlier = StoredPolicy::list_versions(overlay, |version| uploaded.iter().all(|live| live.version != version))?;
    Ok(earlier.into_iter().filter(|stored| stored.set_at_ms <= restore_time_ms).reduce(StoredPolicy::merge))
}
