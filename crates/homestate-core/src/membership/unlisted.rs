//! Placeholder records for the devices whose enrollment a restore has lost, and no store has reported.
//! Their certificates stay valid.

use super::{DeviceRecord, Digest};
use crate::{DeviceId, Role};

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
