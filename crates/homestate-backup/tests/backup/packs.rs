//! Shards of many households, which share objects.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::atomic::Ordering::Relaxed};

use homestate_authority::{Authority, Round};
use homestate_backup::*;
use homestate_core::{
    EpochId, HouseholdId, Principal, Role, erasure, log::LogSource, membership, memory_log::MemoryLog,
    request::Request, view::ItemView, wire::Message,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use tempfile::TempDir;

use crate::{node::*, support::*};

const DAY_MS: u64 = 86_400_000;

/// A node, with the reference log of each of its households.
struct Shard {
    node: Node,
    logs: BTreeMap<HouseholdId, MemoryLog>,
    location: TempDir,
}

fn build_id(number: u64) -> HouseholdId {
    HouseholdId { shard: SHARD, suffix: (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) }
}

impl Shard {
    /// Each household has one incompressible value of `value_bytes`.
    fn create(household_count: u64, value_bytes: usize) -> Self {
        let location = TempDir::new().unwrap();
        let mut shard = Self { node: Node::new(&open_directory(&location)), logs: BTreeMap::new(), location };
        for number in 0..household_count {
            shard.create_household(build_id(number));
            shard.put_value(build_id(number), "first", generate_bytes(number, value_bytes));
        }
        shard
    }

    fn create_household(&mut self, id: HouseholdId) {
        let (log, mut authority) = (self.logs.entry(id).or_default(), Authority::new(EpochId(id.suffix)));
        let (name, time_zone) = ("name".to_owned(), "UTC".to_owned());
        let request = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: vec![] };
        authority.open_session(1, Principal::for_cloud(Role::Owner));
        authority.receive(1, Message::Request { id: 1, request: Request::Membership(request) });
        let Some(Round::Append(append)) = authority.prepare_round(log, 0).unwrap() else { panic!("no append") };
        assert!(log.apply(&append).unwrap());
        assert!(self.node.storage.apply(SHARD, self.node.get_next_index(), id, append).unwrap());
    }

    fn put_value(&mut self, id: HouseholdId, key: &str, value: Vec<u8>) {
        let log = self.logs.get_mut(&id).unwrap();
        let epoch = log.get_head().unwrap().epoch.0;
        let append = build_append(log, epoch, &[vec![Write::put(key, value)]]);
        assert!(log.apply(&append).unwrap());
        assert!(self.node.storage.apply(SHARD, self.node.get_next_index(), id, append).unwrap());
    }

    async fn delete_household(&mut self, id: HouseholdId) {
        self.logs.remove(&id);
        assert!(self.node.storage.delete_household(self.node.get_next_index(), id));
        self.node.wait_until_archived(id, 0).await.unwrap();
    }

    fn list_objects(&self, directory_name: &str) -> Vec<PathBuf> {
        list_files(&self.location.path().join(format!("homestate-v2/shards/{SHARD}/{directory_name}")))
    }

    fn count_data_bytes(&self) -> u64 {
        self.list_objects("data").iter().map(|path| path.metadata().unwrap().len()).sum()
    }

    /// Returns a data object that has `value`, with its offset there.
    fn find_value(&self, value: &[u8]) -> Option<(PathBuf, usize)> {
        self.list_objects("data").into_iter().find_map(|path| {
            let offset = fs::read(&path).unwrap().windows(value.len()).position(|window| window == value)?;
            Some((path, offset))
        })
    }

    /// Checks that a restore returns the items of every household, except those of `skipped_households`.
    async fn check_restore(&mut self, skipped_households: &[HouseholdId]) -> Node {
        let (target, allows_gaps) = (Node::new(&self.node.repository), !skipped_households.is_empty());
        let report = target.try_restore(ReplayOptions { backup: None, allows_gaps }).await.unwrap();
        assert_eq!(report.skipped_households, skipped_households);
        let expected_ids = Vec::from_iter(self.logs.keys().copied().filter(|id| !skipped_households.contains(id)));
        assert_eq!((report.restored_count as usize, report.snapshot_count), (expected_ids.len(), 0));
        assert_eq!(target.storage.list_households(SHARD), expected_ids);
        for id in expected_ids {
            let (household, expected) = (target.storage.get_household(id).unwrap(), self.logs.get_mut(&id).unwrap());
            let mut log = household.lock().unwrap();
            assert!(log.contains_cursor(expected.get_head().unwrap()).unwrap(), "{id}");
            assert!(homestate_core::restore::get_restore_id(&mut log).unwrap().generation.0 > 0, "{id}");
            assert_eq!(log.list_items("", None, 1000).unwrap(), expected.list_items("", None, 1000).unwrap(), "{id}");
        }
        target
    }
}

