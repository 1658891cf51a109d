//! The items of one scope.

use bytes::Bytes;
use homestate_core::{
    Version,
    item::Item,
    limits::MAX_PAGE_VALUE_BYTES,
    scope::{DecodedItem, Scope},
    token::{Coverage, ReadPoint, ReadToken},
    view::ItemView,
};

use crate::{Error, PageRequest, Result, Store, Write};

/// Reads and writes one scope. Each method is as that of [`Store`] with the same name.
#[derive(Clone, Copy)]
pub struct ScopedStore<'a> {
    pub(crate) store: &'a Store,
    pub(crate) scope: Scope,
}

/// An item of a scope, and its read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScopedItem {
    /// Has no versions if the item is absent.
    pub item: Item,
    /// The puts whose values fail authentication. Their values in `item` are empty.
    pub unreadable_versions: Vec<Version>,
    /// Names this read in a write's `replaces` or an action's `reads`.
    pub token: ReadToken,
}

/// As [`crate::ItemPage`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScopedPage {
    /// In key order, without absent items.
    pub items: Vec<ScopedItem>,
    /// Declares the whole prefix. Of several pages, the first one's token covers them all.
    pub token: ReadToken,
    /// The `after_key` of the next page, or `None` on the last.
    pub next_after_key: Option<String>,
}

impl Store {
    /// Opens the scope `name`, or the default scope for `None`. It fails if the scope is unknown, if this device's member is
    /// outside its audience, or if it is private and the device has not synchronized with the cloud since its creation.
    pub fn open_scope<'a>(&self, name: impl Into<Option<&'a str>>) -> Result<ScopedStore<'_>> {
        let open = |name| {
            self.read(|transaction| {
                let records = super::damage::list_scopes(transaction)?;
                Ok(Scope::open_among(transaction, &records, name)?)
            })
        };
        Ok(ScopedStore { store: self, scope: name.into().map(open).transpose()?.unwrap_or_default() })
    }
}

