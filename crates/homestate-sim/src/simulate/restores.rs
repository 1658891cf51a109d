//! What the operator does to the cloud: restores of the cluster, of one shard or of a deleted household, and deletions.

use anyhow::{Context as _, Result};
use homestate_consensus::{Priority, ShardId, node::Request};
use homestate_core::{
    HouseholdId,
    restore::RestoreSource::{ArchiveEnd, Snapshot},
};
use homestate_server::state_machine::Entry;
use rand::Rng as _;

use super::{archive::Archive, choose, cloud::Cloud, kinds::Kind, reference::Reference, scenario::Scenario};

const DELETION_REPEAT_INTERVAL_MS: u64 = 500;

/// The other households move to the new cluster with their whole logs, which for them is a change of leader.
#[derive(Clone, Copy, PartialEq)]
pub enum RestoreScope {
    Cluster,
    /// From one replica, or from the archive if that has more.
    Shard(ShardId),
    /// A household whose deletion is archived.
    Household(HouseholdId),
    /// As `Cluster`, from an archive that has lost its end.
    ClusterWithGap,
}

impl RestoreScope {
    pub fn contains(self, household: HouseholdId) -> bool {
        [Self::Cluster, Self::ClusterWithGap, Self::Shard(household.shard), Self::Household(household)].contains(&self)
    }
}

/// The next step of [`Kind::RestoreCycle`], and its time.
#[derive(Clone, Copy, Default)]
pub struct RestoreCycle {
    step_index: usize,
    due_ms: u64,
}

impl Cloud {
    /// Returns the logs from which a restore of `scope` starts.
    fn select_logs(&mut self, scope: RestoreScope) -> Result<Reference> {
        self.cluster.update_reference()?;
        let (archive, world) = (self.archive.as_ref().context("the seed has no archive")?, &mut self.cluster.world);
        let mut logs = self.cluster.reference.clone();
        match scope {
            RestoreScope::Cluster | RestoreScope::ClusterWithGap => logs = archive.logs.clone(),
            RestoreScope::Household(household) => logs.households.entry(household).or_default().is_deleted = false,
            RestoreScope::Shard(shard) => {
                let nodes = world.list_nodes();
                let survivor = choose(&mut world.random, &nodes);
                let applied_index = world.get_state_machine(survivor).map_or(0, |state| state.get_applied_index(shard));
                let entry_count = archive.logs.applied_counts[&shard].max(applied_index as usize);
                let mut surviving = Reference::new(&Vec::from_iter(logs.households.keys().copied()));
                surviving.apply_entries(shard, &world.checker.logs[&shard][..entry_count])?;
                logs.households.extend(surviving.households.into_iter().filter(|(id, _)| id.shard == shard));
            }
        }
        Ok(logs)
    }

    fn is_deletion_archived(&self, household: HouseholdId) -> bool {
        (self.archive.as_ref())
            .is_some_and(|archive| !archive.is_from_earlier_cluster && archive.logs.households[&household].is_deleted)
    }

    fn is_deleted_or_pending(&self, household: HouseholdId) -> bool {
        self.cluster.reference.households[&household].is_deleted || self.pending_deletions.contains_key(&household)
    }

    /// Proposes each deletion again until it has committed.
    pub(super) fn advance_deletions(&mut self) {
        let cluster = &mut self.cluster;
        self.pending_deletions.retain(|household, _| !cluster.reference.households[household].is_deleted);
        for (&household, due_ms) in self.pending_deletions.iter_mut().filter(|(_, due_ms)| **due_ms <= self.now_ms) {
            *due_ms = self.now_ms + DELETION_REPEAT_INTERVAL_MS;
            for leader in cluster.world.list_leaders(household.shard) {
                // Raft's checker needs unique payloads, and a decoder ignores the bytes after an entry.
                let entry = Entry::DeleteHousehold { household }.encode();
                let data = [&entry[..], &self.now_ms.to_le_bytes(), &leader.node.to_le_bytes()].concat().into();
                let (shard, term, priority) = (household.shard, leader.term, Priority::Interactive);
                cluster.world.submit_request(leader.node, Request::Propose { shard, term, data, priority });
            }
        }
    }
}

impl Scenario {
    fn choose_household(&mut self) -> HouseholdId {
        choose(&mut self.random, &self.cloud.list_households())
    }

    pub(super) fn toggle_archive(&mut self) {
        let is_available = self.cloud.archive.as_ref().is_some_and(|archive| archive.is_available);
        self.set_archive_available(!is_available);
    }

    fn set_archive_available(&mut self, is_available: bool) {
        let Some(archive) = self.cloud.archive.as_mut().filter(|archive| archive.is_available != is_available) else {
            return;
        };
        archive.is_available = is_available;
        self.count_event(if is_available { "archive.available" } else { "archive.unavailable" });
        for household in self.households.iter_mut().filter(|_| !is_available) {
            household.handle_archive_outage(&mut self.cloud);
        }
    }

    /// Runs in each step of the faults.
    pub(super) fn inject_restore_events(&mut self) -> Result<()> {
        if self.kinds.contains(Kind::RestoreCycle) && self.cloud.now_ms >= self.restore_cycle.due_ms {
            self.advance_restore_cycle()?;
        }
        if self.kinds.contains(Kind::Deletion) && self.cloud.archive.is_some() && self.random.random_bool(0.01) {
            let household = self.choose_household();
            if self.cloud.is_deletion_archived(household) {
                self.restore_scope(RestoreScope::Household(household))?;
            } else if !self.cloud.is_deleted_or_pending(household) && self.random.random_bool(0.4) {
                self.count_event("cloud.deletion");
                self.cloud.pending_deletions.insert(household, 0);
            }
        }
        Ok(())
    }