#[tokio::test]
async fn small_households_share_objects_and_raft_entries_and_an_unchanged_shard_writes_only_its_manifest() {
    let mut shard = Shard::create(1_200, 2_000);
    shard.put_value(build_id(7), "large", generate_bytes(7, 1 << 20));
    assert!(shard.node.back_up().await.1 > 3_400_000);
    let objects = [shard.list_objects("data"), shard.list_objects("indexes")];
    assert!(objects[0].len() <= 5 && objects[1].len() == 1, "{objects:?}");

    let (_, uploaded_bytes) = shard.node.back_up().await;
    shard.node.prune_backups(1).await;
    assert!(uploaded_bytes < 1_000, "{uploaded_bytes} bytes");
    assert_eq!([shard.list_objects("data"), shard.list_objects("indexes")], objects);

    (0..1_200).step_by(100).for_each(|number| shard.put_value(build_id(number), "second", vec![1; 10]));
    let (_, uploaded_bytes) = shard.node.back_up().await;
    shard.node.prune_backups(1).await;
    assert!(uploaded_bytes < 100_000, "{uploaded_bytes} bytes");
    assert_eq!((shard.list_objects("data").len(), shard.list_objects("indexes").len()), (objects[0].len() + 1, 1));
    let entry_count = usize::MAX - shard.check_restore(&[]).await.remaining_entry_count.load(Relaxed);
    assert!(entry_count < 40, "{entry_count} entries");
}

#[tokio::test]
async fn a_deleted_household_leaves_the_objects_that_it_shared() {
    let (mut shard, id) = (Shard::create(50, 200), build_id(20));
    let values = [20, 1_000].map(|seed| generate_bytes(seed, 200));
    shard.node.back_up().await;
    // The first value is in a pack that the household no longer uses, once it has been uploaded whole again.
    for _ in 0..300 {
        shard.put_value(id, "first", values[1].clone());
        shard.put_value(build_id(21), "first", vec![1]);
        back_up_shard(&shard.node.repository, &shard.node, 0, Some(ARCHIVE_ID), false).await.unwrap();
    }
    shard.delete_household(id).await;
    shard.node.back_up().await;
    assert!(values.iter().all(|value| shard.find_value(value).is_some()));
    shard.node.prune_backups(1).await;
    assert_eq!(values.map(|value| shard.find_value(&value)), [None, None]);
    shard.check_restore(&[]).await;
}

#[tokio::test]
async fn a_value_that_is_erased_during_its_upload_leaves_with_the_next_backup() {
    let (mut shard, id, value) = (Shard::create(1, 200), build_id(0), generate_bytes(0, 200));
    // More than the uploads that can be in flight.
    (1..=32).for_each(|number| shard.put_value(id, &format!("other/{number}"), generate_bytes(number, 1 << 20)));
    let (log, mut authority, mut appends) = (shard.logs.get_mut(&id).unwrap(), Authority::new(EpochId(7)), Vec::new());
    let request = Request::Erasure(erasure::Request::Erase { id: 1, prefix: "first".to_owned() });
    authority.open_session(1, Principal::for_cloud(Role::Owner));
    authority.receive(1, Message::Request { id: 1, request });
    while let Some(Round::Append(append)) = authority.prepare_round(log, 0).unwrap() {
        assert!(log.apply(&append).unwrap());
        authority.finish_round(log).unwrap();
        appends.push(append);
    }
    assert!(erasure::get_horizon(log).unwrap() > 0);

    let mut backup = Box::pin(shard.node.back_up());
    while !shard.location.path().join(format!("homestate-v2/shards/{SHARD}/data")).exists() {
        assert!(futures::poll!(&mut backup).is_pending());
        tokio::task::yield_now().await;
    }
    for append in appends {
        assert!(shard.node.storage.apply(SHARD, shard.node.get_next_index(), id, append).unwrap());
    }
    backup.await;
    assert!(shard.find_value(&value).is_some());
    shard.node.back_up().await;
    shard.node.prune_backups(1).await;
    assert_eq!(shard.find_value(&value), None);
    assert!(shard.node.back_up().await.1 < 100_000);
    shard.check_restore(&[]).await;
}