impl ScopedStore<'_> {
    /// Returns the converter to the stored form.
    #[doc(hidden)]
    pub fn get_scope(&self) -> Scope {
        self.scope
    }

    /// Returns the live versions of `key`, and a read token.
    pub fn get(&self, key: &str) -> Result<ScopedItem> {
        let stored_key = self.scope.encode_key(key)?;
        let read = self.store.read(|transaction| transaction.get_stored_item(&stored_key));
        let read = read.map_err(|error| self.store.decode_error(error))?;
        let DecodedItem { item, unreadable_versions } =
            self.scope.decode_item(read.item).expect("the key is encoded here");
        Ok(ScopedItem { item, unreadable_versions, token: read.token })
    }

    /// Returns all items under `prefix`. That of a private scope is empty or ends in `/`.
    pub fn list(&self, prefix: &str) -> Result<ScopedPage> {
        self.list_page(prefix, &PageRequest::default())
    }

    /// Returns the items under `prefix` that `page` selects. Each page of a private scope reads the whole prefix.
    pub fn list_page(&self, prefix: &str, page: &PageRequest) -> Result<ScopedPage> {
        self.prefetch_page(prefix, page, false).inspect(|result| self.record_page(page, result))
    }

    /// Returns the items under `prefix` that have more than one live version.
    pub fn list_conflicts(&self, prefix: &str, page: &PageRequest) -> Result<ScopedPage> {
        self.prefetch_page(prefix, page, true).inspect(|result| self.record_page(page, result))
    }

    /// A stored range of keys does not describe a part of a listing, so such a page counts as a read of its items.
    fn record_page(&self, request: &PageRequest, page: &ScopedPage) {
        if page.token.read.coverage == Coverage::AllItems
            && request.after_key.is_none()
            && page.next_after_key.is_none()
        {
            self.store.get_caller().record_read(&page.token);
        } else {
            page.items.iter().for_each(|item| self.record_read(item));
        }
    }

    /// Counts an item of [`Self::prefetch_page`] as a read of this handle.
    pub fn record_read(&self, item: &ScopedItem) {
        self.store.get_caller().record_read(&item.token);
    }

    /// As [`Self::list_page`] or, with `only_conflicts`, [`Self::list_conflicts`], but it counts as no read.
    pub fn prefetch_page(&self, prefix: &str, page: &PageRequest, only_conflicts: bool) -> Result<ScopedPage> {
        let prefix = self.scope.encode_prefix(prefix)?;
        let after_key = page.after_key.as_deref().map(|key| self.scope.encode_key(key)).transpose()?;
        let page =
            self.store.fetch_stored_page(self.scope, &prefix, &PageRequest { after_key, ..*page }, only_conflicts);
        let (items, token, is_exhausted) = page.map_err(|error| self.store.decode_error(error))?;
        let items = Vec::from_iter(items.into_iter().filter_map(|item| self.decode_item(item, token.point.clone())));
        let next_after_key = items.last().filter(|_| !is_exhausted).map(|last| last.item.key.clone());
        Ok(ScopedPage { items, token, next_after_key })
    }

    pub(crate) fn decode_item(&self, item: Item, point: ReadPoint) -> Option<ScopedItem> {
        let token = ReadToken::for_item(&item, point);
        let DecodedItem { item, unreadable_versions } = self.scope.decode_item(item)?;
        Some(ScopedItem { item, unreadable_versions, token })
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
        let writes = writes.iter().map(|write| self.encode_write(write.clone())).collect::<Result<Vec<_>>>()?;
        self.store
            .write(|transaction| transaction.add_stored_writes(&writes))
            .map_err(|error| self.store.decode_error(error))
    }

    pub(crate) fn encode_write(&self, Write { key, value, replaces }: Write) -> Result<Write> {
        let (key, value) = self.scope.encode_write(&key, value, &self.generate_nonce_seed())?;
        Ok(Write { key, value, replaces })
    }

    /// Returns the random seed of a value's nonce, which only a private scope needs.
    #[doc(hidden)]
    pub fn generate_nonce_seed(&self) -> Vec<u8> {
        let word_count = if self.scope.is_private() { 2 } else { 0 };
        (0..word_count).flat_map(|_| self.store.get_random().generate_u64().to_le_bytes()).collect()
    }

    /// Returns the token from which [`Store::read_changes`] and [`crate::Device::resume_subscription`] report future
    /// changes under `prefix` in this scope.
    pub fn get_change_token(&self, prefix: &str) -> Result<ReadToken> {
        let prefix = self.scope.encode_prefix(prefix)?;
        self.store.read(|transaction| {
            transaction.check_subscribed(&prefix)?;
            Ok(transaction.get_prefix_token(&prefix)?.with_coverage(Coverage::NoItems))
        })
    }
}

impl Store {
    /// Returns a page of stored items in the order of the caller's keys, its token, and whether no item follows it.
    #[doc(hidden)]
    pub fn fetch_stored_page(
        &self,
        scope: Scope,
        prefix: &str,
        page: &PageRequest,
        only_conflicts: bool,
    ) -> Result<(Vec<Item>, ReadToken, bool)> {
        if page.limit == Some(0) {
            return Err(Error::from_invalid_input("limit is 0; a page has at least one item"));
        }
        let (limit, max_value_bytes) =
            page.limit.map_or((usize::MAX, usize::MAX), |limit| (limit, MAX_PAGE_VALUE_BYTES));
        self.read_prefix(prefix, |transaction| {
            if !only_conflicts || scope.get_id().is_some() {
                transaction.check_subscribed(prefix)?;
            }
            let (items, is_exhausted) =
                scope.fetch_page(page.after_key.as_deref(), limit, max_value_bytes, |after_key, limit| {
                    transaction.find_stored_items(prefix, after_key, limit, max_value_bytes, only_conflicts)
                })?;
            let coverage = match (&page.after_key, only_conflicts) {
                (None, false) => Coverage::AllItems,
                (None, true) if is_exhausted && transaction.holds_prefix(prefix)? => Coverage::Conflicts,
                _ => Coverage::NoItems,
            };
            Ok((items, transaction.get_prefix_token(prefix)?.with_coverage(coverage), is_exhausted))
        })
    }
}
