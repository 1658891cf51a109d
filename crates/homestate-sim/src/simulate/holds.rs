//! A household's side of a restore: which stores the hold awaits, and which reports it does without.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, ensure};
use homestate::{DeviceId, Role, Version, action::Consistency};
use homestate_check::history::{ActionId, DeviceIndex, Operation};
use homestate_core::{
    contract, knowledge::VersionVector, log::LogSource as _, memory_log::MemoryLog, request::Request, restore,
};
use rand::Rng as _;

use super::{
    cloud::Cloud,
    household::Household,
    kinds::Kind,
    lost_logs::{DecisionId, list_decisions, list_idempotency_key_holders},
    operator::OperatorRequest,
    outcomes::OutcomeChecker,
};

/// A cluster's hold that may end without some report.
pub struct Waiver {
    /// The decisions in the log at the last step of the hold.
    pub known_decisions: BTreeSet<DecisionId>,
    /// The actions whose idempotency keys it had then. A peer may have relayed a submitter's record without its key.
    pub known_key_holders: BTreeSet<ActionId>,
    /// The writes that it had then.
    pub known_versions: VersionVector,
    /// Otherwise the hold lacks only what leaves have seen of others' writes, and no decision that its submitter had.
    pub lacks_whole_report: bool,
    is_held: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum DataLoss {
    Backup,
    Damage,
    /// A repair has reported a loss.
    Repair,
}

#[derive(Default)]
pub struct Holds {
    /// Just before the first restore whose losses only the stores may still hold.
    start_ns: Option<u64>,
    /// By the generation that each restore has replaced.
    pub restore_times_ns: BTreeMap<u64, u64>,
    /// By generation.
    pub waivers: BTreeMap<u64, Waiver>,
    /// The decisions that their submitters had at a gap, each with the generation that the gap ended.
    pub received_decisions: BTreeSet<(u64, DecisionId)>,
    /// The writes that a gap has lost, and that no full replica held then.
    pub lost_versions: BTreeSet<Version>,
    /// The retirements that a gap has lost, and that a leaf had received.
    pub leaf_retirements: BTreeSet<Version>,
    /// The actions whose commit a gate has denied. Each must turn out to be waived.
    pub denied_commits: BTreeSet<ActionId>,
    /// The stores that have a lost position, each with the generation that lost it, until the hold ends.
    awaited_stores: Vec<(DeviceIndex, u64)>,
    /// The household has been held ever since its last restore.
    pub is_first_hold: bool,
    /// That hold has ended, and its outcomes may take further rounds.
    has_unchecked_effects: bool,
    /// The cluster that the household's last restore replaced. A later restore of another shard keeps its log.
    replaced_generation: u64,
    /// With the generation whose hold it ends.
    override_request: Option<(u64, OperatorRequest)>,
    /// When each device last lost data.
    loss_times_ms: BTreeMap<(DeviceId, DataLoss), u64>,
}

impl Waiver {
    fn read_log(outcomes: &OutcomeChecker, log: &mut MemoryLog, lacks_whole_report: bool) -> Result<Self> {
        Ok(Self {
            lacks_whole_report,
            known_decisions: list_decisions(outcomes, log)?.into_keys().collect(),
            known_key_holders: list_idempotency_key_holders(log)?,
            known_versions: log
                .get_actor_changes(0)?
                .iter()
                .map(|entry| Version { actor: entry.actor, sequence: entry.sequence })
                .collect(),
            is_held: restore::get_awaited_devices(log)?.is_some(),
        })
    }
}

impl Household {
    pub(super) fn is_held(&self, cloud: &mut Cloud) -> Result<bool> {
        Ok(restore::get_awaited_devices(cloud.cluster.reference.get_log(self.id))?.is_some())
    }

    /// Reports whether a store may hold the only copy of a decision, because a restored cloud has not archived it yet.
    fn may_hold_only_copy(&self, cloud: &mut Cloud) -> Result<bool> {
        let Some(archive) = cloud.archive.as_mut().filter(|_| self.holds.start_ns.is_some()) else { return Ok(false) };
        let is_held =
            archive.is_from_earlier_cluster || restore::get_awaited_devices(archive.logs.get_log(self.id))?.is_some();
        // A household that stayed deleted through a restore has no hold, and takes no report until it is restored by name.
        Ok(is_held || archive.logs.households[&self.id].is_deleted || cloud.has_old_cluster())
    }

    fn may_combine(&self, loss: DataLoss) -> bool {
        loss != DataLoss::Backup || self.kinds.contains(Kind::CombinedLoss)
    }

