//! Serves an application's reads and writes while a repair runs, from the [former log](super::former_log).
//!
//! The application sees the store as it was before the rebuild, with its own later writes. A read that needs a damaged write
//! fails. A new write follows every salvaged and lost one, so the [replay](super::replay) uploads it after its dependencies.

use std::{collections::BTreeMap, fmt::Write as _, ops::Bound, sync::Arc};

use homestate_core::{
    ActorId, Cursor, Position, Version,
    batch::{Operation, WriteHeader},
    item::{Item, LiveVersion},
    knowledge::{EpochHistory, VersionVector},
    leaf::PrefixSet,
    token::is_under_prefix,
};
use parking_lot::Mutex;
use rusqlite::Connection;

use super::{
    former_log::{self, FormerLog},
    later_erasures::LaterErasures,
    salvage::{self, Salvage},
    salvaged_items::has_refusal,
    staged_writes::PREFIXES_DOCUMENT,
};
use crate::{
    Error, Result, StoreTransaction,
    action::own_actors::record_own_actor,
    store::{
        documents,
        index::{IndexEntry, IndexRow, Location, RowFilter},
        loader::{LOCAL_DELETE_MARKER, build_live_version},
        pending::{self, PendingRow},
        state::State,
    },
};

/// Exists if only damaged pages caused the rebuild. Otherwise the former log may give wrong answers.
pub(super) const READABLE_DOCUMENT: &str = "repair/log/readable";
/// Followed by a key in hexadecimal, which keeps the keys' order. It has that key's row after the writes since the rebuild.
const ROW_PREFIX: &str = "repair/log/rows/";
/// Exceeds the id of every salvaged and lost row.
const FIRST_ROW_ID: i64 = 1 << 32;

/// What the writes since the rebuild do not change. A store keeps it in memory until its repair ends.
pub(in crate::store) struct FormerIndex {
    rebuild_count: u64,
    rows: BTreeMap<String, IndexRow>,
    head: Cursor,
    purge_horizon: Position,
    live_bytes: u64,
    epochs: EpochHistory,
    positioned: VersionVector,
    /// The last version that this process has issued. A failed transaction may have discarded it.
    last_version: Mutex<Option<Version>>,
}

/// Present in a transaction that shows the former log. That transaction's state describes the former log too.
pub(in crate::store) struct FormerItems {
    index: Arc<FormerIndex>,
    salvage: Salvage,
    erasures: LaterErasures,
    rebuilt_state: State,
    /// The last write, until it is marked as the end of its transaction.
    unterminated_row: Option<PendingRow<'static>>,
    has_writes: bool,
}

impl FormerIndex {
    /// Returns `None` unless the former index is whole and has the last commit.
    fn load(connection: &Connection, salvage: &Salvage, rebuild_count: u64) -> Result<Option<Self>> {
        let log: FormerLog = documents::read_document(connection, former_log::DOCUMENT_NAME)?.unwrap_or_default();
        let is_readable = documents::read_bytes(connection, READABLE_DOCUMENT)?.is_some();
        let Some(head) = log.cursor.filter(|_| is_readable && log.has_all_blocks && !salvage.is_incomplete) else {
            return Ok(None);
        };
        let rows = log.read_index(connection, head.position)?;
        let sizes =
            rows.iter().flat_map(|(key, row)| row.iter_visible(head.position).map(|entry| entry.get_raw_bytes(key)));
        Ok(Some(Self {
            rebuild_count,
            head,
            purge_horizon: documents::read_document(connection, former_log::PURGE_HORIZON_DOCUMENT)?.unwrap_or(0),
            live_bytes: sizes.sum(),
            rows,
            epochs: log.epochs,
            positioned: log.positioned,
            last_version: Mutex::new(None),
        }))
    }
}

fn build_row_name(key: &str) -> String {
    key.bytes().fold(ROW_PREFIX.to_owned(), |mut name, byte| {
        write!(name, "{byte:02x}").expect("a string takes any text");
        name
    })
}

impl FormerItems {
    pub fn contains_cursor(&self, cursor: Cursor) -> bool {
        let FormerIndex { head, epochs, .. } = &*self.index;
        cursor == *head || (cursor.position < head.position && epochs.get_cursor(cursor.position) == cursor)
    }

    pub fn get_highest_sequence(&self, actor: ActorId) -> u64 {
        self.salvage.pending.get_sequence(actor).max(self.index.positioned.get_sequence(actor))
    }

    pub fn read_row(&self, connection: &Connection, key: &str) -> Result<IndexRow> {
        let changed = documents::read_document::<(String, IndexRow)>(connection, &build_row_name(key))?;
        Ok(changed.map(|(_, row)| row).or_else(|| self.index.rows.get(key).cloned()).unwrap_or_default())
    }

    pub fn end_transaction(&mut self, connection: &Connection) -> Result<()> {
        let Some(mut row) = self.unterminated_row.take() else { return Ok(()) };
        row.ends_transaction = true;
        row.insert_salvaged(connection)
    }
}

