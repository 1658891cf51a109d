//! Retires one document without a disk sync, until a later commit deletes it.
//!
//! The lock file gets the document's hash. That survives a kill and is part of a copy of the directory. A power loss may
//! revert it, so the document must be one whose return is safe.

use crate::{
    Result, Store, StoreTransaction,
    store::documents::{compute_checksum, read_bytes},
};

fn read_document_hash(transaction: &StoreTransaction<'_>, name: &str) -> Result<Option<[u8; 8]>> {
    Ok(read_bytes(transaction.connection, name)?.map(|bytes| compute_checksum(name, &bytes).to_le_bytes()))
}

impl Store {
    /// Marks the current content of the document `name`. Returns false if that fails, or if the store is in memory.
    pub(crate) fn mark_document_obsolete(&self, name: &str) -> bool {
        let hash = self.read(|transaction| read_document_hash(transaction, name)).ok().flatten();
        self.files.as_ref().zip(hash).is_some_and(|(files, hash)| files.monitor.set_obsolete_document_hash(hash))
    }
}

impl StoreTransaction<'_> {
    pub(crate) fn is_document_obsolete(&self, name: &str) -> Result<bool> {
        let Some(hash) = read_document_hash(self, name)? else { return Ok(false) };
        Ok(self.get_store().files.as_ref().and_then(|files| files.monitor.get_obsolete_document_hash()) == Some(hash))
    }

    /// Call it after a write of the document `name`, which may have repeated its obsolete content.
    pub(crate) fn unmark_document(&self, name: &str) -> Result<()> {
        if let Some(files) = &self.get_store().files
            && self.is_document_obsolete(name)?
        {
            // If this write fails, that of the commit clears the hash.
            files.monitor.set_obsolete_document_hash([0; 8]);
        }
        Ok(())
    }
}
