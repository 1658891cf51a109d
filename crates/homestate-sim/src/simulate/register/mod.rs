//! A third scenario: backups, stops, moves, restores, waivers and drills of several clusters at once.
//!
//! The commands run the production [procedures](homestate_backup::procedures). They interleave at each read and write, and
//! may be interrupted after any. A cluster that is down or cut off is one whose steps are not chosen for a while.

mod host;
#[cfg(test)]
mod tests;
mod world;

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
    task::{Context, Poll, Waker},
};

use anyhow::{Context as _, Result, ensure};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng as _, SeedableRng, rngs::SmallRng};

use self::{
    host::{Command, CommandError, Host},
    world::{ACTION_COUNT, LOCATION_NAMES, Location, SHARD_COUNT, World},
};
use super::{Counts, Options, choose};

const STEP_COUNT: usize = 3_000;
const MAX_CLUSTER_COUNT: usize = 6;
const MAX_TASK_COUNT: usize = 4;
/// The last location only receives copies, and no location is rolled back in place.
const COPY_INDEX: usize = LOCATION_NAMES.len() - 1;

struct Task {
    cluster: usize,
    command: Command,
    future: BoxFuture<'static, Result<(), CommandError>>,
}

impl Task {
    fn run_step(&mut self) -> Poll<Result<(), CommandError>> {
        self.future.poll_unpin(&mut Context::from_waker(Waker::noop()))
    }

    fn finish(mut self) -> Result<(), CommandError> {
        loop {
            if let Poll::Ready(result) = self.run_step() {
                return result;
            }
        }
    }
}

struct Scenario {
    world: Arc<Mutex<World>>,
    tasks: Vec<Task>,
    is_traced: bool,
}

impl Scenario {
    /// Cluster 0 archives to location `a`.
    fn new() -> Self {
        let mut world = World::default();
        world.add_cluster(0);
        world.clusters[0].shards.iter_mut().for_each(|shard| shard.is_serving = true);
        let scenario = Self { world: Arc::new(world.into()), tasks: Vec::new(), is_traced: false };
        scenario.build_task(0, Command::Backup("a")).finish().expect("nothing interferes");
        scenario
    }

    fn build_task(&self, cluster: usize, command: Command) -> Task {
        Task { cluster, command, future: Host { world: self.world.clone(), cluster }.run_command(command).boxed() }
    }

    /// Returns the cluster and the command. A restore runs in a new cluster, or repeats that of an unfinished one.
    fn draw_command(&self, random: &mut SmallRng) -> Option<(usize, Command)> {
        let mut world = self.world.lock();
        let cluster = random.random_range(0..world.clusters.len());
        let (source, target) = (choose(random, &LOCATION_NAMES), choose(random, &LOCATION_NAMES[..COPY_INDEX]));
        let is_empty = world.clusters[cluster].shards.iter().any(|shard| !shard.is_serving);
        let command = match random.random_range(0..20) {
            0..4 => Command::Poll,
            4..8 => Command::Backup(target),
            8..10 => Command::Move(target),
            10 => Command::Stop,
            11 => Command::Abandon,
            12..18 => Command::Restore(source),
            18 if source != target => Command::LineageRestore(source, target),
            _ => Command::Drill(source),
        };
        if !matches!(command, Command::Restore(_) | Command::LineageRestore(..) | Command::Drill(_)) {
            return (!is_empty || matches!(command, Command::Poll)).then_some((cluster, command));
        }
        if is_empty {
            return Some((cluster, command));
        }
        // The operator may use a stale copy of the cluster directory.
        let stale_ids = Some(&world.earlier_lineage_ids).filter(|ids| !ids.is_empty() && random.random_bool(0.3));
        let lineage_id = stale_ids.map_or(world.lineage_id, |ids| choose(random, ids));
        let has_spare = world.clusters.iter().any(|cluster| cluster.archive.setting.is_none());
        (world.clusters.len() < MAX_CLUSTER_COUNT && !has_spare).then(|| (world.add_cluster(lineage_id), command))
    }

