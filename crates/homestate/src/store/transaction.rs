//! One SQLite transaction on the store, as the core's [`ItemView`] and [`Transaction`].

use std::{cell::Cell, collections::BTreeMap, ops::ControlFlow, sync::Arc};

use homestate_core as core;
use homestate_core::{
    ActorId, Cursor, HouseholdId, Knowledge, Position, Version,
    batch::{self, Operation, WriteHeader},
    erasure::Erasures,
    item::{Item, PreparedWrite},
    knowledge::VersionVector,
    limits::MAX_PAGE_VALUE_BYTES,
    token::{JournalRange, ReadPoint, SelectorSet},
    view::{ItemView, Transaction},
};
use rusqlite::Connection;

use super::{
    Caller, Store,
    caller::{VersionRange, command_writes::CommandWrites},
    history,
    index::{self, Placement, RowFilter, UpdateBuffer},
    item_cache::ItemCache,
    journal,
    leaf::LeafState,
    loader::{find_items, load_items},
    pending,
    read_ahead::ReadAhead,
    records,
    revocations::{Revocations, update_revocations},
    state::State,
};
use crate::{
    Result,
    action::{contested::acknowledgements::acknowledge_own_commits, own_actors::record_own_actor},
    store::integrity::{
        arrivals::{record_arrival, store_relayed_actors},
        completion::{check_complete, check_readable},
        former_items::FormerItems,
    },
};

/// A consistent view of the store. See [`Store::read`] and [`Store::write`].
pub struct StoreTransaction<'a> {
    pub(super) store: &'a Store,
    pub(super) connection: &'a Connection,
    /// The caller may have changed the schema or the header, which SQLite does not count as a change.
    pub(super) is_connection_exposed: Cell<bool>,
    pub(super) item_cache: &'a mut ItemCache,
    /// Present in a long listing.
    pub(super) read_ahead: Option<ReadAhead>,
    pub(super) state: State,
    updates: UpdateBuffer,
    /// Loaded by the first pending put that may precede one. Clear it when the log gains a record.
    pub(super) erasures: Option<Erasures>,
    /// The version of this store's last write since it was opened.
    pub(super) last_local_version: Option<Version>,
    /// The row of the last local write, until it is marked as the end of its transaction.
    unterminated_id: Option<i64>,
    /// The size of the user writes in that replicated transaction.
    pub(super) user_write_bytes: usize,
    /// A sync session may read items during a repair.
    pub(super) is_in_session: bool,
    /// See [`Self::begin_item_access`].
    pub(super) former_items: Option<Box<FormerItems>>,
    /// `None` for the store's handle.
    pub(super) caller: Option<Arc<Caller>>,
    /// The uncommitted writes of each caller.
    pub(super) caller_writes: Vec<(Arc<Caller>, VersionRange)>,
    pub(super) command_writes: CommandWrites,
    /// [`Self::set_caller`] has set an anonymous client, unlike [`Self::write_without_caller`].
    pub(super) has_anonymous_caller: bool,
    pub(super) may_change_revocations: bool,
    /// The actors whose first pending write this transaction has added.
    pub(super) relayed_actors: BTreeMap<ActorId, core::DeviceId>,
    /// A mutation failed halfway, so the transaction must not commit.
    failure: Option<core::Error>,
}

impl<'a> StoreTransaction<'a> {
    pub(super) fn new(
        store: &'a Store,
        connection: &'a Connection,
        item_cache: &'a mut ItemCache,
        state: State,
        last_local_version: Option<Version>,
    ) -> Self {
        Self {
            store,
            connection,
            is_connection_exposed: Cell::new(false),
            item_cache,
            read_ahead: None,
            state,
            updates: UpdateBuffer::default(),
            erasures: None,
            last_local_version,
            unterminated_id: None,
            user_write_bytes: 0,
            is_in_session: false,
            former_items: None,
            caller: None,
            caller_writes: Vec::new(),
            command_writes: CommandWrites::default(),
            has_anonymous_caller: false,
            may_change_revocations: false,
            relayed_actors: BTreeMap::new(),
            failure: None,
        }
    }

