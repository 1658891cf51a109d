//! Remembers what one caller last read and what it wrote, which its writes without a token supersede.
//!
//! Otherwise a write that sync delivers between a `get` and a `put` would be overwritten unseen.

mod anonymous_actors;
pub(crate) mod authorship;
mod basis;
pub(super) mod command_reads;
pub(super) mod command_writes;
mod read_table;

use std::{collections::VecDeque, io, path::Path, sync::Arc};

use homestate_core::{
    Cursor, Version,
    contract::{self, Action, ActionId},
    item::{CausalContext, OnUnread, PreparedWrite},
    knowledge::VersionVector,
    system::is_system_key,
    token::{BasisOptions, Coverage, ReadToken, Selector},
    view::ItemView,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub use self::read_table::DeferredReads;
use self::{
    authorship::{Origin, list_named_origins, list_origins, record_action_origin, record_origin},
    command_reads::CommandReads,
    read_table::{ReadEntry, ReadTable},
};
use super::{Store, StoreTransaction};
use crate::Result;

/// No caller's name or session has it.
const COMMANDS_NAME_HASH: u64 = 1;

/// The reads and writes of one client of a store. The store's own methods use one that belongs to its handle.
pub struct Caller {
    identity: Identity,
    options: BasisOptions,
    capacity: usize,
    pub(crate) has_approver_rights: bool,
    reads: Arc<Mutex<ReadTable>>,
    writes: Arc<Mutex<OwnWrites>>,
}

/// [`basis`] has the rule of each.
#[derive(Clone)]
enum Identity {
    Handle,
    /// The handle, in an operation of the HTTP API that a binding executes.
    Binding,
    Unnamed,
    Named {
        name_hash: u64,
    },
    Session {
        name_hash: u64,
    },
    Commands(Arc<Mutex<CommandReads>>),
    Anonymous,
}

/// Each queue is oldest first. A forgotten write causes a conflict, but no overwrite.
#[derive(Default)]
struct OwnWrites {
    ranges: VecDeque<VersionRange>,
    /// The key's hash and the request id of each write of an action. The gate may assign its version much later.
    action_writes: VecDeque<(u64, Arc<str>)>,
}

/// Consecutive versions of one actor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct VersionRange {
    first: Version,
    last_sequence: u64,
}

impl VersionRange {
    fn from_version(version: Version) -> Self {
        Self { first: version, last_sequence: version.sequence }
    }

    fn contains(&self, version: Version) -> bool {
        version.actor == self.first.actor && (self.first.sequence..=self.last_sequence).contains(&version.sequence)
    }

    /// Appends `next` if it follows this range directly, and returns whether it does.
    fn try_extend(&mut self, next: Self) -> bool {
        let is_adjacent = next.first.actor == self.first.actor && next.first.sequence == self.last_sequence + 1;
        if is_adjacent {
            self.last_sequence = next.last_sequence;
        }
        is_adjacent
    }
}

impl Caller {
    fn from_identity(identity: Identity, on_unread: OnUnread, capacity: usize) -> Self {
        let reads = Arc::new(ReadTable::new(capacity).into());
        Self { identity, options: on_unread.into(), capacity, has_approver_rights: true, reads, writes: Arc::default() }
    }

    /// Remembers the reads of at least the last `capacity / 2` keys, and of at most `capacity`. It also remembers the
    /// last `capacity` transactions, and as many writes of actions.
    pub fn new(capacity: usize) -> Self {
        Self::from_identity(Identity::Unnamed, OnUnread::Keep, capacity)
    }

    /// As [`Self::new`], for a client that may have read through an earlier `Caller` with this `name`, as before a
    /// restart. Until it reads a key, it supersedes only the versions that were written under `name`.
    pub fn with_name(name: &[u8], capacity: usize) -> Self {
        Self::from_identity(Identity::Named { name_hash: xxh3_64(name) }, OnUnread::Keep, capacity)
    }

    /// Stands for a client that has no identity, and so no versions of its own. Its write of a key that has a value fails,
    /// unless it has a token or follows [`Self::with_overwrite`].
    pub fn for_anonymous_clients() -> Self {
        Self::from_identity(Identity::Anonymous, OnUnread::Refuse, 0)
    }

