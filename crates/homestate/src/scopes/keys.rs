//! The keys of the private scopes whose audience has this device's member. Only the cloud hands them out.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    self as core,
    damage::Losses,
    request::{Request, Response},
    scope::{self, Scope, ScopeId, ScopeKey},
    sync::Session,
    view::ItemView,
};
use parking_lot::Mutex;

use crate::{Result, Store, StoreTransaction};

/// A document under it holds a [`ScopeId`] and its [`ScopeKey`].
const DOCUMENT_PREFIX: &str = "scope_key/";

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

pub(crate) fn read_key(transaction: &StoreTransaction<'_>, id: ScopeId) -> Result<Option<ScopeKey>> {
    let document: Option<(ScopeId, ScopeKey)> = transaction.read_document(&format!("{DOCUMENT_PREFIX}{id}"))?;
    transaction.get_store().keyring.0.lock().extend(document);
    Ok(document.map(|(_, key)| key))
}

impl Store {
    /// Replaces the stored keys of named scopes in `losses` with the caller's, and removes those that it cannot read.
    pub fn decode_losses(&self, mut losses: Losses) -> Losses {
        for write in &mut losses.writes {
            if let Some((stored, id)) = write.key.as_deref().and_then(|key| Some((key, ScopeId::from_key(key)?))) {
                // A store under repair shows no scope records, and still has its documents.
                let key = self.read(|transaction| read_key(transaction, id)).ok().flatten();
                write.key = Scope::new(id, key).and_then(|scope| scope.decode_key(stored));
            }
        }
        losses
    }

    /// Fills the keyring of a newly opened store. After a failure, each key is added when it is next read.
    pub(crate) fn load_keyring(&self) {
        match self.read(|transaction| transaction.list_documents::<(ScopeId, ScopeKey)>(DOCUMENT_PREFIX)) {
            Ok(documents) => self.keyring.0.lock().extend(documents.into_iter().map(|(_, document)| document)),
            Err(error) => tracing::warn!(%error, "the scopes' keys were not loaded"),
        }
    }
}

/// Asks the cloud for each missing key, once in a session.
#[derive(Debug, Default)]
pub(crate) struct KeyRequests {
    requested_scopes: BTreeSet<ScopeId>,
    unanswered_ids: BTreeSet<u64>,
}

impl KeyRequests {
    pub fn is_waiting(&self) -> bool {
        !self.unanswered_ids.is_empty()
    }

    pub fn has_request(&self, id: u64) -> bool {
        self.unanswered_ids.contains(&id)
    }

    /// `session` is a synchronized one with the cloud.
    pub fn send_request(&mut self, store: &Store, session: &mut Session) -> Result<()> {
        if store.is_repairing() {
            return Ok(());
        }
        let missing_scopes = store.read(|transaction| {
            let mut missing_scopes = Vec::new();
            for record in scope::list_scopes(transaction)? {
                if record.id.is_private()
                    && record.includes(transaction.get_member())
                    && self.requested_scopes.insert(record.id)
                    && read_key(transaction, record.id)?.is_none()
                {
                    missing_scopes.push(record.id);
                }
            }
            Ok(missing_scopes)
        })?;
        if !missing_scopes.is_empty() {
            self.unanswered_ids.insert(session.send_request(Request::Scope(scope::Request::GetKeys(missing_scopes))));
        }
        Ok(())
    }

    pub fn handle_response(&mut self, store: &Store, id: u64, result: core::Result<Response>) -> Result<()> {
        self.unanswered_ids.remove(&id);
        let Response::Scope(scope::Response::Keys(keys)) = result? else {
            return Err(core::Error::Protocol("the authority's answer has no scope keys".to_owned()).into());
        };
        store.write_without_maintenance(|transaction| {
            keys.iter()
                .try_for_each(|entry| transaction.write_document(&format!("{DOCUMENT_PREFIX}{}", entry.0), entry))
        })?;
        store.keyring.0.lock().extend(keys);
        Ok(())
    }
}
