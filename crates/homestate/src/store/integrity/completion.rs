//! Takes a rebuilt store from its download to the end of its repair.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position,
    damage::Losses,
    erasure::Erasures,
    log::Replica,
    membership::sync_time,
    restore::{get_copy_version, get_restore_id},
    view::ItemView,
};
use rusqlite::Connection;

use super::{
    accepted_loss::check_split_transactions,
    arrivals::{self, ANY_PEER, Arrivals, answer_sync_requests, list_drained_devices, request_syncs},
    former_log::{self, FormerLog},
    later_erasures::record_later_erasures,
    lost_log::{
        add_lost_copies, build_former_rewind, discard_download, find_fork, list_possible_holders, read_lost_log,
        read_sequences, start_reupload,
    },
    replay::{Replay, plan_replay, replay_independent_writes, replay_writes},
    reported_rules::list_carried_puts,
    salvage::{self, Salvage},
    salvaged_items::{clear_refusal, keep_salvaged_writes},
    skipped_writes::list_salvaged_skipped_writes,
    split_transactions::PendingEvidence,
    staged_writes::{plan_request, save_request},
};
use crate::{
    Error, Result, StoreTransaction,
    action::report::read_guarded_holder_id,
    store::{documents, pending, revocations::read_revocations, rewind::save_rewind},
};

pub(super) const LOSSES_DOCUMENT: &str = "repair/losses";
const MARKER_DOCUMENT: &str = "repair/marker";
const AWAITED_DOCUMENT: &str = "repair/awaited";

pub(super) enum RepairProgress {
    /// No salvaged write is left.
    Idle,
    /// Salvaged writes wait for the cloud, or for writes that another device has.
    Waiting,
    /// The store was rewound, so its sessions must start again.
    Reuploading,
    Finished(Losses),
}

/// Returns what the repair of `device` loses if no other replica has it.
pub(super) fn predict_losses(connection: &Connection, device: DeviceId) -> Result<Losses> {
    let salvage: Salvage = documents::read_document(connection, salvage::DOCUMENT_NAME)?.unwrap_or_default();
    let replay = Replay::plan(
        connection,
        device,
        &salvage,
        &Arrivals::default(),
        salvage.confirmed.clone(),
        &[ANY_PEER],
        |_| true,
    )?;
    Ok(replay.losses)
}

