//! The scopes of a damaged store, for its export and for the report of its losses.

use homestate_core::{
    damage::Losses,
    scope::{self, ScopeId, ScopeRecord, Scopes, has_stored_form},
};

use super::keys;
use crate::{
    Result, Store, StoreTransaction,
    store::integrity::salvaged_items::{is_repair_refused, list_salvaged_scopes},
};

/// Returns the records that are intact in the former log or beside a key.
fn salvage_scopes(transaction: &StoreTransaction<'_>) -> Result<Vec<ScopeRecord>> {
    Ok(scope::sort_scopes([list_salvaged_scopes(transaction)?, keys::list_records(transaction)?].concat()))
}

/// As [`scope::list_scopes`]. It also works on a store whose repair cannot end, which has only its export left.
pub(super) fn list_scopes(transaction: &mut StoreTransaction<'_>) -> Result<Vec<ScopeRecord>> {
    if is_repair_refused(transaction)? {
        return salvage_scopes(transaction);
    }
    transaction.begin_item_access()?;
    Ok(scope::list_scopes(transaction)?)
}

impl Store {
    /// Replaces the stored keys and names of named scopes in `losses` with the caller's, and removes those that it cannot read.
    #[doc(hidden)]
    pub fn decode_losses(&self, mut losses: Losses) -> Losses {
        let has_scope = |key: &Option<String>| key.as_deref().and_then(ScopeId::from_key).is_some();
        let has_records = losses.records.iter().any(|name| has_stored_form(name));
        if !has_records && !losses.writes.iter().any(|write| has_scope(&write.key)) {
            return losses;
        }
        let load_scopes = |transaction: &mut StoreTransaction<'_>| {
            let records = scope::list_scopes(transaction).or_else(|_| salvage_scopes(transaction))?;
            Ok(Scopes::load_records(transaction, records)?)
        };
        // The report of a loss must not fail on the damage that it describes.
        let scopes = self.read(load_scopes).unwrap_or_default();
        for write in losses.writes.iter_mut().filter(|write| has_scope(&write.key)) {
            let (scope, key) = write.key.as_deref().and_then(|key| scopes.decode_scoped_key(key)).unzip();
            (write.scope, write.key) = (scope.flatten(), key);
        }
        losses.records.iter_mut().for_each(|name| *name = scopes.decode_message(name));
        losses
    }
}
