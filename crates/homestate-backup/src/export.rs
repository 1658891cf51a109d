//! Reads a household's items as of a past time.

use std::{collections::BTreeMap, path::Path};

use bytes::Bytes;
use homestate_core::{
    Error, HouseholdId,
    item::{Item, LiveVersion},
    record::Record,
    system::is_system_key,
};
use homestate_storage::RestoreStep;

use crate::{ReplayOptions, Repository, Result};

impl Repository {
    /// Returns the user items, in key order, as the archive had them at Unix time `time_ms`. No later write is included.
    pub async fn export_household(
        &self,
        household: HouseholdId,
        time_ms: u64,
        spool_directory: &Path,
    ) -> Result<Vec<Item>> {
        let (image, _) =
            self.replay_household(household, ReplayOptions::default(), Some(time_ms), spool_directory).await?;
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