/// Call it when a session is synchronized. A peer, unlike the cloud, may lack a part of the log.
pub(super) fn advance_repair(transaction: &mut StoreTransaction<'_>, is_cloud_session: bool) -> Result<RepairProgress> {
    let Some(mut salvage) = transaction.read_document::<Salvage>(salvage::DOCUMENT_NAME)? else {
        // A store's actions answer too, but only while its guard is available.
        answer_sync_requests(transaction, None)?;
        return Ok(RepairProgress::Idle);
    };
    let arrivals: Option<Arrivals> = transaction.read_document(arrivals::DOCUMENT_NAME)?;
    // Only the rebuild of an earlier release leaves no such document.
    if arrivals.is_none() && transaction.state.is_repairing && !salvage.is_incomplete {
        PendingEvidence {
            pending: salvage.pending.clone(),
            confirmed: salvage.confirmed.clone(),
            row_ids: &Default::default(),
            has_current_ids: false,
            is_one_page_damaged: false,
        }
        .restore_boundaries(transaction.connection)?;
    }
    let mut arrivals = arrivals.unwrap_or_default();
    if is_cloud_session {
        clear_refusal(transaction, true)?;
    }
    if transaction.state.is_reuploading {
        return Ok(RepairProgress::Waiting);
    }
    if !transaction.state.is_repairing {
        let replay = plan_replay(transaction, &salvage, &arrivals)?;
        return restore_writes(transaction, replay, salvage, arrivals).map(|_| RepairProgress::Waiting);
    }
    let mut log: FormerLog = transaction.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
    if !std::mem::take(&mut log.uncertain_sequences).is_empty() {
        discard_download(transaction)?;
        return transaction.write_document(former_log::DOCUMENT_NAME, &log).map(|()| RepairProgress::Reuploading);
    }
    let skipped = list_salvaged_skipped_writes(transaction)?;
    // Each had a position, also if this store never received that.
    log.positioned.extend(skipped.iter().copied());
    let fork = find_fork(transaction, &log, &salvage, &skipped)?;
    record_later_erasures(transaction, fork.or(salvage.head).unwrap_or(0))?;
    let has_former_log = fork.is_none()
        && salvage.head.is_some()
        && read_sequences(transaction, salvage.confirmed.iter())?.contains_all(&salvage.confirmed);
    if !is_cloud_session && !has_former_log {
        return Ok(RepairProgress::Waiting);
    }
    arrivals.shared_position = fork.or(salvage.head).unwrap_or(0);
    if let Some(fork) = fork.filter(|_| transaction.store.is_leaf) {
        // A leaf never uploads its log. Its next session sends its report, and is synchronized after the merge of that.
        let restore_id = get_restore_id(transaction)?;
        if transaction.read_document(former_log::REUPLOAD_DOCUMENT)? != Some(restore_id) {
            transaction.write_document(former_log::REUPLOAD_DOCUMENT, &restore_id)?;
            transaction.rewind(fork)?;
            return Ok(RepairProgress::Reuploading);
        }
        salvage.is_incomplete |= Some(fork) < salvage.head;
    } else if let Some(fork) = fork {
        let mut lost = read_lost_log(transaction, &log, &salvage, &arrivals, &skipped, fork)?;
        let awaited =
            &list_possible_holders(transaction, &log, &lost)? - &list_drained_devices(transaction, &arrivals)?;
        // The leaves' writes may depend on this store's too, so both take effect in one merge.
        let staged_request = plan_request(transaction, &awaited, &arrivals)?.filter(|_| lost.needs_reupload());
        if !awaited.is_empty()
            && staged_request.is_none()
            && (lost.needs_reupload() || !plan_replay(transaction, &salvage, &arrivals)?.is_empty())
        {
            return await_devices(transaction, &awaited, arrivals);
        }
        if lost.needs_reupload() && lost.has_only_copies() && staged_request.is_none() {
            add_lost_copies(transaction, &log, &mut lost)?;
        }
        let (is_forked, has_lost_reads) = (log.is_forked(&salvage, fork), lost.has_lost_reads);
        // Each reupload ends the store's sessions, so these writes and the value carriers cause at most one per restore.
        let restore_id = get_restore_id(transaction)?;
        let is_first = is_forked && transaction.read_document(former_log::REUPLOAD_DOCUMENT)? != Some(restore_id);
        if lost.needs_reupload()
            || (is_first
                && (has_lost_reads || !list_carried_puts(transaction, &log, &lost.replaced_puts, fork)?.is_empty()))
        {
            transaction.write_document(former_log::REUPLOAD_DOCUMENT, &restore_id)?;
            let has_purged_since_fork = transaction.state.purge_horizon > fork;
            start_reupload(transaction, &log, &salvage, &lost, fork)?;
            staged_request.map_or(Ok(()), |request| save_request(transaction, &request))?;
            // An unsent write may supersede a destroyed one that nothing lists, so no replica may see the reupload alone.
            if log.may_lack_rewound_writes() || has_lost_reads {
                let mut replay = plan_replay(transaction, &salvage, &arrivals)?;
                replay.fork = Some(fork).filter(|_| !has_lost_reads || has_purged_since_fork);
                replay_independent_writes(transaction, &replay)?;
            }
            log.lost_writes.append(&mut lost.damaged_writes);
            log.has_uncertain_item |= lost.has_uncertain_item;
            log.uncertain_sequences = lost.uncertain_sequences;
            return transaction.write_document(former_log::DOCUMENT_NAME, &log).map(|()| RepairProgress::Reuploading);
        }
        salvage.is_incomplete |= lost.has_unknown_damage || lost.has_uncertain_item || !lost.damaged_writes.is_empty();
        log.lost_writes.append(&mut lost.passed_writes);
        // The replay lists the writes that their actor's sequence has not passed.
        log.lost_writes.retain(|version, _| !lost.damaged_writes.contains_key(version));
        salvage.pending.extend(lost.damaged_writes.keys().copied().chain(log.positioned.iter()));
        pending::scan_salvaged(transaction.connection, |row| {
            salvage.pending.extend(row.decode_header()?.supersedes);
            Ok(())
        })?;
        salvage.keys.append(&mut lost.damaged_writes);
    }
    for (version, key) in log.lost_writes.clone() {
        let has_copy = transaction.get_highest_sequence(get_copy_version(version).actor)? > 0;
        if has_copy || transaction.get_item(&key)?.get_version_ids().contains(&version) {
            log.lost_writes.remove(&version);
        }
    }
    salvage.is_incomplete |= salvage.head.is_none() || log.has_uncertain_item || !log.lost_writes.is_empty();
    let mut replay = plan_replay(transaction, &salvage, &arrivals)?;
    replay.fork = fork;
    if !replay.awaited_devices.is_empty() {
        replay_independent_writes(transaction, &replay)?;
        return await_devices(transaction, &replay.awaited_devices, arrivals);
    }
    if replay.losses.write_count > 0 {
        check_split_transactions(transaction, &replay.losses)?;
    }
    if let Some(fork) = fork.filter(|fork| Some(*fork) < salvage.head) {
        let rewind = build_former_rewind(transaction, &log, fork)?;
        save_rewind(transaction, &rewind)?;
    }
    (transaction.state.is_repairing, transaction.may_change_revocations) = (false, true);
    keep_salvaged_writes(transaction)?;
    let mut losses = restore_writes(transaction, replay, salvage, arrivals)?;
    log.lost_writes.iter().for_each(|(version, key)| losses.add_write(*version, Some(key)));
    // The index omits a rewound write that an unsent one supersedes, so nothing lists it if both are lost.
    losses.is_incomplete |= losses.write_count > 0 && log.may_lack_rewound_writes();
    if losses.write_count > 0 || losses.is_incomplete {
        write_sync_time(transaction)?;
    }
    let holder = read_guarded_holder_id(transaction)?;
    answer_sync_requests(transaction, holder)?;
    former_log::delete_documents(transaction.connection)?;
    transaction.delete_document(AWAITED_DOCUMENT)?;
    transaction.write_document(LOSSES_DOCUMENT, &losses)?;
    transaction.write_document(MARKER_DOCUMENT, &())?;
    Ok(RepairProgress::Finished(losses))
}

