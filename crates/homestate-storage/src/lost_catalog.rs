//! Opens the catalog, and replaces a damaged one on a node whose shards have other replicas.
//!
//! No household file can be read without its catalog, so the node then has no shard, and its peers rebuild each one. Until
//! the first of them does, the files stay, and the catalog is kept as [`DAMAGED_FILE_NAME`]: they may be the last copy.

use std::{io::ErrorKind, sync::atomic::Ordering};

use homestate_fs::{Location, OpenMode};

use crate::{
    Result, StorageError, StorageOptions,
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
    let result = read_or_create_catalog(directory, households_directory);
    match result.map_err(|error| error.confirm_damage(directory.get_file_system())) {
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

impl Node {
    /// Whether the files of a damaged catalog remain. They may hold erased values.
    pub(crate) fn has_damaged_catalog(&self) -> bool {
        let result = self.directory.join(DAMAGED_FILE_NAME).open_file(OpenMode::Read);
        !result.is_err_and(|error| error.kind() == ErrorKind::NotFound)
    }

    /// Whether those files must stay, because no peer has sent an entry or a snapshot since.
    pub(crate) fn awaits_rebuild(&self) -> bool {
        self.change_count.load(Ordering::SeqCst) == 0 && self.shards.load().is_empty() && self.has_damaged_catalog()
    }

    /// Call it once the directories that the catalog does not name are deleted.
    pub(crate) fn delete_damaged_catalog(&self) -> Result<()> {
        let path = self.directory.join(DAMAGED_FILE_NAME);
        match path.remove_file() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_path(&path),
        }
    }
}
