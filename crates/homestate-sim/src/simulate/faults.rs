//! A household's random operations and faults.

use anyhow::Result;
use homestate::{DeviceId, action::PeriodLength};
use homestate_core::{membership, view::ItemView as _};
use rand::Rng as _;

use super::{
    choose,
    cloud::Cloud,
    holds::DataLoss,
    household::Household,
    kinds::Kind,
    network::Connection,
    workload::{BUDGET, Client},
};

const MAX_STORE_COUNT: usize = 6;
const FAULT_NUMBER_COUNT: u32 = 27;
/// `fault_share` is the chance that one of this many fault numbers is drawn, so that a new one makes no other rarer.
const NUMBERS_PER_SHARE: f64 = 20.0;

impl Household {
    /// Runs the clients, and injects at most one fault.
    pub fn inject_events(&mut self, cloud: &mut Cloud) -> Result<()> {
        if self.kinds.contains(Kind::Policy) { self.run_policy_clients(cloud) } else { self.run_clients(cloud) }?;
        if self.kinds.contains(Kind::Scopes) {
            self.run_scope_client(cloud)?;
        }
        if self.kinds.contains(Kind::Erasure) {
            self.run_erasure_client(cloud)?;
        }
        if self.kinds.contains(Kind::Leaves) {
            self.change_subscription()?;
        }
        if self.random.random_bool(self.fault_share * f64::from(FAULT_NUMBER_COUNT) / NUMBERS_PER_SHARE) {
            let index = self.random.random_range(0..self.devices.len());
            self.inject_fault(cloud, index)?;
        }
        if cloud.settings.max_batch_bytes < usize::MAX && self.random.random_bool(0.2) {
            self.start_compacted_catch_up(cloud)?;
        }
        Ok(())
    }

    /// Compacts a device that has pending writes, and connects it to a peer whose log is behind. Only such a catch-up
    /// sends its required writes in parts, and random faults rarely combine to one.
    fn start_compacted_catch_up(&mut self, cloud: &Cloud) -> Result<()> {
        let indexes = [(); 2].map(|()| self.random.random_range(0..self.devices.len()));
        let [sender, receiver] = indexes.map(|index| &self.devices[index]);
        let is_between = |connection: &Connection| indexes.iter().all(|&index| connection.involves_device(index));
        if sender.get_id() == receiver.get_id()
            || [sender, receiver].iter().any(|device| !device.has_peer_link || device.store.is_repairing())
            || self.connections.iter().any(is_between)
        {
            return Ok(());
        }
        let [sent, received] = [sender, receiver].map(|device| device.store.read(|view| Ok(view.get_knowledge()?)));
        let (sent, received) = (sent?, received?);
        if sent.cursor.position > received.cursor.position && !received.unpositioned.contains_all(&sent.unpositioned) {
            sender.store.compact()?;
            self.devices[indexes[0]].revision += 1;
            self.connect_peers(cloud, indexes[0], indexes[1]);
        }
        Ok(())
    }

    fn connect_peers(&mut self, cloud: &Cloud, index: usize, other: usize) {
        let mut connection = Connection::to_peer(index, other, &self.devices, cloud.now_ms);
        connection.request_sync(&mut self.history);
        self.connections.push(connection);
    }

    /// Runs at most one operation of a device, and one of the cloud service.
    pub fn run_clients(&mut self, cloud: &mut Cloud) -> Result<()> {
        let index = self.random.random_range(0..self.devices.len());
        if self.kinds.contains(Kind::RepairUse) && self.devices[index].store.is_repairing() {
            self.use_repairing_store(cloud, index)?;
        }
        if self.random.random_bool(0.25) && !self.devices[index].store.is_repairing() {
            let fresh_device = self.choose_fresh_device(index)?;
            if self.kinds.contains(Kind::Family)
                && self.devices[index].has_synchronized
                && self.random.random_bool(0.25)
            {
                self.submit_related_actions(cloud, index, fresh_device)?;
            } else {
                self.build_client(cloud, index, fresh_device).run_operation()?;
            }
            // A later action must not declare a read of the keys that the history omits.
            let has_omitted_keys =
                [Kind::Family, Kind::Erasure, Kind::Policy].into_iter().any(|kind| self.kinds.contains(kind));
            self.devices[index].reads.retain(|read| !(has_omitted_keys && read.token.read.get_name().is_empty()));
        }
        if self.kinds.contains(Kind::Service) && self.random.random_bool(0.05) {
            self.service.start_operation(self.id, cloud, &self.workload, &mut self.random, &mut self.history)?;
        }
        Ok(())
    }

