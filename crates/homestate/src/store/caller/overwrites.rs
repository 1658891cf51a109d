//! Records a caller's writes over its own actions, if the gate has committed those ahead of the download.
//!
//! A write can supersede only a version that its replica has. So the store asks the authority to retire the action's.

use std::sync::Arc;

use homestate_core::{Version, request::Overwrite, view::ItemView};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::StoreTransaction;
use crate::{Result, Store};

/// The document's name appends [`Overwrite::version`].
const OVERWRITE_PREFIX: &str = "overwrite/";
/// Per write. Each of a caller's commits supersedes the earlier ones, unless the gate has reordered them.
const MAX_OVERWRITTEN_COMMITS: usize = 16;

/// A committed write of one of this store's actions, which the download may have yet to deliver.
pub(crate) struct EarlyWrite {
    pub version: Version,
    pub request_id: Arc<str>,
    pub is_from_handle: bool,
}

/// By key, in order of submission.
pub(crate) type EarlyWrites = FxHashMap<String, Vec<EarlyWrite>>;

/// Only write transactions use it.
pub(crate) type EarlyWriteCache = Mutex<Option<Arc<EarlyWrites>>>;

fn build_document_name(overwrite: &Overwrite) -> String {
    format!("{OVERWRITE_PREFIX}{}", overwrite.version)
}

impl StoreTransaction<'_> {
    /// Call it for each write of this transaction's caller that has no token.
    pub(in crate::store) fn record_overwrites(&mut self, key: &str, successor: Version) -> Result<()> {
        if self.get_caller().capacity == 0 {
            return Ok(());
        }
        // An unreadable action causes a conflict, and fails no write.
        let load_writes = || self.load_early_writes().unwrap_or_default().into();
        let early_writes = self.store.early_writes.lock().get_or_insert_with(load_writes).clone();
        for early in early_writes.get(key).into_iter().flatten().rev().take(MAX_OVERWRITTEN_COMMITS) {
            if early.version.sequence > self.get_highest_sequence(early.version.actor)?
                && ((early.is_from_handle && !self.has_caller()) || self.is_own_action(key, &early.request_id)?)
            {
                let overwrite = Overwrite { key: key.to_owned(), version: early.version, successor };
                self.write_document(&build_document_name(&overwrite), &overwrite)?;
            }
        }
        Ok(())
    }
}

impl Store {
    pub(crate) fn list_overwrites(&self) -> Result<Vec<Overwrite>> {
        let documents = self.read(|transaction| transaction.list_documents(OVERWRITE_PREFIX))?;
        Ok(documents.into_iter().map(|(_, overwrite)| overwrite).collect())
    }

    /// Keeps those that have got another successor meanwhile.
    pub(crate) fn delete_overwrites(&self, overwrites: Vec<Overwrite>) -> Result<()> {
        self.write_without_maintenance(|transaction| {
            for overwrite in overwrites {
                let name = build_document_name(&overwrite);
                if transaction.read_document(&name)? == Some(overwrite) {
                    transaction.delete_document(&name)?;
                }
            }
            Ok(())
        })
    }
}