    /// Returns whether the store at `index` may lose data now, and if so, notes that it does.
    pub(super) fn begin_data_loss(&mut self, cloud: &mut Cloud, index: usize, loss: DataLoss) -> Result<bool> {
        let device = self.devices[index].get_id();
        // A store whose report was waived may hold the only copy at any later time.
        let may_be_waived = loss == DataLoss::Damage && !self.holds.waivers.is_empty();
        let is_combined = self.may_hold_only_copy(cloud)?;
        if self.history.outcomes.removed_devices.contains(&device)
            || may_be_waived
            || is_combined && !self.may_combine(loss)
        {
            return Ok(false);
        }
        if is_combined && loss == DataLoss::Damage {
            self.history.count_event("device.damage_during_hold");
        } else if is_combined {
            self.history.count_event("device.restore_during_hold");
            self.waive_reports(cloud, Some(device))?;
        }
        self.holds.loss_times_ms.insert((device, loss), cloud.now_ms);
        Ok(true)
    }

    /// Damage waives a store's report only if its repair reports a loss.
    pub(super) fn record_repair_loss(&mut self, cloud: &mut Cloud, device: DeviceId) -> Result<()> {
        self.holds.loss_times_ms.insert((device, DataLoss::Repair), cloud.now_ms);
        self.waive_reports(cloud, Some(device))
    }

    /// Reports whether `device` may never report what it knew.
    pub fn may_have_forgotten(&self, device: DeviceId) -> bool {
        self.history.outcomes.removed_devices.contains(&device)
            || self.holds.loss_times_ms.keys().any(|(lossy, _)| *lossy == device)
    }

    pub fn has_reported_loss(&self, device: DeviceId) -> bool {
        self.holds.loss_times_ms.contains_key(&(device, DataLoss::Repair))
    }

    pub fn has_lost_device_data(&self) -> bool {
        !self.holds.loss_times_ms.is_empty()
    }

    /// Reports whether a restore now would lose no period that a store has lost too, unless the seed allows that.
    pub fn can_survive_restore(&self, cloud: &Cloud) -> bool {
        self.holds
            .loss_times_ms
            .iter()
            .all(|(&(_, loss), &time_ms)| cloud.is_durable_through(time_ms) || self.may_combine(loss))
    }

    /// Records that the hold, if there is one, may end without the reports of `device`, or of every device.
    pub(super) fn waive_reports(&mut self, cloud: &mut Cloud, device: Option<DeviceId>) -> Result<()> {
        self.record_waiver(cloud, device, true)
    }

    /// See [`Waiver::lacks_whole_report`].
    pub(super) fn record_waiver(
        &mut self,
        cloud: &mut Cloud,
        device: Option<DeviceId>,
        lacks_whole_report: bool,
    ) -> Result<()> {
        let Some(start_ns) = self.holds.start_ns else { return Ok(()) };
        for store in self.devices.iter().filter(|store| device.is_none_or(|device| store.get_id() == device)) {
            let device = store.history_index;
            let operation = match lacks_whole_report {
                true => Operation::ReportWaived { device },
                false => Operation::ReportPartial { device },
            };
            self.history.record_since(start_ns, operation);
        }
        let waiver = Waiver::read_log(&self.history.outcomes, cloud.cluster.reference.get_log(self.id), false)?;
        self.holds.waivers.entry(cloud.cluster.generation).or_insert(waiver).lacks_whole_report |= lacks_whole_report;
        Ok(())
    }

    /// Follows a step of the cloud.
    pub(super) fn advance_hold(&mut self, cloud: &mut Cloud) -> Result<()> {
        if let Some(archive) = cloud.archive.as_mut().filter(|archive| !archive.is_from_earlier_cluster) {
            archive.check_grants(self.id, cloud.cluster.reference.get_log(self.id))?;
        }
        if self.holds.has_unchecked_effects && !contract::has_due_settlement(cloud.cluster.reference.get_log(self.id))?
        {
            self.holds.has_unchecked_effects = false;
            self.check_pending_effects(cloud)?;
        }
        // A hold begins again when a report reveals a device whose enrollment a gap has lost.
        if self.holds.start_ns.is_none() && self.history.has_archive_gap && self.is_held(cloud)? {
            self.holds.start_ns = self.holds.restore_times_ns.values().next_back().copied();
        }
        if self.holds.start_ns.is_none() {
            return Ok(());
        }
        let (generation, is_held) = (cloud.cluster.generation, self.is_held(cloud)?);
        if let Some(waiver) = self.holds.waivers.get_mut(&generation) {
            waiver.is_held &= is_held;
            if waiver.is_held {
                let log = cloud.cluster.reference.get_log(self.id);
                *waiver = Waiver::read_log(&self.history.outcomes, log, waiver.lacks_whole_report)?;
            }
        }
        self.holds.has_unchecked_effects |= self.holds.is_first_hold && !is_held;
        self.holds.is_first_hold &= is_held;
        if !is_held && !cloud.cluster.reference.households[&self.id].is_deleted {
            self.check_reports()?;
        }
        if let Some((own_generation, mut request)) = self.holds.override_request.take()
            && own_generation == generation
        {
            match request.poll_response(cloud)? {
                Some(_) => self.history.count_event("cloud.override"),
                None => self.holds.override_request = Some((generation, request)),
            }
        }
        if is_held && cloud.settings.has_faults && self.kinds.contains(Kind::Override) && self.random.random_bool(0.03)
        {
            self.abandon_hold(cloud)?;
        }
        if is_held {
            self.handle_incomplete_reports(cloud)?;
            let awaited = restore::get_awaited_devices(cloud.cluster.reference.get_log(self.id))?;
            self.repeat_lost_removals(cloud, &awaited.unwrap_or_default())?;
        }
        if !is_held && !self.may_hold_only_copy(cloud)? {
            self.holds.start_ns = None;
        }
        Ok(())
    }

