//! Stores the address book and the last errors off the path of a session.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;

use super::{Context, SyncState};
use crate::{Result, Store};

const ERRORS_DOCUMENT_NAME: &str = "last_errors";

/// Of the cloud and of a peer.
type LastErrors = [Option<String>; 2];

#[derive(Debug)]
pub(super) struct UnsavedChanges {
    has_addresses: AtomicBool,
    /// Locked while anything is being saved.
    saved_errors: Mutex<LastErrors>,
    has_saved_error: AtomicBool,
}

impl UnsavedChanges {
    /// Also returns the state with the stored errors, so that a process can report an earlier one's failure.
    pub fn load(store: &Store) -> Result<(Self, SyncState)> {
        let errors: LastErrors =
            store.read(|transaction| transaction.read_document(ERRORS_DOCUMENT_NAME))?.unwrap_or_default();
        let [last_error, last_peer_error] = errors.clone();
        let has_saved_error = errors.iter().any(Option::is_some).into();
        let changes = Self { has_addresses: false.into(), saved_errors: Mutex::new(errors), has_saved_error };
        Ok((changes, SyncState { last_error, last_peer_error, ..SyncState::default() }))
    }

    pub fn mark_addresses(&self) {
        self.has_addresses.store(true, SeqCst);
    }
}

impl Context {
    /// Starts to store what has changed. The future resolves when every earlier change is stored.
    pub(super) fn save_changes(self: &Arc<Self>) -> impl Future<Output = ()> + use<> {
        let changes = &self.unsaved_changes;
        let has_changes = changes.has_addresses.load(SeqCst)
            || changes.saved_errors.is_locked()
            || changes.has_saved_error.load(SeqCst)
            || self.sync_state.borrow().get_last_error().is_some();
        let save = has_changes.then(|| {
            self.spawn_blocking(|context| {
                if let Err(error) = context.write_changes() {
                    tracing::debug!(%error, "the connection state was not saved");
                }
            })
        });
        async { _ = futures::future::OptionFuture::from(save).await }
    }

    fn write_changes(&self) -> Result<()> {
        let changes = &self.unsaved_changes;
        let mut saved_errors = changes.saved_errors.lock();
        if changes.has_addresses.swap(false, SeqCst) {
            self.write_address_book().inspect_err(|_| changes.mark_addresses())?;
        }
        let SyncState { last_error, last_peer_error, .. } = self.sync_state.borrow().clone();
        let errors = [last_error, last_peer_error];
        if errors != *saved_errors {
            self.store.write(|transaction| transaction.write_document(ERRORS_DOCUMENT_NAME, &errors))?;
            changes.has_saved_error.store(errors.iter().any(Option::is_some), SeqCst);
            *saved_errors = errors;
        }
        Ok(())
    }
}
