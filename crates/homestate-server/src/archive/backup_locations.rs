//! The locations of the cluster's last backups, at which it answers pings and polls for a replacement.

use std::collections::BTreeMap;

use homestate_core::system::{self, SystemValue};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::setting::METADATA_TIMEOUT;
use crate::{Node, NodeResult};

pub(super) const LOCATIONS_RECORD: &str = "backup_locations";
const MAX_LOCATION_COUNT: usize = 8;

/// Most recently used first.
#[derive(Default, Serialize, Deserialize)]
struct LocationsRecord(Vec<String>);

impl SystemValue for LocationsRecord {}

/// `records` are those of a cluster map or of a stored cluster state.
pub(crate) fn decode_backup_locations(records: &BTreeMap<String, Vec<u8>>) -> NodeResult<Vec<String>> {
    let record = records.get(LOCATIONS_RECORD).map(|value| system::decode_value::<LocationsRecord>(value));
    Ok(record.transpose()?.unwrap_or_default().0)
}

/// Evicts the last of `older` first.
pub(super) fn merge_locations(recent: &[String], older: &[String]) -> Vec<String> {
    let others = older.iter().filter(|location| !recent.contains(location));
    recent.iter().chain(others).take(MAX_LOCATION_COUNT).cloned().collect()
}

impl Node {
    pub(crate) fn list_backup_locations(&self) -> Vec<String> {
        self.get_setting::<LocationsRecord>(LOCATIONS_RECORD).unwrap_or_default().0
    }

    /// Makes the cluster answer pings at `location`. A backup also runs while the metadata group has no leader.
    pub(crate) async fn record_backup_location(&self, location: &str) {
        let _ = timeout(METADATA_TIMEOUT, self.add_backup_locations(&[location.to_owned()])).await;
    }

    /// Moves `recent` to the front of the list. A concurrent call may change their order, but drops none.
    pub(super) async fn add_backup_locations(&self, recent: &[String]) -> NodeResult<()> {
        loop {
            let map = self.read_cluster_map().await?;
            let current = decode_backup_locations(&map.records)?;
            let locations = merge_locations(recent, &current);
            if locations == current {
                return Ok(());
            }
            self.set_setting_unless_changed(map.version, LOCATIONS_RECORD, &LocationsRecord(locations)).await?;
            let stored = self.list_backup_locations();
            if recent.iter().all(|location| stored.contains(location)) {
                return Ok(());
            }
        }
    }
}