    /// Lets the households settle, stops the archive while they keep working, and restores.
    fn advance_restore_cycle(&mut self) -> Result<()> {
        let duration_ms = match self.restore_cycle.step_index % 3 {
            0 => {
                self.set_archive_available(true);
                self.households.iter_mut().for_each(|household| household.connect_devices());
                self.random.random_range(300..1_500)
            }
            // The archive keeps running, and the restore loses what it uploads from now on.
            1 if self.kinds.contains(Kind::ArchiveGap) => {
                self.cloud.archive.iter_mut().for_each(Archive::save_checkpoint);
                self.random.random_range(300..1_500)
            }
            2 if self.kinds.contains(Kind::ArchiveGap) => {
                self.restore_with_gap()?;
                self.random.random_range(300..1_500)
            }
            1 => {
                self.set_archive_available(false);
                self.random.random_range(300..1_500)
            }
            _ => {
                self.restore_cloud()?;
                self.set_archive_available(true);
                self.random.random_range(300..1_500)
            }
        };
        let step_index = self.restore_cycle.step_index + 1;
        self.restore_cycle = RestoreCycle { step_index, due_ms: self.cloud.now_ms + duration_ms };
        Ok(())
    }

    /// A leaf reports only its own writes and decisions, so what else only leaves have seen is lost.
    fn restore_with_gap(&mut self) -> Result<()> {
        if !self.cloud.archive.as_mut().is_some_and(Archive::lose_uploads) {
            return Ok(());
        }
        self.count_event("archive.gap");
        self.restore_scope(RestoreScope::ClusterWithGap)?;
        for household in &mut self.households {
            household.record_gap(&mut self.cloud)?;
            household.record_reportable_erasures()?;
            // The cloud service reports nothing, so the hold ends without the decisions that no store has received.
            household.record_waiver(&mut self.cloud, Some(homestate::DeviceId::CLOUD), false)?;
        }
        Ok(())
    }

    pub(super) fn restore_cloud(&mut self) -> Result<()> {
        if !self.households.iter().all(|household| household.can_survive_restore(&self.cloud)) {
            self.count_event("cloud.restore_skipped");
            return Ok(());
        }
        // A restored shard serves only once it is archived, so it never returns to an earlier cluster's archive.
        let is_archived = self.cloud.archive.as_ref().is_some_and(|archive| !archive.is_from_earlier_cluster);
        if self.kinds.contains(Kind::ShardRestore) && is_archived && self.random.random_bool(0.7) {
            let shard = self.choose_household().shard;
            return self.restore_scope(RestoreScope::Shard(shard));
        }
        self.restore_scope(RestoreScope::Cluster)
    }

    fn restore_scope(&mut self, scope: RestoreScope) -> Result<()> {
        let archive_ms = self.cloud.archive.as_ref().context("the seed has no archive")?.time_ms;
        // A snapshot promises less than the archive's end, so the restore must also be safe as one.
        let source =
            if self.random.random_bool(0.8) && !self.kinds.contains(Kind::ArchiveGap) { ArchiveEnd } else { Snapshot };
        let (event_name, source, kept_ms) = match scope {
            RestoreScope::Cluster | RestoreScope::ClusterWithGap if self.cloud.was_restored() => {
                ("cloud.repeated_restore", source, archive_ms)
            }
            RestoreScope::Cluster | RestoreScope::ClusterWithGap => ("cloud.restore", source, archive_ms),
            RestoreScope::Shard(_) => ("cloud.shard_restore", source, archive_ms),
            RestoreScope::Household(_) => ("cloud.household_restore", Snapshot, self.cloud.now_ms),
        };
        self.count_event(event_name);
        let logs = self.cloud.select_logs(scope)?;
        self.cloud.restore_cluster(logs, scope, source)?;
        if self.cloud.settings.has_faults {
            self.start_cluster_faults();
        }
        let keeps_running = matches!(scope, RestoreScope::Cluster | RestoreScope::ClusterWithGap)
            && self.kinds.contains(Kind::OldCluster)
            && self.random.random_bool(0.7);
        for household in self.households.iter_mut().filter(|household| scope.contains(household.id)) {
            household.handle_restore(&mut self.cloud, kept_ms, keeps_running)?;
        }
        if keeps_running {
            self.count_event("cloud.old_cluster_keeps_running");
            return Ok(());
        }
        self.stop_old_clusters()
    }

    pub(super) fn stop_old_clusters(&mut self) -> Result<()> {
        self.cloud.stop_old_clusters();
        self.households.iter_mut().for_each(|household| household.handle_old_clusters_stop(&self.cloud));
        Ok(())
    }

    /// After the faults the operator names each deleted household in a restore, so that its history can be checked.
    pub(super) fn restore_deleted_households(&mut self) -> Result<()> {
        while let Some(id) = self.cloud.list_households().into_iter().find(|id| self.cloud.is_deleted_or_pending(*id)) {
            self.run_until("the archiving of the deletions", |household, cloud| {
                Ok(!cloud.is_deleted_or_pending(household.id) || cloud.is_deletion_archived(household.id))
            })?;
            self.restore_scope(RestoreScope::Household(id))?;
        }
        Ok(())
    }
}
