//! Documents: named local records that are never replicated.
//!
//! A document has no other copy, so each row carries its own checksum, by which it is recognized
//! in a damaged file.

use rusqlite::{Connection, OptionalExtension, Row};
use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{StoreTransaction, database::get_blob};
use crate::Result;

pub(super) const PRINCIPAL: &str = "principal";
pub(super) const HOUSEHOLD: &str = "household";
/// A repair deletes its documents through the connection.
const UNCACHED_PREFIX: &str = "repair/";
const MAX_CACHED_COUNT: usize = 48;
/// Of a name and its document together.
const MAX_CACHED_BYTES: usize = 128;

/// The small or absent documents that were read recently. Each step of a session reads about ten.
#[derive(Debug, Default)]
pub(super) struct DocumentCache(FxHashMap<Box<str>, Option<Vec<u8>>>);

impl DocumentCache {
    fn is_small(name: &str, bytes: Option<&[u8]>) -> bool {
        name.len() + bytes.map_or(0, <[u8]>::len) <= MAX_CACHED_BYTES
    }

    fn insert_document(&mut self, name: &str, bytes: Option<Vec<u8>>) {
        if Self::is_small(name, bytes.as_deref()) && !name.starts_with(UNCACHED_PREFIX) {
            if self.0.len() == MAX_CACHED_COUNT {
                self.0.clear();
            }
            self.0.insert(name.into(), bytes);
        }
    }

    /// Replaces a cached document. A write does not add one.
    fn update_document(&mut self, name: &str, bytes: Option<&[u8]>) {
        if !Self::is_small(name, bytes) {
            self.0.remove(name);
        } else if let Some(cached) = self.0.get_mut(name) {
            *cached = bytes.map(<[u8]>::to_vec);
        }
    }
}

pub(super) fn compute_checksum(name: &str, bytes: &[u8]) -> i64 {
    xxh3_64_with_seed(bytes, xxh3_64(name.as_bytes())) as i64
}

pub(super) fn read_bytes(connection: &Connection, name: &str) -> Result<Option<Vec<u8>>> {
    let mut statement = connection.prepare_cached("SELECT document FROM documents WHERE name = ?")?;
    Ok(statement.query_row([name], |row| row.get(0)).optional()?)
}

pub(super) fn write_bytes(connection: &Connection, name: &str, bytes: &[u8]) -> Result<()> {
    let mut statement = connection.prepare_cached(
        "INSERT INTO documents VALUES (?1, ?2, ?3) ON CONFLICT (name) DO UPDATE SET document = ?2, checksum = ?3",
    )?;
    statement.execute((name, bytes, compute_checksum(name, bytes)))?;
    Ok(())
}

pub(super) fn read_document<T: DeserializeOwned>(connection: &Connection, name: &str) -> Result<Option<T>> {
    Ok(read_bytes(connection, name)?.map(|bytes| postcard::from_bytes(&bytes)).transpose()?)
}

pub(super) fn write_document<T: Serialize>(connection: &Connection, name: &str, document: &T) -> Result<()> {
    write_bytes(connection, name, &postcard::to_stdvec(document)?)
}

/// Returns an upper bound of the names that start with `prefix`.
fn build_name_bound(prefix: &str) -> String {
    format!("{prefix}{}", char::MAX)
}

fn decode_row<T: DeserializeOwned>(row: &Row<'_>) -> Result<(String, T)> {
    Ok((row.get(0)?, postcard::from_bytes(get_blob(row, 1)?)?))
}

#[doc(hidden)]
impl StoreTransaction<'_> {
    /// Reads a named local document, which is never replicated.
    pub fn read_document<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let mut cache = self.item_cache.documents.borrow_mut();
        if let Some(cached) = cache.0.get(name) {
            debug_assert_eq!(*cached, read_bytes(self.connection, name)?, "the cache of document {name:?}");
            return Ok(cached.as_deref().map(postcard::from_bytes).transpose()?);
        }
        let bytes = read_bytes(self.connection, name)?;
        let document = bytes.as_deref().map(postcard::from_bytes).transpose()?;
        cache.insert_document(name, bytes);
        Ok(document)
    }

    pub fn write_document<T: Serialize>(&self, name: &str, document: &T) -> Result<()> {
        self.write_document_bytes(name, &postcard::to_stdvec(document)?)
    }

    pub(crate) fn write_document_bytes(&self, name: &str, bytes: &[u8]) -> Result<()> {
        write_bytes(self.connection, name, bytes)?;
        self.item_cache.documents.borrow_mut().update_document(name, Some(bytes));
        Ok(())
    }

    pub fn delete_document(&self, name: &str) -> Result<()> {
        self.connection.prepare_cached("DELETE FROM documents WHERE name = ?")?.execute([name])?;
        self.item_cache.documents.borrow_mut().update_document(name, None);
        Ok(())
    }

    /// Returns the documents whose names start with `prefix`, in name order.
    pub fn list_documents<T: DeserializeOwned>(&self, prefix: &str) -> Result<Vec<(String, T)>> {
        let mut statement = self
            .connection
            .prepare_cached("SELECT name, document FROM documents WHERE name >= ? AND name < ? ORDER BY name")?;
        statement.query_and_then((prefix, build_name_bound(prefix)), decode_row)?.collect()
    }

    /// Returns the first document whose name starts with `prefix`.
    pub(crate) fn find_first_document<T: DeserializeOwned>(&self, prefix: &str) -> Result<Option<(String, T)>> {
        let query = "SELECT name, document FROM documents WHERE name >= ? AND name < ? ORDER BY name LIMIT 1";
        self.query_document(query, prefix, &build_name_bound(prefix))
    }

    /// Returns the last document whose name starts with `prefix` and precedes `end`, which starts with `prefix` too.
    pub(crate) fn find_last_document<T: DeserializeOwned>(
        &self,
        prefix: &str,
        end: Option<&str>,
    ) -> Result<Option<(String, T)>> {
        let query = "SELECT name, document FROM documents WHERE name >= ? AND name < ? ORDER BY name DESC LIMIT 1";
        self.query_document(query, prefix, end.unwrap_or(&build_name_bound(prefix)))
    }

    fn query_document<T: DeserializeOwned>(&self, query: &str, start: &str, end: &str) -> Result<Option<(String, T)>> {
        self.connection.prepare_cached(query)?.query_and_then((start, end), decode_row)?.next().transpose()
    }

    /// Calls `visit` with each name that starts with `prefix`, without reading the documents.
    pub(crate) fn visit_document_names(&self, prefix: &str, mut visit: impl FnMut(&str)) -> Result<()> {
        let mut statement =
            self.connection.prepare_cached("SELECT name FROM documents WHERE name >= ? AND name < ?")?;
        let mut rows = statement.query((prefix, build_name_bound(prefix)))?;
        while let Some(row) = rows.next()? {
            visit(&row.get::<_, String>(0)?);
        }
        Ok(())
    }

    /// Counts the documents whose names start with `prefix`, without reading them.
    pub fn count_documents(&self, prefix: &str) -> Result<u64> {
        let mut statement =
            self.connection.prepare_cached("SELECT count(*) FROM documents WHERE name >= ? AND name < ?")?;
        Ok(statement.query_row((prefix, build_name_bound(prefix)), |row| row.get(0))?)
    }
}
