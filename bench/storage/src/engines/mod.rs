//! The engines under comparison. Each stores the same records and syncs only when told to settle,
//! as it would behind a Raft log.

mod files;
mod lsm;
mod sqlite;

use std::path::Path;

use anyhow::Result;
use homestate_core::{
    Position, Version,
    record::{Append, Record},
    token::SelectorSet,
};

pub use self::files::{VARIANT, Variant, build_household_id, open_storage};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum EngineKind {
    /// The product: segment files, and an index built in bulk.
    Files,
    /// Records in fjall with key-value separation, and one index entry written for each write.
    Fjall,
    /// The same without any key index.
    FjallLogOnly,
    /// Records in SQLite, and one index row written for each write.
    Sqlite,
    /// The same without any key index.
    SqliteLogOnly,
}

pub trait Engine {
    fn apply(&mut self, household: u64, append: Append) -> Result<()>;

    /// Returns the records after `after`, which is at a record boundary.
    fn read_records(&mut self, household: u64, after: Position) -> Result<Vec<Record>>;

    /// Counts the writes to `selectors` after `after`.
    fn count_changes(&mut self, household: u64, after: Position, selectors: &SelectorSet<'_>) -> Result<usize> {
        let mut change_count = 0;
        for record in self.read_records(household, after)? {
            record.scan_changes(after, selectors, &mut |_, _, _| change_count += 1);
        }
        Ok(change_count)
    }

    /// Returns the newest version of `key`, or `None` if the engine has no index.
    fn find_version(&mut self, household: u64, key: &str) -> Result<Option<Version>>;

    /// Removes every superseded value from the files, if the engine can.
    fn erase_superseded(&mut self, _household: u64) -> Result<()> {
        Ok(())
    }

    /// Makes everything durable, and returns when no deferred work remains.
    fn settle(&mut self) -> Result<()>;
}

pub fn open_engine(kind: EngineKind, directory: &Path) -> Result<Box<dyn Engine>> {
    Ok(match kind {
        EngineKind::Files => Box::new(open_storage(directory)?),
        EngineKind::Fjall | EngineKind::FjallLogOnly => {
            Box::new(lsm::Fjall::open(directory, kind == EngineKind::Fjall)?)
        }
        EngineKind::Sqlite | EngineKind::SqliteLogOnly => {
            Box::new(sqlite::Sqlite::open(directory, kind == EngineKind::Sqlite)?)
        }
    })
}

/// Every engine gets this much cache.
const CACHE_BYTES: usize = 64 << 20;