/// Keeps the salvage's documents while relayed writes wait.
fn restore_writes(
    transaction: &mut StoreTransaction<'_>,
    replay: Replay,
    salvage: Salvage,
    mut arrivals: Arrivals,
) -> Result<Losses> {
    if replay_writes(transaction, &replay)? {
        transaction.delete_document(salvage::DOCUMENT_NAME)?;
        transaction.delete_document(arrivals::DOCUMENT_NAME)?;
    } else {
        request_syncs(transaction, &replay.holders, &mut arrivals)?;
        let mut pending = salvage.pending;
        let device = transaction.store.get_principal().device;
        pending.retain(|version| arrivals.devices.get(&version.actor).is_some_and(|author| *author != device));
        update_document(
            transaction,
            salvage::DOCUMENT_NAME,
            &Salvage { head: Some(0), pending, ..Salvage::default() },
        )?;
        update_document(transaction, arrivals::DOCUMENT_NAME, &arrivals)?;
    }
    Ok(replay.losses)
}

fn await_devices(
    transaction: &mut StoreTransaction<'_>,
    devices: &BTreeSet<DeviceId>,
    mut arrivals: Arrivals,
) -> Result<RepairProgress> {
    if !std::mem::replace(&mut arrivals.has_sync_time, true) {
        write_sync_time(transaction)?;
    }
    // Two damaged stores may wait for each other.
    let holder = read_guarded_holder_id(transaction)?;
    answer_sync_requests(transaction, holder)?;
    request_syncs(transaction, devices, &mut arrivals)?;
    plan_request(transaction, devices, &arrivals)?.map_or(Ok(()), |request| save_request(transaction, &request))?;
    update_document(transaction, arrivals::DOCUMENT_NAME, &arrivals)?;
    update_document(transaction, AWAITED_DOCUMENT, devices).map(|()| RepairProgress::Waiting)
}

