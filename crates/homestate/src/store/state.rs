//! The store's counters and cursors, kept as one document that every commit rewrites.

use homestate_core::{
    Cursor, Knowledge, Position, Version,
    knowledge::VersionVector,
    wire::{OutOfBandLedger, StagedCatchUp},
};
use rusqlite::{Connection, types::ValueRef};
use serde::{Deserialize, Serialize};

use super::{documents::compute_checksum, history::ActorTable, integrity::Witness, journal::Journal};
use crate::Result;

const ROW_NAME: &str = "state";
/// A day less than the promised week, in which the store has to be used once.
const ERASURE_INTERVAL_MS: i64 = 6 * 24 * 3_600_000;
/// A clock that is set back further hides the time since the last erasure.
const MAX_CLOCK_CORRECTION_MS: i64 = 3_600_000;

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
    pub is_reuploading: bool,
    /// The highest sequence of exactly the actors that have a pending write.
    pub unpositioned: VersionVector,
    /// The pending writes that the cloud has acknowledged.
    pub acknowledged: VersionVector,
    pub actors: ActorTable,
    /// From the current or last cloud session. Those at or below the head no longer apply.
    pub out_of_band_ledgers: Vec<OutOfBandLedger>,
    /// The keys and values of all index entries.
    pub live_bytes: u64,
    /// An estimate of what became reclaimable since the last compaction pass started.
    pub reclaimable_bytes: u64,
    /// This field and those after it were added by format version 2. Their defaults encode as zeros.
    pub journal: Journal,
    pub commit_count: u64,
    /// The store was rebuilt after damage, and has not put its salvaged writes back.
    pub is_repairing: bool,
    /// The wall clock at the start of the last compaction that removed every superseded value.
    pub erased_at_ms: i64,
    /// The part of `live_bytes` that pending writes supersede. A migrated store omits what they superseded before.
    pub shadowed_bytes: u64,
}

impl State {
    /// Reports whether superseded values must leave the files now, however few they are.
    pub fn is_erasure_due(&self, now_ms: i64) -> bool {
        let is_recent =
            (-MAX_CLOCK_CORRECTION_MS..ERASURE_INTERVAL_MS).contains(&now_ms.saturating_sub(self.erased_at_ms));
        !is_recent && self.staged.is_none()
    }

    /// Makes the next maintenance remove every dropped value from the files, and shrink them and the WAL.
    pub fn request_erasure(&mut self) {
        self.erased_at_ms = i64::MIN;
    }

    /// Returns what counts against the quota.
    pub fn get_used_bytes(&self) -> u64 {
        self.live_bytes.saturating_sub(self.shadowed_bytes)
    }

    pub fn get_knowledge(&self) -> Knowledge {
        Knowledge { cursor: self.head, unpositioned: self.unpositioned.clone() }
    }

    pub fn build_witness(&self, last_local_version: Option<Version>) -> Witness {
        let mut pending = self.journal.summarize_versions(&self.unpositioned).0;
        pending.extend(last_local_version.filter(|version| self.unpositioned.contains(*version)));
        Witness { commit_count: self.commit_count, head: self.head.position, pending }
    }

    /// Returns `None` unless `columns` are an intact row of the table `state`.
    pub fn from_columns(columns: &[ValueRef<'_>]) -> Option<Self> {
        let &[ValueRef::Null, ValueRef::Blob(bytes), ValueRef::Integer(checksum)] = columns else { return None };
        (compute_checksum(ROW_NAME, bytes) == checksum).then(|| postcard::from_bytes(bytes).ok())?
    }

    pub fn load(connection: &Connection) -> Result<Self> {
        let mut statement = connection.prepare_cached("SELECT document FROM state")?;
        let bytes: Vec<u8> = statement.query_row([], |row| row.get(0))?;
        Ok(postcard::from_bytes(&bytes)?)
    }

    pub fn save(&self, connection: &Connection) -> Result<()> {
        let mut statement = connection.prepare_cached("INSERT OR REPLACE INTO state VALUES (1, ?, ?)")?;
        let bytes = postcard::to_stdvec(self)?;
        statement.execute((&bytes, compute_checksum(ROW_NAME, &bytes)))?;
        Ok(())
    }
}
