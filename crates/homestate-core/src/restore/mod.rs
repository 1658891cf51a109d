//! Cloud restores: generations, the archive's progress, and the hold that follows a restore.

mod archive;

use serde::{Deserialize, Serialize};

pub use self::archive::{ArchiveProgress, DEFAULT_STORE_IDLE_TIMEOUT_MS};
use crate::{DeviceId, Result, contract, view::ItemView};

/// Identifies a restore. It is 0 before the first, and each restore takes a greater one from the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// What a household was restored from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreSource {
    /// The log contains every position that any authority was told is archived. Only the stores that it shows as
    /// active can have more, so only they are awaited.
    ArchiveEnd,
    /// A backup without a continuous archive, or with one that was stopped. Every enrolled device is awaited.
    Snapshot,
}

/// Returns the devices whose reports the household awaits, or `None` if it is not held.
pub fn get_awaited_devices(view: &mut dyn ItemView) -> Result<Option<Vec<DeviceId>>> {
    Ok(contract::get_restore_hold(view)?.map(Vec::from_iter))
}
