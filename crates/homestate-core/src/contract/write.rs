//! Transactions that are stored once, however often their caller repeats the request.
//!
//! Only the caller can tell a retry from a second write of the same value, so it names the
//! transaction with a request id.

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ContentHash,
    action::{compute_hash, validate_name},
    check_write_permission,
};
use crate::{
    DeviceId, Error, Result, Version, item::PreparedWrite, limits, request::Context, system, view::Transaction,
};

const RECEIPT_PREFIX: &str = "\0receipt/";

/// The identity of a transaction among those of its principal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    request_id: String,
    content_hash: ContentHash,
}

/// The duplicate record of a transaction. It never expires.
#[derive(Serialize, Deserialize)]
struct Receipt {
    content_hash: ContentHash,
    versions: Vec<Version>,
}

impl system::SystemValue for Receipt {}

impl WriteId {
    /// `content` is what the caller passed, which a retry repeats.
    pub fn new(request_id: String, content: &impl Serialize) -> Result<Self> {
        validate_name("request_id", &request_id)?;
        Ok(Self { request_id, content_hash: compute_hash(content)? })
    }

    /// Calls `save` unless `device` has saved this transaction before, and returns its versions.
    pub fn save_once<T: Transaction + ?Sized, E: From<Error>>(
        &self,
        transaction: &mut T,
        device: DeviceId,
        save: impl FnOnce(&mut T) -> Result<Vec<Version>, E>,
    ) -> Result<Vec<Version>, E> {
        let id = ActionId::new(&self.request_id, device);
        let key = format!("{RECEIPT_PREFIX}{:032x}", u128::from_be_bytes(compute_hash(&id)?));
        if let Some(receipt) = system::read_value(transaction, &key, |left: Receipt, _| left)? {
            id.check_content(&receipt.content_hash, &self.content_hash)?;
            return Ok(receipt.versions);
        }
        let receipt = Receipt { content_hash: self.content_hash, versions: save(transaction)? };
        system::write_value(transaction, &key, &receipt)?;
        Ok(receipt.versions)
    }
}

/// Applies the transaction of a principal that has no replica.
pub(crate) fn save_writes(
    context: &mut Context<'_>,
    id: Option<WriteId>,
    writes: Vec<PreparedWrite>,
) -> Result<Vec<Version>> {
    limits::validate_transaction(writes.iter().map(|write| (write.key.as_str(), write.value.as_deref())))?;
    let principal = context.principal;
    let save = |transaction: &mut (dyn Transaction + '_)| {
        check_write_permission(transaction, principal, &writes)?;
        writes.into_iter().map(|write| transaction.write(write)).collect()
    };
    match id {
        Some(id) => id.save_once(context.transaction, principal.device, save),
        None => save(context.transaction),
    }
}
