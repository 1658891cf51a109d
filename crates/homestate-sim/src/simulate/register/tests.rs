//! For each rule of the register, the shortest trace that breaks an invariant without it.

use homestate_backup::RegisterRefusal::{
    self, Changed, Closed, InUse, Incomplete, NoArchive, OtherLineage, Replaced, Unregistered,
};
use parking_lot::MutexGuard;

use super::{Command::*, *};

impl Scenario {
    fn get_world(&self) -> MutexGuard<'_, World> {
        let world = self.world.lock();
        world.check_invariants().unwrap();
        world
    }

    fn run(&self, cluster: usize, command: Command) {
        self.build_task(cluster, command).finish().unwrap();
        drop(self.get_world());
    }

    fn expect_refusal(&self, cluster: usize, command: Command, expected: RegisterRefusal) {
        let locations = self.get_world().locations.clone();
        assert_eq!(self.build_task(cluster, command).finish(), Err(CommandError::Refused(expected)));
        assert_eq!(self.get_world().locations, locations);
    }

    /// Adds a cluster with the operator's current directory.
    fn add_cluster(&self) -> usize {
        let mut world = self.get_world();
        let lineage_id = world.lineage_id;
        world.add_cluster(lineage_id)
    }

    fn restore(&self, command: Command) -> usize {
        let cluster = self.add_cluster();
        self.run(cluster, command);
        cluster
    }

    /// Returns the command's task once `is_reached` holds.
    fn run_until(&self, cluster: usize, command: Command, is_reached: impl Fn(&World) -> bool) -> Task {
        let mut task = self.build_task(cluster, command);
        while !is_reached(&self.get_world()) {
            assert!(task.run_step().is_pending());
        }
        task
    }

    /// Commits action 0, archives it if the cluster can, and reports whether it is then confirmed.
    fn try_confirm(&self, cluster: usize) -> bool {
        let mut world = self.get_world();
        world.commit_action(cluster, 0);
        world.write_segment(cluster, 0);
        world.confirm_action(cluster, 0)
    }

    fn try_send(&self, cluster: usize) -> bool {
        self.get_world().send_webhook(cluster, 0).unwrap()
    }

    fn end_sessions(&self, cluster: usize) {
        (0..SHARD_COUNT).for_each(|shard| self.get_world().end_outdated_session(cluster, shard));
    }
}

#[test]
fn answer_and_webhook_wait_for_the_archive() {
    let scenario = Scenario::new();
    scenario.get_world().commit_action(0, 0);
    assert!(!scenario.get_world().confirm_action(0, 0));
    assert!(!scenario.try_send(0));
    let restored = scenario.restore(Restore("a"));
    assert!(scenario.try_confirm(restored) && scenario.try_send(restored));
}

#[test]
fn replaced_cluster_appends_nothing() {
    let scenario = Scenario::new();
    scenario.restore(Restore("a"));
    assert!(!scenario.try_confirm(0));
}

#[test]
fn restore_abandons_pending_effects() {
    let scenario = Scenario::new();
    assert!(scenario.try_confirm(0) && scenario.try_send(0));
    assert!(!scenario.try_send(scenario.restore(Restore("a"))));
}

#[test]
fn restore_reads_what_was_confirmed_until_its_fence() {
    let scenario = Scenario::new();
    let restore = scenario.run_until(scenario.add_cluster(), Restore("a"), |world| !world.claimed_clusters.is_empty());
    assert!(scenario.try_confirm(0) && !scenario.try_send(0));
    restore.finish().unwrap();
    assert_eq!(scenario.get_world().clusters[1].get_log(), 1);
}

#[test]
fn claim_is_conditional_on_the_record_that_it_has_read() {
    let scenario = Scenario::new();
    let mut restore = scenario.build_task(scenario.add_cluster(), Restore("a"));
    (0..2).for_each(|_| assert!(restore.run_step().is_pending()));
    scenario.run(0, Stop);
    assert_eq!(restore.finish(), Err(CommandError::Refused(Changed)));
}

#[test]
fn restore_refuses_an_archive_that_was_closed_before_its_cluster_left() {
    let scenario = Scenario::new();
    let has_left = |world: &World| world.clusters[0].archive.get_running().is_none();
    drop(scenario.run_until(0, Stop, has_left));
    scenario.expect_refusal(scenario.add_cluster(), Restore("a"), Closed(None));
}

#[test]
fn restore_refuses_a_copy() {
    let scenario = Scenario::new();
    let original = scenario.get_world().locations[0].clone();
    scenario.get_world().locations[COPY_INDEX] = original;
    scenario.expect_refusal(scenario.add_cluster(), Restore("d"), RegisterRefusal::Copy("a".to_owned()));
}

#[test]
fn restore_refuses_an_abandoned_archive() {
    let scenario = Scenario::new();
    scenario.run(0, Abandon);
    scenario.expect_refusal(scenario.add_cluster(), Restore("a"), OtherLineage);
}

#[test]
fn replaced_cluster_does_not_close_the_archive_of_its_successor() {
    let scenario = Scenario::new();
    let restored = scenario.restore(Restore("a"));
    for command in [Stop, Abandon] {
        scenario.expect_refusal(0, command, Replaced);
    }
    assert!(scenario.try_confirm(restored));
}

