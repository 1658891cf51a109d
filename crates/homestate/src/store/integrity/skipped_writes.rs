//! Finds the [skipped writes](SkippedWrites) of which this store has an intact copy.

use std::collections::{BTreeMap, BTreeSet};

use homestate_core::{
    Version,
    batch::WriteHeader,
    knowledge::VersionVector,
    log::ActorEntry,
    restore::{SkippedWrites, get_copy_version},
    view::ItemView,
};

use super::{
    former_log::{self, FormerLog},
    replay::scan_transactions,
};
use crate::{
    Result, StoreTransaction,
    store::{
        documents,
        pending::{self, PendingRow},
    },
};

/// Returns the salvaged writes that can return only as copies.
pub(super) fn list_salvaged_skipped_writes(transaction: &mut StoreTransaction<'_>) -> Result<BTreeSet<Version>> {
    let (connection, skipped) = (transaction.connection, SkippedWrites::load(transaction)?);
    let (mut keys, mut superseded) = (BTreeMap::new(), BTreeSet::new());
    if skipped.is_empty() {
        return Ok(superseded);
    }
    let mut add_write = |header: &WriteHeader<'_>| {
        superseded.extend(header.supersedes.iter().filter(|version| skipped.contains(**version)));
        if skipped.lacks_copy(transaction, header)? {
            keys.insert(header.version, header.key.to_owned());
        }
        Ok(())
    };
    former_log::visit_writes(connection, |_, header, _| add_write(header))?;
    // A write that had a position does not need the rest of its transaction.
    let log: FormerLog = documents::read_document(connection, former_log::DOCUMENT_NAME)?.unwrap_or_default();
    scan_transactions(connection, |rows, is_intact| {
        let mut rows = rows.iter().filter(|row| is_intact || log.positioned.contains(row.version));
        rows.try_for_each(|row| add_write(&row.decode_header()?))
    })?;
    keys.retain(|version, _| !superseded.contains(version));
    select_absent_writes(transaction, keys)
}

/// Returns the skipped live writes that are pending, and that the end of a catch-up with `actors` drops.
pub(in crate::store) fn read_dropped_writes(
    transaction: &mut StoreTransaction<'_>,
    actors: &[ActorEntry],
) -> Result<Vec<PendingRow<'static>>> {
    let ends = actors.iter().map(|entry| Version { actor: entry.actor, sequence: entry.sequence });
    let dropped: VersionVector =
        ends.filter(|end| transaction.state.unpositioned.get_sequence(end.actor) > 0).collect();
    let mut rows = Vec::new();
    if dropped.is_empty() {
        return Ok(rows);
    }
    transaction.item_cache.clear();
    let (skipped, unpositioned) = (SkippedWrites::load(transaction)?, transaction.state.unpositioned.clone());
    if !skipped.is_empty() {
        pending::scan_writes(transaction.connection, &unpositioned, &VersionVector::default(), |header, value| {
            if dropped.contains(header.version)
                && skipped.lacks_copy(transaction, &header)?
                && transaction.read_index_row(header.key)?.entries.iter().any(|live| live.version == header.version)
            {
                rows.push(PendingRow::from_write(&header, value)?);
            }
            Ok(std::ops::ControlFlow::Continue(()))
        })?;
    }
    Ok(rows)
}

/// Adds a pending copy of each of `rows`, unless the store has one or a successor.
pub(in crate::store) fn add_copies(transaction: &mut StoreTransaction<'_>, rows: &[PendingRow<'_>]) -> Result<()> {
    let keys = rows.iter().map(|row| Ok((row.version, row.decode_header()?.key.to_owned())));
    let absent = select_absent_writes(transaction, keys.collect::<Result<_>>()?)?;
    for row in rows.iter().filter(|row| absent.contains(&row.version)) {
        let version = get_copy_version(row.version);
        if transaction.get_highest_sequence(version.actor)? == 0 {
            transaction.end_local_transaction()?;
            let header = WriteHeader { version, ends_transaction: true, ..row.decode_header()? };
            transaction.add_pending_write(&header, &row.value)?;
        }
    }
    Ok(())
}

/// Returns those of the writes in `keys` that no write of the store is or supersedes.
fn select_absent_writes(
    transaction: &StoreTransaction<'_>,
    keys: BTreeMap<Version, String>,
) -> Result<BTreeSet<Version>> {
    let mut absent = BTreeSet::from_iter(keys.keys().copied());
    let keys = BTreeSet::from_iter(keys.values().map(String::as_bytes));
    if !keys.is_empty() {
        let remove_versions = |header: &WriteHeader<'_>, _| {
            header.supersedes.iter().chain([&header.version]).for_each(|version| _ = absent.remove(version))
        };
        transaction.scan_headers(0, &VersionVector::default(), |key| keys.contains(key), remove_versions)?;
    }
    Ok(absent)
}