    /// As [`Self::for_anonymous_clients`], but it supersedes the writes that were made under this `name`.
    pub fn for_session(name: &[u8]) -> Self {
        Self::from_identity(Identity::Session { name_hash: !xxh3_64(name) }, OnUnread::Refuse, 0)
    }

    /// Stands for the `homestate` commands of the store in `directory`, in one request. They overwrite, but keep a version
    /// that has arrived since a command showed its key.
    #[doc(hidden)]
    pub fn for_commands(directory: &Path) -> Self {
        Self::from_identity(Identity::Commands(Arc::new(CommandReads::new(directory).into())), OnUnread::Keep, 0)
    }

    /// Stands for the handle of `store` where it executes an operation of the HTTP API. Another device's version then needs a
    /// token or [`Self::with_overwrite`].
    #[doc(hidden)]
    pub fn for_binding(store: &Store) -> Self {
        Self { identity: Identity::Binding, ..store.caller.with_options(OnUnread::Refuse.into()) }
    }

    /// As [`Self::new`], for a store's handle, which inherits the `unsent` writes of earlier handles.
    pub(super) fn for_handle(capacity: usize, unsent: &VersionVector) -> Self {
        let caller = Self::from_identity(Identity::Handle, OnUnread::Keep, capacity);
        for last in unsent.iter() {
            caller.record_range(VersionRange { first: Version { sequence: 1, ..last }, last_sequence: last.sequence });
        }
        caller
    }

    /// Returns this caller for writes that also supersede an item's only version, whoever wrote it.
    pub fn with_overwrite(&self) -> Self {
        self.with_options(BasisOptions { on_unread: OnUnread::Overwrite, ..self.options.clone() })
    }

    /// Returns this caller for writes that follow the reads `tokens`, oldest first. It does not remember them.
    #[doc(hidden)]
    pub fn with_session_reads(&self, tokens: &[ReadToken]) -> Self {
        self.with_options(BasisOptions { session_reads: tokens.into(), ..self.options.clone() })
    }

    /// Returns this caller for a report. Without the rights, and under an approval rule, that cannot lower an executor's charge.
    #[doc(hidden)]
    pub fn with_approver_rights(&self, has_approver_rights: bool) -> Self {
        Self { has_approver_rights, ..self.with_options(self.options.clone()) }
    }

    fn with_options(&self, options: BasisOptions) -> Self {
        let (reads, writes) = (self.reads.clone(), self.writes.clone());
        Self { identity: self.identity.clone(), options, reads, writes, ..*self }
    }

    /// Reports whether it is from [`Self::for_anonymous_clients`].
    pub fn is_anonymous(&self) -> bool {
        matches!(self.identity, Identity::Anonymous)
    }

    /// Reports whether a response of the HTTP API counts as a read. A command records its reads once it has printed them.
    #[doc(hidden)]
    pub fn remembers_responses(&self) -> bool {
        self.capacity > 0
    }

    pub(crate) fn is_handle(&self) -> bool {
        matches!(self.identity, Identity::Handle | Identity::Binding)
    }

    /// Returns the name under which the store records this caller's writes.
    pub(crate) fn get_name_hash(&self) -> Option<u64> {
        match self.identity {
            Identity::Named { name_hash } | Identity::Session { name_hash } => Some(name_hash),
            Identity::Commands(..) => Some(COMMANDS_NAME_HASH),
            Identity::Handle | Identity::Binding | Identity::Unnamed | Identity::Anonymous => None,
        }
    }

    /// Records a read of a key, or of every item under a prefix. Call it once the client has the result.
    pub fn record_read(&self, token: &ReadToken) {
        self.record_reads(std::slice::from_ref(token));
    }

    /// As [`Self::record_read`], for each of `tokens`.
    pub fn record_reads(&self, tokens: &[ReadToken]) {
        self.record_shown_reads(tokens, false).unwrap_or_else(|error| tracing::warn!("{error}"));
    }