#[tokio::test]
async fn a_copied_pack_keeps_its_age() {
    let (mut shard, value) = (Shard::create(40, 200), generate_bytes(0, 200));
    shard.node.back_up().await;
    shard.put_value(build_id(0), "first", vec![1]);
    shard.node.storage.compact_household(&shard.node.storage.get_household(build_id(0)).unwrap()).unwrap();
    for (day, is_value_kept) in [(10, true), (14, true), (31, false)] {
        shard.node.clock_offset_ms = day * DAY_MS;
        shard.delete_household(build_id(day)).await;
        shard.node.back_up().await;
        shard.node.prune_backups(1).await;
        assert_eq!(shard.find_value(&value).is_some(), is_value_kept, "day {day}");
    }
    shard.check_restore(&[]).await;
}

#[tokio::test]
async fn a_flipped_bit_loses_one_household_of_its_pack_and_a_truncation_the_later_ones() {
    for is_truncated in [false, true] {
        let mut shard = Shard::create(30, 200);
        shard.node.back_up().await;
        let (path, offset) = shard.find_value(&generate_bytes(11, 200)).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, if is_truncated { &bytes[..offset] } else { &bytes }).unwrap();
        assert!(matches!(shard.node.verify_backup().await, Err(BackupError::Damaged { .. })));
        let lost_ids =
            shard.logs.keys().copied().filter(|id| *id == build_id(11) || is_truncated && *id > build_id(11));
        let lost_ids = Vec::from_iter(lost_ids);
        shard.check_restore(&lost_ids).await;
    }
}

#[tokio::test]
async fn the_next_backup_replaces_a_missing_index_and_a_small_one_that_is_silently_damaged() {
    for (household_count, is_missing) in [(1_200, true), (30, true), (30, false)] {
        let mut shard = Shard::create(household_count, 10);
        shard.node.back_up().await;
        let path = shard.list_objects("indexes").pop().unwrap();
        let (mut bytes, modified_time) = (fs::read(&path).unwrap(), path.metadata().unwrap().modified().unwrap());
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        // The entity tag of a file follows its size and this time.
        fs::File::open(&path).unwrap().set_modified(modified_time).unwrap();
        if is_missing {
            fs::remove_file(path).unwrap();
        }
        assert!(matches!(shard.node.verify_backup().await, Err(BackupError::Damaged { .. })));
        shard.node.back_up().await;
        shard.node.prune_backups(1).await;
        shard.check_restore(&[]).await;
    }
}

#[tokio::test]
async fn random_changes_keep_every_retained_backup_restorable() {
    for seed in 0..3 {
        let (mut shard, mut random) = (Shard::create(60, 3_000), StdRng::seed_from_u64(seed));
        let mut previous_backup = shard.node.back_up().await.0;
        for step in 0..25 {
            for id in shard.logs.keys().copied().choose_multiple(&mut random, 8) {
                let value_bytes = if random.random_ratio(1, 30) { 400_000 } else { random.random_range(0..40_000) };
                shard.put_value(id, "first", generate_bytes(random.random(), value_bytes));
            }
            match random.random_range(0..5) {
                0 => shard.delete_household(shard.logs.keys().copied().choose(&mut random).unwrap()).await,
                1 => shard.create_household(build_id(100 + step)),
                2 => shard.node.clock_offset_ms += 6 * DAY_MS,
                _ => shard.node.storage.run_maintenance().unwrap(),
            }
            while shard.node.flush_logs(true).await {}
            let backup = shard.node.back_up().await.0;
            shard.node.prune_backups(2).await;
            for id in [std::mem::replace(&mut previous_backup, backup), backup] {
                let report = verify_shard(&shard.node.repository, SHARD, Some(id), None, shard.location.path()).await;
                assert_eq!(report.unwrap().household_count, shard.logs.len() as u64, "seed {seed}, step {step}");
            }
        }
        shard.check_restore(&[]).await;
    }
}

