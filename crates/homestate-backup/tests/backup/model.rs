//! Seeded sequences of backup commands, with interruptions, outages and lost objects, against a model.
//!
//! Every restore and export has all that was reported as archived at its location, or fails, and a verification
//! predicts which.

use std::{collections::BTreeMap, fs, sync::atomic::Ordering::Relaxed};

use homestate_backup::*;
use homestate_core::{Position, item::Item, log::LogSource, memory_log::MemoryLog, restore::ArchiveProgress};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tempfile::TempDir;

use crate::{archive::start_archive, node::*, support::*};

const SEED_COUNT: u64 = 16;
const STEP_COUNT: usize = 60;

struct Model {
    random: StdRng,
    node: Node,
    /// The first is the location of the last archive.
    directories: [TempDir; 2],
    /// The household's log at each of its heads.
    logs: BTreeMap<Position, MemoryLog>,
    /// The head that the cluster has reported as archived at the first location.
    reported_head: Position,
    /// The head in its newest backup. The stream, which continues an older backup, may not have reached it.
    backed_up_head: Position,
    /// The items at earlier times.
    states: Vec<(u64, Vec<Item>)>,
    /// A replica that has stopped following the node.
    survivor: Option<Node>,
    outcomes: Vec<&'static str>,
}

impl Model {
    async fn start(seed: u64) -> Self {
        let directories = [(); 2].map(|()| TempDir::new().unwrap());
        let (random, node) = (StdRng::seed_from_u64(seed), start_archive(&directories[0]).await);
        let (logs, reported_head, states, survivor, outcomes) = Default::default();
        Self { random, node, directories, logs, reported_head, backed_up_head: 0, states, survivor, outcomes }
    }

    fn is_archived(&self) -> bool {
        let session = self.node.storage.get_shard_status(SHARD).session;
        session.is_some() && session == self.node.storage.get_established_session(SHARD)
    }

    async fn run_step(&mut self) {
        let (is_archived, is_deleted) = (self.is_archived(), self.node.storage.is_deleted(HOUSEHOLD));
        self.logs.insert(self.node.expected.get_head().unwrap().position, self.node.expected.clone());
        self.states.push((read_clock_ms(), self.node.list_user_items()));
        if let ArchiveProgress::Through(position) = self.node.storage.get_archive_progress(HOUSEHOLD) {
            self.reported_head = self.reported_head.max(position);
        }
        let step = self.random.random_range(0..24);
        println!("step {step}, is_archived {is_archived}, is_deleted {is_deleted}");
        match step {
            0..5 if !is_deleted => self.node.write_items(0..self.random.random_range(1..20), 50),
            5 if !is_deleted => self.node.compact_household(),
            6 | 7 => _ = self.node.flush_logs(true).await,
            8 => self.node.replace_stream(),
            9..12 => self.back_up().await,
            12 => {
                _ = prune_backups(&self.node.repository, self.node.cluster, self.random.random_range(1..4), u64::MAX)
                    .await
            }
            13 if is_archived && !is_deleted => self.stop_archive().await,
            14 if is_archived && !is_deleted => {
                self.node.delete_household().await;
                self.reported_head = self.node.expected.get_head().unwrap().position;
            }
            0..6 | 13 | 14 if is_deleted => self.restore_household().await,
            15 => self.survivor = Some(self.node.create_survivor()),
            16 | 17 if is_archived => self.replace_node().await,
            18 => self.back_up_during_outage().await,
            19 | 20 => self.check_exports().await,
            _ => self.check_restore_of_copy().await,
        }
    }

    async fn choose_options(&mut self) -> ReplayOptions {
        let backup = self.node.repository.list_backup_ids().await.unwrap().choose(&mut self.random).copied();
        ReplayOptions { backup: backup.filter(|_| self.random.random()), allows_gaps: false }
    }

    async fn back_up(&mut self) {
        self.node.remaining_entry_count.store(self.random.random_range(0..5), Relaxed);
        match self.node.try_back_up().await {
            Ok(_) => self.backed_up_head = self.node.expected.get_head().unwrap().position,
            Err(BackupError::Interrupted { .. }) => self.outcomes.push("interrupted backup"),
            Err(error) => panic!("{error}"),
        }
        self.node.remaining_entry_count.store(usize::MAX, Relaxed);
    }

    async fn back_up_during_outage(&mut self) {
        let [root, unmounted] = ["homestate-v2", "unmounted"].map(|name| self.directories[0].path().join(name));
        if fs::rename(&root, &unmounted).is_ok() {
            let node = &self.node;
            back_up_shard(&node.repository, node, read_clock_ms(), Some(node.archive_id), false).await.unwrap_err();
            prune_backups(&node.repository, node.cluster, 1, u64::MAX).await.unwrap_err();
            fs::rename(unmounted, root).unwrap();
        }
    }

    /// The next backup starts another archive, at either location.
    async fn stop_archive(&mut self) {
        if self.random.random() {
            self.directories.reverse();
            (self.reported_head, self.backed_up_head) = (0, 0);
        }
        self.node.stop_archive(&self.directories[0]).await;
    }

