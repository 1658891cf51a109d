//! Transactions that are stored once, however often their caller repeats the request.
//!
//! Only the caller can tell a retry from a second write of the same value, so it names the
//! transaction with a request id.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ContentHash,
    action::{compute_hash, validate_name},
    check_write_permission,
};
use crate::{
    DeviceId, Error, Position, Result, Version,
    item::PreparedWrite,
    limits,
    request::Context,
    system,
    token::SelectorSet,
    view::{ItemView, Transaction},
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

impl WriteId {
    /// Returns the live writes after `position`, with their receipts, of each transaction that the authority had already
    /// stored by then. A store uploads such an original if the cloud service repeated the transaction after a restore.
    pub(crate) fn find_duplicate_writes(view: &mut dyn ItemView, position: Position) -> Result<Vec<(String, Version)>> {
        let scan = |view: &mut dyn ItemView, prefix| {
            let (selectors, mut writes) = (SelectorSet { prefixes: vec![prefix], ..Default::default() }, Vec::new());
            view.scan_changes(position, &selectors, &mut |key, version| writes.push((key.to_owned(), version)))
                .map(|()| writes)
        };
        let (mut duplicates, mut versions) = (Vec::new(), BTreeSet::new());
        for (key, version) in scan(view, RECEIPT_PREFIX)? {
            let (mut uploaded, mut stored) = (None, Vec::new());
            for live in view.get_item(&key)?.versions.iter().filter(|live| live.device == DeviceId::CLOUD) {
                let Some(receipt) = live.value.as_deref().map(system::decode_value::<Receipt>).transpose()? else {
                    continue;
                };
                if live.version == version {
                    uploaded = Some(receipt);
                } else if live.position <= Some(position) {
                    stored.push(receipt.content_hash);
                }
            }
            if let Some(receipt) = uploaded.filter(|receipt| stored.contains(&receipt.content_hash)) {
                versions.extend(receipt.versions);
                duplicates.push((key, version));
            }
        }
        if !versions.is_empty() {
            duplicates.extend(scan(view, "")?.into_iter().filter(|(_, version)| versions.contains(version)));
        }
        Ok(duplicates)
    }
}
