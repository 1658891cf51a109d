//! Transactions that are stored once, however often their caller repeats the request.
//!
//! Only the caller can tell a retry from a second write of the same value, so it names the
//! transaction with a request id.

use serde::{Deserialize, Serialize};

use super::{
    ActionId, ContentHash, Fingerprint,
    action::{compute_hash, validate_name},
    content_hash::{SHORT_HASH_BYTES, has_origin_tag, shorten_hash},
    is_same_content,
    replacements::{Replacements, deserialize_trailer},
    summary::{
        parse_key_hash,
        receipts::{find_service_receipts, find_summarized_receipt, list_changed_receipts, mark_receipts_dropped},
    },
};
use crate::{
    DeviceId, Error, Position, Result, Version,
    system::{self, SystemKey},
    token::SelectorSet,
    view::{ItemView, Transaction},
};

pub(crate) const RECEIPT_PREFIX: &str = SystemKey::Receipt.get_prefix();

/// The identity of a transaction among those of its principal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    request_id: String,
    content_hash: ContentHash,
}

/// The duplicate record of a transaction. It never expires.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub content_hash: ContentHash,
    pub versions: Vec<Version>,
    /// Only for `writes_on_success`.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_trailer")]
    pub replacements: Option<Box<Replacements>>,
}

impl system::SystemValue for Receipt {}

impl WriteId {
    /// `content` is what the caller passed, which a retry repeats.
    pub fn new(request_id: String, content: &impl Serialize) -> Result<Self> {
        validate_name("request_id", &request_id)?;
        Ok(Self { request_id, content_hash: compute_hash(content)? })
    }

    /// Identifies a transfer of escrow among those of its device. Also returns its entry for the rollback guard.
    pub fn for_transfer(transfer_id: &str, terms: &impl Serialize) -> Result<(Self, Fingerprint)> {
        let (request_id, content_hash) = (format!("\0transfer/{transfer_id}"), compute_hash(terms)?);
        let fingerprint = Fingerprint::from_hash(&request_id, &content_hash);
        Ok((Self { request_id, content_hash }, fingerprint))
    }

    /// Identifies a group among those of its submitter.
    pub(crate) fn for_group(group: &super::GroupMembership) -> Result<Self> {
        Ok(Self { request_id: format!("\0group/{}", group.group_id), content_hash: compute_hash(&group.request_ids)? })
    }

    /// Identifies the `writes_on_success` of the action `request_id`.
    pub(crate) fn for_success(request_id: &str) -> Self {
        Self { request_id: format!("{request_id}\0success"), content_hash: ContentHash::default() }
    }

    /// Identifies a report among those of the action `id`. No caller's request id has a control character.
    pub(crate) fn for_report(id: &ActionId, mut report_hash: ContentHash) -> Self {
        if has_origin_tag(report_hash) {
            report_hash[SHORT_HASH_BYTES..].fill(0);
        }
        // A summary keeps only this part of the hash.
        let content_hash = shorten_hash(report_hash);
        Self {
            request_id: format!("{}\0report/{:032x}", id.request_id, u128::from_be_bytes(content_hash)),
            content_hash,
        }
    }

    /// Makes [`Self::save_once`] save this transaction again.
    pub(crate) fn delete_receipt(&self, transaction: &mut dyn Transaction, device: DeviceId) -> Result<()> {
        let key = self.build_receipt_key(device)?;
        if transaction.get_item(&key)?.is_absent() { Ok(()) } else { system::delete_value(transaction, &key) }
    }

    /// Calls `save` unless `device` has saved this transaction before, and returns its versions.
    pub fn save_once<T: Transaction + ?Sized, E: From<Error>>(
        &self,
        transaction: &mut T,
        device: DeviceId,
        save: impl FnOnce(&mut T) -> Result<Vec<Version>, E>,
    ) -> Result<Vec<Version>, E> {
        self.save_with_replacements(transaction, device, |transaction| Ok((save(transaction)?, None)))
    }

    /// As [`Self::save_once`], for a `save` that also returns what its writes have superseded.
    pub(crate) fn save_with_replacements<T: Transaction + ?Sized, E: From<Error>>(
        &self,
        transaction: &mut T,
        device: DeviceId,
        save: impl FnOnce(&mut T) -> Result<(Vec<Version>, Option<Box<Replacements>>), E>,
    ) -> Result<Vec<Version>, E> {
        if let Some(versions) = self.find_versions(transaction, device)? {
            return Ok(versions);
        }
        let (versions, replacements) = save(transaction)?;
        let receipt = Receipt { content_hash: self.content_hash, versions, replacements };
        system::write_value(transaction, &self.build_receipt_key(device)?, &receipt)?;
        Ok(receipt.versions)
    }

    /// Returns the versions of this transaction if `device` has saved it. Fails if its request id has other content.
    pub fn find_versions(&self, view: &mut (impl ItemView + ?Sized), device: DeviceId) -> Result<Option<Vec<Version>>> {
        Ok(self.find_receipt(view, device)?.map(|receipt| receipt.versions))
    }

    /// Returns the versions of every copy of this transaction. If two replicas have saved it, either copy may be the live one.
    pub(crate) fn list_all_versions(&self, view: &mut dyn ItemView, device: DeviceId) -> Result<Vec<Version>> {
        let item = view.get_item(&self.build_receipt_key(device)?)?;
        if !item.is_conflict() {
            return Ok(self.find_versions(view, device)?.unwrap_or_default());
        }
        let receipts = item.iter_values().map(|value| Ok(system::decode_value::<Receipt>(value)?.versions));
        Ok(receipts.collect::<Result<Vec<_>>>()?.concat())
    }

