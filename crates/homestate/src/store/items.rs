//! Reading and writing items.

use bytes::Bytes;
use homestate_core::{
    Version, contract,
    item::{Item, LiveVersion, PreparedWrite},
    limits,
    token::{Coverage, NewerReads, ReadToken},
    view::ItemView,
};

use super::{
    Store, StoreTransaction,
    index::{self, KeyRange, RowFilter},
    leaf::LeafState,
    loader::find_items,
    quota::check_quota,
    reading::Priority,
};
use crate::{Error, Result};

/// One put or delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    /// The item's key.
    pub key: String,
    /// `None` for a delete.
    pub value: Option<Bytes>,
    /// The write supersedes exactly what this read saw. Without it, the write supersedes what its caller
    /// last read or wrote. If it has done neither, that is the only version or, in a conflict, this device's own.
    pub replaces: Option<ReadToken>,
}

impl Write {
    /// Builds a put that names no read.
    pub fn put(key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        Self { key: key.into(), value: Some(value.into()), replaces: None }
    }

    /// Builds a delete that names no read.
    pub fn delete(key: impl Into<String>) -> Self {
        Self { key: key.into(), value: None, replaces: None }
    }

    /// `token` is from a `get` of the same key, or from a `list` of a prefix of it.
    pub fn with_replaces(self, token: impl Into<Option<ReadToken>>) -> Self {
        Self { replaces: token.into(), ..self }
    }
}

/// The result of [`Store::get`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ItemRead {
    /// Has no versions if the item is absent.
    pub item: Item,
    /// Names this read in a write's `replaces` or an action's `reads`.
    pub token: ReadToken,
}

/// Selects a part of a listing. The default is the whole listing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageRequest {
    /// The page starts after this key.
    pub after_key: Option<String>,
    /// A page with a limit also ends after the item with which its values reach 4 MiB.
    pub limit: Option<usize>,
}

/// A listing, or one page of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ItemPage {
    /// In key order, without absent items.
    pub items: Vec<Item>,
    /// Declares the whole prefix. Of several pages, the first one's token covers them all, and
    /// a later one's satisfies no required read.
    pub token: ReadToken,
    /// The `after_key` of the next page, or `None` on the last.
    pub next_after_key: Option<String>,
    has_only_conflicts: bool,
}

impl ItemPage {
    /// Records the whole page, or `next_item`, whose predecessors are recorded.
    fn record_read(&self, caller: &super::Caller, request: &PageRequest, next_item: Option<&Item>) {
        if self.has_only_conflicts {
            let items = next_item.map_or(&self.items[..], std::slice::from_ref);
            items.iter().for_each(|item| caller.record_read(&self.get_item_token(item)));
        } else {
            let last_key = next_item.map(|item| &item.key).or(self.next_after_key.as_ref());
            caller.record_page(&self.token, [request.after_key.clone(), last_key.cloned()]);
        }
    }

    /// Returns the token that a `get` of `item`, one of [`Self::items`], would have returned.
    pub fn get_item_token(&self, item: &Item) -> ReadToken {
        ReadToken::for_item(item, self.token.point.clone())
    }
}

impl Store {
    /// Returns the live versions of `key`, and a read token.
    pub fn get(&self, key: &str) -> Result<ItemRead> {
        self.read_with_priority(Priority::Low, |transaction| transaction.get(key))
    }

    /// Returns all items under `prefix`.
    pub fn list(&self, prefix: &str) -> Result<ItemPage> {
        self.list_page(prefix, &PageRequest::default())
    }

    /// Returns the items under `prefix` that `page` selects, in key order.
    pub fn list_page(&self, prefix: &str, page: &PageRequest) -> Result<ItemPage> {
        self.read_prefix(prefix, |transaction| transaction.read_page(prefix, page, RowFilter::All))
    }

    /// Returns the items under `prefix` that have more than one live version.
    pub fn list_conflicts(&self, prefix: &str, page: &PageRequest) -> Result<ItemPage> {
        self.read_prefix(prefix, |transaction| transaction.read_page(prefix, page, RowFilter::Conflicts))
    }

    /// As [`Self::list_page`] or, with `only_conflicts`, [`Self::list_conflicts`]. It counts as a read of this handle
    /// only as far as it is passed to [`Self::record_page_read`].
    pub fn prefetch_page(&self, prefix: &str, page: &PageRequest, only_conflicts: bool) -> Result<ItemPage> {
        let filter = if only_conflicts { RowFilter::Conflicts } else { RowFilter::All };
        self.read_prefix(prefix, |transaction| transaction.find_page(prefix, page, filter))
    }

