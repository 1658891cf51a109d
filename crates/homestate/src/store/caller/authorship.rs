//! Stores which named caller wrote a version, so that the caller supersedes its own writes after a restart too.
//!
//! The records are a hash table by key. A lost record causes a conflict, but no overwrite.

use homestate_core::{
    Version,
    contract::{self, Action, ActionId},
    erasure::Erasures,
    item::PreparedWrite,
    token::Selector,
};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::StoreTransaction;
use crate::Result;

const BUCKET_PREFIX: &str = "authorship/bucket/";
const BUCKET_COUNT: u64 = 16_384;
/// Per bucket. Deletes and actions would otherwise outgrow the live items.
const MAX_EVICTABLE_COUNT: usize = 16;
/// Per write. With more than one, the entries of superseded puts stay fewer than those of live ones.
const CHECKED_PUT_COUNT: usize = 2;
/// Stands for all handles of the store. Only their actions are stored, which may commit after the handle has closed.
const HANDLE_NAME_HASH: u64 = 0;

/// The cause of a version. The gate assigns an action's versions later.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum Origin {
    Put(Version),
    Delete(Version),
    Action {
        request_id: String,
    },
    /// A leaf does not receive the receipt of the `writes_on_success` that the cloud applies. So its caller owns a version of
    /// this device that has the value which it has submitted.
    SuccessValue {
        value_hash: Option<u64>,
    },
}