    async fn restore_household(&mut self) {
        let options = self.choose_options().await;
        let is_exportable = self.node.export_items(read_clock_ms()).await.is_ok();
        match restore_household(&self.node.repository, &self.node, HOUSEHOLD, SourceKind::Archive, options).await {
            // A prune has deleted its last backup.
            Err(BackupError::UnknownHousehold(_)) => assert!(!is_exportable),
            result => {
                assert_eq!(result.unwrap().restored_count, 1);
                let (original, placeholder) = (self.node.expected.clone(), Node::new(&self.node.repository));
                self.node = std::mem::replace(&mut self.node, placeholder).check_restored(&original);
                self.outcomes.push("household restore");
            }
        }
    }

    /// Restores the shard on the survivor, or else on another cluster, with an interruption.
    async fn replace_node(&mut self) {
        self.node.archive_logs().await;
        self.outcomes.push(if self.survivor.is_some() { "shard restore" } else { "cluster restore" });
        let mut target = self.survivor.take().unwrap_or_else(|| Node::new(&self.node.repository));
        (target.archive_id, target.expected) = (self.node.archive_id, self.node.expected.clone());
        target.repository = self.node.repository.clone();
        target.replace_stream();
        target.remaining_entry_count.store(self.random.random_range(0..12), Relaxed);
        if let Err(error) = target.try_restore(self.choose_options().await).await {
            assert!(matches!(error, BackupError::Interrupted { .. }), "{error}");
            target.try_restore(self.choose_options().await).await.unwrap();
        }
        target.remaining_entry_count.store(usize::MAX, Relaxed);
        let is_deleted = self.node.storage.is_deleted(HOUSEHOLD);
        assert_eq!(target.storage.is_deleted(HOUSEHOLD), is_deleted);
        if target.cluster != self.node.cluster {
            // The other location belongs to the replaced cluster.
            self.directories[1] = TempDir::new().unwrap();
        }
        self.node = if is_deleted { target } else { target.check_restored(&self.node.expected) };
    }

    async fn check_exports(&mut self) {
        for (time_ms, items) in self.states.iter().rev().step_by(3).take(8) {
            self.outcomes.push(match self.node.export_items(*time_ms).await {
                Err(BackupError::InexactTime { .. }) => "inexact export",
                Err(BackupError::TooEarly { .. } | BackupError::UnknownHousehold(_)) => "pruned export",
                result => {
                    assert!(result.unwrap() == *items, "the export at {time_ms} differs");
                    "export"
                }
            });
        }
    }

    /// Restores a copy of the location, which may have lost one object.
    async fn check_restore_of_copy(&mut self) {
        let (options, copy) = (self.choose_options().await, TempDir::new().unwrap());
        let mut paths = list_files(self.directories[0].path());
        paths.sort();
        let lost_path = paths.choose(&mut self.random).filter(|_| self.random.random());
        for path in paths.iter().filter(|path| Some(*path) != lost_path) {
            let copied_path = copy.path().join(path.strip_prefix(self.directories[0].path()).unwrap());
            fs::create_dir_all(copied_path.parent().unwrap()).and_then(|()| fs::copy(path, copied_path)).unwrap();
        }
        let mut target = Node::new(&open_directory(&copy));
        target.archive_id = read_clock_ms();
        let verification = verify_shard(&target.repository, SHARD, options.backup, None, copy.path()).await;
        // Only a continuous archive has an active record.
        let is_passive = verification.as_ref().is_ok_and(|report| !report.is_continuous);
        let kind = if is_passive { SourceKind::Passive } else { SourceKind::Archive };
        let (verification, report) = match (verification, target.try_restore_as(kind, options).await) {
            (Err(_), Err(_)) if lost_path.is_some() || !self.is_archived() => {
                return self.outcomes.push("refused restore");
            }
            (verification, report) => (verification.unwrap(), report.unwrap()),
        };
        assert_eq!(report.restored_count, verification.household_count);
        assert_eq!(report.snapshot_count, report.restored_count * u64::from(!verification.is_continuous));
        if self.reported_head > 0 {
            assert_eq!(target.storage.is_deleted(HOUSEHOLD), self.node.storage.is_deleted(HOUSEHOLD));
            assert_eq!(report.restored_count == 0, self.node.storage.is_deleted(HOUSEHOLD));
        }
        if let Some(head) = target.get_restored_head() {
            let expected_head = self.reported_head.max(if options.backup.is_none() { self.backed_up_head } else { 0 });
            assert!(head >= expected_head, "restored {head} of {expected_head} with {options:?} without {lost_path:?}");
            target.check_restored(&self.logs[&head]);
            self.outcomes.push("restore of a copy");
        }
    }
}

#[tokio::test]
async fn every_restore_and_export_has_what_was_reported_as_archived_or_fails() {
    let mut outcome_counts = BTreeMap::<_, u32>::new();
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut model = Model::start(seed).await;
        for _ in 0..STEP_COUNT {
            model.run_step().await;
        }
        model.outcomes.into_iter().for_each(|outcome| *outcome_counts.entry(outcome).or_default() += 1);
    }
    println!("{outcome_counts:?}");
    assert_eq!(outcome_counts.len(), 9, "some outcome never occurred");
}