    /// As [`Self::record_reads`]. With `is_empty`, they have shown no item. After [`Self::begin_reads`], an error can cause a
    /// conflict, but no overwrite.
    #[doc(hidden)]
    pub fn record_shown_reads(&self, tokens: &[ReadToken], is_empty: bool) -> io::Result<()> {
        if let Identity::Commands(reads) = &self.identity {
            return reads.lock().record_reads(tokens, is_empty);
        }
        for token in tokens.iter().filter(|_| self.capacity > 0) {
            match &token.read.selector {
                Selector::Key { key, versions, .. } => {
                    ReadEntry::for_key(key, token.point.knowledge.cursor, versions).record(&self.reads)
                }
                Selector::Prefix(_) if token.read.coverage == Coverage::AllItems => {
                    self.record_page(token, [None, None])
                }
                Selector::Prefix(_) => {}
            }
        }
        Ok(())
    }

    /// Records a page of the HTTP API's `list`, which has the cursors `page` and `next_page`, and the reads `item_tokens`.
    /// The last page has a `list_token`, which counts only if the caller has had all others.
    #[doc(hidden)]
    pub fn record_list_page(
        &self,
        [page, next_page]: [Option<&str>; 2],
        list_token: Option<&ReadToken>,
        item_tokens: &[ReadToken],
    ) {
        if self.reads.lock().continue_listing(page, next_page) {
            list_token.into_iter().for_each(|token| self.record_read(token));
        }
        self.record_reads(item_tokens);
    }

    fn record_range(&self, range: VersionRange) {
        let ranges = &mut self.writes.lock().ranges;
        if !ranges.back_mut().is_some_and(|last| last.try_extend(range)) {
            ranges.push_back(range);
        }
        truncate_front(ranges, self.capacity);
    }

    pub(crate) fn record_page(&self, token: &ReadToken, bounds: [Option<String>; 2]) {
        ReadEntry::Page { token: token.clone().into(), bounds }.record(&self.reads);
    }

    fn is_same_client(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.writes, &other.writes)
    }
}

