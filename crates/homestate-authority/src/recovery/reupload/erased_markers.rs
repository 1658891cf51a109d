//! Finds the delete markers that a restored log has added for puts which a reported erasure removes. The erasure's extent
//! cannot list them, because its log never had them.

use homestate_core::{
    DeviceId, Result, Version,
    item::{Item, LiveVersion},
    restore::may_be_copy_version,
    view::ItemView,
};

use crate::overlay::Overlay;

/// Returns the markers of `item` that flag only erased puts. `is_reported` accepts the versions that had a position in the
/// erasure's log. Any other put that stays is concurrent with the erasure, and so keeps every marker.
pub(super) fn find_erased_markers(
    overlay: &mut Overlay<'_>,
    item: &Item,
    is_erased: impl Fn(&LiveVersion) -> bool,
    is_reported: impl Fn(&LiveVersion) -> bool,
) -> Result<Vec<Version>> {
    let puts = || item.versions.iter().filter(|live| live.value.is_some());
    if !puts().all(|put| is_erased(put) || is_reported(put)) {
        return Ok(Vec::new());
    }
    let mut markers = Vec::new();
    for live in item.versions.iter().filter(|live| live.value.is_none() && live.device == DeviceId::CLOUD) {
        // A marker directly precedes its put.
        let next_put = puts().filter(|put| put.position > live.position).min_by_key(|put| put.position);
        if next_put.is_some_and(&is_erased)
            && !is_erased(live)
            && !is_reported(live)
            && !may_be_copy_version(live.version)
            && !overlay.is_requested_write(live.version, live.device, live.position)?
        {
            markers.push(live.version);
        }
    }
    Ok(markers)
}