    /// Returns the name of the event, if one has occurred.
    fn run_step(&mut self, random: &mut SmallRng) -> Result<Option<String>> {
        let choice = random.random_range(0..1_000);
        if choice < 50 && self.tasks.len() < MAX_TASK_COUNT {
            self.tasks.extend(self.draw_command(random).map(|(cluster, command)| self.build_task(cluster, command)));
            return Ok(None);
        }
        if choice < 600 && !self.tasks.is_empty() {
            return self.run_task_step(random.random_range(0..self.tasks.len()), random.random_bool(0.02));
        }
        let (mut world, location) = (self.world.lock(), random.random_range(0..COPY_INDEX));
        let (cluster, action) = (random.random_range(0..world.clusters.len()), random.random_range(0..ACTION_COUNT));
        let shard = action as usize % SHARD_COUNT;
        let (name, has_occurred) = match random.random_range(0..1_000) {
            0..40 => ("commit", world.commit_action(cluster, action)),
            40..240 => ("segment", world.write_segment(cluster, shard)),
            240..540 => ("confirmation", world.confirm_action(cluster, action)),
            540..840 => ("webhook", world.send_webhook(cluster, action)?),
            840..880 => ("resumption", world.resume_outbox(cluster)),
            880..940 => {
                world.end_outdated_session(cluster, shard);
                return Ok(None);
            }
            940..970 => {
                let is_due = world.clusters[cluster].shards[shard].is_serving;
                ("upload", is_due && world.start_session(cluster, shard) && world.upload_shard(cluster, shard))
            }
            970..995 => {
                world.is_unreachable[location] = random.random_bool(0.2);
                ("outage", world.is_unreachable[location])
            }
            995..999 => {
                world.locations[COPY_INDEX] = world.locations[location].clone();
                ("copy", true)
            }
            _ => ("emptied_location", std::mem::take(&mut world.locations[location]) != Location::default()),
        };
        if self.is_traced && has_occurred {
            eprintln!("{name}: cluster {cluster}, action {action}, location {}", LOCATION_NAMES[location]);
        }
        Ok(has_occurred.then(|| name.to_owned()))
    }

    fn run_task_step(&mut self, index: usize, is_interrupted: bool) -> Result<Option<String>> {
        let (Task { cluster, command, .. }, locations) = (&self.tasks[index], self.world.lock().locations.clone());
        let (cluster, command) = (*cluster, *command);
        let outcome = match self.tasks[index].run_step() {
            Poll::Pending => is_interrupted.then_some("interrupted"),
            Poll::Ready(Ok(())) => Some("succeeded"),
            Poll::Ready(Err(CommandError::Refused(_))) => Some("refused"),
            Poll::Ready(Err(CommandError::Unavailable)) => Some("failed"),
        };
        let world = self.world.lock();
        if self.is_traced {
            let (archive, records) =
                (&world.clusters[cluster].archive, world.locations.each_ref().map(|location| location.records.len()));
            eprintln!("{command:?} {}: {archive:?}, with {records:?} records", outcome.unwrap_or("continues"));
        }
        match command {
            Command::Drill(_) => ensure!(world.locations == locations, "a drill has written to a location"),
            Command::LineageRestore(source, _) => {
                let source = world::find_location(source);
                let is_unchanged = world.locations[source] == locations[source];
                let is_own = world.locations[source].owner == Some(cluster as u64);
                ensure!(is_unchanged || is_own, "a restore with a new lineage has written to its source");
            }
            _ => {}
        }
        let name = format!("{command:?}").split('(').next().unwrap_or_default().to_lowercase();
        Ok(outcome.inspect(|_| _ = self.tasks.remove(index)).map(|outcome| format!("{name}_{outcome}")))
    }
}

pub fn run_scenario(seed: u64, options: &Options) -> Result<(u64, Counts)> {
    let (mut scenario, mut random) =
        (Scenario { is_traced: options.trace, ..Scenario::new() }, SmallRng::seed_from_u64(seed));
    let (mut trace, mut counts) = (DefaultHasher::new(), Counts::new());
    for step_index in 0..STEP_COUNT {
        let event = scenario.run_step(&mut random);
        let event = event.and_then(|event| scenario.world.lock().check_invariants().map(|()| event));
        let Some(name) = event.with_context(|| format!("in step {step_index}"))? else { continue };
        name.hash(&mut trace);
        *counts.entry(format!("register.{name}")).or_default() += 1;
    }
    Ok((trace.finish(), counts))
}