    /// The operator ends a hold that awaits only stores that have lost data. It waives no other store's report.
    fn handle_incomplete_reports(&mut self, cloud: &mut Cloud) -> Result<()> {
        let log = cloud.cluster.reference.get_log(self.id);
        let listed_devices = restore::list_incomplete_reports(log)?;
        for &id in &listed_devices {
            // A sync outside a hold makes up for what the store had lost before it began. A copy starts with a loss.
            let stores = || self.devices.iter().filter(|device| device.get_id() == id);
            let synced_ms = stores().map(|store| store.unheld_sync_ms).min().flatten();
            let has_loss =
                |loss| self.holds.loss_times_ms.get(&(id, loss)).is_some_and(|&time_ms| Some(time_ms) >= synced_ms);
            let has_new_copy = stores().any(|store| store.has_copy && store.unheld_sync_ms.is_none());
            ensure!(
                has_loss(DataLoss::Backup) || has_loss(DataLoss::Repair) || has_new_copy,
                "incomplete_reports lists device {id}, which has lost no data since its last sync outside a hold"
            );
        }
        if restore::get_awaited_devices(log)? == Some(listed_devices) {
            self.request_override(cloud);
        }
        Ok(())
    }

    /// The lost log may have started the effect of any commit in the restored log, so none stays pending after the hold.
    fn check_pending_effects(&self, cloud: &mut Cloud) -> Result<()> {
        let outcomes = &self.history.outcomes;
        let Some(logs) = cloud.lost_logs.get_mut(&self.holds.replaced_generation) else { return Ok(()) };
        let kept = list_decisions(outcomes, logs.kept.get_log(self.id))?;
        for (id, status) in list_decisions(outcomes, cloud.cluster.reference.get_log(self.id))? {
            let is_gated = status.consistency == Some(Consistency::Gated);
            ensure!(
                !(is_gated && kept.contains_key(&id) && outcomes.lacks_outcome(&status)),
                "the hold ended, and left an effect pending: {status:?}"
            );
        }
        Ok(())
    }

    /// A hold ends only when each store with a lost position has reached a later cluster, or is removed or waived.
    fn check_reports(&mut self) -> Result<()> {
        for (index, generation) in std::mem::take(&mut self.holds.awaited_stores) {
            let Some(device) = self.devices.iter().find(|device| device.history_index == index) else { continue };
            ensure!(
                device.session_generation > generation
                    || self.history.outcomes.removed_devices.contains(&device.get_id())
                    || self.holds.waivers.range(generation + 1..).any(|(_, waiver)| waiver.lacks_whole_report),
                "the hold ended without store {index}, which has a position that generation {generation} lost"
            );
        }
        Ok(())
    }

    /// The operator overrides the hold, or removes a device that it awaits.
    fn abandon_hold(&mut self, cloud: &mut Cloud) -> Result<()> {
        let awaited = restore::get_awaited_devices(cloud.cluster.reference.get_log(self.id))?.unwrap_or_default();
        let removed_devices = &self.history.outcomes.removed_devices;
        let lost = self.devices.iter().position(|device| !device.has_cloud_link && awaited.contains(&device.get_id()));
        let remaining = self.devices.iter().position(|device| {
            lost.is_some_and(|lost| self.devices[lost].get_id() != device.get_id())
                && !removed_devices.contains(&device.get_id())
        });
        if let Some((lost, remaining)) = lost.zip(remaining).filter(|_| self.random.random()) {
            return self.request_removal(cloud, lost, remaining, true);
        }
        if self.holds.override_request.is_none() {
            self.waive_reports(cloud, None)?;
            self.request_override(cloud);
        }
        Ok(())
    }

