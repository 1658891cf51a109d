//! Orders the concurrent versions of a *setting*: the policy, the quota or a budget's configuration.
//!
//! A version has only the time of its change, and a restored cluster's clock may be behind that of a lost log. So a
//! change that follows a restore also records its log, and precedes no change of an earlier log.

use serde::{Deserialize, Serialize};

use super::{RestoreId, get_restore_id};
use crate::{
    Result,
    system::{self, SystemKey, SystemValue},
    view::{ItemView, Transaction},
};

/// The log and the time of a setting's last change, if that followed a restore.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LastChange(Option<(RestoreId, i64)>);

impl SystemValue for LastChange {}

fn build_key(setting_key: &str) -> String {
    format!("{}{}", SystemKey::LastChange.get_prefix(), setting_key.trim_start_matches('\0'))
}

impl LastChange {
    pub fn load(view: &mut dyn ItemView, setting_key: &str) -> Result<Self> {
        let item = view.get_item(&build_key(setting_key))?;
        // A decoding error would repeat in each round of a reupload, and block the household.
        Ok(item.iter_values().filter_map(|value| system::decode_value(value).ok()).max().unwrap_or_default())
    }

    /// Call it before the write of `setting_key`, so that a reupload delivers this record first.
    pub fn record_change(transaction: &mut dyn Transaction, setting_key: &str, time_ms: i64) -> Result<()> {
        let restore_id = get_restore_id(transaction)?;
        if restore_id == RestoreId::default() {
            return Ok(());
        }
        system::write_value(transaction, &build_key(setting_key), &Self(Some((restore_id, time_ms))))
    }

    pub fn has_time(self, time_ms: i64) -> bool {
        self.0.is_some_and(|(_, last_ms)| last_ms == time_ms)
    }

    /// Reports whether the change at `time_ms` follows that at `other_ms`.
    pub fn is_later(self, time_ms: i64, other_ms: i64) -> bool {
        (self.has_time(time_ms), time_ms) > (self.has_time(other_ms), other_ms)
    }
}