impl StoreTransaction<'_> {
    /// Makes the reads and writes of this transaction those of `caller`, and not of the store's handle.
    pub fn set_caller(&mut self, caller: Arc<Caller>) {
        self.has_anonymous_caller |= matches!(caller.identity, Identity::Anonymous);
        self.caller = Some(caller);
    }

    /// Runs `write` for no caller. It applies the writes of an action, which belong to the action's submitter.
    pub(crate) fn write_without_caller<T>(&mut self, write: impl FnOnce(&mut Self) -> T) -> T {
        let caller = self.caller.replace(Caller::for_anonymous_clients().into());
        let result = write(self);
        self.caller = caller;
        result
    }

    pub(crate) fn get_basis_options(&self) -> BasisOptions {
        self.get_caller().options.clone()
    }

    /// Attributes the writes of `action`, whenever it commits or succeeds, to this transaction's caller.
    pub(crate) fn record_action_writes(&mut self, action: &Action) -> Result<()> {
        self.record_action_bases(action)?;
        for write in action.iter_writes() {
            record_action_origin(self, &write.key, Origin::Action { request_id: action.request_id.clone() })?;
        }
        for write in action.writes_on_success.iter().filter(|_| self.store.is_leaf) {
            record_action_origin(self, &write.key, Origin::for_success_value(write.value.as_deref()))?;
        }
        let caller = self.get_caller();
        let (request_id, mut writes) = (Arc::<str>::from(action.request_id.as_str()), caller.writes.lock());
        let keys = action.iter_writes().map(|write| xxh3_64(write.key.as_bytes()));
        writes.action_writes.extend(keys.map(|key_hash| (key_hash, request_id.clone())));
        truncate_front(&mut writes.action_writes, caller.capacity);
        Ok(())
    }

    /// Calls [`Self::record_basis`] for each write of `action`.
    pub(crate) fn record_action_bases(&mut self, action: &Action) -> Result<()> {
        let has_table = self.get_caller().capacity > 0;
        for write in action.iter_writes().filter(|_| has_table) {
            let item = self.get_item_versions(&write.key)?;
            let basis = self.compute_caller_basis(&item)?.basis;
            self.record_basis(&write.key, &basis);
        }
        Ok(())
    }

    /// Records a write of this transaction's caller to a user's key.
    pub(super) fn record_item_write(&mut self, write: &PreparedWrite, version: Version) -> Result<()> {
        // The commands record ranges of versions, which cost an import nothing for each key.
        if is_system_key(&write.key) || matches!(self.get_caller().identity, Identity::Commands(..)) {
            return Ok(());
        }
        self.record_basis(&write.key, &write.basis);
        let origin = if write.value.is_some() { Origin::Put(version) } else { Origin::Delete(version) };
        record_origin(self, &write.key, origin)
    }

    /// Counts a write as a read of what it supersedes, so that the caller's next write keeps any later version. That
    /// also holds if this write is rolled back or refused, so an explicit overwrite counts as a read of no version.
    fn record_basis(&self, key: &str, basis: &CausalContext) {
        let (caller, head) = (self.get_caller(), self.state.head);
        let mut table = caller.reads.lock();
        if !table.has_read(key) {
            let cursor = if basis.read_position == head.position { head } else { Cursor::default() };
            let versions = if caller.options.on_unread == OnUnread::Overwrite { &[][..] } else { &basis.supersedes };
            table.insert(ReadEntry::for_key(key, cursor, versions));
        }
    }

    /// Attributes `version` to this transaction's caller, which learns of it at the commit.
    pub(super) fn record_local_write(&mut self, version: Version) {
        let (caller, range) = (self.caller.as_ref().unwrap_or(&self.store.caller), VersionRange::from_version(version));
        let last = self.caller_writes.last_mut();
        if !last.is_some_and(|(writer, last)| writer.is_same_client(caller) && last.try_extend(range)) {
            self.caller_writes.push((caller.clone(), range));
        }
    }

    /// Call it only after the commit.
    pub(super) fn publish_caller_writes(&mut self) {
        self.caller_writes.drain(..).for_each(|(caller, range)| caller.record_range(range));
    }

    /// Reports whether this transaction's caller caused `version` of `key`.
    fn is_own_write(&mut self, key: &str, version: Version) -> Result<bool> {
        let caller = self.caller.as_ref().unwrap_or(&self.store.caller).clone();
        if self.caller_writes.iter().any(|(writer, range)| writer.is_same_client(&caller) && range.contains(version))
            || caller.writes.lock().ranges.iter().rev().any(|range| range.contains(version))
            || (caller.is_command() && self.is_command_write(version)?)
        {
            return Ok(true);
        }
        let key_hash = xxh3_64(key.as_bytes());
        let request_ids: Vec<Arc<str>> = {
            let writes = caller.writes.lock();
            writes.action_writes.iter().rev().filter(|write| write.0 == key_hash).map(|write| write.1.clone()).collect()
        };
        let origins = list_origins(self, key)?;
        self.has_origin(key, version, origins, request_ids)
    }

    /// Reports whether a command or a daemon's client of this store is known to have caused `version` of `key`.
    fn is_named_write(&mut self, key: &str, version: Version) -> Result<bool> {
        let origins = list_named_origins(self, key)?;
        Ok(self.is_command_write(version)?
            || self.is_anonymous_actor(version.actor)?
            || self.has_origin(key, version, origins, Vec::new())?)
    }

    /// Reports whether one of `origins`, or of this device's actions `request_ids`, has caused `version` of `key`.
    fn has_origin(
        &mut self,
        key: &str,
        version: Version,
        origins: Vec<Origin>,
        mut request_ids: Vec<Arc<str>>,
    ) -> Result<bool> {
        for origin in origins {
            match origin {
                Origin::Put(own) | Origin::Delete(own) if own == version => return Ok(true),
                Origin::Put(_) | Origin::Delete(_) => {}
                Origin::Action { request_id } => request_ids.push(request_id.into()),
                Origin::SuccessValue { .. } => {
                    let (item, device) = (self.get_item(key)?, self.store.get_principal().device);
                    let live = item.versions.iter().find(|live| (live.version, live.device) == (version, device));
                    if live.is_some_and(|live| origin == Origin::for_success_value(live.value.as_deref())) {
                        return Ok(true);
                    }
                }
            }
        }
        for request_id in request_ids {
            let id = ActionId::new(&request_id, self.store.get_principal().device);
            if let Some(record) = contract::get_record(self, &id)?
                && record.list_written_versions(self, &id)?.contains(&version)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn get_caller(&self) -> &Caller {
        self.caller.as_deref().unwrap_or(&self.store.caller)
    }
}

fn truncate_front<T>(queue: &mut VecDeque<T>, capacity: usize) {
    queue.drain(..queue.len().saturating_sub(capacity));
}
