//! What a device reports about damage to its store.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Version, encoding::deserialize_json_field};

/// Bounds [`Losses::writes`].
const MAX_LISTED_WRITES: usize = 1000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Verification {
    pub checked_pages: u64,
    /// Missing pages included. It is 0 once the store has been rebuilt.
    pub damaged_pages: u64,
    /// What the next sync does, or null if nothing is damaged.
    pub repair: Option<Repair>,
    /// What the repair cannot bring back, unless another replica has it. With no damage, what the last repair lost.
    pub lost: Losses,
    /// Damage to the rollback guard, which is outside the store.
    pub guard_damage: Option<String>,
}

impl Verification {
    pub fn is_intact(&self) -> bool {
        self.repair.is_none() && self.guard_damage.is_none()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Repair {
    /// Rewrites the pages in which one bit is wrong. Reads correct them meanwhile.
    Rewrite,
    /// Downloads the household again, and uploads the intact unsent writes.
    Download,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Losses {
    /// The unsent writes that were damaged, and the others of their transactions.
    pub write_count: u64,
    /// The first 1,000 of them.
    pub writes: Vec<LostWrite>,
    /// The names of lost local records, such as held actions.
    pub records: Vec<String>,
    /// The damage also hit the list of what the store held, so more may be lost.
    pub is_incomplete: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct LostWrite {
    pub version: Version,
    /// Null if it is lost too, or of a scope that this device cannot read.
    pub key: Option<String>,
    /// The key's scope, unless that is the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_json_field")]
    pub scope: Option<String>,
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// The records other than those of actions are caches and bookkeeping.
    pub fn may_include_user_data(&self) -> bool {
        self.write_count > 0 || self.is_incomplete || self.records.iter().any(|name| name.starts_with("action"))
    }

    pub fn add_write(&mut self, version: Version, key: Option<&str>) {
        self.write_count += 1;
        if self.writes.len() < MAX_LISTED_WRITES {
            self.writes.push(LostWrite { version, key: key.map(str::to_owned), scope: None });
        }
    }
}

impl fmt::Display for Losses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bound = if self.is_incomplete { "at least " } else { "" };
        write!(formatter, "{bound}{} unsent writes and {} local records", self.write_count, self.records.len())?;
        for LostWrite { version, key, scope } in &self.writes {
            match key {
                Some(key) => write!(formatter, "\n  write {version} of key {key:?}")?,
                None => write!(formatter, "\n  write {version}")?,
            }
            scope.iter().try_for_each(|scope| write!(formatter, " in scope {scope:?}"))?;
        }
        self.records.iter().try_for_each(|name| write!(formatter, "\n  record {name:?}"))
    }
}

impl fmt::Display for Verification {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { checked_pages, damaged_pages, repair, lost, guard_damage } = self;
        guard_damage.iter().try_for_each(|damage| writeln!(formatter, "Damage: {damage}."))?;
        match repair {
            None => write!(formatter, "All {checked_pages} pages are intact.")?,
            Some(Repair::Rewrite) => write!(
                formatter,
                "The store is damaged: one bit is wrong in {damaged_pages} of {checked_pages} pages. Reads correct it, \
                 and the next sync will repair the file."
            )?,
            Some(Repair::Download) => write!(
                formatter,
                "The store is damaged. The next sync will download the household again, and upload the intact unsent \
                 writes."
            )?,
        }
        match (repair, lost.is_empty()) {
            (None, true) => Ok(()),
            (None, false) => write!(formatter, " The last repair lost {lost}"),
            (Some(_), true) => write!(formatter, " Nothing is lost."),
            (Some(_), false) => write!(formatter, " Lost, unless another replica has them: {lost}"),
        }
    }
}
