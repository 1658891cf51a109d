//! The operator's commands, as tasks that run the production procedures on a [`World`], one step at each poll.

use std::{sync::Arc, task::Poll};

use homestate_backup::{
    ArchivePhase, ArchiveSetting, ClusterArchive, LineageId, Register, RegisterRecord, RegisterRefusal,
    procedures::{self, ArchiveHost},
};
use parking_lot::Mutex;

use super::world::{SHARD_COUNT, StoredShard, World, find_location};

#[derive(Debug, PartialEq)]
pub enum CommandError {
    Refused(RegisterRefusal),
    /// A location is unreachable, or lacks what the step reads.
    Unavailable,
}

impl From<RegisterRefusal> for CommandError {
    fn from(refusal: RegisterRefusal) -> Self {
        Self::Refused(refusal)
    }
}

type Result<T> = std::result::Result<T, CommandError>;

#[derive(Clone, Copy, Debug)]
pub enum Command {
    Backup(&'static str),
    Move(&'static str),
    Stop,
    Abandon,
    /// The leader of shard 0 reads the register.
    Poll,
    Restore(&'static str),
    /// From the first location, with an archive at the second.
    LineageRestore(&'static str, &'static str),
    Drill(&'static str),
}

pub struct Host {
    pub world: Arc<Mutex<World>>,
    pub cluster: usize,
}

fn require(is_done: bool) -> Result<()> {
    is_done.then_some(()).ok_or(CommandError::Unavailable)
}

impl Host {
    /// Lets any other step run first.
    async fn run_step<T>(&self, step: impl FnOnce(&mut World) -> T) -> T {
        let mut has_yielded = false;
        std::future::poll_fn(
            |_| if std::mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending },
        )
        .await;
        step(&mut self.world.lock())
    }

    async fn run_at<T>(&self, name: &str, step: impl FnOnce(&mut World, usize) -> Result<T>) -> Result<T> {
        let location = find_location(name);
        self.run_step(|world| require(!world.is_unreachable[location]).and_then(|()| step(world, location))).await
    }

    pub async fn run_command(self, command: Command) -> Result<()> {
        let (cluster, new_lineage) = (self.cluster, self.world.lock().draw_number());
        match command {
            Command::Backup(location) => self.back_up(location).await,
            Command::Move(location) => {
                self.back_up(location).await?;
                procedures::move_archive(&self, location).await?;
                self.upload_shards().await
            }
            Command::Stop => procedures::stop_archive(&self).await,
            Command::Abandon => {
                let kept = self.world.lock().clusters[cluster].get_log();
                procedures::abandon_archive(&self, &new_lineage).await?;
                self.run_step(|world| world.adopt_lineage(new_lineage, kept)).await;
                for shard in 0..SHARD_COUNT {
                    self.run_step(|world| world.clusters[cluster].shards[shard].pending_effects = 0).await;
                }
                self.finish_lineage(new_lineage).await
            }
            Command::Poll => procedures::follow_register(&self).await.map(drop),
            Command::Restore(location) => self.restore_archive(location).await,
            Command::LineageRestore(source, location) => {
                let archive_id = procedures::begin_lineage_restore(&self, location, &new_lineage).await?;
                self.run_step(|world| world.adopt_lineage(new_lineage, 0)).await;
                self.restore_shards(source, Some(archive_id), false).await?;
                self.finish_lineage(new_lineage).await
            }
            Command::Drill(source) => {
                procedures::begin_drill(&self, source, &new_lineage).await?;
                self.restore_shards(source, None, false).await
            }
        }
    }

    async fn finish_lineage(&self, lineage_id: LineageId) -> Result<()> {
        self.run_step(|world| {
            let cluster = &mut world.clusters[self.cluster];
            require(cluster.archive.lineage_id == lineage_id).map(|()| cluster.has_unswept_effects = false)
        })
        .await
    }

    async fn back_up(&self, location: &str) -> Result<()> {
        if procedures::begin_backup(self, location).await?.is_some() {
            return self.upload_shards().await;
        }
        for shard in 0..SHARD_COUNT {
            self.run_at(location, |world, location| {
                require(world.read_register(location).get_open().is_none())?;
                let (state, stored) =
                    (&world.clusters[self.cluster].shards[shard], &mut world.locations[location].shards[shard]);
                *stored = StoredShard {
                    log: Some(state.log),
                    archive_id: None,
                    generation: stored.generation.max(state.generation),
                };
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    async fn upload_shard(&self, shard: usize) -> Result<()> {
        require(self.run_step(|world| world.start_session(self.cluster, shard)).await)?;
        require(self.run_step(|world| world.upload_shard(self.cluster, shard)).await)
    }

    async fn upload_shards(&self) -> Result<()> {
        for shard in 0..SHARD_COUNT {
            self.upload_shard(shard).await?;
        }
        procedures::follow_register(self).await.map(drop)
    }

    async fn restore_archive(&self, location: &str) -> Result<()> {
        let (register, lineage_id) =
            (self.read_register(location).await?, self.world.lock().clusters[self.cluster].token);
        let owner = self.run_at(location, |world, location| Ok(world.locations[location].owner)).await?;
        let Some(archive_id) = procedures::claim_archive(self, location, &register, lineage_id).await? else {
            return Ok(());
        };
        self.run_at(location, |world, location| {
            let stored = &mut world.locations[location].owner;
            require(*stored == owner).map(|()| *stored = Some(self.cluster as u64))
        })
        .await?;
        self.restore_shards(location, Some(archive_id), true).await
    }

    async fn restore_shards(&self, source: &str, archive_id: Option<u64>, is_archive: bool) -> Result<()> {
        for shard in 0..SHARD_COUNT {
            let is_serving = self.run_at(source, |world, location| {
                let (generation, cluster) = (world.draw_number(), &mut world.clusters[self.cluster]);
                let is_current = |setting: &ArchiveSetting| {
                    setting.phase.is_restoring() && archive_id.is_none_or(|id| id == setting.id)
                };
                require(cluster.archive.setting.as_ref().is_some_and(is_current))?;
                if is_archive && !cluster.shards[shard].is_serving {
                    require(world.locations[location].owner == Some(self.cluster as u64))?;
                    world.locations[location].shards[shard].generation = generation;
                }
                cluster.shards[shard].generation = generation;
                Ok(cluster.shards[shard].is_serving)
            });
            if !is_serving.await? {
                self.run_at(source, |world, location| {
                    let (stored, state) =
                        (&world.locations[location].shards[shard], &mut world.clusters[self.cluster].shards[shard]);
                    let log = stored.log.filter(|_| !is_archive || stored.archive_id.is_some());
                    // Another copy of the command may have finished the shard. Pending effects become `unknown`.
                    require(!state.is_serving).and(log.map(|log| state.log = log).ok_or(CommandError::Unavailable))
                })
                .await?;
            }
            if archive_id.is_some() {
                self.upload_shard(shard).await?;
            }
            self.run_step(|world| world.clusters[self.cluster].shards[shard].is_serving = true).await;
        }
        procedures::complete_restore(self, archive_id).await
    }
}

impl ArchiveHost for Host {
    type Error = CommandError;
    type NewLineage = LineageId;

    /// No clock advances, and a later cluster's is behind. So only two clusters' ids differ by the clock.
    fn get_time_ms(&self) -> u64 {
        1_000_000 - 1_000 * self.cluster as u64
    }

    async fn read_cluster(&self) -> Result<ClusterArchive> {
        Ok(self.run_step(|world| world.clusters[self.cluster].archive.clone()).await)
    }

    async fn replace_setting(&self, expected: Option<&ArchiveSetting>, setting: ArchiveSetting) -> Result<bool> {
        let replace = |world: &mut World| {
            let current = &mut world.clusters[self.cluster].archive.setting;
            (current.as_ref() == expected).then(|| *current = Some(setting)).is_some()
        };
        Ok(self.run_step(replace).await)
    }

    async fn begin_lineage(&self, lineage_id: &LineageId) -> Result<()> {
        self.run_step(|world| world.clusters[self.cluster].secret = None).await;
        self.run_step(|world| world.clusters[self.cluster].token = *lineage_id).await;
        self.run_step(|world| {
            let cluster = &mut world.clusters[self.cluster];
            // Each record is conditional on the map that preceded the first.
            require(cluster.token == *lineage_id && cluster.secret.is_none())?;
            (cluster.archive.lineage_id, cluster.has_unswept_effects) = (*lineage_id, true);
            if let Some(setting) = cluster.archive.setting.as_mut().filter(|setting| !setting.phase.is_drill()) {
                (setting.phase, cluster.abandoned_archive_id) = (ArchivePhase::Stopped, setting.id);
            }
            Ok(())
        })
        .await
    }

    async fn join_lineage(&self, lineage_id: LineageId) -> Result<()> {
        self.run_step(|world| world.clusters[self.cluster].archive.lineage_id = lineage_id).await;
        Ok(())
    }

    async fn acquire_location(&self, location: &str) -> Result<()> {
        self.run_at(location, |world, location| {
            match *world.locations[location].owner.get_or_insert(self.cluster as u64) {
                owner if owner == self.cluster as u64 => Ok(()),
                owner => Err(RegisterRefusal::InUse(owner).into()),
            }
        })
        .await
    }

    async fn read_register(&self, location: &str) -> Result<Register> {
        self.run_at(location, |world, location| Ok(world.read_register(location))).await
    }

    async fn append_record(&self, location: &str, register: &Register, record: RegisterRecord) -> Result<Register> {
        self.run_at(location, |world, location| {
            // A number that is not taken accepts any record, also after the location was emptied.
            let records = &mut world.locations[location].records;
            match (records.len() as u64).cmp(&register.last_number) {
                std::cmp::Ordering::Greater => return Err(RegisterRefusal::Changed.into()),
                std::cmp::Ordering::Less => return Err(CommandError::Unavailable),
                std::cmp::Ordering::Equal => records.push(record.clone()),
            }
            let previous = register.get_current().filter(|previous| previous.cluster_id != record.cluster_id);
            world.claimed_clusters.extend(previous.map(|previous| previous.cluster_id));
            Ok(register.with_record(record))
        })
        .await
    }

    async fn mark_closed(&self, location: &str, _: &RegisterRecord) -> Result<()> {
        self.run_at(location, |_, _| Ok(())).await
    }

    async fn is_uploaded(&self, setting: &ArchiveSetting) -> Result<bool> {
        self.run_at(&setting.location, |world, location| {
            Ok(world.locations[location].shards.iter().all(|shard| shard.archive_id == Some(setting.id)))
        })
        .await
    }
}
