//! Summarized receipts, and the marks of the transactions that a restore made the authority store twice.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Summary, find_key_summaries, trie};
use crate::{
    Position, Result,
    model::{content_hash::shorten_hash, write::Receipt},
    view::{ItemView, Transaction},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum ReceiptKind {
    Device,
    Service,
    /// The transaction was stored twice, and this copy was dropped. Another store may still upload its summary.
    Dropped,
}

impl Summary {
    /// Returns `None` unless the versions are consecutive.
    pub(super) fn for_receipt(receipt: &Receipt, kind: ReceiptKind) -> Option<Self> {
        let (last, count) = (receipt.versions.last().copied().unwrap_or_default(), receipt.versions.len() as u32);
        let summary = Self::Receipt { content_hash: shorten_hash(receipt.content_hash), last, count, kind };
        (last.list_through(count) == receipt.versions).then_some(summary)
    }

    fn into_receipt(self) -> Option<(Receipt, ReceiptKind)> {
        let Self::Receipt { content_hash, last, count, kind } = self else { return None };
        Some((Receipt { content_hash, versions: last.list_through(count), replacements: None }, kind))
    }
}

/// Returns the summarized receipt whose item was at `key`, and a dropped one only if there is no other.
pub(crate) fn find_summarized_receipt(view: &mut (impl ItemView + ?Sized), key: &str) -> Result<Option<Receipt>> {
    let receipts: Vec<_> = find_key_summaries(view, key)?.into_iter().filter_map(Summary::into_receipt).collect();
    let is_dropped = |receipt: &Receipt| {
        receipts.iter().any(|(other, kind)| *kind == ReceiptKind::Dropped && other.versions == receipt.versions)
    };
    Ok(receipts.iter().map(|(receipt, _)| receipt).min_by_key(|receipt| is_dropped(receipt)).cloned())
}

/// What the summaries have of one request id of the cloud service.
#[derive(Default)]
pub(crate) struct ServiceReceipts {
    /// Each with the position of the node that has it.
    pub stored: Vec<(Receipt, Option<Position>)>,
    pub dropped: Vec<Receipt>,
}

pub(crate) fn find_service_receipts(view: &mut dyn ItemView, hash: u64) -> Result<ServiceReceipts> {
    let mut receipts = ServiceReceipts::default();
    for (summary, position) in trie::locate_summaries(view, || hash)? {
        match summary.into_receipt() {
            Some((receipt, ReceiptKind::Service)) => receipts.stored.push((receipt, position)),
            Some((receipt, ReceiptKind::Dropped)) => receipts.dropped.push(receipt),
            _ => {}
        }
    }
    Ok(receipts)
}

/// Returns the hashes of the cloud service's receipts in the nodes that have changed after `position`.
pub(crate) fn list_changed_receipts(view: &mut dyn ItemView, position: Position) -> Result<BTreeSet<u64>> {
    let mut hashes = BTreeSet::new();
    trie::visit_changed_entries(view, position, |(hash, summary)| {
        hashes.extend(matches!(summary, Summary::Receipt { kind: ReceiptKind::Service, .. }).then_some(hash));
    })?;
    Ok(hashes)
}

pub(crate) fn mark_receipts_dropped<'a>(
    transaction: &mut dyn Transaction,
    receipts: impl Iterator<Item = (u64, &'a Receipt)>,
) -> Result<()> {
    let entries =
        receipts.filter_map(|(hash, receipt)| Some((hash, Summary::for_receipt(receipt, ReceiptKind::Dropped)?)));
    trie::insert_entries(transaction, entries.collect())
}
