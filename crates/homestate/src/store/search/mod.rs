//! Full-text search.
//!
//! Each scope's index is a file of derived data beside the store. A search first indexes the writes that the file
//! lacks, so no write pays for it. The files are deleted whenever superseded values leave the store.

mod index;
mod text;

use std::{
    collections::{HashMap, HashSet},
    fs, io,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use homestate_core::{
    Knowledge,
    item::Item,
    limits,
    scope::Scope,
    token::{self, ReadPoint, ReadToken},
    view::ItemView,
};
use xxhash_rust::xxh3::xxh3_128;

use self::index::SearchIndex;
use super::{Store, StoreTransaction};
use crate::{
    Error, Result, ScopedItem, ScopedStore,
    platform::{self, FreeSpace},
};

const DIRECTORY_NAME: &str = "search";
/// Part of each file's name. Change it with the schema or the tokens.
const INDEX_VERSION: u32 = 3;
/// A search that leaves less free space deletes the indexes, so that they keep no write from being saved.
const MIN_FREE_BYTES: u64 = 16 << 20;
const MAX_QUERY_BYTES: usize = 1024;
/// The number of changed keys that are in memory at once.
const BATCH_KEY_COUNT: usize = 4096;

/// The indexes of a store in memory, by stored prefix.
pub(super) type MemoryIndexes = HashMap<String, SearchIndex>;

/// What [`Store::search`] looks for, apart from the words.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchOptions {
    /// Only keys that start with it match.
    pub prefix: String,
    /// The most hits. They also end after the item with which their values reach 4 MiB.
    pub limit: usize,
}

impl Default for SearchOptions {
    fn default() -> Self {
        Self { prefix: String::new(), limit: 20 }
    }
}

/// The result of [`Store::search`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SearchHits {
    /// Best first.
    pub items: Vec<ScopedItem>,
    /// Further items match.
    pub has_more: bool,
}

/// A failure of the index must not count as damage to the store.
enum SearchError {
    Store(Error),
    Index(rusqlite::Error),
}

impl From<Error> for SearchError {
    fn from(error: Error) -> Self {
        Self::Store(error)
    }
}

impl From<homestate_core::Error> for SearchError {
    fn from(error: homestate_core::Error) -> Self {
        Self::Store(error.into())
    }
}

impl From<rusqlite::Error> for SearchError {
    fn from(error: rusqlite::Error) -> Self {
        Self::Index(error)
    }
}

impl Store {
    /// Returns the items whose key and values have every word of `query`, in any case and with any accents. A word of three
    /// or more letters also matches the start of a longer one. No character of `query` is an operator.
    ///
    /// Each hit counts as a read of its key, and nothing else does. The first search builds the index.
    pub fn search(&self, query: &str, options: &SearchOptions) -> Result<SearchHits> {
        self.open_scope(None)?.search(query, options)
    }
}

impl ScopedStore<'_> {
    /// As [`Store::search`]. The prefix of a private scope is empty or ends in `/`.
    pub fn search(&self, query: &str, options: &SearchOptions) -> Result<SearchHits> {
        self.prefetch_hits(query, options).inspect(|hits| hits.items.iter().for_each(|item| self.record_read(item)))
    }

    /// As [`Self::search`], but it counts as no read.
    pub fn prefetch_hits(&self, query: &str, options: &SearchOptions) -> Result<SearchHits> {
        limits::validate_size("query", query.len(), MAX_QUERY_BYTES)?;
        if options.limit == 0 {
            return Err(Error::from_invalid_input("limit is 0; a search returns at least one item"));
        }
        let (prefix, scope_prefix) = (self.scope.encode_prefix(&options.prefix)?, self.scope.encode_prefix("")?);
        let coverage = self.store.read(|transaction| {
            transaction.begin_item_access()?;
            transaction.check_subscribed(&prefix)?;
            // During a repair an item outside the prefix may be damaged.
            Ok((transaction.state.is_repairing, transaction.check_subscribed(&scope_prefix).is_ok()))
        });
        let (is_repairing, has_whole_scope) = coverage.map_err(|error| self.store.decode_error(error))?;
        let Some(expression) = text::build_expression(query) else { return Ok(SearchHits::default()) };
        let indexed_prefix = if has_whole_scope && !is_repairing { &scope_prefix } else { &prefix };
        let search = Search { scope: self.scope, indexed_prefix, prefix: &prefix, expression, limit: options.limit };

        let (mut kept_indexes, mut temporary_indexes) = (self.store.search.lock(), MemoryIndexes::new());
        // No index of the former items may outlast the repair, or an erasure that it downloads.
        let memory_indexes = if is_repairing { &mut temporary_indexes } else { &mut *kept_indexes };
        let directory = self.store.get_directory().filter(|_| !is_repairing);
        let result = match search.run(self.store, directory, memory_indexes) {
            // The index is damaged, or was deleted during the search.
            Err(SearchError::Index(error)) => {
                tracing::debug!(%error, "building the search index again");
                discard_indexes(self.store)
                    .map_err(Into::into)
                    .and_then(|()| search.run(self.store, directory, memory_indexes))
            }
            result => result,
        };
        let result = match result {
            // Every step of a compaction deletes the files, so it can fail any number of attempts.
            Err(SearchError::Index(error)) if error.sqlite_error_code() != Some(rusqlite::ErrorCode::DiskFull) => {
                tracing::debug!(%error, "searching a temporary index in memory");
                search.run(self.store, None, &mut MemoryIndexes::new())
            }
            result => result,
        };
        let result = result.map_err(|error| match error {
            SearchError::Store(error) => self.store.decode_error(error),
            SearchError::Index(error) if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DiskFull) => {
                Error::DiskFull
            }
            SearchError::Index(error) => Error::Database(error),
        });
        let is_disk_low =
            |directory| FreeSpace::read_for_directory(directory).is_ok_and(|space| space.byte_count < MIN_FREE_BYTES);
        if matches!(result, Err(Error::DiskFull)) || directory.is_some_and(is_disk_low) {
            discard_indexes(self.store)?;
        }
        let (items, point, has_more) = result?;
        let items = items.into_iter().filter_map(|item| self.decode_item(item, point.clone()));
        Ok(SearchHits { items: items.collect(), has_more })
    }
}