impl StoreTransaction<'_> {
    /// Call it before an application's reads or writes of items. During a repair the transaction then shows the former log, if
    /// that is readable, and must not synchronize or run an action.
    #[doc(hidden)]
    pub fn begin_item_access(&mut self) -> Result<()> {
        if !self.state.is_repairing || self.is_in_session || self.former_items.is_some() || self.store.is_erased() {
            return Ok(());
        }
        if has_refusal(self)? {
            return Ok(());
        }
        let Some(salvage) = self.read_document::<Salvage>(salvage::DOCUMENT_NAME)? else { return Ok(()) };
        let (mut cached, rebuild_count) = (self.store.former_index.lock(), self.store.get_rebuild_count());
        if cached.as_ref().is_none_or(|index| index.rebuild_count != rebuild_count) {
            *cached = FormerIndex::load(self.connection, &salvage, rebuild_count)?.map(Arc::new);
        }
        let Some(index) = cached.clone() else { return Ok(()) };
        drop(cached);
        let erasures = LaterErasures::load(self, &index.rows)?;
        let mut unpositioned = salvage.pending.clone();
        unpositioned.retain(|last| !index.positioned.contains(last));
        let FormerIndex { head, purge_horizon, live_bytes, .. } = *index;
        let (compaction_horizon, is_repairing) = (head.position, true);
        let state = State {
            head,
            compaction_horizon,
            purge_horizon,
            unpositioned,
            acknowledged: salvage.confirmed.clone(),
            live_bytes,
            is_repairing,
            ..State::default()
        };
        let rebuilt_state = std::mem::replace(&mut self.state, state);
        self.former_items = Some(Box::new(FormerItems {
            index,
            salvage,
            erasures,
            rebuilt_state,
            unterminated_row: None,
            has_writes: false,
        }));
        Ok(())
    }

    /// Returns to the rebuilt store. Call it before the transaction's state is kept or saved.
    pub(in crate::store) fn end_item_access(&mut self) -> Result<()> {
        let Some(mut former) = self.former_items.take() else { return Ok(()) };
        self.state = std::mem::take(&mut former.rebuilt_state);
        former.end_transaction(self.connection)?;
        if former.has_writes { self.write_document(salvage::DOCUMENT_NAME, &former.salvage) } else { Ok(()) }
    }

    fn get_former_items(&self) -> &FormerItems {
        self.former_items.as_ref().expect("the caller has checked it")
    }

    /// Fails if a leaf has subscribed to the key or prefix `name` only since the rebuild.
    pub(in crate::store) fn check_former_subscription(&self, name: &str) -> Result<()> {
        match self.read_document::<PrefixSet>(PREFIXES_DOCUMENT)? {
            Some(prefixes) if !prefixes.covers(name) => {
                Err(Error::from_corruption("its repair has yet to download this key"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the former rows under `prefix` that follow `after_key` and are not absent, until `is_last` accepts one.
    pub(in crate::store) fn list_former_rows(
        &self,
        (prefix, after_key): (&str, Option<&str>),
        filter: RowFilter,
        mut is_last: impl FnMut(&IndexRow) -> bool,
    ) -> Result<Vec<(String, IndexRow)>> {
        let is_selected = |key: &str| is_under_prefix(key.as_bytes(), prefix) && Some(key) > after_key;
        let changed = self.list_documents::<(String, IndexRow)>(&build_row_name(prefix))?;
        let mut changed = changed.iter().map(|(_, (key, row))| (key, row)).peekable();
        let start = Bound::Included(after_key.map_or(prefix, |after_key| after_key.max(prefix)));
        let unchanged = self.get_former_items().index.rows.range::<str, _>((start, Bound::Unbounded));
        let (mut unchanged, mut rows) =
            (unchanged.take_while(|(key, _)| key.starts_with(prefix)).peekable(), Vec::new());
        loop {
            let next = changed.next_if(|(key, _)| unchanged.peek().is_none_or(|(other, _)| key <= other));
            let same_key = unchanged.next_if(|(other, _)| next.is_none_or(|(key, _)| key == *other));
            let Some((key, row)) = next.or(same_key) else { return Ok(rows) };
            if is_selected(key)
                && !row.is_absent(&self.state)
                && (filter == RowFilter::All || row.is_conflict(&self.state))
            {
                rows.push((key.clone(), row.clone()));
                if is_last(row) {
                    return Ok(rows);
                }
            }
        }
    }

    /// Calls `visit` with each live write that is not erased, and its key. Their order is unspecified.
    pub(super) fn visit_former_entries(&self, mut visit: impl FnMut(&str, &IndexEntry)) -> Result<()> {
        let FormerItems { index, erasures, .. } = self.get_former_items();
        let changed = self.list_documents::<(String, IndexRow)>(ROW_PREFIX)?;
        let changed = BTreeMap::from_iter(changed.into_iter().map(|(_, entry)| entry));
        for (key, row) in index.rows.iter().filter(|(key, _)| !changed.contains_key(*key)).chain(&changed) {
            let entries = row.iter_visible(self.state.head.position);
            entries
                .filter(|entry| !erasures.contains(key, entry.version, entry.get_position()))
                .for_each(|entry| visit(key, entry));
        }
        Ok(())
    }

    /// Returns the number of salvaged writes that the cloud is not known to have.
    pub(in crate::store) fn count_unsynced_former_writes(&self) -> Result<u64> {
        let (FormerItems { rebuilt_state, .. }, mut write_count) = (self.get_former_items(), 0);
        let mut statement =
            self.connection.prepare("SELECT count(*) FROM salvaged WHERE actor = ? AND sequence > ?")?;
        for Version { actor, .. } in self.state.unpositioned.iter() {
            let acknowledged = [&self.state, rebuilt_state].map(|state| state.acknowledged.get_sequence(actor));
            let sequence =
                acknowledged.into_iter().fold(rebuilt_state.actors.read_sequence(self.connection, actor)?, u64::max);
            write_count += statement.query_row((actor.0 as i64, sequence), |row| row.get::<_, u64>(0))?;
        }
        Ok(write_count)
    }

    /// Returns one item for each row. Fails if one of their writes is damaged, or was erased.
    pub(in crate::store) fn load_former_items(&self, rows: Vec<(String, IndexRow)>) -> Result<Vec<Item>> {
        let entries = || rows.iter().flat_map(|(_, row)| row.iter_visible(self.state.head.position));
        let mut loaded = BTreeMap::<Version, LiveVersion>::new();
        let logged_versions = entries().filter_map(|entry| Some((entry.get_position()?, entry.version))).collect();
        former_log::read_writes(self.connection, logged_versions, |position, header, value| {
            loaded.insert(header.version, build_live_version(header, value, Some(position)));
        })?;
        for entry in entries().filter(|entry| entry.get_position().is_none()) {
            if let Some(row) = pending::read_salvaged(self.connection, entry.version)? {
                loaded.insert(entry.version, build_live_version(&row.decode_header()?, &row.value, None));
            }
        }
        let erasures = &self.get_former_items().erasures;
        let mut items = Vec::with_capacity(rows.len());
        for (key, row) in rows {
            let mut versions = Vec::from_iter(row.needs_delete_marker(&self.state).then_some(LOCAL_DELETE_MARKER));
            for entry @ IndexEntry { version, .. } in row.iter_visible(self.state.head.position) {
                if erasures.contains(&key, *version, entry.get_position()) {
                    return Err(Error::from_corruption("its repair has yet to apply an erasure of this key"));
                }
                let build_error =
                    || Error::from_corruption(format!("its repair has yet to replace the write {version}"));
                versions.push(loaded.remove(version).ok_or_else(build_error)?);
            }
            items.push(Item::new(key, versions));
        }
        Ok(items)
    }

    /// Saves `header` as the last salvaged write, under the returned version. Its own version is ignored.
    pub(in crate::store) fn add_former_write(&mut self, header: WriteHeader<'_>, value: &[u8]) -> Result<Version> {
        let former = self.get_former_items();
        let mut last_version = former.index.last_version.lock();
        let previous = last_version.filter(|last| former.salvage.pending.contains(*last));
        let version = *last_version.insert(match previous {
            Some(last) => Version { sequence: last.sequence + 1, ..last },
            None => Version { actor: ActorId(self.store.get_random().generate_u64().max(1)), sequence: 1 },
        });
        drop(last_version);
        if previous.is_none() {
            record_own_actor(self, version.actor)?;
        }
        let mut index_row = former.read_row(self.connection, header.key)?;
        index_row.entries.retain(|entry| match (header.supersedes.contains(&entry.version), &mut entry.location) {
            (true, Location::Log { is_shadowed, .. }) => {
                *is_shadowed = true;
                true
            }
            (is_superseded, _) => !is_superseded,
        });
        let (location, value_bytes) = (Location::Pending { read_position: header.read_position }, value.len() as u32);
        let value_bytes = (header.operation == Operation::Put).then_some(value_bytes);
        index_row.entries.push(IndexEntry { version, location, value_bytes });
        self.write_document(&build_row_name(header.key), &(header.key, index_row))?;

        let mut row = PendingRow::from_write(&WriteHeader { version, ..header }, value)?;
        // A lost row may directly follow the last salvaged one, so each transaction leaves an id unused.
        (row.id, row.starts_transaction) = match &former.unterminated_row {
            Some(previous) => (previous.id + 1, false),
            None => (FIRST_ROW_ID.max(pending::get_last_salvaged_id(self.connection, previous)? + 2), true),
        };
        row.insert_salvaged(self.connection)?;
        self.state.unpositioned.insert(version);
        let former = self.former_items.as_mut().expect("it was read above");
        former.salvage.pending.insert(version);
        (former.unterminated_row, former.has_writes) = (Some(row), true);
        Ok(version)
    }
}
