//! Damage to a device's store, and what its application does after the repair.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use homestate::{Error, Store, Version, action::ActionState::Refused};
use homestate_check::history::Operation;
use homestate_core::{Error::NotFound, contract};
use rand::{Rng as _, rngs::SmallRng, seq::IndexedRandom};

use super::{
    choose,
    cloud::Cloud,
    damaged_writes::PendingWrite,
    holds::DataLoss,
    household::Household,
    surviving_writes::{LoggedWrites, StoreContents},
};
use crate::fleet::household::convert_version;

/// Parts of the rows that have no other copy: unsent writes, actions and escrow counters.
const TARGETS: [&[u8]; 5] = [b"rule/", b"note/", b"action/", b"\0action", b"escrow"];

/// How long, without faults, a device with a lost guard has to answer a repair before the operator removes it.
const LOST_GUARD_TIMEOUT_MS: u64 = 20_000;

/// Cuts the database, overwrites a range of it, or overwrites a few bytes at one of the `TARGETS`.
fn damage_bytes(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    let target = choose(random, &TARGETS);
    let offsets: Vec<_> = memchr::memmem::find_iter(bytes, target).collect();
    let (start, max_length) = match offsets.choose(random).filter(|_| random.random()) {
        Some(&offset) => (offset, 20),
        None if random.random_bool(0.2) => return bytes.truncate(random.random_range(0..bytes.len())),
        None => (random.random_range(0..bytes.len()), 10_000),
    };
    let end = bytes.len().min(start + random.random_range(1..max_length));
    random.fill(&mut bytes[start..end]);
}

/// A store under repair has only its salvaged writes.
fn lacks_any_version(store: &Store, mut versions: impl Iterator<Item = Version>) -> Result<bool> {
    if store.is_repairing() {
        let salvaged_versions = store.list_salvaged_versions()?;
        return Ok(versions.any(|version| !salvaged_versions.contains(&version)));
    }
    let seen_versions = store.get_version_summary()?.visible;
    Ok(versions.any(|version| !seen_versions.contains(version)))
}

impl Household {
    pub(super) fn damage_store(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        if !self.begin_data_loss(cloud, index, DataLoss::Damage)? {
            return Ok(());
        }
        self.history.count_event("device.damage");
        self.close_connections(|connection| connection.involves_device(index));
        // The checker waives no write that one of these stores keeps.
        for (_, other) in self
            .devices
            .iter()
            .enumerate()
            .filter(|(other_index, other)| *other_index != index && other.damage_ns.is_none())
        {
            other.record_progress(cloud.was_restored(), &mut self.history)?;
        }
        let (device, random) = (&mut self.devices[index], &mut self.random);
        self.history.log(format_args!("the store of {:?} is damaged", device.get_replica()));
        let contents = StoreContents::read(&device.store)?;
        let pending_writes = PendingWrite::list(&device.store)?;
        let seen_versions = device.store.get_version_summary()?.visible;
        device.unwatched_actions = self.history.outcomes.list_actions(device.get_id());
        let damage_ns = *device.damage_ns.insert(self.history.read_clock_ns());
        self.history.outcomes.record_lost_watches(&device.unwatched_actions, damage_ns);
        device.forgotten_actions.extend(device.submitted.iter().map(|(_, description)| description.id));
        device.forgotten_actions.extend(device.held.keys());
        // A refusal that the store has lost is not final, so the application does not repeat such an action.
        let store = &device.store;
        let is_refused =
            |request_id: &str| store.get_action_status(request_id).is_ok_and(|status| status.state == Refused);
        // It does repeat a dependency, because `depends_on` names only actions that the store knows.
        let dependencies =
            BTreeSet::from_iter(device.submitted.iter().flat_map(|(action, _)| action.depends_on.clone()));
        device
            .submitted
            .retain(|(action, _)| dependencies.contains(&action.request_id) || !is_refused(&action.request_id));
        device.salvage_store(random.random(), |bytes| damage_bytes(bytes, random))?;
        self.damaged_writes.add_damage(device.history_index, pending_writes, seen_versions, &device.store)?;
        device.damage.add_damage(contents, &device.store)
    }

