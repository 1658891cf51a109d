//! Retires an action's write that its caller has overwritten before downloading it.

use super::overlay::Overlay;
use crate::{DeviceId, Principal, Result, contract, limits, request::Overwrite, view::ItemView};

/// Keeps the conflict unless both versions are live writes of `principal`, and the later one is allowed.
pub(super) fn apply_overwrites(
    overlay: &mut Overlay<'_>,
    principal: &Principal,
    overwrites: &[Overwrite],
) -> Result<()> {
    limits::validate_count("overwrites", overwrites.len(), Overwrite::MAX_PER_REQUEST)?;
    overlay.run_transaction(DeviceId::CLOUD, |overlay| {
        let (policy, start_position) = (contract::get_policy(overlay)?, overlay.get_head_position());
        for Overwrite { key, version, successor } in overwrites {
            limits::validate_key(key)?;
            let versions = overlay.get_item(key)?.versions;
            let find_own =
                |version| versions.iter().find(|live| (live.version, live.device) == (version, principal.device));
            if let (Some(earlier), Some(later)) = (find_own(*version), find_own(*successor))
                && earlier.position < later.position
                && policy.find_write_violation(principal, key, later.value.is_none()).is_none()
                // Such a version may be the marker of the later write.
                && versions.iter().all(|live| live.device != DeviceId::CLOUD)
            {
                overlay.retire(key, *version)?;
            }
        }
        if overlay.get_head_position() > start_position { overlay.record_retirement() } else { Ok(()) }
    })
}