/// Deletes every index. Call it after the commit that drops the values which must leave the files.
pub(crate) fn discard_indexes(store: &Store) -> Result<()> {
    match store.get_directory().map(|directory| fs::remove_dir_all(directory.join(DIRECTORY_NAME))) {
        Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// One search. Its prefixes are in their stored form.
struct Search<'a> {
    scope: Scope,
    /// The whole scope, unless a leaf has only a part of it.
    indexed_prefix: &'a str,
    prefix: &'a str,
    expression: String,
    limit: usize,
}

impl Search<'_> {
    /// Without a `store_directory`, it uses an index in `memory_indexes`.
    fn run(
        &self,
        store: &Store,
        store_directory: Option<&Path>,
        memory_indexes: &mut MemoryIndexes,
    ) -> Result<(Vec<Item>, ReadPoint, bool), SearchError> {
        let path =
            store_directory.map(|directory| self.create_index_file(directory)).transpose().map_err(Error::from)?;
        // The file is opened before the snapshot, so an erasure that the snapshot precedes deletes it.
        let index =
            memory_indexes.remove(self.indexed_prefix).map_or_else(|| SearchIndex::open(path.as_deref()), Ok)?;
        let hits = store.read_snapshot(|transaction| match self.find_hits(&index, transaction) {
            Err(SearchError::Store(error)) => Err(error),
            result => Ok(result),
        })??;
        memory_indexes.extend(path.is_none().then(|| (self.indexed_prefix.to_owned(), index)));
        Ok(hits)
    }

    fn create_index_file(&self, store_directory: &Path) -> io::Result<PathBuf> {
        let directory = store_directory.join(DIRECTORY_NAME);
        platform::create_private_directory(&directory)?;
        Ok(directory.join(format!("{INDEX_VERSION}-{:032x}.sqlite", xxh3_128(self.indexed_prefix.as_bytes()))))
    }

    fn find_hits(
        &self,
        index: &SearchIndex,
        transaction: &mut StoreTransaction<'_>,
    ) -> Result<(Vec<Item>, ReadPoint, bool), SearchError> {
        transaction.begin_item_access()?;
        transaction.check_subscribed(self.indexed_prefix)?;
        let point = transaction.get_read_point()?;
        index.begin()?;
        let (old_token, token) = (index.read_token()?, ReadToken::for_prefix("", false, point.clone()).to_string());
        if old_token.as_ref() != Some(&token) {
            let old_token = old_token.and_then(|text| text.parse().ok());
            let seen = old_token.and_then(|token| transaction.find_change_start(&token).ok().flatten());
            if seen.is_none() {
                index.clear()?;
            }
            self.index_changes(index, transaction, seen.unwrap_or_default())?;
            index.write_token(&token)?;
        }
        index.commit()?;
        let prefix = (self.prefix != self.indexed_prefix).then_some(self.prefix);
        let keys = index.find_keys(&self.expression, prefix, self.limit.saturating_add(1))?;
        let mut items = transaction.fetch_keys(&keys[..keys.len().min(self.limit)])?;
        let has_more = items.len() < keys.len();
        items.retain(|item| !item.is_absent());
        Ok((items, point, has_more))
    }

    /// Indexes the current state of each key with a write that `seen` lacks.
    fn index_changes(
        &self,
        index: &SearchIndex,
        transaction: &mut StoreTransaction<'_>,
        seen: Knowledge,
    ) -> Result<(), SearchError> {
        let mut resumption = Some(seen);
        while let Some(seen) = resumption {
            let (mut keys, mut listed_keys) = (Vec::new(), HashSet::new());
            resumption = transaction.scan_unseen_writes(&seen, |header, _| {
                if keys.len() == BATCH_KEY_COUNT {
                    return ControlFlow::Break(());
                }
                if token::is_under_prefix(header.key.as_bytes(), self.indexed_prefix)
                    && listed_keys.insert(xxh3_128(header.key.as_bytes()))
                {
                    keys.push(header.key.to_owned());
                }
                ControlFlow::Continue(())
            })?;
            let mut remaining_keys = &keys[..];
            while !remaining_keys.is_empty() {
                for item in transaction.fetch_keys(remaining_keys)? {
                    index.replace_text(&remaining_keys[0], self.build_text(item).as_deref())?;
                    remaining_keys = &remaining_keys[1..];
                }
            }
        }
        Ok(())
    }

    /// Returns `None` for an absent item.
    fn build_text(&self, item: Item) -> Option<String> {
        let item = self.scope.decode_item(item)?.item;
        let mut output = String::new();
        text::append_text(&mut output, &item.key);
        item.versions.iter().flat_map(|live| &live.value).for_each(|value| text::append_value(&mut output, value));
        (!item.is_absent()).then_some(output)
    }
}
