//! The product's engine, with its background work run on the calling thread.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
};

use anyhow::{Context, Result, ensure};
use homestate_core::{
    HouseholdId, Position, Version,
    log::{HouseholdLog, LogSource},
    record::{Append, Record},
    token::SelectorSet,
    view::ItemView,
};
use homestate_fs::SystemFileSystem;
use homestate_storage::{HouseholdHandle, Storage, StorageOptions};

use super::{CACHE_BYTES, Engine};

/// Options of the product's engine, for comparing designs.
#[derive(clap::Args)]
pub struct Variant {
    #[arg(long, global = true)]
    without_direct_io: bool,
    /// The uncompressed size of compacted records.
    #[arg(long, global = true, default_value_t = StorageOptions::default().record_bytes)]
    record_bytes: usize,
}

pub static VARIANT: OnceLock<Variant> = OnceLock::new();

pub fn open_storage(directory: &Path) -> Result<Storage> {
    let &Variant { without_direct_io, record_bytes } = VARIANT.get().context("the arguments are not parsed")?;
    let file_system =
        if without_direct_io { SystemFileSystem::without_direct_io() } else { SystemFileSystem::default() };
    let options = StorageOptions {
        checkpoint_interval: None,
        cache_bytes: CACHE_BYTES,
        record_bytes,
        file_system: Arc::new(file_system),
        ..StorageOptions::default()
    };
    Ok(Storage::open(directory, options)?)
}

pub fn build_household_id(suffix: u64) -> HouseholdId {
    HouseholdId { shard: 0, suffix }
}

fn find_household(storage: &Storage, household: u64) -> Result<HouseholdHandle> {
    storage.get_household(build_household_id(household)).context("the household is missing")
}

impl Engine for Storage {
    fn apply(&mut self, household: u64, append: Append) -> Result<()> {
        let is_applied = Storage::apply(self, 0, self.get_applied_index(0) + 1, build_household_id(household), append)?;
        ensure!(is_applied, "the append does not start at the head");
        Ok(())
    }

    fn read_records(&mut self, household: u64, after: Position) -> Result<Vec<Record>> {
        let household = find_household(self, household)?;
        let mut log = household.lock()?;
        ensure!(!log.is_mostly_superseded(after)?, "the download would be filtered");
        Ok(log.read_records(after, usize::MAX)?)
    }

    fn count_changes(&mut self, household: u64, after: Position, selectors: &SelectorSet<'_>) -> Result<usize> {
        let mut change_count = 0;
        find_household(self, household)?.lock()?.scan_changes(after, selectors, &mut |_, _, _| change_count += 1)?;
        Ok(change_count)
    }

    fn find_version(&mut self, household: u64, key: &str) -> Result<Option<Version>> {
        Ok(find_household(self, household)?.lock()?.get_item(key)?.get_version_ids().pop())
    }

    fn erase_superseded(&mut self, household: u64) -> Result<()> {
        Ok(self.compact_household(&find_household(self, household)?)?)
    }

    fn settle(&mut self) -> Result<()> {
        Ok(self.run_maintenance()?)
    }
}