/// Saves a new write, which ends the wait of another damaged store for what this one cannot deliver.
fn write_sync_time(transaction: &mut StoreTransaction<'_>) -> Result<()> {
    let (device, now_ms) = (transaction.store.get_principal().device, transaction.store.get_clock().get_wall_time_ms());
    Ok(sync_time::write_sync_time(transaction, device, now_ms)?)
}

/// Causes no commit if the document is unchanged.
pub(crate) fn update_document(
    transaction: &StoreTransaction<'_>,
    name: &str,
    document: &impl serde::Serialize,
) -> Result<()> {
    let bytes = postcard::to_stdvec(document)?;
    let is_stored = documents::read_bytes(transaction.connection, name)?.as_ref() == Some(&bytes);
    if is_stored { Ok(()) } else { transaction.write_document_bytes(name, &bytes) }
}

/// Fails if the store has lost its revocations, and a peer's log that ends at `peer_head` may lack one. No replica
/// gives a removed device the log through its own removal.
pub(crate) fn check_peer_log(transaction: &StoreTransaction<'_>, peer_head: Position) -> Result<()> {
    if !transaction.state.is_repairing || read_revocations(transaction)?.is_some() {
        return Ok(());
    }
    match transaction.read_document::<Salvage>(salvage::DOCUMENT_NAME)?.and_then(|salvage| salvage.head) {
        Some(head) if head <= peer_head => Ok(()),
        _ => Err(Error::Damaged("its list of removed devices is lost, and this peer lacks a part of its log".into())),
    }
}

/// Fails while a repair has yet to bring back what the store showed.
pub(crate) fn check_complete(transaction: &StoreTransaction<'_>) -> Result<()> {
    if !transaction.state.is_repairing || transaction.is_in_session {
        return Ok(());
    }
    Err(match transaction.read_document::<Vec<DeviceId>>(AWAITED_DOCUMENT)? {
        None => Error::from_corruption("it shows nothing until it has downloaded the household again"),
        Some(devices) => Error::Damaged(format!(
            "its intact writes may depend on damaged ones that other devices have; sync or remove these devices, \
             and sync this one again, with `accept_loss` if a backup has replaced their stores: {}",
            Vec::from_iter(devices.iter().map(DeviceId::to_string)).join(", ")
        )),
    })
}

/// As [`check_complete`], but a transaction that shows the [former items](super::former_items) passes.
pub(in crate::store) fn check_readable(transaction: &StoreTransaction<'_>) -> Result<()> {
    if transaction.former_items.is_some() { Ok(()) } else { check_complete(transaction) }
}

/// Removes the erased keys from [`read_losses`].
pub(in crate::store) fn clear_lost_keys(transaction: &StoreTransaction<'_>, erasures: &Erasures) -> Result<()> {
    let mut losses = read_losses(transaction)?;
    let keys = losses.writes.iter_mut().filter_map(|write| write.key.take_if(|key| erasures.covers(key, 0)));
    if keys.count() > 0 { transaction.write_document(LOSSES_DOCUMENT, &losses) } else { Ok(()) }
}

/// Returns what the last repair could not bring back.
pub(crate) fn read_losses(transaction: &StoreTransaction<'_>) -> Result<Losses> {
    Ok(transaction.read_document(LOSSES_DOCUMENT)?.unwrap_or_default())
}

/// Adds a local record to what the last repair could not bring back.
pub(crate) fn add_lost_record(transaction: &StoreTransaction<'_>, name: String) -> Result<()> {
    let mut losses = read_losses(transaction)?;
    losses.records.push(name);
    transaction.write_document(LOSSES_DOCUMENT, &losses)
}

/// Returns `true` once after each repair that salvaged the store.
pub(crate) fn take_salvage_marker(transaction: &StoreTransaction<'_>) -> Result<bool> {
    let is_marked = transaction.read_document::<()>(MARKER_DOCUMENT)?.is_some();
    if is_marked { transaction.delete_document(MARKER_DOCUMENT).map(|()| true) } else { Ok(false) }
}
