//! The phase of a seed with load and faults.

use std::collections::BTreeMap;

use anyhow::Result;
use homestate::{DeviceId, action::ActionState};
use homestate_check::history::Operation;
use homestate_consensus::simulation;
use homestate_core::{contract, membership, memory_log::MemoryLog, request::Request};
use rand::Rng as _;

use super::{
    cloud::SHARD,
    device::SimulatedDevice,
    network::Connection,
    operator::OperatorRequest,
    scenario::{DataLoss, Scenario, WEEK_MS, build_split, choose},
    workload::{BUDGET, Client},
};

const STEP_COUNT: usize = 400;

impl Scenario {
    pub(super) fn run_faults(&mut self) -> Result<()> {
        self.has_faults = true;
        simulation::degrade_network(&mut self.cloud.world);
        let server_fault_share = choose(&mut self.random, &[0.0, 0.02, 0.05, 0.15]);
        let device_fault_share = choose(&mut self.random, &[0.05, 0.2]);
        // Only this node may lose its disk.
        let (victim, mut disk_backups) = (choose(&mut self.random, &self.cloud.world.list_nodes()), BTreeMap::new());
        for _ in 0..STEP_COUNT {
            let index = self.random.random_range(0..self.devices.len());
            if self.random.random_bool(0.25) {
                let (workload, device) = (&mut self.workload, &mut self.devices[index]);
                let (random, history) = (&mut self.random, &mut self.history);
                Client { workload, device, random, history, was_cloud_restored: self.cloud.was_restored() }
                    .run_operation()?;
            }
            if self.random.random_bool(server_fault_share) {
                self.history.count_event("cloud.fault_or_repair");
                simulation::inject_fault(&mut self.cloud.world, victim, &mut disk_backups);
            }
            if self.random.random_bool(device_fault_share) {
                self.inject_household_event(index)?;
            }
            let duration_ms = self.random.random_range(1..40);
            self.run_step(duration_ms)?;
        }
        Ok(())
    }

    fn inject_household_event(&mut self, index: usize) -> Result<()> {
        let other = (index + self.random.random_range(1..self.devices.len())) % self.devices.len();
        self.devices[index].revision += 1;
        match self.random.random_range(0..20) {
            0..4 => {
                let (cloud, peers) = (self.random.random_bool(0.55), self.random.random_bool(0.6));
                self.close_connections(|connection| connection.involves_device(index));
                self.devices[index].set_links(cloud, peers, &mut self.history);
            }
            4 | 5 => self.close_connections(|connection| connection.involves_device(index)),
            6..9 if self.devices[index].has_peer_link && self.devices[other].has_peer_link => {
                self.close_connections(|connection| {
                    connection.involves_device(index) && connection.involves_device(other)
                });
                let mut connection = Connection::to_peer(index, other, &self.devices, self.cloud.world.now_ms);
                connection.request_sync(&mut self.history);
                self.connections.push(connection);
            }
            9 | 10 => self.connections.iter_mut().for_each(|connection| connection.request_sync(&mut self.history)),
            11 => {
                if self.random.random() {
                    self.devices[index].clock.reboot();
                }
                self.restart_device(index, "device.restart")?;
            }
            12 => {
                self.history.count_event("device.compaction");
                self.devices[index].store.compact()?;
            }
            13 | 14 => {
                self.history.count_event("cloud.compaction");
                for leader in self.cloud.world.list_leaders(SHARD) {
                    self.cloud.get_log(leader.node)?.compact()?;
                }
            }
            15 => {
                let request = Request::Contract(build_split(&mut self.random, self.devices.len() as u64));
                OperatorRequest::send(request, &mut self.cloud);
            }
            16 => {
                // An amount above the share is refused, which is as good a test.
                let (recipient, amount) = (DeviceId(other as u64 + 1), self.random.random_range(1..100));
                if self.devices[index].store.transfer_share(BUDGET, recipient, amount).is_ok() {
                    self.history.count_event("device.share_transfer");
                }
            }
            17 | 18 if self.data_loss == DataLoss::DeviceRestore => self.advance_device_restore(index)?,
            17 | 18 if self.data_loss == DataLoss::CloudRestore => self.advance_cloud_restore()?,
            17 if self.data_loss == DataLoss::DeviceRemoval && self.history.outcomes.removed_device.is_none() => {
                self.request_removal(index);
            }
            19 if self.rollover_ns.is_none() && self.random.random_bool(0.2) => {
                self.history.count_event("cloud.next_budget_period");
                self.rollover_ns = Some(self.history.read_clock_ns());
                self.cloud.world.machines.values_mut().for_each(|machine| machine.clock_offset_ms += WEEK_MS);
                self.devices.iter().for_each(|device| device.clock.advance(WEEK_MS));
                self.history.outcomes.now_ms += WEEK_MS as i64;
            }
            _ => {}
        }
        Ok(())
    }

    /// Takes a backup, or restores the one that exists.
    fn advance_device_restore(&mut self, index: usize) -> Result<()> {
        if !self.devices[index].has_backup() {
            return self.devices[index].take_backup(self.random.random(), &mut self.history);
        }
        self.history.count_event("device.restore");
        self.close_connections(|connection| connection.involves_device(index));
        let history_index = self.devices.iter().map(|device| device.history_index + 1).max().expect("not empty");
        self.devices[index].restore_backup(history_index, self.random.random(), &mut self.history)
    }

    /// Takes a backup, or restores the one that exists.
    fn advance_cloud_restore(&mut self) -> Result<()> {
        let Some((mut backup, backup_ns)) = self.cloud_backup.take() else {
            self.cloud_backup = self.cloud.take_backup()?.map(|backup| (backup, self.history.read_clock_ns()));
            self.history.log(format_args!("the cloud has a backup: {}", self.cloud_backup.is_some()));
            return Ok(());
        };
        if self.would_lose_sent_webhook(&mut backup)? {
            self.history.count_event("cloud.restore_skipped");
            return Ok(());
        }
        self.history.count_event("cloud.restore");
        self.close_connections(|connection| connection.get_cloud_session().is_some());
        self.dispatchers.stop_all();
        self.history.record_since(backup_ns, Operation::CloudRestored);
        self.cloud.restore_backup(backup, self.history.outcomes.now_ms)
    }

    /// A restore that leaves no trace of a commit cannot keep its webhook from being sent again.
    fn would_lose_sent_webhook(&self, backup: &mut MemoryLog) -> Result<bool> {
        for id in &self.dispatchers.delivered {
            let is_known = |device: &SimulatedDevice| {
                device.store.get_action_status(&id.request_id).is_ok_and(|status| status.state != ActionState::Held)
            };
            if contract::get_record(backup, id)?.is_none() && !self.devices.iter().any(is_known) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The device keeps working, and its peers relay its writes until they learn of the removal.
    fn request_removal(&mut self, index: usize) {
        self.history.count_event("device.removal");
        let device = self.devices[index].store.get_principal().device;
        self.history.outcomes.removed_device = Some(device);
        let request = Request::Membership(membership::Request::RemoveDevice { device });
        self.removal = Some((index, self.history.read_clock_ns(), OperatorRequest::send(request, &mut self.cloud)));
    }
}
