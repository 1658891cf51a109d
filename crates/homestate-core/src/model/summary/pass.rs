//! Replaces the duplicate records up to a position by their summaries, in steps of bounded size.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    ActionHash, Summary, get_summarized_record, is_settled, merge_summary, parse_key_hash,
    receipts::ReceiptKind,
    trie::{self, Entry},
};
use crate::{
    DeviceId, Error, Position, Result,
    item::Item,
    leaf::read_leaves,
    membership::list_removed_devices,
    model::{
        ACTION_PREFIX, ActionId, WriteId,
        content_hash::shorten_hash,
        idempotency::IDEMPOTENCY_PREFIX,
        record::decode_entry,
        write::{RECEIPT_PREFIX, Receipt},
    },
    system,
    view::{ItemView, Transaction},
};

const VERDICT_PREFIX: &str = system::SystemKey::Verdict.get_prefix();
/// The items that one step reads.
const STEP_ITEM_COUNT: usize = 256;
/// The receipts from which the size of all is estimated.
const SAMPLE_ITEM_COUNT: usize = 128;

/// Returns the entries that replace an item, or `None` if it must stay.
type Summarize = fn(&mut dyn ItemView, &Item) -> Result<Option<Vec<Entry>>>;

/// An idempotency key follows the actions that it names.
const PHASES: [(&str, Summarize); 4] = [
    (ACTION_PREFIX, summarize_action),
    (IDEMPOTENCY_PREFIX, summarize_idempotency_key),
    (RECEIPT_PREFIX, summarize_receipt),
    (VERDICT_PREFIX, summarize_verdict),
];

const WRITE_RECEIPT_PHASES: [(&str, Summarize); 1] = [(RECEIPT_PREFIX, summarize_write_receipt)];

#[derive(Debug)]
pub struct SummaryPass {
    /// An item is old if no live version follows this position.
    pub position: Position,
    /// Of the items that stay whatever their age.
    kept_keys: BTreeSet<String>,
    /// The unfinished ones.
    phases: &'static [(&'static str, Summarize)],
    after_key: Option<String>,
}

impl SummaryPass {
    /// The pass leaves the records of `kept_actions`, and the receipts of their `writes_on_success`.
    pub fn new(position: Position, kept_actions: &BTreeSet<ActionId>) -> Result<Self> {
        let mut kept_keys = BTreeSet::new();
        for id in kept_actions {
            kept_keys.extend([
                id.build_key(ACTION_PREFIX),
                WriteId::for_success(&id.request_id).build_receipt_key(id.device)?,
            ]);
        }
        Ok(Self { position, kept_keys, phases: &PHASES, after_key: None })
    }

    /// Returns a pass over the receipts of the callers' writes, whatever their age, if those have about `min_bytes` or more.
    pub fn plan_for_write_receipts(view: &mut dyn ItemView, min_bytes: u64) -> Result<Option<Self>> {
        let (items, mut sample_bytes) = (view.list_items(RECEIPT_PREFIX, None, SAMPLE_ITEM_COUNT)?, 0);
        for item in &items {
            if summarize_write_receipt(view, item).is_ok_and(|entries| entries.is_some()) {
                sample_bytes += item.iter_values().map(|value| item.key.len() + value.len()).sum::<usize>();
            }
        }
        // The keys are uniform hashes, so the last one tells the sample's share of all.
        let last_hash = items.get(SAMPLE_ITEM_COUNT - 1).and_then(|item| parse_key_hash(&item.key)).unwrap_or(u64::MAX);
        let is_due = (sample_bytes as u128) << u64::BITS > u128::from(min_bytes) * u128::from(last_hash);
        let position = view.get_knowledge()?.cursor.position;
        Ok(is_due.then(|| Self {
            position,
            kept_keys: BTreeSet::new(),
            phases: &WRITE_RECEIPT_PHASES,
            after_key: None,
        }))
    }

    pub fn is_finished(&self) -> bool {
        self.phases.is_empty()
    }