    #[doc(hidden)]
    pub fn get_store(&self) -> &'a Store {
        self.store
    }

    /// Returns the connection, for tables that change atomically with the items.
    #[doc(hidden)]
    pub fn get_connection(&self) -> &'a Connection {
        self.is_connection_exposed.set(true);
        self.item_cache.documents.take();
        self.connection
    }

    /// Records that the cloud durably has the writes that `seen` covers.
    #[doc(hidden)]
    pub fn record_acknowledgement(&mut self, seen: &VersionVector) {
        let State { unpositioned, acknowledged, .. } = &mut self.state;
        acknowledged.extend(seen.iter().filter(|version| unpositioned.get_sequence(version.actor) > 0));
    }

    /// Forgets what earlier cloud sessions reported ahead of the log, and records `seen`.
    #[doc(hidden)]
    pub fn start_cloud_session(&mut self, seen: &VersionVector) {
        self.state.out_of_band_ledgers.clear();
        self.state.acknowledged = VersionVector::default();
        self.record_acknowledgement(seen);
    }

    /// Returns the pending writes that the cloud has acknowledged.
    pub(crate) fn get_acknowledged_versions(&self) -> &VersionVector {
        &self.state.acknowledged
    }

    /// Returns the end of the visible or staged log.
    #[doc(hidden)]
    pub fn get_received_position(&self) -> Position {
        self.state.staged.map_or(self.state.head, |staged| staged.through).position
    }

    /// Reports whether the cloud durably has the write `version`.
    pub fn is_confirmed(&self, version: Version) -> Result<bool> {
        check_complete(self)?;
        Ok(self.state.acknowledged.contains(version)
            || self.state.actors.read_sequence(self.connection, version.actor)? >= version.sequence)
    }

    /// Returns the number of writes that have no position, superseded ones included.
    pub(crate) fn count_unpositioned_writes(&self) -> Result<u64> {
        let count_writes = |last: Version| {
            Ok(last.sequence.saturating_sub(self.state.actors.read_sequence(self.connection, last.actor)?))
        };
        self.state.unpositioned.iter().map(count_writes).sum()
    }

    /// Returns the last pending write of each actor that has one.
    pub(crate) fn get_unpositioned_versions(&self) -> &VersionVector {
        &self.state.unpositioned
    }

    /// Reports whether no write that `versions` cover is pending.
    pub(crate) fn has_positions(&self, versions: &VersionVector) -> Result<bool> {
        for last in versions.iter().filter(|last| self.state.unpositioned.get_sequence(last.actor) > 0) {
            if self.state.actors.read_sequence(self.connection, last.actor)? < last.sequence {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Ends the replicated transaction of the local writes so far. Later writes form another.
    pub(crate) fn end_local_transaction(&mut self) -> Result<()> {
        self.user_write_bytes = 0;
        self.former_items.iter_mut().try_for_each(|former| former.end_transaction(self.connection))?;
        self.unterminated_id.take().map_or(Ok(()), |id| pending::end_transaction(self.connection, id))
    }

    /// Runs `mutate`, and prevents the commit if it fails.
    pub(super) fn run_mutation<T>(&mut self, mutate: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.check_failure()?;
        mutate(self).inspect_err(|error| self.failure = Some(error.duplicate().into()))
    }

    pub(super) fn flush_index(&mut self) -> Result<()> {
        self.run_mutation(|this| this.updates.flush(this.connection, &mut this.state))
    }

    /// Returns the most that [`Self::flush_index`] can add to the live bytes.
    pub(super) fn get_buffered_bytes(&self) -> u64 {
        self.updates.raw_bytes
    }

    /// Reports whether the index updates of another log chunk are likely to need no flush of their own.
    pub(crate) fn can_buffer_chunk(&self) -> bool {
        !self.updates.is_nearly_full()
    }

    /// Records in the index what happened to a write.
    pub(super) fn update_index(
        &mut self,
        header: &WriteHeader<'_>,
        value_bytes: usize,
        placement: Placement,
    ) -> Result<()> {
        self.may_change_revocations |= Revocations::depends_on_key(header.key);
        let misses_erasure =
            matches!(placement, Placement::Pending { .. } | Placement::Reapplied) && self.misses_erasure(header)?;
        self.item_cache.invalidate_key(header.key);
        self.updates.push(header, value_bytes, placement);
        if misses_erasure {
            self.updates.push(header, 0, Placement::MissedErasure);
        }
        if self.updates.is_full() { self.flush_index() } else { Ok(()) }
    }

    /// Reports whether the log has an erasure of the key of the put `header` that its writer had not seen.
    fn misses_erasure(&mut self, header: &WriteHeader<'_>) -> Result<bool> {
        // An erasure arrives by a catch-up, which raises the compaction horizon. A reupload's positions are of a lost log.
        if header.read_position >= self.state.compaction_horizon
            || header.operation != Operation::Put
            || core::system::is_system_key(header.key)
            || self.state.is_reuploading
        {
            return Ok(false);
        }
        if self.erasures.is_none() {
            self.erasures = Some(Erasures::load_after(self, 0)?);
        }
        Ok(self.erasures.as_ref().is_some_and(|erasures| erasures.covers(header.key, header.read_position)))
    }

    /// Writes everything that is buffered, before the commit.
    pub(super) fn prepare_commit(&mut self, initial_state: &State, initial_change_count: u64) -> Result<()> {
        self.flush_index()?;
        self.end_item_access()?;
        self.end_local_transaction()?;
        self.state.out_of_band_ledgers.retain(|ledger| ledger.position > self.state.head.position);
        // A rewind makes writes pending without `add_pending_write`.
        if !self.contains_cursor(initial_state.head)? {
            self.state.journal.restart_range(self.connection, &self.state.unpositioned)?;
        }
        store_relayed_actors(self)?;
        self.store_command_writes()?;
        self.store_anonymous_actor()?;
        // The end of a catch-up reveals what earlier transactions have staged.
        self.may_change_revocations |= initial_state.staged.is_some() && self.state.head != initial_state.head;
        if self.may_change_revocations {
            update_revocations(self)?;
        }
        if self.state == *initial_state && self.connection.total_changes() == initial_change_count {
            return Ok(());
        }
        self.state.commit_count += 1;
        self.state.save(self.connection)
    }

    fn check_failure(&self) -> Result<()> {
        match &self.failure {
            Some(error) => Err(error.clone().into()),
            // SQLite rolls back by itself after some errors, and would commit each later statement alone.
            None if self.connection.is_autocommit() => {
                Err(core::Error::Storage("the transaction was rolled back".into()).into())
            }
            None => Ok(()),
        }
    }

    pub(super) fn add_pending_write(&mut self, header: &WriteHeader<'_>, value: &[u8]) -> Result<i64> {
        self.insert_pending_write(None, header, value)
    }

    /// Adds the write after all others, or with the row id `id` if that is given.
    pub(super) fn insert_pending_write(
        &mut self,
        id: Option<i64>,
        header: &WriteHeader<'_>,
        value: &[u8],
    ) -> Result<i64> {
        let id = pending::insert_write(self.connection, id, header, value)?;
        record_arrival(self, header);
        self.state.unpositioned.insert(header.version);
        self.state.journal.add_version(self.connection, &self.state.unpositioned, header.version)?;
        self.update_index(header, value.len(), Placement::Pending { read_position: header.read_position })?;
        Ok(id)
    }

    /// Returns the actor of this process, once it has written.
    pub(crate) fn get_local_actor(&self) -> Option<ActorId> {
        self.last_local_version.map(|version| version.actor)
    }

    fn build_local_header<'w>(&self, write: &'w PreparedWrite, version: Version) -> WriteHeader<'w> {
        WriteHeader {
            version,
            device: self.store.get_principal().device,
            operation: if write.value.is_some() { Operation::Put } else { Operation::Delete },
            key: &write.key,
            supersedes: write.basis.supersedes.iter().copied().filter(|version| version.sequence > 0).collect(),
            read_position: write.basis.read_position,
            timestamp_ms: self.store.get_clock().get_wall_time_ms(),
            ends_transaction: false,
        }
    }

    pub(super) fn add_local_write(&mut self, write: &PreparedWrite) -> Result<Version> {
        check_readable(self)?;
        if self.former_items.is_some() {
            let header = self.build_local_header(write, Version::default());
            let value = write.value.as_deref().unwrap_or_default();
            let version = self.run_mutation(|this| this.add_former_write(header, value))?;
            self.record_local_write(version);
            return Ok(version);
        }
        if self.last_local_version.is_none() && !self.state.is_repairing {
            acknowledge_own_commits(self, &write.key)?;
        }
        self.run_mutation(|this| {
            let Version { actor, sequence } = this.last_local_version.unwrap_or_else(|| Version {
                actor: ActorId(this.store.get_random().generate_u64().max(1)),
                sequence: 0,
            });
            if sequence == 0 {
                record_own_actor(this, actor)?;
            }
            let header = this.build_local_header(write, Version { actor, sequence: sequence + 1 });
            this.unterminated_id = Some(this.add_pending_write(&header, write.value.as_deref().unwrap_or_default())?);
            this.last_local_version = Some(header.version);
            this.record_local_write(header.version);
            Ok(header.version)
        })
    }

    /// Calls `visit` with each write whose key satisfies `is_match`, and its position: in the log after position `after`,
    /// and among the pending writes that `seen` does not cover. Returns how many writes that part of the log holds.
    pub(crate) fn scan_headers(
        &self,
        after: Position,
        seen: &VersionVector,
        is_match: impl Fn(&[u8]) -> bool,
        mut visit: impl FnMut(&WriteHeader<'_>, Option<Position>),
    ) -> Result<u64> {
        let mut write_count = 0;
        check_complete(self)?;
        records::scan_headers(self.connection, after, self.state.head.position, |record, _| {
            write_count += match record.positions.get_first() > after {
                true => record.versions.get_write_count(),
                false => record.positions.iter().filter(|&position| position > after).count(),
            };
            for entry in batch::find_entries(&record.versions, &record.keys, &is_match) {
                if let Some(position) = record.positions.get_position(entry.index).filter(|&position| position > after)
                {
                    visit(&entry.header, Some(position));
                }
            }
            ControlFlow::Continue(())
        })?;
        pending::scan_writes(self.connection, &self.state.unpositioned, seen, |header, _| {
            if is_match(header.key.as_bytes()) {
                visit(&header, None);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(write_count as u64)
    }

    pub(super) fn read_index_row(&mut self, key: &str) -> Result<index::IndexRow> {
        self.check_failure()?;
        if let Some(former) = &self.former_items {
            return former.read_row(self.connection, key);
        }
        if self.updates.may_contain(key) {
            self.flush_index()?;
        }
        index::read_row(self.connection, key)
    }
}

impl ItemView for StoreTransaction<'_> {
    fn get_knowledge(&mut self) -> core::Result<Knowledge> {
        Ok(self.state.get_knowledge())
    }

    fn get_household(&self) -> HouseholdId {
        self.store.get_household_id()
    }

    fn get_caller_basis(&mut self, item: &Item, _device: core::DeviceId) -> core::Result<core::item::CallerBasis> {
        Ok(self.compute_caller_basis(item)?)
    }

    fn has_all_writes_after(&mut self, position: Position) -> core::Result<bool> {
        Ok(self.state.compaction_horizon <= position)
    }

    fn is_device(&self) -> bool {
        true
    }

    fn get_leaf_device(&self) -> Option<core::DeviceId> {
        self.store.is_leaf.then(|| self.store.get_principal().device)
    }

    fn check_subscribed(&mut self, name: &str) -> core::Result<()> {
        if self.store.is_erased() {
            let cause = "this device was removed and has erased the household's data; only its export works";
            return Err(core::Error::PermissionDenied(cause.to_owned()));
        }
        let Some(state) = LeafState::load(self)? else { return Ok(()) };
        state.check_name(self, name)?;
        Ok(self.former_items.iter().try_for_each(|_| self.check_former_subscription(name))?)
    }

    fn get_member(&self) -> Option<&str> {
        Some(&self.store.get_principal().member)
    }

    fn read_scope_key(&mut self, id: core::scope::ScopeId) -> core::Result<Option<core::scope::ScopeKey>> {
        Ok(crate::scopes::keys::read_key(self, id)?)
    }

    fn get_read_point(&mut self) -> core::Result<ReadPoint> {
        check_readable(self)?;
        let (unpositioned, journal_range) = self.state.journal.summarize_versions(&self.state.unpositioned);
        let knowledge = Knowledge { cursor: self.state.head, unpositioned };
        Ok(ReadPoint { journal_range, ..ReadPoint::new(self.get_household(), knowledge) })
    }

    fn read_journal(&mut self, range: &JournalRange) -> core::Result<Option<VersionVector>> {
        Ok(journal::read_range(self.connection, range)?)
    }

    fn contains_cursor(&mut self, cursor: Cursor) -> core::Result<bool> {
        if let Some(former) = &self.former_items {
            return Ok(former.contains_cursor(cursor));
        }
        Ok(cursor == self.state.head
            || (cursor.position < self.state.head.position
                && history::find_epoch(self.connection, cursor.position)? == cursor.epoch))
    }

    fn get_highest_sequence(&mut self, actor: ActorId) -> core::Result<u64> {
        if let Some(former) = &self.former_items {
            return Ok(former.get_highest_sequence(actor));
        }
        match self.state.unpositioned.get_sequence(actor) {
            0 => Ok(self.state.actors.read_sequence(self.connection, actor)?),
            sequence => Ok(sequence),
        }
    }

    fn get_item(&mut self, key: &str) -> core::Result<Item> {
        check_readable(self)?;
        // The cache has the items of the rebuilt store.
        if self.former_items.is_some() {
            let row = self.read_index_row(key)?;
            return Ok(self.load_former_items(vec![(key.to_owned(), row)])?.swap_remove(0));
        }
        if let Some(item) = self.item_cache.get_item(key) {
            return Ok(item.clone());
        }
        let row = self.read_index_row(key)?;
        let item = load_items(self, vec![(key.to_owned(), row)])?.swap_remove(0);
        self.item_cache.insert_item(&item);
        Ok(item)
    }

    fn find_cached_item(&self, key: &str) -> Option<&Item> {
        self.item_cache.find_system_item(key).filter(|_| !self.state.is_repairing)
    }

    fn may_have_items(&mut self, prefix: &'static str) -> core::Result<bool> {
        if !self.item_cache.has_capacity() || self.state.is_repairing {
            return Ok(true);
        }
        if let Some(is_present) = self.item_cache.get_presence(prefix) {
            debug_assert_eq!(is_present, !self.list_items(prefix, None, 1)?.is_empty(), "the cache of {prefix:?}");
            return Ok(is_present);
        }
        let is_present = !self.list_items(prefix, None, 1)?.is_empty();
        self.item_cache.insert_presence(prefix, is_present);
        Ok(is_present)
    }

    fn list_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> core::Result<Vec<Item>> {
        check_readable(self)?;
        let is_complete = after_key.is_none() && limit == usize::MAX && self.former_items.is_none();
        if let Some(items) = self.item_cache.get_listing(prefix).filter(|_| is_complete) {
            return Ok(items.to_vec());
        }
        let (items, _) = find_items(self, prefix, after_key, limit, usize::MAX, RowFilter::All)?;
        if is_complete {
            self.item_cache.insert_listing(prefix, &items);
        }
        Ok(items)
    }

    fn fetch_items(&mut self, prefix: &str, after_key: Option<&str>, limit: usize) -> core::Result<(Vec<Item>, bool)> {
        check_readable(self)?;
        Ok(find_items(self, prefix, after_key, limit, MAX_PAGE_VALUE_BYTES, RowFilter::All)?)
    }

    fn fetch_keys(&mut self, keys: &[String]) -> core::Result<Vec<Item>> {
        check_readable(self)?;
        let (mut rows, mut value_bytes) = (Vec::new(), 0);
        while let Some(key) = keys.get(rows.len()).filter(|_| value_bytes < MAX_PAGE_VALUE_BYTES) {
            let row = self.read_index_row(key)?;
            value_bytes += row.count_value_bytes(self.state.head.position);
            rows.push((key.clone(), row));
        }
        Ok(load_items(self, rows)?)
    }

    fn read_device_secret(&mut self) -> core::Result<Vec<u8>> {
        Ok(crate::scopes::request_ids::read_device_secret(self)?)
    }

    fn read_private_value(&mut self, key: &str) -> core::Result<Option<Vec<u8>>> {
        Ok(crate::scopes::request_ids::read_entry(self, key)?)
    }

    fn read_initial_policy(&mut self) -> core::Result<Option<Vec<u8>>> {
        Ok(self.read_document(crate::join::INITIAL_POLICY_DOCUMENT)?)
    }

    fn find_out_of_band_ledger(&self, key: &str) -> Option<&[u8]> {
        let mut ledgers =
            self.state.out_of_band_ledgers.iter().filter(|ledger| ledger.position > self.state.head.position);
        ledgers.find(|ledger| ledger.key == key).map(|ledger| &ledger.value[..])
    }

    fn scan_changes(
        &mut self,
        after: Position,
        selectors: &SelectorSet<'_>,
        visit: &mut dyn FnMut(&str, Version, Option<Position>),
    ) -> core::Result<()> {
        self.store.check_log_is_complete()?;
        let visit_header = |header: &WriteHeader<'_>, position| {
            if header.operation != Operation::Retire {
                visit(header.key, header.version, position);
            }
        };
        Ok(self.scan_headers(after, &VersionVector::default(), |key| selectors.matches(key), visit_header).map(drop)?)
    }
}

impl Transaction for StoreTransaction<'_> {
    fn write(&mut self, write: PreparedWrite) -> core::Result<Version> {
        let version = self.add_local_write(&write)?;
        Ok(self.record_item_write(&write, version).map(|()| version)?)
    }
}