    /// Sometimes reads or writes an item of the store at `index`, which is under repair.
    pub(super) fn use_repairing_store(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        // A leaf may be unable to tell which keys it holds.
        if self.random.random() || !super::leaves::holds_name(&self.devices[index].store, super::workload::PREFIXES[0])
        {
            return Ok(());
        }
        self.devices[index].revision += 1;
        match self.build_client(cloud, index, None).run_item_operation() {
            Ok(saved) => {
                self.history.count_event(if saved.is_some() {
                    "device.write_in_repair"
                } else {
                    "device.read_in_repair"
                });
                let device = &self.devices[index];
                if let Some((write, version)) = saved {
                    self.damaged_writes.add_saved_write(device.history_index, &device.store, write, version);
                }
                Ok(())
            }
            Err(error) if matches!(error.downcast_ref(), Some(Error::Damaged(_))) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns the writes that the store at `index`, which is under repair, had and has lost.
    fn iter_destroyed_versions(&self, index: usize) -> impl Iterator<Item = Version> {
        let device = &self.devices[index];
        device.damage.destroyed_versions.iter().copied().chain(self.damaged_writes.iter_destroyed(device.history_index))
    }

    /// Returns the indexes of a store under repair, and of a store whose device its status names, and that lacks both its guard
    /// and a write that the damaged store has lost.
    fn find_awaited_lost_guard(&self) -> Result<Option<(usize, usize)>> {
        for (waiting_index, waiting) in
            self.devices.iter().enumerate().filter(|(_, device)| device.store.is_repairing())
        {
            for (index, awaited) in self.devices.iter().enumerate().filter(|(_, device)| device.has_lost_guard()) {
                let id = awaited.get_id().to_string();
                if waiting.store.get_guard_status()?.problem.is_some_and(|text| text.contains(&id)) {
                    let destroyed_versions = self.iter_destroyed_versions(waiting_index);
                    if lacks_any_version(&awaited.store, destroyed_versions)? {
                        return Ok(Some((waiting_index, index)));
                    }
                }
            }
        }
        Ok(None)
    }

    /// A store that has lost the write and its guard cannot answer for its former holder, so the operator removes its device, as the
    /// status of the waiting repair asks. If it is the last full replica, the application accepts the loss instead.
    pub(super) fn remove_awaited_device(&mut self, cloud: &mut Cloud) -> Result<()> {
        // The consent covers one repair.
        for device in self.devices.iter().filter(|device| !device.store.is_repairing()) {
            device.store.set_accept_loss(false);
        }
        if self.has_requests() {
            return Ok(());
        }
        if self.devices.iter().any(|device| self.history.outcomes.removed_devices.contains(&device.get_id())) {
            self.discard_removed_devices();
        }
        let Some((waiting_index, index)) = self.find_awaited_lost_guard()? else {
            self.lost_guard_wait_start_ms = None;
            return Ok(());
        };
        if cloud.now_ms < *self.lost_guard_wait_start_ms.get_or_insert(cloud.now_ms) + LOST_GUARD_TIMEOUT_MS {
            return Ok(());
        }
        self.lost_guard_wait_start_ms = None;
        if self.kinds.contains(super::kinds::Kind::Leaves) && !self.has_other_full_replica(self.devices[index].get_id())
        {
            self.history.count_event("device.consent_for_repair");
            self.devices[waiting_index].revision += 1;
            self.devices[waiting_index].store.set_accept_loss(true);
            return Ok(());
        }
        self.history.count_event("device.removal_for_repair");
        self.request_removal(cloud, index, index, true)
    }

    /// Submits each held action again whose status asks for that, because damage has destroyed its content.
    pub(super) fn resubmit_destroyed_actions(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        self.cancel_incomplete_actions(index)?;
        let device = &self.devices[index];
        let held = device.held.keys().filter(|id| device.damage_ns.is_none() && device.forgotten_actions.contains(id));
        for id in Vec::from_iter(held.copied()) {
            let status = self.devices[index].store.get_action_status(&id.to_string());
            let Ok(status) = status else { continue };
            let logged_id = contract::ActionId::new(&status.request_id, self.devices[index].get_id());
            let content = contract::get_held_submission(cloud.cluster.reference.get_log(self.id), &logged_id)?;
            if self.history.outcomes.needs_resubmission(&status, cloud.was_restored(), content.is_some())? {
                self.history.count_event("device.requested_resubmission");
                self.build_client(cloud, index, None).resubmit_action(id)?;
            }
        }
        Ok(())
    }

    /// Records what a completed repair has lost, and submits each action that the store has forgotten again.
    pub(super) fn check_repair(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        let device = &mut self.devices[index];
        let is_destroyed = |version| {
            device.damage.destroyed_versions.contains(&version)
                || self.damaged_writes.iter_destroyed(device.history_index).any(|destroyed| destroyed == version)
        };
        let result = device.repair_restarts.check_limit(cloud.cluster.reference.get_log(self.id), is_destroyed);
        result.map_err(|error| anyhow!("the repair of store {} {error}", device.history_index))?;
        let Some(damage_ns) = device.damage_ns.take_if(|_| !device.store.is_repairing()) else { return Ok(()) };
        // The first call on actions completes the report.
        device.store.list_actions()?;
        let losses = device.store.get_losses()?;
        self.history.log(format_args!("the repair of {:?} lost {losses}", device.get_replica()));
        let mut versions = Vec::from_iter(losses.writes.iter().map(|write| convert_version(write.version)));
        self.family.lost_keys.extend(losses.writes.iter().filter_map(|write| write.key.clone()));
        let unrecovered = LoggedWrites::list_unrecovered(cloud, self.id, &device.store)?;
        device.damage.record_repair(&device.store)?;
        let destroyed_actions = device.damage.destroyed_actions.list_without_writes(&losses).into_iter();
        let action_versions =
            BTreeSet::from_iter(destroyed_actions.flat_map(|id| self.history.outcomes.get_write_versions(id)));
        // A report names an action in place of its writes.
        let mut returned_versions = Vec::new();
        for (version, is_returned) in unrecovered {
            let is_unlisted = losses.is_incomplete && device.damage.destroyed_versions.contains(&version);
            let converted = convert_version(version);
            if (is_unlisted || action_versions.contains(&converted)) && !versions.contains(&converted) {
                versions.push(converted);
                returned_versions.extend(is_returned.then_some(converted));
            }
        }
        if !returned_versions.is_empty() {
            self.history.record_between([damage_ns; 2], Operation::WritesReturned { versions: returned_versions });
        }
        if !losses.is_empty() || !versions.is_empty() {
            // It shows which unsent writes have kept their versions.
            device.record_progress(true, &mut self.history)?;
            self.history
                .record_since(damage_ns, Operation::DeviceRepaired { device: device.history_index, lost: versions });
        }
        for action in device.damage.destroyed_actions.list_reported_documents(&losses) {
            self.history.record_since(damage_ns, Operation::SubmitterLost { action });
            self.history.outcomes.record_destroyed_document(action);
        }
        if losses.write_count > 0 {
            self.history.count_event("device.lost_writes");
        }
        if losses.write_count > 0 || losses.is_incomplete {
            device.reads.iter_mut().for_each(|read| read.precedes_loss = true);
        }
        if !losses.is_empty() {
            self.record_repair_loss(cloud, self.devices[index].get_id())?;
        }
        let device = &self.devices[index];
        let rewritten = self.damaged_writes.take_rewritten(device.history_index, &device.store)?.into_iter();
        self.history
            .rewritten_versions
            .extend(rewritten.map(|(new, old)| (convert_version(new), convert_version(old))));
        let submitted = device.submitted.iter().map(|(_, description)| description.id);
        for id in submitted.chain(device.held.keys().copied()).collect::<BTreeSet<_>>() {
            if let Err(Error::Core(NotFound(_))) = self.devices[index].store.get_action_status(&id.to_string()) {
                let is_reported = self.devices[index].damage.destroyed_actions.is_reported(id, &losses);
                ensure!(is_reported, "the repair lost action {id}, which was intact or which its report lacks");
                self.history.count_event("device.lost_action");
                self.build_client(cloud, index, None).resubmit_action(id)?;
                let status = self.devices[index].store.get_action_status(&id.to_string());
                // A restore would lose this refusal of the store's own, and decide the action again.
                if status.is_ok_and(|status| status.state == Refused && status.decided_at_ms.is_none()) {
                    self.devices[index].discard_backup_holding(id);
                }
            }
        }
        self.devices[index].record_decisions(&mut self.history)
    }
}
