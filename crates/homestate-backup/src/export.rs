//! Reads a household's items as of a past time.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use homestate_core::{
    Error, HouseholdId, Position,
    item::{Item, LiveVersion},
    record::Record,
    system::is_system_key,
};
use homestate_storage::RestoreStep;

use crate::{BackupError, ReplayOptions, Repository, Result, replay::ReplayedHousehold};

impl Repository {
    /// Returns the user items, in key order, as they were at Unix time `time_ms`, or fails if the location cannot show
    /// that. `current_head` is that of the household's log in the cluster, if it has one.
    pub async fn export_household(
        &self,
        household: HouseholdId,
        time_ms: u64,
        current_head: Option<Position>,
        spool_directory: &Path,
    ) -> Result<Vec<Item>> {
        let ReplayedHousehold { image, coverage, session, is_session_open, next_manifest, base_time_ms, .. } =
            self.replay_household(household, ReplayOptions::default(), Some(time_ms), spool_directory).await?;
        let (is_unchanged, is_complete) = match next_manifest {
            Some(next) => (
                next.households.iter().any(|backup| backup.id == household && backup.head == image.head),
                // A restore continued from the session's end.
                session.is_some_and(|session| session.generation < next.generation),
            ),
            None => (current_head.is_some_and(|head| head <= image.head.position), current_head.is_none()),
        };
        let is_exact = match coverage.is_head_exact(image.head.position, time_ms) {
            _ if is_unchanged || time_ms == base_time_ms => true,
            Some(is_exact) => is_exact,
            None => is_session_open && is_complete || self.has_coverage(household.shard, session, time_ms).await?,
        };
        if !is_exact {
            return Err(BackupError::InexactTime { household, time_ms, base_time_ms });
        }
        let mut versions = BTreeMap::new();
        let apply_step = |step| {
            std::future::ready(match step {
                RestoreStep::Records { records, .. } | RestoreStep::Tail { records, .. } => {
                    records.iter().try_for_each(|record| apply_record(&mut versions, record))
                }
                _ => Ok(()),
            })
        };
        image.emit_steps(self, household, apply_step).await?;
        let items = versions.into_iter().map(|(key, versions)| Item::new(key, versions));
        Ok(items.filter(|item| !item.is_absent()).collect())
    }
}

fn apply_record(versions: &mut BTreeMap<String, Vec<LiveVersion>>, record: &Record) -> Result<()> {
    Ok(record.visit_writes(|position, entry, value| {
        if is_system_key(entry.header.key) {
            return Ok(());
        }
        let versions = versions.entry(entry.header.key.to_owned()).or_default();
        entry.header.apply_to(versions, Some(position), || Ok::<_, Error>(Bytes::copy_from_slice(value)))
    })?)
}