    pub(super) fn build_client(
        &mut self,
        cloud: &Cloud,
        index: usize,
        fresh_device: Option<(DeviceId, Option<u32>)>,
    ) -> Client<'_> {
        let (workload, device) = (&mut self.workload, &mut self.devices[index]);
        let (random, history) = (&mut self.random, &mut self.history);
        let escrow_budget =
            if self.kinds.contains(Kind::Family) { super::family::ALLOWANCE } else { super::workload::BUDGET };
        Client {
            escrow_budget,
            workload,
            device,
            random,
            history,
            fresh_device,
            was_cloud_restored: cloud.was_restored(),
        }
    }

    /// Returns a device for an action's `fresh_from`, and its history index unless its store may be replaced or copied.
    fn choose_fresh_device(&mut self, submitter: usize) -> Result<Option<(DeviceId, Option<u32>)>> {
        let device = &self.devices[self.random.random_range(0..self.devices.len())];
        if !self.kinds.contains(Kind::FreshFrom) || !device.has_synchronized || self.random.random_bool(0.7) {
            return Ok(None);
        }
        let has_one_store = !self.kinds.contains(Kind::DeviceCopy) && !self.kinds.contains(Kind::DeviceRestore);
        let record = self.devices[submitter].store.read(|view| Ok(membership::get_device(view, device.get_id())?))?;
        Ok(record.map(|_| (device.get_id(), has_one_store.then_some(device.history_index))))
    }

    fn inject_fault(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        let other = (index + self.random.random_range(1..self.devices.len())) % self.devices.len();
        let is_other_device =
            self.devices[index].get_id() != self.devices[other].get_id() && !self.devices[other].store.is_repairing();
        self.devices[index].revision += 1;
        match self.random.random_range(0..FAULT_NUMBER_COUNT) {
            0..4 => {
                let (cloud, peers) = (self.random.random_bool(0.55), self.random.random_bool(0.6));
                self.change_links(index, cloud, peers);
            }
            4 | 5 => self.close_connections(|connection| connection.involves_device(index)),
            11 => {
                if self.random.random() {
                    self.devices[index].clock.reboot();
                }
                self.restart_device(index, "device.restart")?;
            }
            _ if self.devices[index].store.is_repairing() => {}
            6..9 if is_other_device && self.devices[index].has_peer_link && self.devices[other].has_peer_link => {
                self.close_connections(|connection| {
                    connection.involves_device(index) && connection.involves_device(other)
                });
                self.connect_peers(cloud, index, other);
            }
            9 | 10 => self.connections.iter_mut().for_each(|connection| connection.request_sync(&mut self.history)),
            12 => {
                self.history.count_event("device.compaction");
                self.devices[index].store.compact()?;
            }
            13 | 14 => {
                self.history.count_event("cloud.compaction");
                cloud.cluster.compact_household(self.id)?;
            }
            15 => self.request_split(cloud),
            16 if is_other_device => {
                // An amount above the share is refused, which is as good a test.
                let (recipient, amount) = (self.devices[other].get_id(), self.random.random_range(1..100));
                if self.devices[index].store.transfer_share(BUDGET, recipient, amount).is_ok() {
                    self.history.count_event("device.share_transfer");
                }
            }
            17 | 18 if self.kinds.contains(Kind::DeviceRestore) => self.advance_device_restore(cloud, index)?,
            19 if self.kinds.contains(Kind::DeviceCopy) && self.has_room() => self.copy_store(index)?,
            20 if self.kinds.contains(Kind::Enrollment) && self.has_room() => self.request_enrollment(cloud),
            21 if self.kinds.contains(Kind::Removal) && is_other_device => {
                let may_end_hold = self.kinds.contains(Kind::Override) || !self.kinds.contains(Kind::CloudRestore);
                let is_by_operator = may_end_hold && self.random.random();
                self.request_removal(cloud, index, other, is_by_operator)?;
            }
            22 | 23 if self.kinds.contains(Kind::Refund) => self.request_refund(cloud, index)?,
            24..27 if self.kinds.contains(Kind::DeviceDamage) => self.damage_store(cloud, index)?,
            17..22 if self.kinds.contains(Kind::Ledger) => self.request_write_off(cloud, self.devices[index].get_id()),
            22..27 if self.kinds.contains(Kind::Ledger) => {
                // The clocks start on a Monday and step by a week, so the checker sees the same boundary for both.
                let period = choose(&mut self.random, &[PeriodLength::Day, PeriodLength::Week]);
                self.request_period(cloud, period)
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes a backup, or restores the one that exists.
    fn advance_device_restore(&mut self, cloud: &mut Cloud, index: usize) -> Result<()> {
        if !self.devices[index].has_backup() {
            return self.devices[index].take_backup(self.random.random(), &mut self.history);
        }
        if !self.begin_data_loss(cloud, index, DataLoss::Backup)? {
            return Ok(());
        }
        self.history.count_event("device.restore");
        self.close_connections(|connection| connection.involves_device(index));
        let history_index = self.take_history_index();
        if self.kinds.contains(Kind::GuardRestore)
            && !self.kinds.contains(Kind::CloudRestore)
            && history_index.is_multiple_of(2)
        {
            self.history.count_event("device.guard_restore");
            self.devices[index].restore_guard();
        }
        self.devices[index].restore_backup(history_index, self.random.random(), &mut self.history)
    }

    fn copy_store(&mut self, index: usize) -> Result<()> {
        if !self.devices[index].has_copy
            && !self.history.outcomes.removed_devices.contains(&self.devices[index].get_id())
        {
            self.history.count_event("device.copy");
            if !self.devices[index].held.is_empty() {
                self.history.count_event("device.copy_with_held_action");
            }
            let history_index = self.take_history_index();
            let copy =
                self.devices[index].copy_without_guard(history_index, self.random.random(), &mut self.history)?;
            self.devices.push(copy);
        }
        Ok(())
    }

    /// Follows [`Cloud::step_clocks`].
    pub fn step_clocks(&mut self, cloud: &Cloud, step_ms: u64) {
        self.rollover_ns.get_or_insert(self.history.read_clock_ns());
        self.devices.iter().for_each(|device| device.clock.advance(step_ms));
        self.history.outcomes.now_ms = cloud.get_wall_time_ms();
    }

    pub(super) fn has_room(&self) -> bool {
        self.devices.len() + self.requests.len() < MAX_STORE_COUNT
    }

    pub(super) fn change_links(&mut self, index: usize, cloud: bool, peers: bool) {
        self.close_connections(|connection| connection.involves_device(index));
        self.devices[index].set_links(cloud, peers, &mut self.history);
    }
}
