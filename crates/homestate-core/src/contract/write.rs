//! Transactions that are stored once, however often their caller repeats the request.
//!
//! Only the caller can tell a retry from a second write of the same value, so it names the
//! transaction with a request id.

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ContentHash,
    action::{compute_hash, validate_name},
    check_write_permission,
    summary::find_summarized_receipt,
};
use crate::{
    DeviceId, Error, Position, Result, Version,
    item::{Item, PreparedWrite},
    limits,
    request::Context,
    system,
    token::SelectorSet,
    view::{ItemView, Transaction},
};

pub(super) const RECEIPT_PREFIX: &str = "\0receipt/";

/// The identity of a transaction among those of its principal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    request_id: String,
    content_hash: ContentHash,
}

/// The duplicate record of a transaction. It never expires.
#[derive(Serialize, Deserialize)]
pub(super) struct Receipt {
    pub content_hash: ContentHash,
    pub versions: Vec<Version>,
}

impl Receipt {
    pub fn decode(item: &Item) -> Result<Option<Self>> {
        system::decode_item(item, |left, _| left)
    }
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
        let known = match Receipt::decode(&transaction.get_item(&key)?)? {
            None => find_summarized_receipt(transaction, &key)?,
            stored => stored,
        };
        if let Some(receipt) = known {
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

/// A transaction that the authority stored twice, because a restore had lost its receipt.
pub(crate) struct RepeatedTransaction {
    pub receipt_key: String,
    pub uploaded_receipt: Version,
    /// Each write's original version, and that of its repetition.
    pub version_pairs: Vec<(Version, Version)>,
}

impl WriteId {
    /// Returns the transactions whose receipt was uploaded after `position`, and that had another by then.
    pub(crate) fn find_repeated_transactions(
        view: &mut dyn ItemView,
        position: Position,
    ) -> Result<Vec<RepeatedTransaction>> {
        let (selectors, mut uploads) =
            (SelectorSet { prefixes: vec![RECEIPT_PREFIX], ..Default::default() }, Vec::new());
        view.scan_changes(position, &selectors, &mut |key, version| uploads.push((key.to_owned(), version)))?;
        let mut transactions = Vec::new();
        for (receipt_key, uploaded_receipt) in uploads {
            let (mut original, mut repetition) = (None, None);
            for live in view.get_item(&receipt_key)?.versions.iter().filter(|live| live.device == DeviceId::CLOUD) {
                let receipt = live.value.as_deref().map(system::decode_value::<Receipt>).transpose()?;
                if live.version == uploaded_receipt {
                    original = receipt;
                } else if live.position <= Some(position) {
                    repetition = receipt;
                }
            }
            if let Some((original, repetition)) = original.zip(repetition)
                && original.content_hash == repetition.content_hash
            {
                let version_pairs = original.versions.into_iter().zip(repetition.versions).collect();
                transactions.push(RepeatedTransaction { receipt_key, uploaded_receipt, version_pairs });
            }
        }
        Ok(transactions)
    }
}
