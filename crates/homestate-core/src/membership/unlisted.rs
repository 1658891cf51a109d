//! Lists and removes the devices whose enrollment a restore has lost, and no store has reported.
//! Their certificates stay valid.

use super::{DeviceRecord, Digest, build_device_key, list_devices};
use crate::{DeviceId, Principal, Result, Role, limits::MAX_DEVICES_PER_HOUSEHOLD, request::Context, restore, system};

const UNKNOWN_KEY_HASH: Digest = [0; 32];

impl DeviceRecord {
    pub(crate) fn build_placeholder(device: DeviceId) -> Self {
        let (name, member, role) = ("unknown".to_owned(), "unknown".to_owned(), Role::Member);
        Self { device, name, member, role, key_hash: UNKNOWN_KEY_HASH, enrolled_at_ms: 0, removed_at_ms: None }
    }

    pub(crate) fn is_placeholder(&self) -> bool {
        self.key_hash == UNKNOWN_KEY_HASH && self.enrolled_at_ms == 0
    }
}

/// Returns a record by which the unlisted `device` can be removed, if it may have enrolled.
pub(super) fn find_removable_device(context: &mut Context<'_>, device: DeviceId) -> Result<Option<DeviceRecord>> {
    let devices = list_devices(context.transaction)?;
    // An owner's removals take no quota.
    let has_capacity = context.principal.device == DeviceId::CLOUD
        || devices.iter().filter(|record| record.is_placeholder()).count() < MAX_DEVICES_PER_HOUSEHOLD;
    let may_exist = ![DeviceId::CLOUD, DeviceId::PRIVATE].contains(&device)
        && restore::get_state(context.transaction)?.may_lack_enrollments();
    Ok((has_capacity && may_exist).then(|| DeviceRecord::build_placeholder(device)))
}

/// Lists the device of `principal`, which has no record. A store may still report the real one.
pub fn add_placeholder(context: &mut Context<'_>, principal: &Principal) -> Result<()> {
    let Principal { device, member, role } = principal.clone();
    let record = DeviceRecord { member, role, ..DeviceRecord::build_placeholder(device) };
    system::write_value(context.transaction, &build_device_key(device), &record)
}