    pub(crate) fn build_receipt_key(&self, device: DeviceId) -> Result<String> {
        build_receipt_key(&ActionId::new(&self.request_id, device))
    }

    /// As [`Self::find_versions`].
    pub(crate) fn find_receipt(
        &self,
        view: &mut (impl ItemView + ?Sized),
        device: DeviceId,
    ) -> Result<Option<Receipt>> {
        let id = ActionId::new(&self.request_id, device);
        let key = build_receipt_key(&id)?;
        let known = match system::read_first_value::<Receipt>(view, &key)? {
            None => find_summarized_receipt(view, &key)?,
            stored => stored,
        };
        let Some(receipt) = known else { return Ok(None) };
        id.check_content(&receipt.content_hash, &self.content_hash)?;
        Ok(Some(receipt))
    }
}

fn build_receipt_key(id: &ActionId) -> Result<String> {
    Ok(format!("{RECEIPT_PREFIX}{:032x}", u128::from_be_bytes(compute_hash(id)?)))
}

/// A transaction that the authority stored twice, because a restore had lost its receipt.
pub struct RepeatedTransaction {
    /// The key and the version of the original's receipt, unless that is a summary.
    pub uploaded_receipt: Option<(String, Version)>,
    /// The writes of the repetition follow this position.
    pub start_position: Position,
    /// Each write's original version, and that of its repetition.
    pub version_pairs: Vec<(Version, Version)>,
}

/// A receipt of the cloud service, in an item or in a summary.
struct StoredReceipt {
    receipt: Receipt,
    position: Option<Position>,
    item: Option<(String, Version)>,
}

/// Returns the receipts whose key has `hash`, without the dropped ones.
fn list_service_receipts(view: &mut dyn ItemView, hash: u64) -> Result<Vec<StoredReceipt>> {
    let summarized = find_service_receipts(view, hash)?;
    let locate_summary = |(receipt, position)| StoredReceipt { receipt, position, item: None };
    let mut receipts: Vec<_> = summarized.stored.into_iter().map(locate_summary).collect();
    for item in view.list_items(&format!("{RECEIPT_PREFIX}{hash:016x}"), None, 1)? {
        for live in item.versions.iter().filter(|live| live.device == DeviceId::CLOUD) {
            let (position, item) = (live.position, Some((item.key.clone(), live.version)));
            let receipt = live.value.as_deref().map(system::decode_value).transpose()?;
            receipts.extend(receipt.map(|receipt| StoredReceipt { receipt, position, item }));
        }
    }
    receipts.retain(|stored| summarized.dropped.iter().all(|dropped| dropped.versions != stored.receipt.versions));
    Ok(receipts)
}

impl WriteId {
    /// Returns the transactions whose receipt was uploaded after `position`, and that had another by then. It marks the
    /// uploaded receipts as dropped, so no transaction is returned twice. It stops once they have more than `max_write_count` writes.
    /// `was_seen_before_repair` is `is_seen_by_uploader` without the writes that a repair of its store has downloaded.
    pub fn take_repeated_transactions(
        transaction: &mut dyn Transaction,
        position: Position,
        max_write_count: usize,
        is_seen_by_uploader: impl Fn(Version) -> bool,
        was_seen_before_repair: impl Fn(Version) -> bool,
    ) -> Result<Vec<RepeatedTransaction>> {
        let selectors = SelectorSet { prefixes: vec![RECEIPT_PREFIX], ..Default::default() };
        let mut hashes = list_changed_receipts(transaction, position)?;
        transaction.scan_changes(position, &selectors, &mut |key, _, _| hashes.extend(parse_key_hash(key)))?;
        let (mut transactions, mut dropped) = (Vec::new(), Vec::new());
        // The upload may have made the authority rewrite the node of an earlier summary. An item's position is exact,
        // so the upload has brought it also if a repair downloaded it from a log that is now lost.
        let is_earlier = |stored: &StoredReceipt| {
            let is_uploaded = |version: &Version| match stored.item {
                Some(_) => is_seen_by_uploader(*version),
                None => was_seen_before_repair(*version),
            };
            stored.position <= Some(position) || !stored.receipt.versions.iter().all(is_uploaded)
        };
        let mut write_count = 0;
        for hash in hashes {
            if write_count > max_write_count {
                break;
            }
            let (earlier, uploaded): (Vec<_>, Vec<_>) =
                list_service_receipts(transaction, hash)?.into_iter().partition(is_earlier);
            let Some(repetition) = earlier.last() else { continue };
            let mut known: Vec<_> = earlier.iter().map(|stored| stored.receipt.versions.clone()).collect();
            // Items come last, and only they need a retirement.
            for StoredReceipt { receipt, item, .. } in uploaded.into_iter().rev() {
                if known.contains(&receipt.versions)
                    || !is_same_content(&receipt.content_hash, &repetition.receipt.content_hash)
                {
                    continue;
                }
                let version_pairs: Vec<_> =
                    receipt.versions.iter().copied().zip(repetition.receipt.versions.iter().copied()).collect();
                // A repetition directly precedes its receipt. Where a summary's was is unknown.
                let end_position = repetition.position.filter(|_| repetition.item.is_some()).unwrap_or(0);
                let start_position = end_position.saturating_sub(version_pairs.len() as Position + 1);
                write_count += version_pairs.len() + 1;
                transactions.push(RepeatedTransaction { uploaded_receipt: item, start_position, version_pairs });
                known.push(receipt.versions.clone());
                dropped.push((hash, receipt));
            }
        }
        mark_receipts_dropped(transaction, dropped.iter().map(|(hash, receipt)| (*hash, receipt)))?;
        Ok(transactions)
    }
}
