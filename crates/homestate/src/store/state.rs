//! The store's counters and cursors, kept as one document that every commit rewrites.

use homestate_core::{
    Cursor, Knowledge, Position,
    knowledge::VersionVector,
    wire::{EarlyLedger, StagedCatchUp},
};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::{history::ActorTable, journal::Journal};
use crate::Result;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct State {
    /// The end of the visible log. Records and index entries after it are staged.
    pub head: Cursor,
    /// At or above every dropped write.
    pub compaction_horizon: Position,
    /// A copy of the system item of that name.
    pub purge_horizon: Position,
    pub staged: Option<StagedCatchUp>,
    /// Set by a rewind, until the next finished catch-up.
    pub is_recovering: bool,
    /// The highest sequence of exactly the actors that have a pending write.
    pub unpositioned: VersionVector,
    /// The pending writes that the cloud has acknowledged.
    pub acknowledged: VersionVector,
    pub actors: ActorTable,
    /// From the current or last cloud session. Those at or below the head no longer apply.
    pub early_ledgers: Vec<EarlyLedger>,
    /// The keys and values of all index entries.
    pub live_bytes: u64,
    /// An estimate of what became reclaimable since the last compaction pass started.
    pub reclaimable_bytes: u64,
    /// This field and those after it were added by format version 2. Their defaults encode as zeros.
    pub journal: Journal,
}

impl State {
    pub fn get_knowledge(&self) -> Knowledge {
        Knowledge { cursor: self.head, unpositioned: self.unpositioned.clone() }
    }

    pub fn load(connection: &Connection) -> Result<Self> {
        let mut statement = connection.prepare_cached("SELECT document FROM state")?;
        let bytes: Vec<u8> = statement.query_row([], |row| row.get(0))?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    pub fn save(&self, connection: &Connection) -> Result<()> {
        let mut statement = connection.prepare_cached("INSERT OR REPLACE INTO state VALUES (1, ?)")?;
        statement.execute([postcard::to_stdvec(self)?])?;
        Ok(())
    }
}
