//! Brings a store of an earlier format version to the current one.
//!
//! Version 1 (release 0.1.0) is converted on a copy, so an interrupted migration leaves the old store intact. Versions 2
//! (0.2.0 and 0.3.0) and 3 (0.4.0) have the tables of version 4, so they are converted in place.

use homestate_core::{
    Knowledge,
    token::{ReadPoint, ReadToken},
};
use homestate_net::{Credentials, Identity};
use rusqlite::Connection;

use super::{
    database::{self, FORMAT_VERSION, get_blob},
    documents,
    state::State,
};
use crate::{Error, Result, Store, StoreTransaction};

/// Has the last key that was compared with the cloud's items, or `None` if no comparison is due. An earlier release's store lacks it.
pub(crate) const COMPARISON_DOCUMENT: &str = "migration/compared-key";
/// Has the store's [`Knowledge`] at its upgrade. An earlier release recorded no read of a command.
const KNOWLEDGE_DOCUMENT: &str = "migration/knowledge";

/// Call it in the first transaction of this release, which has begun with `state`.
pub(super) fn complete_upgrade(connection: &Connection, state: &State) -> Result<()> {
    documents::write_document(connection, KNOWLEDGE_DOCUMENT, &state.get_knowledge())?;
    Ok(connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
}

/// Returns the last read of `key` that a command of an earlier release can have made, if the store is of one.
pub(super) fn find_upgrade_read(transaction: &StoreTransaction<'_>, key: &str) -> Result<Option<ReadToken>> {
    // The cache of documents does not see `complete_upgrade`.
    let knowledge = documents::read_document::<Knowledge>(transaction.connection, KNOWLEDGE_DOCUMENT)?;
    Ok(knowledge.map(|knowledge| ReadToken::for_prefix(key, false, ReadPoint::from(knowledge))))
}

pub(super) fn migrate_store(connection: &Connection) -> Result<()> {
    let transaction = connection.unchecked_transaction()?;
    migrate_version_1(connection)?;
    complete_upgrade(connection, &State::load(connection)?)?;
    Ok(transaction.commit()?)
}

impl Store {
    /// A store on a full disk still opens. Its first commit then raises the version.
    pub(super) fn raise_format_version(&self) {
        if !self.writer.lock().has_old_format {
            return;
        }
        // A transaction commits only if it has changed a row.
        let result = self.write_without_maintenance(|transaction| {
            Ok(transaction.connection.execute("UPDATE state SET id = id", [])?)
        });
        if let Err(error) = result {
            tracing::debug!(%error, "cannot raise the store's format version");
        }
    }
}

fn migrate_version_1(connection: &Connection) -> Result<()> {
    connection.execute_batch("ALTER TABLE documents RENAME TO documents_1")?;
    connection.execute_batch(database::SCHEMA_2)?;
    add_document_checksums(connection)?;
    record_household(connection)?;
    extend_state(connection)?;
    crate::action::migrate_actions(connection, |name, bytes| documents::write_bytes(connection, name, bytes))
}

fn add_document_checksums(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare("SELECT name, document FROM documents_1")?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        documents::write_bytes(connection, &row.get::<_, String>(0)?, get_blob(row, 1)?)?;
    }
    Ok(connection.execute_batch("DROP TABLE documents_1")?)
}

/// Version 2 appends fields to the state. Zeros decode as their defaults, and the excess is ignored.
fn extend_state(connection: &Connection) -> Result<()> {
    let mut bytes: Vec<u8> = connection.query_row("SELECT document FROM state", [], |row| row.get(0))?;
    bytes.resize(bytes.len() + size_of::<State>(), 0);
    let mut state: State = postcard::from_bytes(&bytes)?;
    state.journal.restart_range(connection, &state.unpositioned)?;
    // Only a database without commits opens without a witness.
    state.commit_count = 1;
    state.save(connection)
}

/// Version 1 has the household only in the certificate, with which its enrollment document starts.
fn record_household(connection: &Connection) -> Result<()> {
    let Some(credentials) = documents::read_document::<Credentials>(connection, "enrollment")? else { return Ok(()) };
    match credentials.parse_identity().map_err(Error::from_corruption)? {
        Identity::Device(identity) => documents::write_document(connection, documents::HOUSEHOLD, &identity.household),
        node => Err(Error::from_corruption(format!("expected a device certificate, found {node}"))),
    }
}
