//! The keys of the private scopes whose audience has this device's member. Only the cloud hands them out, and after each
//! restore the device returns them to it.

use std::collections::BTreeMap;

use homestate_core::{
    self as core, Position,
    request::{Request, Response},
    restore::{self, Generation, RestoreId},
    scope::{self, Scope, ScopeId, ScopeKey, ScopeRecord, StoredScopeKey},
    sync::Session,
    view::ItemView,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Result, Store, StoreTransaction};

const DOCUMENT_PREFIX: &str = "scope_key/";

#[derive(Serialize, Deserialize)]
struct KeyDocument {
    stored: StoredScopeKey,
    /// The last restore after which the cloud had the key.
    restore_id: RestoreId,
}

/// A copy of the stored keys, for code that runs within a transaction and has no access to it.
#[derive(Default)]
pub(crate) struct Keyring(Mutex<BTreeMap<ScopeId, ScopeKey>>);

impl Keyring {
    /// Returns the scope of a stored request id, or `None` if its key is missing.
    pub fn find_scope(&self, stored_id: &str) -> Option<Scope> {
        let load = |id| Scope::new(id, self.0.lock().get(&id).copied());
        ScopeId::from_name(stored_id).map_or(Some(Scope::default()), load)
    }

    pub fn decode_name(&self, stored_id: &str) -> Option<String> {
        self.find_scope(stored_id)?.decode_name(stored_id)
    }
}

fn read_document(transaction: &StoreTransaction<'_>, id: ScopeId) -> Result<Option<KeyDocument>> {
    transaction.read_document(&format!("{DOCUMENT_PREFIX}{id}"))
}

fn list_keys(transaction: &StoreTransaction<'_>) -> Result<impl Iterator<Item = StoredScopeKey> + use<>> {
    Ok(transaction.list_documents::<KeyDocument>(DOCUMENT_PREFIX)?.into_iter().map(|(_, document)| document.stored))
}

pub(crate) fn read_key(transaction: &StoreTransaction<'_>, id: ScopeId) -> Result<Option<ScopeKey>> {
    let key = read_document(transaction, id)?.map(|document| document.stored.key);
    transaction.get_store().keyring.0.lock().extend(key.map(|key| (id, key)));
    Ok(key)
}

/// Deletes the key of each scope for which `is_kept` is false.
pub(crate) fn retain_keys(transaction: &StoreTransaction<'_>, is_kept: impl Fn(ScopeId) -> bool) -> Result<()> {
    transaction.get_store().keyring.0.lock().retain(|id, _| is_kept(*id));
    let mut ids = list_keys(transaction)?.map(|stored| stored.record.id).filter(|id| !is_kept(*id));
    ids.try_for_each(|id| transaction.delete_document(&format!("{DOCUMENT_PREFIX}{id}")))
}

/// Returns the records that came with the keys.
pub(crate) fn list_records(transaction: &StoreTransaction<'_>) -> Result<Vec<ScopeRecord>> {
    Ok(list_keys(transaction)?.map(|stored| stored.record).collect())
}

impl Store {
    /// Fills the keyring of a newly opened store. After a failure, each key is added when it is next read.
    pub(crate) fn load_keyring(&self) {
        match self.read(|transaction| list_keys(transaction)) {
            Ok(keys) => self.keyring.0.lock().extend(keys.map(|stored| (stored.record.id, stored.key))),
            Err(error) => tracing::warn!(%error, "the scopes' keys were not loaded"),
        }
    }
}

/// What a session last did about a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum KeyState {
    /// It asked for the key at this position of the log. Another device may return the key at a later one.
    Requested(Position),
    /// The cloud has had the key, or was offered it, since this restore.
    Held(RestoreId),
}

#[derive(Debug)]
struct UnansweredRequest {
    restore_id: RestoreId,
    /// It only repeats an earlier one, so no sync waits for it.
    is_repeated: bool,
}

/// Asks the cloud for each missing key, and returns the others after a restore.
#[derive(Debug, Default)]
pub(crate) struct KeyRequests {
    /// That of the cloud. A leaf's log does not show it.
    pub generation: Generation,
    states: BTreeMap<ScopeId, KeyState>,
    unanswered: BTreeMap<u64, UnansweredRequest>,
}

impl KeyRequests {
    pub fn is_waiting(&self) -> bool {
        self.unanswered.values().any(|request| !request.is_repeated)
    }

    pub fn has_request(&self, id: u64) -> bool {
        self.unanswered.contains_key(&id)
    }

    /// Makes the next step ask for the missing keys again.
    pub fn request_sync(&mut self) {
        self.states.retain(|_, state| matches!(state, KeyState::Held(_)));
    }

    /// `session` is a synchronized one with the cloud.
    pub fn send_request(&mut self, store: &Store, session: &mut Session) -> Result<()> {
        if store.is_repairing() {
            return Ok(());
        }
        let (mut missing_ids, mut returned_keys, mut is_repeated) = (Vec::new(), Vec::new(), true);
        let mut restore_id = RestoreId { generation: self.generation, rollback_count: 0 };
        store.read(|transaction| {
            let mut records = scope::list_scopes(transaction)?;
            records.retain(|record| record.id.is_private() && record.includes(transaction.get_member()));
            if records.is_empty() {
                return Ok(());
            }
            restore_id = restore_id.max(restore::get_restore_id(transaction)?);
            let position = transaction.get_read_point()?.knowledge.cursor.position;
            for ScopeRecord { id, .. } in records {
                let state = self.states.get(&id).copied();
                match state {
                    Some(KeyState::Held(held_id)) if held_id == restore_id => continue,
                    Some(KeyState::Requested(last)) if last == position || !self.unanswered.is_empty() => continue,
                    _ => {}
                }
                if let Some(document) = read_document(transaction, id)? {
                    returned_keys.extend((document.restore_id != restore_id).then_some(document.stored));
                    self.states.insert(id, KeyState::Held(restore_id));
                } else {
                    missing_ids.push(id);
                    is_repeated &= state.is_some();
                    self.states.insert(id, KeyState::Requested(position));
                }
            }
            Ok(())
        })?;
        let mut send = |request, is_repeated| {
            let id = session.send_request(Request::Scope(request));
            self.unanswered.insert(id, UnansweredRequest { restore_id, is_repeated });
        };
        if !returned_keys.is_empty() {
            send(scope::Request::ReturnKeys(returned_keys), false);
        }
        if !missing_ids.is_empty() {
            send(scope::Request::GetKeys(missing_ids), is_repeated);
        }
        Ok(())
    }

    pub fn handle_response(&mut self, store: &Store, id: u64, result: core::Result<Response>) -> Result<()> {
        let UnansweredRequest { restore_id, .. } = self.unanswered.remove(&id).expect("the caller has checked the id");
        let Response::Scope(scope::Response::Keys(keys)) = result? else {
            return Err(core::Error::Protocol("the authority's answer has no scope keys".to_owned()).into());
        };
        for received in keys {
            let id = received.record.id;
            let key = store.write_without_maintenance(|transaction| {
                // A key is never replaced, because it may be the last copy.
                let stored = read_document(transaction, id)?.map_or(received, |document| document.stored);
                let document = KeyDocument { stored, restore_id };
                transaction.write_document(&format!("{DOCUMENT_PREFIX}{id}"), &document).map(|()| document.stored.key)
            })?;
            store.keyring.0.lock().insert(id, key);
            self.states.insert(id, KeyState::Held(restore_id));
        }
        Ok(())
    }
}
