//! The rules for a report whose store was damaged, and so may have a forbidden write without its markers.

use homestate_core::{
    Position, Result,
    contract::{POLICY_KEY, StoredPolicy},
    restore::{RestoreId, RestoreState, RuleOrigins},
    system::DAMAGED_REPORT_KEY,
    view::ItemView,
};

use super::Reupload;
use crate::overlay::Overlay;

pub(super) struct DamagedReport<'a> {
    reupload: &'a Reupload,
    /// The last restore that the store had seen before its repair.
    restore_id: RestoreId,
    restore_time_ms: i64,
    origins: RuleOrigins,
}

impl<'a> DamagedReport<'a> {
    /// Returns `None` unless `reupload` is from a repair that may have lost a marker.
    pub fn load(overlay: &mut Overlay<'_>, reupload: &'a Reupload, restore: &RestoreState) -> Result<Option<Self>> {
        if overlay
            .get_item(DAMAGED_REPORT_KEY)?
            .versions
            .iter()
            .all(|live| live.position <= Some(reupload.start_position))
        {
            return Ok(None);
        }
        let former = reupload.load_former_knowledge(overlay)?;
        let restore_id = former.map_or(restore.id, |former| former.restore_id);
        let (restore_time_ms, origins) = (restore.start_time_ms, RuleOrigins::load(overlay)?);
        Ok(Some(Self { reupload, restore_id, restore_time_ms, origins }))
    }

    /// Reports whether the rule that was set at `time_ms` is from the store's log or an earlier one.
    pub fn has_rule(&self, position: Option<Position>, time_ms: i64) -> bool {
        // Damage may have reset `restore_id`.
        let is_seen = |position| position <= self.reupload.fork || position > self.reupload.start_position;
        time_ms <= self.restore_time_ms
            && (position.is_some_and(is_seen) || self.origins.find_origin(time_ms) <= self.restore_id)
    }

    /// Returns the last such policy that precedes the upload.
    pub fn find_initial_policy(&self, overlay: &mut Overlay<'_>) -> Result<Option<StoredPolicy>> {
        let item = overlay.get_item(POLICY_KEY)?;
        let find_position = |version| item.versions.iter().find(|live| live.version == version)?.position;
        let Reupload { fork, start_position, .. } = *self.reupload;
        let mut earlier =
            StoredPolicy::list_versions(overlay, |version| find_position(version) <= Some(start_position))?;
        earlier.retain(|stored| self.has_rule(None, stored.set_at_ms));
        let is_shared = |version| find_position(version).is_some_and(|position| position <= fork);
        let shared = StoredPolicy::list_versions(overlay, is_shared)?.into_iter();
        earlier.extend(shared.filter(|stored| self.has_rule(Some(fork), stored.set_at_ms)));
        Ok(earlier.into_iter().reduce(StoredPolicy::merge))
    }
}