    fn request_override(&mut self, cloud: &mut Cloud) {
        if self.holds.override_request.is_none() {
            let (generation, request) = (cloud.cluster.generation, Request::Restore(restore::Request::OverrideHold));
            let request = OperatorRequest::send_to(Some(generation), Role::Owner, self.id, request, cloud);
            self.holds.override_request = Some((generation, request));
        }
    }

    /// Half of the time, hides what the archive will lack from most devices, and enrolls one that will see it.
    pub fn handle_archive_outage(&mut self, cloud: &mut Cloud) {
        if self.random.random() {
            return;
        }
        for index in 0..self.devices.len() {
            if self.random.random_bool(0.7) {
                self.change_links(index, false, false);
            }
        }
        if self.kinds.contains(Kind::Enrollment) && self.has_room() {
            self.request_enrollment(cloud);
        }
    }

    pub fn connect_devices(&mut self) {
        for index in 0..self.devices.len() {
            if !self.devices[index].has_cloud_link {
                self.change_links(index, true, true);
            }
        }
    }

    /// The cloud has returned to its state at `archive_ms`, or to a later one.
    pub fn handle_restore(&mut self, cloud: &mut Cloud, archive_ms: u64, is_old_cluster_running: bool) -> Result<()> {
        let now_ns = self.history.read_clock_ns();
        let start_ns = *self.holds.start_ns.get_or_insert(now_ns);
        self.history.record_since(archive_ms * 1_000_000, Operation::CloudRestored);
        self.record_inactive_stores(cloud, start_ns)?;
        self.holds.replaced_generation = cloud.cluster.generation.saturating_sub(1);
        self.holds.restore_times_ns.entry(self.holds.replaced_generation).or_insert(now_ns);
        (self.holds.is_first_hold, self.holds.has_unchecked_effects) = (self.is_held(cloud)?, false);
        let losses = self
            .holds
            .loss_times_ms
            .clone()
            .into_iter()
            .filter(|((_, loss), time_ms)| *loss != DataLoss::Damage && *time_ms > archive_ms);
        for ((device, _), _) in losses {
            self.history.count_event("cloud.restore_after_device_restore");
            self.waive_reports(cloud, Some(device))?;
        }
        if let Some(device) = self.find_operator_removal() {
            self.waive_reports(cloud, Some(device))?;
        }
        if is_old_cluster_running {
            self.old_cluster_start_ns.get_or_insert(self.history.read_clock_ns());
        }
        // The devices that know least reach the restored cloud first.
        if cloud.settings.has_faults && self.random.random() {
            (0..self.devices.len())
                .for_each(|index| self.change_links(index, !self.devices[index].has_cloud_link, false));
        }
        Ok(())
    }

    /// The hold must await each store that has downloaded a lost position, and may await any other.
    fn record_inactive_stores(&mut self, cloud: &mut Cloud, start_ns: u64) -> Result<()> {
        let generation = cloud.cluster.generation - 1;
        let kept_position =
            cloud.lost_logs.get_mut(&generation).context("no restore")?.kept.get_log(self.id).get_head()?.position;
        let log = cloud.cluster.reference.households.entry(self.id).or_default();
        let (awaited, is_deleted) = (restore::get_awaited_devices(&mut log.log)?.unwrap_or_default(), log.is_deleted);
        for device in &self.devices {
            let (id, is_listed) = (device.get_id(), awaited.contains(&device.get_id()));
            let has_lost_position =
                device.last_download > (generation, kept_position) && !self.is_hidden_by_gap(cloud, device)?;
            let is_exempt = is_deleted || self.history.outcomes.removed_devices.contains(&id);
            ensure!(
                is_listed || !has_lost_position || is_exempt,
                "device {id} has a lost position, and is not awaited"
            );
            self.holds.awaited_stores.extend(has_lost_position.then_some((device.history_index, generation)));
            // The hold lists devices, so it does not say which of a device's stores it awaits.
            if !is_listed || device.has_copy && !has_lost_position {
                self.history.record_since(start_ns, Operation::StoreInactive { device: device.history_index });
            }
        }
        Ok(())
    }

    pub fn handle_old_clusters_stop(&mut self, cloud: &Cloud) {
        self.close_connections(|connection| {
            connection.get_socket().is_some_and(|socket| socket.generation < cloud.cluster.generation)
        });
        if let Some(start_ns) = self.old_cluster_start_ns.take() {
            self.history.record_since(start_ns, Operation::OldCloudRunning);
        }
    }
}