    /// Call it with the index of each item of `page` that is consumed, in order. `None` records the whole page.
    pub fn record_page_read(&self, request: &PageRequest, page: &ItemPage, item_index: Option<usize>) {
        page.record_read(&self.caller, request, item_index.map(|index| &page.items[index]));
    }

    /// Saves `value` under `key`, and returns its version once it is on disk.
    pub fn put(&self, key: &str, value: impl AsRef<[u8]>) -> Result<Version> {
        self.save_write(Write::put(key, Bytes::copy_from_slice(value.as_ref())))
    }

    /// Deletes `key`, and returns the delete's version once it is on disk.
    pub fn delete(&self, key: &str) -> Result<Version> {
        self.save_write(Write::delete(key))
    }

    /// Saves `write` as a transaction of its own.
    pub fn save_write(&self, write: Write) -> Result<Version> {
        Ok(self.save_transaction(&[write])?[0])
    }

    /// Saves `writes`, which become visible together on every replica, and returns their versions.
    pub fn save_transaction(&self, writes: &[Write]) -> Result<Vec<Version>> {
        self.write(|transaction| transaction.save_transaction(writes))
    }
}

impl StoreTransaction<'_> {
    /// As [`Store::get`].
    pub fn get(&mut self, key: &str) -> Result<ItemRead> {
        limits::validate_key(key)?;
        self.get_stored_item(key)
    }

    /// As [`Self::get`], for the stored form of a key of any scope.
    pub(crate) fn get_stored_item(&mut self, key: &str) -> Result<ItemRead> {
        self.begin_item_access()?;
        self.check_subscribed(key)?;
        let mut item = self.get_item(key)?;
        let token = ReadToken::for_item(&item, self.get_read_point()?);
        self.get_caller().record_read(&token);
        if item.is_absent() {
            item.versions.clear();
        }
        Ok(ItemRead { item, token })
    }

    /// As [`Store::save_transaction`]. Each call replicates separately, so one disk sync can cover
    /// many transactions. If it fails, the store transaction cannot commit.
    pub fn save_transaction(&mut self, writes: &[Write]) -> Result<Vec<Version>> {
        let versions = self.add_writes(writes)?;
        self.run_mutation(Self::end_local_transaction).map(|()| versions)
    }

    /// As [`Self::save_transaction`], but `writes` replicate together with the writes that follow them.
    pub fn add_writes(&mut self, writes: &[Write]) -> Result<Vec<Version>> {
        writes.iter().try_for_each(|write| limits::validate_key(&write.key))?;
        self.add_stored_writes(writes)
    }

    /// As [`Self::add_writes`], for the stored form of writes of any scope.
    #[doc(hidden)]
    pub fn add_stored_writes(&mut self, writes: &[Write]) -> Result<Vec<Version>> {
        limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
        self.begin_item_access()?;
        self.run_mutation(|this| {
            let versions = writes.iter().map(|write| {
                let prepared = this.prepare_write(write)?;
                this.add_permitted_write(prepared)
            });
            let versions = versions.collect::<Result<Vec<_>>>()?;
            this.declare_newer_reads(writes, &versions)?;
            let keys = writes.iter().filter(|write| write.replaces.is_none()).map(|write| write.key.as_str());
            crate::action::declare_overwrites(this, keys).map(|()| versions)
        })
    }

    /// Declares the tokens of `writes`, which have `versions`, that were read beyond the cursor of this store.
    fn declare_newer_reads(&mut self, writes: &[Write], versions: &[Version]) -> Result<()> {
        let mut reads = NewerReads::default();
        for (write, version) in writes.iter().zip(versions).filter(|_| !self.state.is_repairing) {
            let cursor = write.replaces.as_ref().map(|token| token.point.knowledge.cursor);
            if let Some(cursor) = cursor.filter(|cursor| cursor.position > self.state.head.position) {
                reads.add_write(*version, cursor);
            }
        }
        Ok(reads.store(self)?)
    }

    pub(super) fn add_permitted_write(&mut self, write: PreparedWrite) -> Result<Version> {
        let principal = self.store.get_principal();
        self.check_subscribed(&write.key)?;
        contract::check_write_permission(self, principal, std::slice::from_ref(&write))?;
        check_quota(self, std::slice::from_ref(&write))?;
        let version = self.add_local_write(&write)?;
        // Several calls may share one replicated transaction.
        self.user_write_bytes += limits::count_write_bytes(&write.key, write.value.as_deref());
        limits::validate_size("transaction", self.user_write_bytes, limits::MAX_TRANSACTION_BYTES)?;
        self.record_item_write(&write, version).map(|()| version)
    }

    /// Determines what `write` supersedes, without saving it.
    pub fn prepare_write(&mut self, write: &Write) -> Result<PreparedWrite> {
        let item = self.get_item_versions(&write.key)?;
        let basis = match &write.replaces {
            Some(token) => token.get_basis(self, &item)?,
            None => {
                let (principal, options) = (self.store.get_principal(), self.get_basis_options());
                contract::prepare_basis(self, principal, &item, write.value.is_none(), &options)?
            }
        };
        Ok(PreparedWrite { key: write.key.clone(), value: write.value.clone(), basis })
    }

    /// Returns an item from which to compute a write's basis. Unless it is in conflict, only the versions'
    /// ids, positions and kinds matter, and the index alone has them.
    pub(super) fn get_item_versions(&mut self, key: &str) -> Result<Item> {
        let row = self.read_index_row(key)?;
        if row.is_conflict(&self.state) {
            return Ok(self.get_item(key)?);
        }
        let versions = row.iter_visible(self.state.head.position).map(|entry| LiveVersion {
            version: entry.version,
            position: entry.get_position(),
            value: entry.value_bytes.map(|_| Bytes::new()),
            device: Default::default(),
            read_position: 0,
            timestamp_ms: 0,
        });
        Ok(Item::new(key, versions.collect()))
    }

    fn read_page(&mut self, prefix: &str, page: &PageRequest, filter: RowFilter) -> Result<ItemPage> {
        self.find_page(prefix, page, filter).inspect(|result| result.record_read(self.get_caller(), page, None))
    }

    fn find_page(&mut self, prefix: &str, page: &PageRequest, filter: RowFilter) -> Result<ItemPage> {
        limits::validate_prefix(prefix)?;
        let limit = page.limit.unwrap_or(usize::MAX);
        if limit == 0 {
            return Err(Error::from_invalid_input("limit is 0; a page has at least one item"));
        }
        let max_value_bytes = page.limit.map_or(usize::MAX, |_| limits::MAX_PAGE_VALUE_BYTES);
        if filter == RowFilter::All {
            self.check_subscribed(prefix)?;
        }
        let (mut items, is_exhausted) =
            find_items(self, prefix, page.after_key.as_deref(), limit, max_value_bytes, filter)?;
        let next_after_key = items.last().filter(|_| !is_exhausted).map(|item| item.key.clone());
        // A leaf lists the conflicts of its subscription.
        LeafState::load(self)?.iter().for_each(|state| items.retain(|item| state.holds(&item.key)));
        let has_only_conflicts = filter == RowFilter::Conflicts;
        let coverage = match (&page.after_key, has_only_conflicts) {
            (None, false) => Coverage::AllItems,
            (None, true) if is_exhausted && self.holds_prefix(prefix)? => Coverage::Conflicts,
            _ => Coverage::NoItems,
        };
        let token = self.get_prefix_token(prefix)?.with_coverage(coverage);
        Ok(ItemPage { items, token, next_after_key, has_only_conflicts })
    }

    /// Reports whether the store has every item under the stored `prefix`, which a leaf may not.
    #[doc(hidden)]
    pub fn holds_prefix(&self, prefix: &str) -> Result<bool> {
        Ok(LeafState::load(self)?.is_none_or(|state| state.holds(prefix)))
    }

    /// Returns a page of stored items in the stored order, and whether no item follows it.
    pub(crate) fn find_stored_items(
        &mut self,
        prefix: &str,
        after_key: Option<&str>,
        limit: usize,
        max_value_bytes: usize,
        only_conflicts: bool,
    ) -> Result<(Vec<Item>, bool)> {
        let filter = if only_conflicts { RowFilter::Conflicts } else { RowFilter::All };
        find_items(self, prefix, after_key, limit, max_value_bytes, filter)
    }

    pub(crate) fn get_prefix_token(&mut self, prefix: &str) -> Result<ReadToken> {
        self.flush_index()?;
        let is_flagged = match self.former_items {
            Some(_) => !self.list_former_rows((prefix, None), RowFilter::Conflicts, |_| true)?.is_empty(),
            None => index::count_conflicts(self.connection, &KeyRange::for_prefix(prefix, None), 1)? > 0,
        };
        Ok(ReadToken::for_prefix(prefix, is_flagged, self.get_read_point()?))
    }
}
