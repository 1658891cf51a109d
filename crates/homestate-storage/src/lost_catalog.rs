//! Opens the catalog, and replaces a damaged one on a node whose shards have other replicas.
//!
//! No household file can be read without its catalog, so the node then has no shard, and its peers rebuild each one. The
//! old files of a shard may be its last copy, so they stay until that shard is rebuilt, offered in a snapshot, or removed.
//! The catalog is kept as [`DAMAGED_FILE_NAME`] while any of them remain.
//!
//! Only wrong or missing bytes are damage. An I/O error fails the opening and changes nothing, because it may end.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
};

use homestate_core::HouseholdId;
use homestate_fs::{Location, OpenMode};

use crate::{
    Result, Storage, StorageError, StorageOptions,
    error::PathContext,
    format::{
        catalog::Catalog,
        catalog_file::{CATALOG_FILE_NAME, CatalogFile, recover_catalog},
    },
    storage::Node,
};

const DAMAGED_FILE_NAME: &str = "catalog.corrupt";

pub(crate) fn open_catalog(
    directory: &Location,
    households_directory: &Location,
    options: &StorageOptions,
) -> Result<Catalog> {
    match read_or_create_catalog(directory, households_directory) {
        Err(error @ StorageError::Corrupt { .. }) if options.is_replicated => {
            tracing::error!(%error, "the catalog is damaged; moving it aside and rebuilding all shards from their peers");
            let path = directory.join(DAMAGED_FILE_NAME);
            let result = match directory.join(CATALOG_FILE_NAME).rename_file(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => path.open_file(OpenMode::Create).map(drop),
                result => result,
            };
            result.and_then(|()| directory.sync_directory()).with_path(&path)?;
            CatalogFile::create(directory, &[]).map(|_| Catalog::new())
        }
        result => result,
    }
}

fn read_or_create_catalog(directory: &Location, households_directory: &Location) -> Result<Catalog> {
    if let Some(catalog) = recover_catalog(directory)? {
        return Ok(catalog);
    }
    if !households_directory.list_directory().with_path(households_directory)?.is_empty() {
        return Err(StorageError::build_corrupt(&directory.join(CATALOG_FILE_NAME), "the file is missing"));
    }
    CatalogFile::create(directory, &[])?;
    let parent = directory.join("..");
    parent.sync_directory().with_path(&parent)?;
    Ok(Catalog::new())
}

/// The household directories that a damaged catalog has left, by shard.
pub(crate) type AbandonedDirectories = BTreeMap<u32, Vec<Location>>;

fn parse_shard(directory: &Location) -> Option<u32> {
    Some(directory.file_stem()?.to_str()?.parse::<HouseholdId>().ok()?.shard)
}

impl Storage {
    /// Whether a damaged catalog has left files of `shard`. They may hold erased values.
    pub fn has_abandoned_files(&self, shard: u32) -> bool {
        self.node.abandoned_directories.lock().as_ref().is_some_and(|directories| directories.contains_key(&shard))
    }
}

impl Node {
    /// Takes the household directories out of `unnamed_directories` if a damaged catalog may have named them.
    pub(crate) fn keep_abandoned_directories(&self, unnamed_directories: &mut BTreeSet<Location>) -> Result<()> {
        let path = self.directory.join(DAMAGED_FILE_NAME);
        match path.open_file(OpenMode::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            result => drop(result.with_path(&path)?),
        }
        let mut directories = AbandonedDirectories::new();
        for directory in std::mem::take(unnamed_directories) {
            match parse_shard(&directory) {
                Some(shard) => directories.entry(shard).or_default().push(directory),
                None => _ = unnamed_directories.insert(directory),
            }
        }
        *self.abandoned_directories.lock() = Some(directories);
        Ok(())
    }

    /// Deletes the abandoned directories of the shards that `is_replaced` accepts, and the damaged catalog with the last.
    pub(crate) fn delete_abandoned_directories(&self, is_replaced: impl Fn(u32) -> bool) {
        let is_deleted = |path: &Location, result: std::io::Result<()>| match result {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                tracing::warn!(%error, path = %path.display(), "cannot delete what a damaged catalog has left");
                false
            }
            _ => true,
        };
        // The event loop takes the lock, so it is not held during I/O.
        let Some(shards) = self.abandoned_directories.lock().as_ref().map(|all| Vec::from_iter(all.keys().copied()))
        else {
            return;
        };
        let mut is_complete = true;
        for shard in shards {
            let get_directories = || self.abandoned_directories.lock().as_ref()?.get(&shard).cloned();
            let delete_directory = |directory: &Location| is_deleted(directory, directory.remove_directory());
            if is_replaced(shard) && get_directories().iter().flatten().all(delete_directory) {
                self.abandoned_directories.lock().as_mut().map(|all| all.remove(&shard));
            } else {
                is_complete = false;
            }
        }
        let path = self.directory.join(DAMAGED_FILE_NAME);
        if is_complete && is_deleted(&path, path.remove_file()) {
            *self.abandoned_directories.lock() = None;
        }
    }
}