#[tokio::test]
async fn a_pack_that_is_mostly_superseded_is_reclaimed() {
    let mut shard = Shard::create(8, 100_000);
    shard.node.back_up().await;
    for number in 1..8 {
        // An increment that exceeds twice the household's size makes the next upload a whole one.
        for value_bytes in [600_000, 10, 10] {
            shard.put_value(build_id(number), "first", generate_bytes(number, value_bytes));
            shard.node.storage.compact_household(&shard.node.storage.get_household(build_id(number)).unwrap()).unwrap();
            shard.node.back_up().await;
        }
    }
    shard.node.prune_backups(1).await;
    assert!(shard.count_data_bytes() < 220_000, "{} bytes", shard.count_data_bytes());
    shard.check_restore(&[]).await;
}

/// Damages the largest of `paths`. It keeps the size and the modification time, as a failing medium does.
fn flip_bit(paths: Vec<PathBuf>) {
    let path = paths.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let (modified_at, mut content) = (path.metadata().unwrap().modified().unwrap(), fs::read(path).unwrap());
    content[1_000] ^= 1;
    fs::write(path, content).unwrap();
    fs::File::options().write(true).open(path).unwrap().set_modified(modified_at).unwrap();
}

#[tokio::test]
async fn next_backup_of_a_small_shard_replaces_a_pack_or_an_index_with_a_flipped_bit() {
    for directory_name in ["data", "indexes"] {
        let mut shard = Shard::create(1_200, 200);
        shard.node.back_up().await;
        flip_bit(shard.list_objects(directory_name));
        shard.node.back_up().await;
        shard.check_restore(&[]).await;
    }
}

#[tokio::test]
async fn prune_leaves_no_large_shard_with_only_backups_that_share_a_damaged_pack() {
    for keep_count in [1, 2, 4] {
        let mut shard = Shard::create(48, 200_000);
        for index in 0..2 * keep_count + 1 {
            if index == keep_count + 1 {
                flip_bit(shard.list_objects("data"));
            }
            shard.node.back_up().await;
            shard.node.prune_backups(keep_count).await;
        }
        shard.check_restore(&[]).await;
    }
}

#[tokio::test]
async fn prune_to_fewer_backups_reads_the_packs_that_no_kept_backup_has_read() {
    let mut shard = Shard::create(48, 200_000);
    for _ in 0..4 {
        shard.node.back_up().await;
    }
    flip_bit(shard.list_objects("data"));
    assert!(shard.node.back_up().await.1 < 10_000, "a backup between two scrubs reads and replaces no pack");
    let result = prune_backups(&shard.node.repository, shard.node.cluster, 1, BackupId::MAX).await;
    assert!(matches!(result, Err(BackupError::Damaged { .. })), "{result:?}");
    assert_eq!(shard.node.repository.list_backup_ids().await.unwrap().len(), 5);
    shard.node.back_up().await;
    shard.node.prune_backups(1).await;
    shard.check_restore(&[]).await;
}

#[tokio::test]
async fn prune_keeps_the_last_intact_predecessor_of_a_damaged_pack() {
    let mut shard = Shard::create(48, 200_000);
    shard.node.back_up().await;
    let earlier_packs = shard.list_objects("data");
    shard.put_value(build_id(7), "large", generate_bytes(7, 1 << 20));
    shard.node.back_up().await;
    flip_bit(shard.list_objects("data").into_iter().filter(|path| !earlier_packs.contains(path)).collect());
    shard.node.back_up().await;
    let result = prune_backups(&shard.node.repository, shard.node.cluster, 2, BackupId::MAX).await;
    assert!(matches!(result, Err(BackupError::Damaged { .. })), "{result:?}");
    shard.node.back_up().await;
    shard.node.prune_backups(2).await;
    shard.check_restore(&[]).await;
}
