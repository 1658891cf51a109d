//! A second copy of the documents that say who the device is, so that it can sync after losing its database.
//!
//! It has the documents whose names contain no `/`. It is rewritten when their set, the enrollment, a subscription or the
//! revocations change, so the others may be as old as in a restored backup, which the rollback guard detects.

use std::{collections::BTreeMap, fs, io, io::Write, path::Path};

use homestate_core::{DeviceId, Principal};
use rusqlite::Connection;

use super::read_errors::{CONFIRMATION_DELAY, is_read_error, read_bytes_at};
use crate::{
    Result,
    network::Enrollment,
    platform::{rename_file, sleep_blocking, sync_directory},
    store::{documents::PRINCIPAL, files, leaf, revocations},
};

pub const SPARE_FILE: &str = "store.identity";
const TEMPORARY_FILE: &str = "store.identity.tmp";

pub type Documents = BTreeMap<String, Vec<u8>>;

/// Returns no documents if the file is missing or damaged, and `None` if its read fails.
fn read_spare(directory: &Path) -> Result<Option<Documents>> {
    let file = match fs::File::open(directory.join(SPARE_FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(Documents::new())),
        file => file?,
    };
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    match read_bytes_at(&file, &mut bytes, 0) {
        Err(error) if is_read_error(&error) => Ok(None),
        result => Ok(result.map(|()| Some(super::decode_checked(&bytes).unwrap_or_default()))?),
    }
}

/// As [`read_spare`], but a failed read is repeated after [`CONFIRMATION_DELAY`].
pub(super) fn read_spare_with_retry(directory: &Path) -> Result<Option<Documents>> {
    if let Some(documents) = read_spare(directory)? {
        return Ok(Some(documents));
    }
    sleep_blocking(CONFIRMATION_DELAY);
    read_spare(directory)
}

/// Returns the device of the store in `directory`, without opening it.
pub fn find_store_device(directory: &Path) -> Option<DeviceId> {
    let principal: Principal = postcard::from_bytes(read_spare(directory).ok()??.get(PRINCIPAL)?).ok()?;
    Some(principal.device)
}

/// Returns the documents that belong in the spare.
pub fn list_documents(connection: &Connection) -> Result<Documents> {
    let mut statement = connection.prepare(
        "SELECT name, document FROM documents WHERE name IN (SELECT name FROM documents WHERE instr(name, '/') = 0)",
    )?;
    Ok(statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
}

pub fn update_spare(connection: &Connection, directory: &Path, sync_to_disk: bool) -> Result<()> {
    let (documents, spare) = (list_documents(connection)?, read_spare(directory)?.unwrap_or_default());
    let is_current = |name: &str| spare.get(name) == documents.get(name);
    let current_names = [Enrollment::DOCUMENT, revocations::DOCUMENT_NAME, leaf::DOCUMENT_NAME];
    if spare.keys().eq(documents.keys()) && current_names.into_iter().all(is_current) {
        return Ok(());
    }
    let mut file = files::create_private_file(&directory.join(TEMPORARY_FILE))?;
    file.write_all(&super::encode_checked(&documents)?)?;
    if sync_to_disk {
        file.sync_all()?;
    }
    rename_file(directory.join(TEMPORARY_FILE), directory.join(SPARE_FILE))?;
    if sync_to_disk {
        sync_directory(directory)?;
    }
    Ok(())
}
