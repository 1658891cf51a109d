//! Compares an earlier release's store with the cloud, once. Format version 1 has no checksums, so only that finds its
//! damage, and a store of version 2 does not show whether it was migrated.

use homestate_core as core;
use homestate_core::{
    comparison::{FIRST_AFTER_KEY, PageDigest},
    request::{Request, Response},
    sync::Session,
};

use crate::{Error, Result, Store, StoreTransaction, store::COMPARISON_DOCUMENT};

/// A page is compared only if the log has not grown meanwhile. After this many failures in a row, a later session continues.
const MAX_FAILURE_COUNT: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct Comparison {
    /// The id of the unanswered request, and the `after_key` of the page that follows it.
    request: Option<(u64, Option<String>)>,
    failure_count: u32,
    is_finished: bool,
}

impl Comparison {
    pub fn get_request_id(&self) -> Option<u64> {
        self.request.as_ref().map(|(id, _)| *id)
    }

    /// Sends the next page if that is due. `session` is a synchronized one with the cloud.
    pub fn send_page(&mut self, store: &Store, session: &mut Session) -> Result<()> {
        if self.is_finished || self.request.is_some() || store.is_repairing() {
            return Ok(());
        }
        let page = store.read(|transaction| {
            let after_key = read_next_key(transaction)?;
            self.is_finished = after_key.is_none();
            match after_key {
                Some(after_key) if transaction.count_unpositioned_writes()? == 0 => {
                    Ok(Some(PageDigest::compute(transaction, &after_key)?))
                }
                _ => Ok(None),
            }
        });
        match page {
            Ok(Some((page, next_key))) => self.request = Some((session.send_request(Request::Compare(page)), next_key)),
            Ok(None) => {}
            Err(Error::Core(core::Error::Malformed(_))) => return report_difference(store),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Takes the answer to [`Self::get_request_id`]. Fails if the store differs, and the next session then rebuilds it.
    pub fn handle_response(&mut self, store: &Store, result: core::Result<Response>) -> Result<()> {
        let next_key = self.request.take().and_then(|(_, next_key)| next_key);
        match result {
            Ok(Response::Compared(Some(true))) => {
                self.failure_count = 0;
                store_next_key(store, next_key)
            }
            Ok(Response::Compared(Some(false))) => report_difference(store),
            _ => {
                self.failure_count += 1;
                self.is_finished = self.failure_count == MAX_FAILURE_COUNT;
                Ok(())
            }
        }
    }
}

/// Returns the `after_key` of the next page, if one is due.
fn read_next_key(transaction: &StoreTransaction<'_>) -> Result<Option<String>> {
    // No earlier release has written a store in memory.
    let get_first_key = || transaction.get_store().get_directory().map(|_| FIRST_AFTER_KEY.to_owned());
    Ok(transaction.read_document(COMPARISON_DOCUMENT)?.unwrap_or_else(get_first_key))
}

fn store_next_key(store: &Store, next_key: Option<String>) -> Result<()> {
    store.write_without_maintenance(|transaction| transaction.write_document(COMPARISON_DOCUMENT, &next_key))
}

fn report_difference(store: &Store) -> Result<()> {
    // A transaction that fails with this error marks the store for a rebuild, whose download needs no comparison.
    let result = store.read(|_| Err(Error::from_corruption("an item differs from the cloud's")));
    store_next_key(store, None).and(result)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{DeviceId, Options, Principal, Role, action::MemoryGuard};

    #[test]
    fn a_store_without_the_document_is_compared_once() {
        let directory = tempfile::tempdir().unwrap();
        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let store = Store::create(directory.path(), principal, &options).unwrap();
        let read_key = || store.read(|transaction| read_next_key(transaction)).unwrap();
        assert_eq!(read_key(), None);
        store.write(|transaction| transaction.delete_document(COMPARISON_DOCUMENT)).unwrap();
        assert_eq!(read_key().as_deref(), Some(FIRST_AFTER_KEY));
        store_next_key(&store, None).unwrap();
        assert_eq!(read_key(), None);
    }
}
