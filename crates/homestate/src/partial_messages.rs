//! Stores what a session needs to resume an interrupted transfer, for the cloud and for each peer.
//!
//! The bytes are only a cache: a sender checks their hash before it relies on them.

use std::collections::BTreeMap;

use homestate_core::{
    DeviceId,
    sync::Session,
    wire::resumption::{PARTIAL_LIFETIME_MS, Part},
};
use serde::{Deserialize, Serialize};

use crate::{Result, Store, StoreTransaction, store::integrity::completion::update_document};

const INDEX_DOCUMENT: &str = "partial";
/// The device's own manifest, for its sessions with every counterpart.
const MANIFEST_DOCUMENT: &str = "manifest";

/// Exists while the last session with a counterpart was interrupted during a slow transfer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    part_count: u32,
    byte_count: usize,
    stored_at_ms: i64,
}

type Index = BTreeMap<DeviceId, Entry>;

fn build_part_name(counterpart: DeviceId, index: u32) -> String {
    format!("{INDEX_DOCUMENT}/{counterpart}/{index}")
}

fn build_peer_manifest_name(peer: DeviceId) -> String {
    format!("{MANIFEST_DOCUMENT}/{peer}")
}

fn write_manifest(transaction: &StoreTransaction<'_>, name: &str, bytes: &[u8]) -> Result<()> {
    if bytes.is_empty() { transaction.delete_document(name) } else { transaction.write_document(name, &bytes) }
}

/// Stores the manifest that `session` has pinned or dropped since the last call.
pub(crate) fn store_own_manifest(store: &Store, session: &mut Session) -> Result<()> {
    let Some(bytes) = session.take_own_manifest() else { return Ok(()) };
    store.write_without_maintenance(|transaction| write_manifest(transaction, MANIFEST_DOCUMENT, bytes))
}

pub(crate) fn discard_own_manifest(transaction: &StoreTransaction<'_>) -> Result<()> {
    transaction.delete_document(MANIFEST_DOCUMENT)
}

fn read_index(transaction: &StoreTransaction<'_>) -> Result<Index> {
    Ok(transaction.read_document(INDEX_DOCUMENT)?.unwrap_or_default())
}

fn delete_parts(transaction: &StoreTransaction<'_>, counterpart: DeviceId, part_count: u32) -> Result<()> {
    (0..part_count).try_for_each(|index| transaction.delete_document(&build_part_name(counterpart, index)))
}

/// Deletes every stored prefix, since one may hold a value that has been superseded. Its message starts again.
pub(crate) fn discard_all_parts(transaction: &StoreTransaction<'_>) -> Result<()> {
    let mut index = read_index(transaction)?;
    for (counterpart, entry) in &mut index {
        delete_parts(transaction, *counterpart, std::mem::take(&mut entry.part_count))?;
        entry.byte_count = 0;
    }
    if index.is_empty() { Ok(()) } else { transaction.write_document(INDEX_DOCUMENT, &index) }
}

/// Gives a new `session` what the last one with `counterpart` left, and discards expired entries.
pub(crate) fn restore_session(
    transaction: &StoreTransaction<'_>,
    counterpart: DeviceId,
    session: &mut Session,
    now_ms: i64,
) -> Result<()> {
    let own_manifest = transaction.read_document(MANIFEST_DOCUMENT)?.unwrap_or_default();
    let peer_manifest = match counterpart {
        DeviceId::CLOUD => None,
        peer => transaction.read_document(&build_peer_manifest_name(peer))?,
    };
    session.restore_manifests(own_manifest, peer_manifest.unwrap_or_default());
    let mut index = read_index(transaction)?;
    if let Some(entry) = index.get(&counterpart) {
        let read_part = |index| transaction.read_document(&build_part_name(counterpart, index)).transpose();
        session.resume_interrupted((0..entry.part_count).filter_map(read_part).collect::<Result<Vec<Part>>>()?);
    }
    let is_expired = |other: &DeviceId, entry: &mut Entry| {
        *other != counterpart && now_ms.abs_diff(entry.stored_at_ms) > PARTIAL_LIFETIME_MS as u64
    };
    let expired: Index = index.extract_if(.., is_expired).collect();
    for (other, entry) in &expired {
        delete_parts(transaction, *other, entry.part_count)?;
        transaction.write_document(INDEX_DOCUMENT, &index)?;
    }
    Ok(())
}

/// Makes the next session with the cloud wait for `Welcome`, which describes the prefix that the cloud has received.
pub(crate) fn record_interrupted_upload(transaction: &StoreTransaction<'_>, now_ms: i64) -> Result<()> {
    let mut index = read_index(transaction)?;
    index.entry(DeviceId::CLOUD).or_insert(Entry { part_count: 0, byte_count: 0, stored_at_ms: now_ms });
    update_document(transaction, INDEX_DOCUMENT, &index)
}

/// Stores what has changed in `session` since the last call.
pub(crate) fn store_progress(
    transaction: &StoreTransaction<'_>,
    counterpart: DeviceId,
    session: &mut Session,
    now_ms: i64,
) -> Result<()> {
    if let Some(bytes) = session.take_peer_manifest() {
        write_manifest(transaction, &build_peer_manifest_name(counterpart), bytes)?;
    }
    let Some(progress) = session.take_progress() else { return Ok(()) };
    let mut index = read_index(transaction)?;
    let (mut part_count, mut byte_count) =
        index.remove(&counterpart).map_or((0, 0), |entry| (entry.part_count, entry.byte_count));
    if !progress.is_interrupted || progress.part.as_ref().is_some_and(|part| part.offset == 0) {
        delete_parts(transaction, counterpart, std::mem::take(&mut part_count))?;
        byte_count = 0;
    }
    if progress.is_interrupted {
        if let Some(part) = progress.part.filter(|part| !part.bytes.is_empty() && !part.is_outdated(byte_count)) {
            transaction.write_document(&build_part_name(counterpart, part_count), &part)?;
            (part_count, byte_count) = (part_count + 1, part.get_end());
        }
        index.insert(counterpart, Entry { part_count, byte_count, stored_at_ms: now_ms });
    }
    transaction.write_document(INDEX_DOCUMENT, &index)
}