#[test]
fn archive_that_was_emptied_after_its_preparation_does_not_become_active() {
    let scenario = Scenario::new();
    scenario.run(0, Stop);
    let is_uploaded = |world: &World| world.locations[1].shards.iter().all(|shard| shard.log.is_some());
    let backup = scenario.run_until(0, Backup("b"), is_uploaded);
    scenario.get_world().locations[1] = Location::default();
    assert_eq!(backup.finish(), Err(CommandError::Refused(Unregistered)));
    scenario.expect_refusal(scenario.add_cluster(), Restore("b"), NoArchive);
}

#[test]
fn start_refuses_the_archive_of_another_cluster() {
    let scenario = Scenario::new();
    scenario.run(0, Stop);
    let restored = scenario.restore(LineageRestore("a", "b"));
    scenario.expect_refusal(0, Backup("b"), InUse(restored as u64));
}

#[test]
fn archive_is_active_only_once_every_shard_waits_for_it() {
    let scenario = Scenario::new();
    scenario.run(0, Stop);
    scenario.end_sessions(0);
    let backup = scenario.run_until(0, Backup("b"), |world| world.locations[1].shards[0].log.is_some());
    scenario.run(0, Poll);
    scenario.expect_refusal(scenario.add_cluster(), Restore("b"), Incomplete);
    backup.finish().unwrap();
    scenario.restore(Restore("b"));
    assert!(!scenario.try_confirm(0));
}

#[test]
fn move_confirms_nothing_until_its_target_is_active() {
    let scenario = Scenario::new();
    let moving = scenario.run_until(0, Move("b"), |world| world.locations[1].shards[0].archive_id.is_some());
    assert!(!scenario.try_confirm(0));
    moving.finish().unwrap();
    assert!(scenario.try_confirm(0));
}

#[test]
fn earlier_lineage_reaches_neither_the_service_nor_the_webhook_target() {
    let scenario = Scenario::new();
    scenario.get_world().commit_action(0, 0);
    scenario.run(0, Stop);
    scenario.end_sessions(0);
    let restored = scenario.restore(LineageRestore("a", "b"));
    assert!(!scenario.try_confirm(0) && !scenario.try_send(0));
    assert!(scenario.try_confirm(restored) && !scenario.try_send(restored));
    assert!(scenario.get_world().resume_outbox(restored));
    assert!(scenario.try_send(restored));
}

#[test]
fn waiver_on_a_running_cluster_abandons_its_pending_effects() {
    let scenario = Scenario::new();
    scenario.get_world().commit_action(0, 0);
    let restored = scenario.restore(LineageRestore("a", "b"));
    scenario.get_world().resume_outbox(restored);
    assert!(scenario.try_confirm(restored) && scenario.try_send(restored));
    scenario.run(0, Abandon);
    scenario.end_sessions(0);
    assert!(scenario.get_world().resume_outbox(0));
    assert!(scenario.try_confirm(0) && !scenario.try_send(0));
}

#[test]
fn drill_writes_nothing_and_confirms_nothing() {
    let scenario = Scenario::new();
    assert!(scenario.try_confirm(0));
    let locations = scenario.get_world().locations.clone();
    let drill = scenario.restore(Drill("a"));
    assert_eq!(scenario.get_world().locations, locations);
    assert!(!scenario.try_confirm(drill) && !scenario.get_world().resume_outbox(drill));
    scenario.expect_refusal(drill, Backup("b"), RegisterRefusal::Drill);
    assert!(scenario.try_send(0));
}

#[test]
fn backup_does_not_restart_an_emptied_archive_whose_claim_is_lost() {
    let scenario = Scenario::new();
    scenario.restore(Restore("a"));
    scenario.get_world().locations[0] = Location::default();
    scenario.expect_refusal(0, Backup("a"), Unregistered);
}

#[test]
fn reuse_of_an_emptied_archive_is_no_claim() {
    let scenario = Scenario::new();
    scenario.run(0, Backup("b"));
    scenario.get_world().locations[0] = Location::default();
    scenario.restore(LineageRestore("b", "a"));
    scenario.build_task(0, Poll).finish().unwrap_err();
    scenario.run(0, Abandon);
}

#[test]
fn move_to_a_start_that_has_lost_a_race_closes_the_archive() {
    let scenario = Scenario::new();
    scenario.run(0, Stop);
    let loser = scenario.run_until(0, Backup("c"), |world| !world.locations[2].records.is_empty());
    scenario.run(0, Backup("b"));
    assert_eq!(loser.finish(), Err(CommandError::Refused(Changed)));
    scenario.run(0, Move("c"));
    scenario.expect_refusal(scenario.add_cluster(), Restore("b"), Closed(Some("c".to_owned())));
}

/// The register assumes that this does not happen, and the invariants must notice it.
#[test]
fn rollback_of_a_location_in_place_breaks_an_invariant() {
    let scenario = Scenario::new();
    let earlier = scenario.get_world().locations[0].clone();
    scenario.run(0, Stop);
    scenario.end_sessions(0);
    scenario.get_world().locations[0] = earlier;
    scenario.build_task(scenario.add_cluster(), Restore("a")).finish().unwrap();
    assert!(scenario.world.lock().check_invariants().is_err());
}

#[test]
fn random_commands_break_no_invariant_and_each_succeeds() {
    let mut names = std::collections::BTreeSet::new();
    for seed in 0..1_000 {
        let (_, counts) =
            run_scenario(seed, &Options::default()).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        names.extend(counts.into_keys());
    }
    for command in ["backup", "move", "stop", "abandon", "restore", "lineagerestore", "drill"] {
        for outcome in ["succeeded", "refused", "interrupted"] {
            assert!(names.contains(&format!("register.{command}_{outcome}")), "{command} never {outcome}");
        }
    }
}
