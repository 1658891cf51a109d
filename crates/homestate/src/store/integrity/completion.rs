//! Takes a rebuilt store from its download to the end of its repair.

use std::collections::BTreeSet;

use homestate_core::{
    DeviceId, Position,
    damage::Losses,
    membership::sync_time,
    restore::{get_copy_version, get_restore_id},
    view::ItemView,
};
use rusqlite::Connection;

use super::{
    arrivals::{self, ANY_PEER, Arrivals},
    former_log::{self, FormerLog},
    replay::Replay,
    salvage::{self, Salvage},
    split_transactions::PendingEvidence,
};
use crate::{
    Error, Result, StoreTransaction,
    store::{documents, pending},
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

impl StoreTransaction<'_> {
    /// Call it when a session is synchronized. A peer, unlike the cloud, may lack a part of the log.
    pub(super) fn advance_repair(&mut self, is_cloud_session: bool) -> Result<RepairProgress> {
        let Some(mut salvage) = self.read_document::<Salvage>(salvage::DOCUMENT_NAME)? else {
            // A store's actions answer too, but only while its guard is available.
            self.answer_sync_requests(None)?;
            return Ok(RepairProgress::Idle);
        };
        let arrivals: Option<Arrivals> = self.read_document(arrivals::DOCUMENT_NAME)?;
        // Only the rebuild of an earlier release leaves no such document.
        if arrivals.is_none() && self.state.is_repairing && !salvage.is_incomplete {
            PendingEvidence {
                pending: salvage.pending.clone(),
                confirmed: salvage.confirmed.clone(),
                row_ids: &Default::default(),
                has_current_ids: false,
                is_one_page_damaged: false,
            }
            .restore_boundaries(self.connection)?;
        }
        let mut arrivals = arrivals.unwrap_or_default();
        if self.state.is_reuploading {
            return Ok(RepairProgress::Waiting);
        }
        if !self.state.is_repairing {
            let replay = self.plan_replay(&salvage, &arrivals)?;
            return self.restore_writes(replay, salvage, arrivals).map(|_| RepairProgress::Waiting);
        }
        let mut log: FormerLog = self.read_document(former_log::DOCUMENT_NAME)?.unwrap_or_default();
        if !std::mem::take(&mut log.uncertain_sequences).is_empty() {
            self.discard_download()?;
            return self.write_document(former_log::DOCUMENT_NAME, &log).map(|()| RepairProgress::Reuploading);
        }
        let skipped = self.list_salvaged_skipped_writes()?;
        // Each had a position, also if this store never received that.
        log.positioned.extend(skipped.iter().copied());
        let fork = self.find_fork(&log, &salvage, &skipped)?;
        let has_former_log = fork.is_none()
            && salvage.head.is_some()
            && self.read_sequences(salvage.confirmed.iter())?.contains_all(&salvage.confirmed);
        if !is_cloud_session && !has_former_log {
            return Ok(RepairProgress::Waiting);
        }
        arrivals.shared_position = fork.or(salvage.head).unwrap_or(0);
        if let Some(fork) = fork {
            let mut lost = self.read_lost_log(&log, &salvage, &arrivals, &skipped, fork)?;
            let awaited = &self.list_possible_holders(&log, &lost)? - &self.list_drained_devices(&arrivals)?;
            if !awaited.is_empty() && (lost.needs_reupload() || !self.plan_replay(&salvage, &arrivals)?.is_empty()) {
                return self.await_devices(&awaited, arrivals);
            }
            if lost.needs_reupload() && lost.has_only_copies() {
                self.add_lost_copies(&log, &mut lost)?;
            }
            let (is_forked, has_lost_reads) = (log.is_forked(&salvage, fork), lost.has_lost_reads);
            // Each reupload ends the store's sessions, so these writes and the value carriers cause at most one per restore.
            let restore_id = get_restore_id(self)?;
            let is_first = is_forked && self.read_document(former_log::REUPLOAD_DOCUMENT)? != Some(restore_id);
            if lost.needs_reupload()
                || (is_first
                    && (has_lost_reads || !self.list_carried_puts(&log, &lost.replaced_puts, fork)?.is_empty()))
            {
                self.write_document(former_log::REUPLOAD_DOCUMENT, &restore_id)?;
                let has_purged_since_fork = self.state.purge_horizon > fork;
                self.start_reupload(&log, &salvage, &lost, fork)?;
                // An unsent write may supersede a destroyed one that nothing lists, so no replica may see the reupload alone.
                if log.may_lack_rewound_writes() || has_lost_reads {
                    let mut replay = self.plan_replay(&salvage, &arrivals)?;
                    replay.fork = Some(fork).filter(|_| !has_lost_reads || has_purged_since_fork);
                    self.replay_independent_writes(&replay)?;
                }
                log.lost_writes.append(&mut lost.damaged_writes);
                log.has_uncertain_item |= lost.has_uncertain_item;
                log.uncertain_sequences = lost.uncertain_sequences;
                return self.write_document(former_log::DOCUMENT_NAME, &log).map(|()| RepairProgress::Reuploading);
            }
            salvage.is_incomplete |=
                lost.has_unknown_damage || lost.has_uncertain_item || !lost.damaged_writes.is_empty();
            log.lost_writes.append(&mut lost.passed_writes);
            // The replay lists the writes that their actor's sequence has not passed.
            log.lost_writes.retain(|version, _| !lost.damaged_writes.contains_key(version));
            salvage.pending.extend(lost.damaged_writes.keys().copied().chain(log.positioned.iter()));
            pending::scan_salvaged(self.connection, |row| {
                salvage.pending.extend(row.decode_header()?.supersedes);
                Ok(())
            })?;
            salvage.keys.append(&mut lost.damaged_writes);
        }
        for (version, key) in log.lost_writes.clone() {
            let has_copy = self.get_highest_sequence(get_copy_version(version).actor)? > 0;
            if has_copy || self.get_item(&key)?.get_version_ids().contains(&version) {
                log.lost_writes.remove(&version);
            }
        }
        salvage.is_incomplete |= salvage.head.is_none() || log.has_uncertain_item || !log.lost_writes.is_empty();
        let mut replay = self.plan_replay(&salvage, &arrivals)?;
        replay.fork = fork;
        if !replay.awaited_devices.is_empty() {
            self.replay_independent_writes(&replay)?;
            return self.await_devices(&replay.awaited_devices, arrivals);
        }
        if replay.losses.write_count > 0 {
            self.check_split_transactions(&replay.losses)?;
        }
        if let Some(fork) = fork.filter(|fork| Some(*fork) < salvage.head) {
            let rewind = self.build_former_rewind(&log, fork)?;
            self.save_rewind(&rewind)?;
        }
        (self.state.is_repairing, self.may_change_revocations) = (false, true);
        let mut losses = self.restore_writes(replay, salvage, arrivals)?;
        log.lost_writes.iter().for_each(|(version, key)| losses.add_write(*version, Some(key)));
        // The index omits a rewound write that an unsent one supersedes, so nothing lists it if both are lost.
        losses.is_incomplete |= losses.write_count > 0 && log.may_lack_rewound_writes();
        if losses.write_count > 0 || losses.is_incomplete {
            self.write_sync_time()?;
        }
        self.answer_sync_requests(self.read_guarded_holder_id()?)?;
        former_log::delete_documents(self.connection)?;
        self.delete_document(AWAITED_DOCUMENT)?;
        self.write_document(LOSSES_DOCUMENT, &losses)?;
        self.write_document(MARKER_DOCUMENT, &())?;
        Ok(RepairProgress::Finished(losses))
    }

    /// Keeps the salvage's documents while relayed writes wait.
    fn restore_writes(&mut self, replay: Replay, salvage: Salvage, mut arrivals: Arrivals) -> Result<Losses> {
        if self.replay_writes(&replay)? {
            self.delete_document(salvage::DOCUMENT_NAME)?;
            self.delete_document(arrivals::DOCUMENT_NAME)?;
        } else {
            self.request_syncs(&replay.holders, &mut arrivals)?;
            let mut pending = salvage.pending;
            let device = self.store.get_principal().device;
            pending.retain(|version| arrivals.devices.get(&version.actor).is_some_and(|author| *author != device));
            self.update_document(salvage::DOCUMENT_NAME, &Salvage { head: Some(0), pending, ..Salvage::default() })?;
            self.update_document(arrivals::DOCUMENT_NAME, &arrivals)?;
        }
        Ok(replay.losses)
    }

    fn await_devices(&mut self, devices: &BTreeSet<DeviceId>, mut arrivals: Arrivals) -> Result<RepairProgress> {
        if !std::mem::replace(&mut arrivals.has_sync_time, true) {
            self.write_sync_time()?;
        }
        // Two damaged stores may wait for each other.
        self.answer_sync_requests(self.read_guarded_holder_id()?)?;
        self.request_syncs(devices, &mut arrivals)?;
        self.update_document(arrivals::DOCUMENT_NAME, &arrivals)?;
        self.update_document(AWAITED_DOCUMENT, devices).map(|()| RepairProgress::Waiting)
    }

    /// Saves a new write, which ends the wait of another damaged store for what this one cannot deliver.
    fn write_sync_time(&mut self) -> Result<()> {
        let (device, now_ms) = (self.store.get_principal().device, self.store.get_clock().get_wall_time_ms());
        Ok(sync_time::write_sync_time(self, device, now_ms)?)
    }

    /// Causes no commit if the document is unchanged.
    pub(crate) fn update_document(&self, name: &str, document: &impl serde::Serialize) -> Result<()> {
        let bytes = postcard::to_stdvec(document)?;
        let is_stored = documents::read_bytes(self.connection, name)?.as_ref() == Some(&bytes);
        if is_stored { Ok(()) } else { self.write_document_bytes(name, &bytes) }
    }

    /// Fails if the store has lost its revocations, and a peer's log that ends at `peer_head` may lack one. No replica
    /// gives a removed device the log through its own removal.
    pub(crate) fn check_peer_log(&self, peer_head: Position) -> Result<()> {
        if !self.state.is_repairing || self.read_revocations()?.is_some() {
            return Ok(());
        }
        match self.read_document::<Salvage>(salvage::DOCUMENT_NAME)?.and_then(|salvage| salvage.head) {
            Some(head) if head <= peer_head => Ok(()),
            _ => {
                Err(Error::Damaged("its list of removed devices is lost, and this peer lacks a part of its log".into()))
            }
        }
    }

    /// Fails while a repair has yet to bring back what the store showed.
    pub(crate) fn check_complete(&self) -> Result<()> {
        if !self.state.is_repairing || self.is_in_session {
            return Ok(());
        }
        Err(match self.read_document::<Vec<DeviceId>>(AWAITED_DOCUMENT)? {
            None => Error::from_corruption("it shows nothing until it has downloaded the household again"),
            Some(devices) => Error::Damaged(format!(
                "its intact writes may depend on damaged ones that other devices have; sync or remove these devices, \
                 and sync this one again: {}",
                Vec::from_iter(devices.iter().map(DeviceId::to_string)).join(", ")
            )),
        })
    }

    /// Returns what the last repair could not bring back.
    pub(crate) fn read_losses(&self) -> Result<Losses> {
        Ok(self.read_document(LOSSES_DOCUMENT)?.unwrap_or_default())
    }

    /// Adds a local record to what the last repair could not bring back.
    pub(crate) fn add_lost_record(&self, name: String) -> Result<()> {
        let mut losses = self.read_losses()?;
        losses.records.push(name);
        self.write_document(LOSSES_DOCUMENT, &losses)
    }

    /// Returns `true` once after each repair that salvaged the store.
    pub(crate) fn take_salvage_marker(&self) -> Result<bool> {
        let is_marked = self.read_document::<()>(MARKER_DOCUMENT)?.is_some();
        if is_marked { self.delete_document(MARKER_DOCUMENT).map(|()| true) } else { Ok(false) }
    }
}
