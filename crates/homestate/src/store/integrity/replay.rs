//! Puts a damaged store's intact unsent writes back, and lists the others.
//!
//! A write keeps its version only if the store holds its predecessors: the earlier writes of its actor, and those that
//! it supersedes. After a gap in the sequences every replica would drop an intact copy of the lost write as a duplicate.
//! A superseded write that arrived late would be live on the replicas that lacked it, and dead on the others.
//! A write that follows a lost one may also have to [wait](super::arrivals).

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use homestate_core::{
    DeviceId, Position, Version,
    batch::{Operation, WriteHeader},
    contract::{ACTION_PREFIX, ActionRecord},
    damage::Losses,
    item::{CausalContext, LiveVersion, PreparedWrite},
    knowledge::VersionVector,
    membership,
    restore::{get_relinked_copy_version, record_copy},
    system::is_system_key,
    view::ItemView,
};
use rusqlite::Connection;

use super::{
    arrivals::{Arrivals, Gap, list_drained_devices, resolve_unknown_peers},
    lost_log::read_sequences,
    salvage::Salvage,
};
use crate::{
    Result, StoreTransaction,
    action::{entry::extend_action_bases, report::has_undecided_action_writes},
    store::pending::{self, PendingRow},
};

/// What happens to an intact transaction that the store lacks.
#[derive(Clone, Copy, PartialEq)]
enum Disposition {
    /// No lost write precedes it.
    Independent,
    KeepsVersions,
    TakesNewVersions,
    /// It is another device's, and lacks a predecessor that no device can deliver.
    Copied,
    Deferred,
}

pub(super) struct Replay {
    /// By the row id of a transaction's first write.
    dispositions: BTreeMap<i64, Disposition>,
    /// The devices for which a write of this device waits.
    pub awaited_devices: BTreeSet<DeviceId>,
    /// The devices for which any write waits.
    pub holders: BTreeSet<DeviceId>,
    /// The devices for which a write would wait that followed all salvaged ones.
    last_write_holders: BTreeSet<DeviceId>,
    /// The store holds an action with writes, which may depend on any salvaged or lost write.
    has_action: bool,
    /// The pending writes that are neither put back nor held.
    pub losses: Losses,
    /// The end of what the store's log shares with the former log, if a restore has lost a part of that.
    pub fork: Option<Position>,
}

impl Replay {
    /// `held` covers the store's writes. `is_drained` selects the devices that deliver no lost write.
    ///
    /// The writes of `device` that lack a predecessor get new versions. Another device's wait for the
    /// originals while any of `undrained_devices` can deliver those, and are then copied.
    pub fn plan(
        connection: &Connection,
        device: DeviceId,
        salvage: &Salvage,
        arrivals: &Arrivals,
        mut held: VersionVector,
        undrained_devices: &[DeviceId],
        is_drained: impl Fn(DeviceId) -> bool,
    ) -> Result<Self> {
        let (mut pending, mut keys) = (salvage.pending.clone(), salvage.keys.clone());
        let mut gaps = list_gaps(connection, arrivals, &held, &mut pending)?;
        let records = salvage.lost_documents.iter().cloned().collect();
        let mut losses = Losses { records, is_incomplete: salvage.is_incomplete, ..Losses::default() };
        // The writes that are held, put back or reported.
        let mut seen = held.clone();
        let mut add_losses =
            |seen: &VersionVector, keys: &BTreeMap<Version, String>, Version { actor, sequence: end }| {
                for version in (seen.get_sequence(actor) + 1..end).map(|sequence| Version { actor, sequence }) {
                    losses.add_write(version, keys.get(&version).map(String::as_str));
                }
            };
        let (mut dispositions, mut awaited_devices) = (BTreeMap::new(), BTreeSet::new());
        // The devices that can deliver a write which is missing so far.
        let (mut holders, mut follows_gap) = (BTreeSet::new(), false);
        // The devices that can deliver the original of a write to be copied. No other write waits for them.
        let mut original_holders = BTreeSet::new();
        scan_transactions(connection, |rows, is_intact| {
            let headers = rows.iter().filter(|row| !held.contains(row.version)).map(PendingRow::decode_header);
            let headers = headers.collect::<Result<Vec<_>>>()?;
            keys.extend(headers.iter().map(|header| (header.version, header.key.to_owned())));
            if !is_intact || headers.is_empty() {
                return Ok(());
            }
            while let Some(gap) = gaps.pop_if(|gap| gap.row_id < rows[0].id) {
                follows_gap = true;
                holders.extend(gap.holders.into_iter().filter(|holder| !is_drained(*holder)));
            }
            let authors = BTreeSet::from_iter(headers.iter().map(|header| header.device));
            // Its author has whatever it depends on.
            let is_continuous = has_predecessors(&headers, &held);
            follows_gap |= !is_continuous;
            holders.extend(authors.iter().filter(|author| follows_gap && !is_drained(**author)));
            let disposition = if !holders.is_empty() {
                awaited_devices.extend(holders.iter().filter(|_| authors.contains(&device)));
                Disposition::Deferred
            } else if is_continuous {
                held.extend(headers.iter().map(|header| header.version));
                if follows_gap { Disposition::KeepsVersions } else { Disposition::Independent }
            } else if authors == BTreeSet::from([device]) {
                Disposition::TakesNewVersions
            } else {
                original_holders.extend(undrained_devices);
                if original_holders.is_empty() { Disposition::Copied } else { Disposition::Deferred }
            };
            dispositions.insert(rows[0].id, disposition);
            for header in headers.iter().filter(|_| disposition != Disposition::Deferred) {
                add_losses(&seen, &keys, header.version);
                seen.insert(header.version);
                keys.remove(&header.version);
            }
            Ok(())
        })?;
        pending.iter().for_each(|last| add_losses(&seen, &keys, Version { sequence: last.sequence + 1, ..last }));
        let gap_holders = gaps.into_iter().flat_map(|gap| gap.holders).filter(|holder| !is_drained(*holder));
        let last_write_holders = gap_holders.chain(holders.iter().copied()).collect();
        holders.append(&mut original_holders);
        Ok(Self { dispositions, awaited_devices, holders, last_write_holders, has_action: false, losses, fork: None })
    }

