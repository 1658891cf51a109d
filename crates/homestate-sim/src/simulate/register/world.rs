//! Clusters and locations whose logs are sets of actions, with the steps of the data path and the invariants.

use anyhow::{Result, ensure};
use homestate_backup::{ArchivePhase, ArchiveSetting, ClusterArchive, LineageId, Register, RegisterRecord};

pub const SHARD_COUNT: usize = 2;
pub const ACTION_COUNT: u32 = 16;
pub const LOCATION_NAMES: [&str; 4] = ["a", "b", "c", "d"];

/// A bit for each action. An action belongs to the shard whose index is its remainder.
pub type Actions = u32;

fn get_shard_actions(shard: usize) -> Actions {
    0x5555 << shard
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoredShard {
    /// `None` until its first upload.
    pub log: Option<Actions>,
    /// That of the last upload. A passive backup has none.
    pub archive_id: Option<u64>,
    /// A writer with a lower one meets a fence.
    pub generation: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Location {
    pub records: Vec<RegisterRecord>,
    pub owner: Option<u64>,
    pub shards: [StoredShard; SHARD_COUNT],
}

#[derive(Clone, Debug, Default)]
pub struct Shard {
    pub log: Actions,
    pub pending_effects: Actions,
    /// The id and the location of the archive for which the shard waits.
    pub session: Option<(u64, usize)>,
    pub archived: Actions,
    pub generation: u64,
    /// A cluster without its households confirms nothing.
    pub is_serving: bool,
}

#[derive(Clone, Debug)]
pub struct Cluster {
    pub archive: ClusterArchive,
    /// The lineages of its service token and of its webhook secret. Without a secret its outbox is paused.
    pub token: LineageId,
    pub secret: Option<LineageId>,
    pub abandoned_archive_id: u64,
    pub has_unswept_effects: bool,
    pub shards: [Shard; SHARD_COUNT],
}

impl Cluster {
    pub fn get_phase(&self) -> Option<ArchivePhase> {
        self.archive.setting.as_ref().map(|setting| setting.phase)
    }

    pub fn get_log(&self) -> Actions {
        self.shards.iter().fold(0, |log, shard| log | shard.log)
    }

    fn is_unarchived(&self, shard: usize) -> bool {
        self.shards[shard].session.is_none() && !self.get_phase().is_some_and(ArchivePhase::blocks_unarchived_shards)
    }

    /// Returns the actions of `shard` for which an answer or a webhook may leave.
    fn get_durable(&self, shard: usize) -> Actions {
        match &self.shards[shard] {
            state if !state.is_serving || !self.get_phase().is_none_or(ArchivePhase::allows_confirmation) => 0,
            state if self.is_unarchived(shard) => state.log,
            state => state.archived,
        }
    }
}

#[derive(Default)]
pub struct World {
    /// A cluster's id is its index.
    pub clusters: Vec<Cluster>,
    pub locations: [Location; LOCATION_NAMES.len()],
    pub is_unreachable: [bool; LOCATION_NAMES.len()],
    /// That of the operator's current directory, whose credentials the service and the webhook target use.
    pub lineage_id: LineageId,
    /// Those of the directory's stale copies.
    pub earlier_lineage_ids: Vec<LineageId>,
    pub confirmed: Actions,
    pub sent: Actions,
    /// The clusters whose record a claim has followed.
    pub claimed_clusters: Vec<u64>,
    counter: u64,
}

pub fn find_location(name: &str) -> usize {
    LOCATION_NAMES.iter().position(|other| *other == name).expect("the scenario names no other location")
}

impl World {
    pub fn draw_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    /// Adds a cluster with empty disks, from a directory of `lineage_id`.
    pub fn add_cluster(&mut self, lineage_id: LineageId) -> usize {
        self.clusters.push(Cluster {
            archive: ClusterArchive { cluster_id: self.clusters.len() as u64, lineage_id, setting: None },
            token: lineage_id,
            secret: Some(lineage_id),
            abandoned_archive_id: 0,
            has_unswept_effects: false,
            shards: Default::default(),
        });
        self.clusters.len() - 1
    }

    pub fn read_register(&self, location: usize) -> Register {
        let mut records = self.locations[location].records.iter().rev();
        let (home, count) = (LOCATION_NAMES[location].to_owned(), records.len() as u64);
        Register::new(home, count, records.next().cloned(), records.next())
    }

    /// Returns the cluster's archive, if a read of its register confirms that.
    fn confirm_register(&self, cluster: usize) -> Option<(&ArchiveSetting, usize)> {
        let setting = self.clusters[cluster].archive.get_running()?;
        let location = find_location(&setting.location);
        let is_own = self.read_register(location).check_writer(cluster as u64, setting.id).is_ok();
        (is_own && !self.is_unreachable[location]).then_some((setting, location))
    }

    /// Reports whether a segment of the shard would count as archived. Only a fence stops a writer that has started.
    fn can_archive(&self, cluster: usize, shard: usize) -> bool {
        let (state, running) = (&self.clusters[cluster].shards[shard], self.clusters[cluster].archive.get_running());
        state.session.zip(running).is_some_and(|((archive_id, location), setting)| {
            let stored = &self.locations[location].shards[shard];
            archive_id == setting.id && stored.archive_id == Some(archive_id) && stored.generation == state.generation
        })
    }

    /// A device can submit to a cluster of any lineage, and again after a restore has lost its action.
    pub fn commit_action(&mut self, cluster: usize, action: u32) -> bool {
        let is_drill = self.clusters[cluster].get_phase().is_some_and(ArchivePhase::is_drill);
        let shard = &mut self.clusters[cluster].shards[action as usize % SHARD_COUNT];
        let is_new = shard.is_serving && !is_drill && shard.log & 1 << action == 0;
        if is_new {
            shard.log |= 1 << action;
            shard.pending_effects |= 1 << action;
        }
        is_new
    }

    pub fn write_segment(&mut self, cluster: usize, shard: usize) -> bool {
        let Some((_, location)) = self.clusters[cluster].shards[shard].session else { return false };
        let is_written = self.can_archive(cluster, shard) && !self.is_unreachable[location];
        if is_written {
            let state = &mut self.clusters[cluster].shards[shard];
            (self.locations[location].shards[shard].log, state.archived) = (Some(state.log), state.log);
        }
        is_written
    }

    pub fn confirm_action(&mut self, cluster: usize, action: u32) -> bool {
        let state = &self.clusters[cluster];
        let is_confirmed =
            state.token == self.lineage_id && state.get_durable(action as usize % SHARD_COUNT) & 1 << action != 0;
        self.confirmed |= Actions::from(is_confirmed) << action;
        is_confirmed
    }

    pub fn send_webhook(&mut self, cluster: usize, action: u32) -> Result<bool> {
        let (state, shard) = (&self.clusters[cluster], action as usize % SHARD_COUNT);
        let has_lease = state.is_unarchived(shard) || self.confirm_register(cluster).is_some();
        let is_due = state.get_durable(shard) & state.shards[shard].pending_effects & 1 << action != 0;
        if !is_due || !has_lease || state.secret != Some(self.lineage_id) {
            return Ok(false);
        }
        ensure!(self.sent & 1 << action == 0, "cluster {cluster} repeated the webhook of action {action}");
        self.sent |= 1 << action;
        self.clusters[cluster].shards[shard].pending_effects &= !(1 << action);
        Ok(true)
    }

    /// The operator gives the cluster the secret of its lineage.
    pub fn resume_outbox(&mut self, cluster: usize) -> bool {
        let state = &mut self.clusters[cluster];
        let is_resumed = !state.has_unswept_effects && !state.get_phase().is_some_and(ArchivePhase::is_drill);
        if is_resumed && state.secret.is_none() {
            state.secret = Some(state.archive.lineage_id);
        }
        is_resumed
    }

    pub fn end_outdated_session(&mut self, cluster: usize, shard: usize) {
        let Cluster { archive, abandoned_archive_id, shards, .. } = &mut self.clusters[cluster];
        let (Some(setting), state) = (&archive.setting, &mut shards[shard]) else { return };
        let first_id = setting.id + u64::from(setting.phase == ArchivePhase::Stopped);
        if let Some((archive_id, _)) = state.session.take_if(|(archive_id, _)| *archive_id < first_id) {
            state.archived = 0;
            state.pending_effects &= if archive_id <= *abandoned_archive_id { 0 } else { Actions::MAX };
        }
    }

    /// Makes the shard wait for the cluster's archive. Its upload follows.
    pub fn start_session(&mut self, cluster: usize, shard: usize) -> bool {
        self.end_outdated_session(cluster, shard);
        let Some((&ArchiveSetting { id, .. }, location)) = self.confirm_register(cluster) else { return false };
        self.clusters[cluster].shards[shard].session = Some((id, location));
        true
    }

    pub fn upload_shard(&mut self, cluster: usize, shard: usize) -> bool {
        let state = &mut self.clusters[cluster].shards[shard];
        let Some((archive_id, location)) = state.session else { return false };
        let (is_owner, stored) =
            (self.locations[location].owner == Some(cluster as u64), &mut self.locations[location].shards[shard]);
        let is_uploaded = is_owner && !self.is_unreachable[location] && stored.generation <= state.generation;
        if is_uploaded {
            *stored = StoredShard { log: Some(state.log), archive_id: Some(archive_id), generation: state.generation };
            state.archived = state.log;
        }
        is_uploaded
    }

    /// A waiver excuses only what was confirmed or sent before it, and is absent from `kept`.
    pub fn adopt_lineage(&mut self, lineage_id: LineageId, kept: Actions) {
        self.earlier_lineage_ids.push(std::mem::replace(&mut self.lineage_id, lineage_id));
        (self.confirmed, self.sent) = (self.confirmed & kept, self.sent & kept);
    }

    /// In each shard at most one cluster can confirm a new change, and that one has every confirmed change.
    /// Only a restore fences a cluster.
    pub fn check_invariants(&self) -> Result<()> {
        for cluster in self.clusters.iter().filter(|cluster| cluster.get_phase() == Some(ArchivePhase::Replaced)) {
            let id = cluster.archive.cluster_id;
            ensure!(
                self.claimed_clusters.contains(&id),
                "cluster {id} counts as replaced, and no restore has replaced it"
            );
        }
        for shard in 0..SHARD_COUNT {
            let is_live = |(index, cluster): &(usize, &Cluster)| {
                cluster.token == self.lineage_id
                    && cluster.shards[shard].is_serving
                    && cluster.get_phase().is_none_or(ArchivePhase::allows_confirmation)
                    && (cluster.is_unarchived(shard) || self.can_archive(*index, shard))
            };
            let live = Vec::from_iter(self.clusters.iter().enumerate().filter(is_live));
            let indexes = Vec::from_iter(live.iter().map(|(index, _)| index));
            ensure!(live.len() <= 1, "clusters {indexes:?} can both confirm in shard {shard}");
            for (index, cluster) in live {
                let lost = self.confirmed & get_shard_actions(shard) & !cluster.shards[shard].log;
                ensure!(lost == 0, "cluster {index} lacks the confirmed actions {lost:#b}");
            }
        }
        Ok(())
    }
}
