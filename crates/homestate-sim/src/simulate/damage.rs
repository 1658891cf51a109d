//! Damage to a device's store, and what its application does after the repair.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use homestate::{Error, HouseholdId, Store, Version, action::ActionState::Refused};
use homestate_check::history::Operation;
use homestate_core::{
    Error::NotFound, log::Replica as _, membership::sync_time::write_sync_time, system::is_system_key,
};
use rand::{Rng as _, rngs::SmallRng, seq::IndexedRandom};

use super::{choose, cloud::Cloud, holds::DataLoss, household::Household, reference::Reference};
use crate::fleet::household::convert_version;

/// Parts of the rows that have no other copy: unsent writes, actions and escrow counters.
const TARGETS: [&[u8]; 5] = [b"rule/", b"note/", b"action/", b"\0action", b"escrow"];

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

/// Lists the writes that `store` has seen, except those of its own device that never had a position.
fn list_shared_versions(store: &Store) -> Result<BTreeSet<Version>> {
    let expand = |last: Version| (1..=last.sequence).map(move |sequence| Version { sequence, ..last });
    let mut versions = BTreeSet::from_iter(store.get_version_summary()?.visible.iter().flat_map(expand));
    let pending = store.read(|replica| Ok(replica.read_unpositioned(&Default::default(), usize::MAX)?))?;
    for (version, device) in pending.iter().flat_map(|batch| batch.versions.iter()) {
        if device == store.get_principal().device {
            versions.remove(&version);
        }
    }
    let rewound = store.read(|replica| Ok(replica.get_reupload_actors()?))?.unwrap_or_default();
    versions.extend(
        rewound.iter().flat_map(|entry| expand(Version { actor: entry.actor, sequence: entry.positioned_sequence })),
    );
    Ok(versions)
}

/// Lists the writes that a restore has lost and no store has brought back. A report that calls itself incomplete may omit them.
fn list_missing_versions(cloud: &Cloud, household: HouseholdId) -> BTreeSet<Version> {
    let list_versions = |logs: &Reference| {
        let appends = logs.households.get(&household).into_iter().flat_map(|log| &log.appends);
        let entries = appends.flat_map(|append| &append.records).flat_map(|record| record.batch.iter_entries());
        BTreeSet::from_iter(entries.filter(|entry| !is_system_key(entry.header.key)).map(|entry| entry.header.version))
    };
    let replaced = BTreeSet::from_iter(cloud.lost_logs.values().flat_map(|logs| list_versions(&logs.replaced)));
    &replaced - &list_versions(&cloud.cluster.reference)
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
        device.damaged_versions = list_shared_versions(&device.store)?;
        device.damage_ns = Some(self.history.read_clock_ns());
        device.forgotten_actions.extend(device.submitted.iter().map(|(_, description)| description.id));
        device.forgotten_actions.extend(device.held.keys());
        // A refusal that the store has lost is not final, so the application does not repeat such an action.
        let store = &device.store;
        let is_refused =
            |request_id: &str| store.get_action_status(request_id).is_ok_and(|status| status.state == Refused);
        device.submitted.retain(|(action, _)| !is_refused(&action.request_id));
        device.salvage_store(random.random(), |bytes| damage_bytes(bytes, random))
    }

    /// The command line does this after a sync. It ends a repair's wait for a write that its author has lost too.
    fn record_sync_times(&mut self) -> Result<()> {
        for device in self.devices.iter_mut().filter(|device| !device.store.is_repairing()) {
            let (id, now_ms) = (device.get_id(), device.store.get_clock().get_wall_time_ms());
            device.store.write(|transaction| Ok(write_sync_time(transaction, id, now_ms)?))?;
            device.revision += 1;
        }
        Ok(())
    }

    /// Records what a completed repair has lost, and submits each action that the store has forgotten again.
    pub(super) fn check_repair(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        if self.devices[index].store.is_repairing() && !cloud.settings.has_faults && self.random.random_bool(0.01) {
            self.record_sync_times()?;
        }
        let device = &mut self.devices[index];
        let Some(damage_ns) = device.damage_ns.take_if(|_| !device.store.is_repairing()) else { return Ok(()) };
        let losses = device.store.get_losses()?;
        self.history.log(format_args!("the repair of {:?} lost {losses}", device.get_replica()));
        if !losses.is_empty() {
            let mut versions = Vec::from_iter(losses.writes.iter().map(|write| convert_version(write.version)));
            if losses.is_incomplete {
                let unlisted = &list_missing_versions(cloud, self.id) & &device.damaged_versions;
                versions.extend(unlisted.into_iter().map(convert_version));
            }
            self.history
                .record_since(damage_ns, Operation::DeviceRepaired { device: device.history_index, lost: versions });
        }
        if losses.write_count > 0 {
            self.history.count_event("device.lost_writes");
        }
        if losses.write_count > 0 || losses.is_incomplete {
            // A put is refused if its token names a lost write.
            device.reads.clear();
        }
        if !losses.is_empty() {
            self.record_repair_loss(cloud, self.devices[index].get_id())?;
        }
        let device = &self.devices[index];
        let submitted = device.submitted.iter().map(|(_, description)| description.id);
        for id in submitted.chain(device.held.keys().copied()).collect::<BTreeSet<_>>() {
            if let Err(Error::Core(NotFound(_))) = self.devices[index].store.get_action_status(&id.to_string()) {
                ensure!(!losses.is_empty(), "the repair lost action {id}, and reported no loss");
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