impl Origin {
    pub fn for_success_value(value: Option<&[u8]>) -> Self {
        Self::SuccessValue { value_hash: value.map(xxh3_64) }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Entry {
    key: String,
    name_hash: u64,
    origin: Origin,
}

fn build_bucket_name(key: &str) -> String {
    format!("{BUCKET_PREFIX}{}", xxh3_64(key.as_bytes()) % BUCKET_COUNT)
}

/// Returns the entries oldest first. A check of a put renews its entry.
fn read_bucket(transaction: &StoreTransaction<'_>, key: &str) -> Result<Vec<Entry>> {
    Ok(transaction.read_document(&build_bucket_name(key))?.unwrap_or_default())
}

/// Attributes `origin` to this transaction's caller if it is named, and forgets the superseded versions of `key`.
pub(super) fn record_origin(transaction: &mut StoreTransaction<'_>, key: &str, origin: Origin) -> Result<()> {
    transaction
        .get_caller()
        .get_name_hash()
        .map_or(Ok(()), |name_hash| store_origin(transaction, name_hash, key, origin))
}

/// As [`record_origin`], for a write of an action. It also stores that of a handle.
pub(super) fn record_action_origin(transaction: &mut StoreTransaction<'_>, key: &str, origin: Origin) -> Result<()> {
    get_submitter_hash(transaction).map_or(Ok(()), |name_hash| store_origin(transaction, name_hash, key, origin))
}

fn get_submitter_hash(transaction: &StoreTransaction<'_>) -> Option<u64> {
    let caller = transaction.get_caller();
    if caller.is_handle() { Some(HANDLE_NAME_HASH) } else { caller.get_name_hash() }
}

fn store_origin(transaction: &mut StoreTransaction<'_>, name_hash: u64, key: &str, origin: Origin) -> Result<()> {
    let (mut bucket, entry) = (read_bucket(transaction, key)?, Entry { key: key.to_owned(), name_hash, origin });
    if bucket.contains(&entry) {
        return Ok(());
    }
    let live_versions = transaction.get_item_versions(key)?.get_version_ids();
    bucket.retain(|earlier| match &earlier.origin {
        Origin::Put(version) | Origin::Delete(version) if earlier.key == key => live_versions.contains(version),
        _ => true,
    });
    prune_puts(transaction, &mut bucket)?;
    bucket.push(entry);
    let is_evictable = |entry: &Entry| !matches!(entry.origin, Origin::Put(_));
    if bucket.iter().filter(|entry| is_evictable(entry)).count() > MAX_EVICTABLE_COUNT {
        let evicted = bucket.extract_if(.., |entry| is_evictable(entry)).next();
        bucket.extend(evicted.map_or(Ok(None), |entry| find_live_put(transaction, entry))?);
    }
    transaction.write_document(&build_bucket_name(key), &bucket)
}

/// Returns an entry for the live put that the action of `entry` has written. Later actions may all be refused.
fn find_live_put(transaction: &mut StoreTransaction<'_>, entry: Entry) -> Result<Option<Entry>> {
    let Origin::Action { request_id } = &entry.origin else { return Ok(None) };
    let id = ActionId::new(request_id, transaction.get_store().get_principal().device);
    let Some(record) = contract::get_record(transaction, &id)? else { return Ok(None) };
    let (versions, item) =
        (record.list_written_versions(transaction, &id)?, transaction.get_item_versions(&entry.key)?);
    let live = item.versions.iter().find(|live| live.value.is_some() && versions.contains(&live.version));
    Ok(live.map(|live| Entry { origin: Origin::Put(live.version), ..entry }))
}

/// Forgets the keys under `erasures` that have no live version.
pub(in crate::store) fn clear_origins(transaction: &mut StoreTransaction<'_>, erasures: &Erasures) -> Result<()> {
    for (name, bucket) in transaction.list_documents::<Vec<Entry>>(BUCKET_PREFIX)? {
        let (entry_count, mut kept) = (bucket.len(), Vec::new());
        for entry in bucket {
            if !erasures.covers(&entry.key, 0) || !transaction.get_item_versions(&entry.key)?.versions.is_empty() {
                kept.push(entry);
            }
        }
        if kept.len() < entry_count {
            transaction.write_document(&name, &kept)?;
        }
    }
    Ok(())
}

/// Checks the oldest puts, and forgets those that another writer has superseded.
fn prune_puts(transaction: &mut StoreTransaction<'_>, bucket: &mut Vec<Entry>) -> Result<()> {
    let puts = bucket.extract_if(.., |entry| matches!(entry.origin, Origin::Put(_)));
    for entry in Vec::from_iter(puts.take(CHECKED_PUT_COUNT)) {
        let versions = transaction.get_item_versions(&entry.key)?.versions;
        if versions.iter().any(|live| entry.origin == Origin::Put(live.version)) {
            bucket.push(entry);
        }
    }
    Ok(())
}

/// Reports whether this transaction's caller submitted the action `request_id`, which writes `key`.
pub(crate) fn is_own_action(transaction: &StoreTransaction<'_>, key: &str, request_id: &str) -> Result<bool> {
    let write = (xxh3_64(key.as_bytes()), request_id.into());
    let is_remembered = transaction.get_caller().writes.lock().action_writes.iter().rev().any(|own| *own == write);
    Ok(is_remembered || list_origins(transaction, key)?.contains(&Origin::Action { request_id: request_id.to_owned() }))
}

/// Returns the stored origins of the writes of this transaction's caller to `key`.
pub(super) fn list_origins(transaction: &StoreTransaction<'_>, key: &str) -> Result<Vec<Origin>> {
    get_submitter_hash(transaction).map_or(Ok(Vec::new()), |name_hash| read_origins(transaction, name_hash, key))
}

/// Returns the stored origins of the writes to `key` of every caller but the handle.
pub(super) fn list_named_origins(transaction: &StoreTransaction<'_>, key: &str) -> Result<Vec<Origin>> {
    let is_match = |entry: &Entry| entry.key == key && entry.name_hash != HANDLE_NAME_HASH;
    Ok(read_bucket(transaction, key)?.into_iter().filter(is_match).map(|entry| entry.origin).collect())
}

fn read_origins(transaction: &StoreTransaction<'_>, name_hash: u64, key: &str) -> Result<Vec<Origin>> {
    let is_match = |entry: &Entry| entry.key == key && entry.name_hash == name_hash;
    Ok(read_bucket(transaction, key)?.into_iter().filter(is_match).map(|entry| entry.origin).collect())
}

/// Makes each of the `writes` of `action` whose key it has read as absent supersede the live versions of its caller's
/// earlier actions. A delete leaves such a read current, although the read's token does not name it.
pub(crate) fn supersede_action_deletes(
    transaction: &mut StoreTransaction<'_>,
    action: &Action,
    writes: &mut [PreparedWrite],
) -> Result<()> {
    let Some(name_hash) = get_submitter_hash(transaction).filter(|_| !writes.is_empty()) else { return Ok(()) };
    let absent_keys = FxHashSet::from_iter(action.reads.iter().filter_map(|token| match &token.read.selector {
        Selector::Key { key, is_absent: true, .. } => Some(key),
        _ => None,
    }));
    let device = transaction.get_store().get_principal().device;
    for write in writes.iter_mut().filter(|write| absent_keys.contains(&write.key)) {
        let mut unseen_versions = transaction.get_item_versions(&write.key)?.get_version_ids();
        unseen_versions.retain(|version| !write.basis.supersedes.contains(version));
        if unseen_versions.is_empty() {
            continue;
        }
        for origin in read_origins(transaction, name_hash, &write.key)? {
            let Origin::Action { request_id } = origin else { continue };
            let record = contract::get_record(transaction, &ActionId::new(&request_id, device))?;
            let commit = record.as_ref().and_then(|record| record.get_commit());
            let versions = commit.into_iter().flat_map(|commit| commit.get_write_versions());
            write.basis.supersedes.extend(versions.filter(|version| unseen_versions.contains(version)));
        }
    }
    Ok(())
}
