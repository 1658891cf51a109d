//! This store's [index of request ids](RequestIdEntry), which keeps them taken after the deletion of their scope.

use homestate_core::{
    contract::ActionId,
    scope::{RequestIdEntry, ScopeId},
    system,
};

use crate::{Result, StoreTransaction, network::Enrollment};

fn build_document_name(key: &str) -> &str {
    key.trim_start_matches(system::PREFIX)
}

pub(crate) fn read_entry(transaction: &StoreTransaction<'_>, key: &str) -> Result<Option<Vec<u8>>> {
    transaction.read_document(build_document_name(key))
}

/// Returns the device's private key, which a renewal keeps. A store without an enrollment has no other member.
pub(crate) fn read_device_secret(transaction: &StoreTransaction<'_>) -> Result<Vec<u8>> {
    let enrollment: Option<Enrollment> = transaction.read_document(Enrollment::DOCUMENT)?;
    Ok(postcard::to_stdvec(&enrollment.map(|enrollment| enrollment.credentials.private_key))?)
}

fn write_entry(transaction: &StoreTransaction<'_>, entry: RequestIdEntry) -> Result<()> {
    transaction.write_document(build_document_name(&entry.key), &system::encode_value(&entry.stored_id)?.to_vec())
}

/// Call it in the transaction that saves the action `stored_id`.
pub(crate) fn record_request_id(transaction: &mut StoreTransaction<'_>, stored_id: &str) -> Result<()> {
    let id = ActionId::new(stored_id, transaction.get_store().get_principal().device);
    RequestIdEntry::find_missing(transaction, &id)?.map_or(Ok(()), |entry| write_entry(transaction, entry))
}

/// Call it before the key of the deleted scope `id` is dropped.
pub(crate) fn record_scope_request_ids(transaction: &mut StoreTransaction<'_>, id: ScopeId) -> Result<()> {
    let (device, mut after_key) = (transaction.get_store().get_principal().device, None);
    loop {
        for entry in RequestIdEntry::list_missing(transaction, id, &mut after_key, |submitter| submitter == device)? {
            write_entry(transaction, entry)?;
        }
        if after_key.is_none() {
            return Ok(());
        }
    }
}