    pub fn is_empty(&self) -> bool {
        self.dispositions.is_empty() && !self.has_action
    }
}

pub(super) fn plan_replay(
    transaction: &mut StoreTransaction<'_>,
    salvage: &Salvage,
    arrivals: &Arrivals,
) -> Result<Replay> {
    plan_replay_after(transaction, salvage, arrivals, &VersionVector::default())
}

/// Calls `visit` with each write that [`replay_independent_writes`] puts back once the store has seen `added`.
pub(super) fn visit_independent_writes(
    transaction: &mut StoreTransaction<'_>,
    salvage: &Salvage,
    arrivals: &Arrivals,
    added: &VersionVector,
    mut visit: impl FnMut(WriteHeader<'_>, &[u8]),
) -> Result<()> {
    let replay = plan_replay_after(transaction, salvage, arrivals, added)?;
    scan_transactions(transaction.connection, |rows, _| {
        for row in rows.iter().filter(|_| replay.dispositions.get(&rows[0].id) == Some(&Disposition::Independent)) {
            if !added.contains(row.version) && !has_write(transaction, row.version)? {
                visit(row.decode_header()?, &row.value);
            }
        }
        Ok(())
    })
}

fn plan_replay_after(
    transaction: &mut StoreTransaction<'_>,
    salvage: &Salvage,
    arrivals: &Arrivals,
    added: &VersionVector,
) -> Result<Replay> {
    let (connection, device) = (transaction.connection, transaction.store.get_principal().device);
    let mut versions = salvage.pending.clone();
    pending::scan_salvaged(connection, |row| {
        versions.extend(row.decode_header()?.supersedes.into_iter().chain([row.version]));
        Ok(())
    })?;
    let (mut held, drained) =
        (read_sequences(transaction, versions.iter())?, list_drained_devices(transaction, arrivals)?);
    held.extend(added.iter());
    let enrolled = membership::list_devices(transaction)?.into_iter().map(|record| record.device);
    let undrained = Vec::from_iter(enrolled.filter(|device| !drained.contains(device)));
    let mut replay = Replay::plan(
        connection,
        device,
        salvage,
        &resolve_unknown_peers(transaction, arrivals)?,
        held,
        &undrained,
        |author| drained.contains(&author),
    )?;
    replay.has_action = transaction.state.is_repairing && has_undecided_action_writes(transaction)?;
    if replay.has_action {
        replay.awaited_devices.append(&mut replay.last_write_holders);
    }
    Ok(replay)
}

/// Puts back the writes that wait for nothing, and keeps every salvaged row.
pub(super) fn replay_independent_writes(transaction: &mut StoreTransaction<'_>, replay: &Replay) -> Result<()> {
    scan_transactions(transaction.connection, |rows, _| match replay.dispositions.get(&rows[0].id) {
        Some(Disposition::Independent) => add_salvaged_writes(transaction, rows, replay.fork),
        _ => Ok(()),
    })
}

/// Puts the writes back, and keeps only the salvaged rows of deferred ones. Returns whether there are none.
pub(super) fn replay_writes(transaction: &mut StoreTransaction<'_>, replay: &Replay) -> Result<bool> {
    let (connection, mut new_versions) = (transaction.connection, BTreeMap::new());
    let rewritten_keys = list_keys_rewritten_by_author(transaction, replay)?;
    scan_transactions(connection, |rows, _| {
        match replay.dispositions.get(&rows[0].id) {
            Some(Disposition::Independent | Disposition::KeepsVersions) => {
                add_salvaged_writes(transaction, rows, replay.fork)?
            }
            Some(Disposition::TakesNewVersions) => {
                rewrite_salvaged_writes(transaction, rows, replay.fork, &mut new_versions)?
            }
            Some(Disposition::Copied) => {
                copy_salvaged_writes(transaction, rows, replay.fork, &rewritten_keys, &mut new_versions)?
            }
            Some(Disposition::Deferred) if replay.fork.is_none() => return Ok(()),
            Some(Disposition::Deferred) => {
                return rows.iter().try_for_each(|row| {
                    row.replace_salvaged_header(connection, &decode_salvaged_header(row, replay.fork)?)
                });
            }
            None => {}
        }
        rows.iter().try_for_each(|row| row.delete_salvaged(connection))
    })?;
    if !new_versions.is_empty() {
        extend_action_bases(transaction, &new_versions)?;
    }
    Ok(replay.dispositions.values().all(|disposition| *disposition != Disposition::Deferred))
}

fn has_write(transaction: &mut StoreTransaction<'_>, version: Version) -> Result<bool> {
    Ok(version.sequence <= transaction.get_highest_sequence(version.actor)?)
}

fn add_salvaged_writes(
    transaction: &mut StoreTransaction<'_>,
    rows: &[PendingRow<'_>],
    fork: Option<Position>,
) -> Result<()> {
    let mut last_id = None;
    for row in rows {
        if !has_write(transaction, row.version)? {
            last_id = Some(transaction.add_pending_write(&decode_salvaged_header(row, fork)?, &row.value)?);
        }
    }
    last_id.map_or(Ok(()), |id| pending::end_transaction(transaction.connection, id))
}

/// `new_versions` maps the versions of the writes that were rewritten so far.
fn rewrite_salvaged_writes(
    transaction: &mut StoreTransaction<'_>,
    rows: &[PendingRow<'_>],
    fork: Option<Position>,
    new_versions: &mut BTreeMap<Version, Version>,
) -> Result<()> {
    for row in rows {
        let header = decode_salvaged_header(row, fork)?;
        if header.operation == Operation::Retire || has_write(transaction, row.version)? {
            continue;
        }
        let is_record = header.key.starts_with(ACTION_PREFIX);
        let read_position = if is_record { ActionRecord::REWRITE_READ_POSITION } else { header.read_position };
        let mut basis = CausalContext { read_position, ..CausalContext::default() };
        basis.supersedes.extend(map_predecessors(transaction, &header, new_versions)?);
        let value = (header.operation == Operation::Put).then(|| Bytes::copy_from_slice(&row.value));
        let write = PreparedWrite { key: header.key.to_owned(), value, basis };
        new_versions.insert(row.version, transaction.add_local_write(&write)?);
    }
    transaction.end_local_transaction()
}

/// Returns the versions under which the store has the writes that `header` supersedes.
fn map_predecessors(
    transaction: &mut StoreTransaction<'_>,
    header: &WriteHeader<'_>,
    new_versions: &BTreeMap<Version, Version>,
) -> Result<Vec<Version>> {
    let mut versions = Vec::new();
    for &old in &header.supersedes {
        versions.extend(new_versions.get(&old).copied().or(has_write(transaction, old)?.then_some(old)));
    }
    Ok(versions)
}

/// Returns each key and author for which the store has the last write to be copied under another version, as after
/// the author's own repair.
fn list_keys_rewritten_by_author(
    transaction: &mut StoreTransaction<'_>,
    replay: &Replay,
) -> Result<BTreeSet<(String, DeviceId)>> {
    let mut rewritten = BTreeSet::new();
    scan_transactions(transaction.connection, |rows, _| {
        for row in rows.iter().filter(|_| replay.dispositions.get(&rows[0].id) == Some(&Disposition::Copied)) {
            let header = row.decode_header()?;
            let value = (header.operation == Operation::Put).then_some(&row.value[..]);
            let is_rewrite = |live: &LiveVersion| {
                (live.device, live.value.as_deref()) == (header.device, value)
                    && live.timestamp_ms >= header.timestamp_ms
                    && live.version.actor != header.version.actor
            };
            match transaction.get_item(header.key)?.versions.iter().any(is_rewrite) {
                true => rewritten.insert((header.key.to_owned(), header.device)),
                false => rewritten.remove(&(header.key.to_owned(), header.device)),
            };
        }
        Ok(())
    })?;
    Ok(rewritten)
}

/// Adds a copy of each write, with its author, unless `rewritten_keys` has its key.
fn copy_salvaged_writes(
    transaction: &mut StoreTransaction<'_>,
    rows: &[PendingRow<'_>],
    fork: Option<Position>,
    rewritten_keys: &BTreeSet<(String, DeviceId)>,
    new_versions: &mut BTreeMap<Version, Version>,
) -> Result<()> {
    let (mut last_id, mut copied) = (None, Vec::new());
    for row in rows {
        let header = decode_salvaged_header(row, fork)?;
        if header.operation == Operation::Retire
            || has_write(transaction, row.version)?
            || rewritten_keys.contains(&(header.key.to_owned(), header.device))
        {
            continue;
        }
        let supersedes = map_predecessors(transaction, &header, new_versions)?;
        let version = get_relinked_copy_version(&header, &supersedes);
        new_versions.insert(row.version, version);
        if !has_write(transaction, version)? {
            let supersedes = supersedes.into_iter().collect();
            let copy = WriteHeader { version, supersedes, ends_transaction: false, ..header };
            last_id = Some(transaction.add_pending_write(&copy, &row.value)?);
            // The versions of a system item merge.
            copied.extend((!is_system_key(copy.key)).then_some((row.version, version)));
        }
    }
    last_id.map_or(Ok(()), |id| pending::end_transaction(transaction.connection, id))?;
    copied.into_iter().try_for_each(|(original, copy)| {
        record_copy(transaction, original, copy)?;
        transaction.end_local_transaction()
    })
}

/// A `read_position` after `fork` belongs to the lost log. A write gets `fork` in its place, so that it contests the commits
/// that its author had not seen, and the authority flags a put if it has purged a later delete by the time of the upload.
fn decode_salvaged_header<'r>(row: &'r PendingRow<'_>, fork: Option<Position>) -> Result<WriteHeader<'r>> {
    let mut header = row.decode_header()?;
    if let Some(fork) = fork {
        header.read_position = header.read_position.min(fork);
    }
    Ok(header)
}

/// Calls `visit` in arrival order with the salvaged rows of each transaction, and whether those are all its rows.
pub(super) fn scan_transactions(
    connection: &Connection,
    mut visit: impl FnMut(&[PendingRow<'_>], bool) -> Result<()>,
) -> Result<()> {
    let mut rows: Vec<PendingRow<'_>> = Vec::new();
    pending::scan_salvaged(connection, |row| {
        if rows.last().is_some_and(|last| last.id + 1 != row.id || row.starts_transaction) {
            visit(&std::mem::take(&mut rows), false)?;
        }
        let ends_transaction = row.ends_transaction;
        rows.push(row);
        let has_start = rows[0].starts_transaction;
        if ends_transaction { visit(&std::mem::take(&mut rows), has_start) } else { Ok(()) }
    })?;
    if rows.is_empty() { Ok(()) } else { visit(&rows, false) }
}

/// Returns the first lost write of each actor that `held` does not cover, the last to arrive first. Adds the salvaged
/// writes to `pending`.
fn list_gaps(
    connection: &Connection,
    arrivals: &Arrivals,
    held: &VersionVector,
    pending: &mut VersionVector,
) -> Result<Vec<Gap>> {
    let (mut consecutive, mut previous_ids, mut intact_ids) = (held.clone(), BTreeMap::new(), Vec::new());
    scan_transactions(connection, |rows, is_intact| {
        pending.extend(rows.iter().map(|row| row.version));
        intact_ids.extend(is_intact.then(|| rows[0].id..=rows[rows.len() - 1].id));
        for row in rows.iter().filter(|_| is_intact) {
            if row.version.sequence <= consecutive.get_sequence(row.version.actor) + 1 {
                consecutive.insert(row.version);
                previous_ids.insert(row.version.actor, row.id);
            }
        }
        Ok(())
    })?;
    let build_gap = |Version { actor, .. }| {
        let version = Version { actor, sequence: consecutive.get_sequence(actor) + 1 };
        let row_id = arrivals.find_row_id(version, previous_ids.get(&actor).copied(), &intact_ids);
        Gap { row_id, holders: arrivals.list_holders(version) }
    };
    let mut gaps = Vec::from_iter(pending.iter().filter(|last| !consecutive.contains(*last)).map(build_gap));
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.row_id));
    Ok(gaps)
}

/// After a cloud restore a transaction may have only its live writes, and so gaps and several actors.
fn has_predecessors(headers: &[WriteHeader<'_>], held: &VersionVector) -> bool {
    let mut added = VersionVector::default();
    headers.iter().all(|header| {
        let (Version { actor, sequence }, is_held) =
            (header.version, |old: &Version| held.contains(*old) || added.contains(*old));
        let is_next = sequence == held.get_sequence(actor).max(added.get_sequence(actor)) + 1
            && header.supersedes.iter().all(is_held);
        added.insert(header.version);
        is_next
    })
}