    /// Stores the summaries of the next items, and returns those items. The same transaction must retire them.
    pub fn run_step(&mut self, transaction: &mut dyn Transaction) -> Result<Vec<Item>> {
        let (prefix, summarize) = self.phases[0];
        let items = transaction.list_items(prefix, self.after_key.as_deref(), STEP_ITEM_COUNT)?;
        self.after_key = items.get(STEP_ITEM_COUNT - 1).map(|item| item.key.clone());
        self.phases = &self.phases[usize::from(self.after_key.is_none())..];
        let (mut entries, mut replaced_items) = (Vec::new(), Vec::new());
        let mut leaves = read_leaves(transaction)?.0;
        if !leaves.is_empty() {
            list_removed_devices(transaction)?.iter().for_each(|device| _ = leaves.remove(device));
        }
        let mut leaf_entries = BTreeMap::<DeviceId, Vec<Entry>>::new();
        for item in items {
            if item.versions.iter().any(|live| live.position > Some(self.position))
                || self.kept_keys.contains(&item.key)
            {
                continue;
            }
            match summarize(transaction, &item) {
                Ok(Some(item_entries)) => {
                    for &leaf in leaves.iter().filter(|leaf| is_read_by_leaf(&item, **leaf)) {
                        leaf_entries.entry(leaf).or_default().extend(item_entries.iter().cloned());
                    }
                    entries.extend(item_entries);
                    replaced_items.push(item);
                }
                Err(error @ Error::Storage(_)) => return Err(error),
                // An item that does not decode stays as it is.
                Ok(None) | Err(_) => {}
            }
        }
        for (leaf, entries) in leaf_entries {
            trie::insert_leaf_entries(transaction, leaf, entries)?;
        }
        trie::insert_entries(transaction, entries).map(|()| replaced_items)
    }
}

/// Reports whether `item` is a record or a receipt of `leaf`. Only the gate reads an idempotency key.
fn is_read_by_leaf(item: &Item, leaf: DeviceId) -> bool {
    match ActionId::parse_key(&item.key) {
        Some(id) => id.device == leaf,
        None => item.key.starts_with(RECEIPT_PREFIX) && item.versions.iter().any(|live| live.device == leaf),
    }
}

fn summarize_action(view: &mut dyn ItemView, item: &Item) -> Result<Option<Vec<Entry>>> {
    let (id, stored) = decode_entry(item)?;
    let hash = u64::from_be_bytes(ActionHash::new(&id).request_hash);
    let record = merge_summary(view, &id, Some(stored))?.filter(is_settled);
    Ok(record.map(|record| vec![(hash, Summary::for_action(id.device, record))]))
}

fn summarize_idempotency_key(view: &mut dyn ItemView, item: &Item) -> Result<Option<Vec<Entry>>> {
    let (Some(hash), mut entries) = (parse_key_hash(&item.key), Vec::new()) else { return Ok(None) };
    for value in item.iter_values() {
        let action = ActionHash::new(&system::decode_value::<ActionId>(value)?);
        if get_summarized_record(view, action)?.is_none() {
            return Ok(None);
        }
        entries.push((hash, Summary::IdempotencyKey(action)));
    }
    Ok(Some(entries))
}

fn summarize_receipt(_view: &mut dyn ItemView, item: &Item) -> Result<Option<Vec<Entry>>> {
    let (Some(hash), mut entries) = (parse_key_hash(&item.key), Vec::new()) else { return Ok(None) };
    for live in &item.versions {
        let kind = if live.device == DeviceId::CLOUD { ReceiptKind::Service } else { ReceiptKind::Device };
        let receipt = live.value.as_deref().map(system::decode_value).transpose()?;
        entries.extend(receipt.map(|receipt| Some((hash, Summary::for_receipt(&receipt, kind)?))));
    }
    Ok(entries.into_iter().collect())
}

/// Leaves the receipts of a report and of `writes_on_success`, which their action may still change. Only their hashes are
/// shortened already. It also leaves those of a leaf, which returns no summarized receipt after a restore.
fn summarize_write_receipt(view: &mut dyn ItemView, item: &Item) -> Result<Option<Vec<Entry>>> {
    if read_leaves(view)?.0.iter().any(|leaf| is_read_by_leaf(item, *leaf)) {
        return Ok(None);
    }
    for value in item.iter_values() {
        let Receipt { content_hash, versions, .. } = system::decode_value(value)?;
        if versions.is_empty() || shorten_hash(content_hash) == content_hash {
            return Ok(None);
        }
    }
    summarize_receipt(view, item)
}

/// Nothing remains of an approval once its action has a summary.
fn summarize_verdict(view: &mut dyn ItemView, item: &Item) -> Result<Option<Vec<Entry>>> {
    let Some(id) = ActionId::parse_prefixed_key(VERDICT_PREFIX, &item.key) else { return Ok(None) };
    Ok(get_summarized_record(view, ActionHash::new(&id))?.map(|_| Vec::new()))
}
