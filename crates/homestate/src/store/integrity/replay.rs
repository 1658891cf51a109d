//! Puts a damaged store's intact unsent writes back, and lists the others.
//!
//! A write keeps its version only if the store holds its predecessors: the earlier writes of its actor, and those that
//! it supersedes. After a gap in the sequences every replica would drop an intact copy of the lost write as a duplicate.
//! A superseded write that arrived late would be live on the replicas that lacked it, and dead on the others.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use homestate_core::{
    DeviceId, Version,
    batch::{Operation, WriteHeader},
    damage::Losses,
    item::{Basis, PreparedWrite},
    knowledge::VersionVector,
    view::ItemView,
};
use rusqlite::Connection;

use super::salvage::Salvage;
use crate::{
    Result, StoreTransaction,
    store::pending::{self, PendingRow},
};

/// An intact write that the store lacks.
struct SalvagedWrite<'a> {
    header: WriteHeader<'a>,
    value: &'a [u8],
}

impl StoreTransaction<'_> {
    /// This device's writes that lack a predecessor get new versions. Another device's are left to their author.
    pub(super) fn replay_writes(&mut self, salvage: Salvage) -> Result<Losses> {
        let (connection, device) = (self.connection, self.store.get_principal().device);
        let mut actors: BTreeSet<_> = salvage.pending.iter().map(|version| version.actor).collect();
        pending::scan_salvaged(connection, |row| {
            actors.extend(row.decode_header()?.supersedes.iter().chain([&row.version]).map(|version| version.actor));
            Ok(())
        })?;
        let mut held = VersionVector::default();
        for actor in actors {
            held.insert(Version { actor, sequence: self.get_highest_sequence(actor)? });
        }
        let mut new_versions = BTreeMap::new();
        visit_intact_transactions(connection, device, salvage, held, |writes, held| {
            for SalvagedWrite { header, value } in writes {
                if held.contains(header.version) {
                    self.add_pending_write(header, value)?;
                } else if header.operation != Operation::Retire {
                    let find_version =
                        |old: &Version| new_versions.get(old).copied().or(held.contains(*old).then_some(*old));
                    let supersedes = header.supersedes.iter().filter_map(find_version).collect();
                    let write = PreparedWrite {
                        key: header.key.to_owned(),
                        value: (header.operation == Operation::Put).then(|| Bytes::copy_from_slice(value)),
                        basis: Basis { supersedes, read_position: header.read_position },
                    };
                    new_versions.insert(header.version, self.add_local_write(&write)?);
                }
            }
            self.end_local_transaction()
        })
    }
}

/// Returns what the repair of `device` loses if no other replica has it.
pub(super) fn predict_losses(connection: &Connection, device: DeviceId, salvage: Salvage) -> Result<Losses> {
    let confirmed = salvage.confirmed.clone();
    visit_intact_transactions(connection, device, salvage, confirmed, |_, _| Ok(()))
}

/// Calls `visit` in arrival order with each transaction to put back, and with `held`, which then covers the
/// transaction if it keeps its versions. Returns the pending writes that are neither visited nor in `held`.
fn visit_intact_transactions(
    connection: &Connection,
    device: DeviceId,
    salvage: Salvage,
    mut held: VersionVector,
    mut visit: impl FnMut(&[SalvagedWrite<'_>], &VersionVector) -> Result<()>,
) -> Result<Losses> {
    let Salvage { mut pending, mut keys, lost_documents, is_incomplete, .. } = salvage;
    let mut losses = Losses { records: lost_documents.into_iter().collect(), is_incomplete, ..Losses::default() };
    // The writes that are held, visited or reported.
    let mut seen = held.clone();
    let mut add_losses = |seen: &VersionVector, keys: &BTreeMap<Version, String>, Version { actor, sequence: end }| {
        for version in (seen.get_sequence(actor) + 1..end).map(|sequence| Version { actor, sequence }) {
            losses.add_write(version, keys.get(&version).map(String::as_str));
        }
    };
    let mut rows: Vec<PendingRow<'_>> = Vec::new();
    pending::scan_salvaged(connection, |row| {
        let follows = |last: &PendingRow<'_>| last.id + 1 == row.id && !row.starts_transaction;
        if !rows.last().is_some_and(follows) {
            rows.clear();
        }
        // The key of a write whose transaction turns out to be broken is needed for the report.
        keys.insert(row.version, row.decode_header()?.key.to_owned());
        pending.insert(row.version);
        let ends_transaction = row.ends_transaction;
        rows.push(row);
        if !ends_transaction || !rows[0].starts_transaction {
            return Ok(());
        }
        let rows = std::mem::take(&mut rows);
        let writes = (rows.iter().filter(|row| !held.contains(row.version)))
            .map(|row| Ok(SalvagedWrite { header: row.decode_header()?, value: &row.value }))
            .collect::<Result<Vec<_>>>()?;
        let versions = || writes.iter().map(|write| write.header.version);
        if has_predecessors(&writes, &held) {
            held.extend(versions());
        } else if writes.iter().any(|write| write.header.device != device) {
            return Ok(());
        }
        for version in versions() {
            add_losses(&seen, &keys, version);
            seen.insert(version);
            keys.remove(&version);
        }
        visit(&writes, &held)
    })?;
    pending.iter().for_each(|last| add_losses(&seen, &keys, Version { sequence: last.sequence + 1, ..last }));
    Ok(losses)
}

/// After a cloud restore a transaction may have only its live writes, and so gaps and several actors.
fn has_predecessors(writes: &[SalvagedWrite<'_>], held: &VersionVector) -> bool {
    let mut added = VersionVector::default();
    writes.iter().all(|SalvagedWrite { header, .. }| {
        let (Version { actor, sequence }, is_held) =
            (header.version, |old: &Version| held.contains(*old) || added.contains(*old));
        let is_next = sequence == held.get_sequence(actor).max(added.get_sequence(actor)) + 1
            && header.supersedes.iter().all(is_held);
        added.insert(header.version);
        is_next
    })
}
