//! Backups: increments, pruning, ownership and damage.

use std::{
    fs,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use homestate_authority::{Authority, Round};
use homestate_backup::*;
use homestate_core::{
    EpochId, Principal, Role,
    contract::ActionState,
    erasure,
    log::{HouseholdLog, LogSource},
    membership,
    request::Request,
    wire::Message,
};
use homestate_fs::MemoryFileSystem;
use homestate_storage::{RestoreEntry, RestoreStep, ShardPhase, Storage, StorageOptions};
use tempfile::TempDir;

use crate::{node::*, support::*};

async fn check_incremental_backups(repository: Repository) {
    let mut node = Node::with_household(&repository);
    node.write_items(0..600, 10_000);
    let (first_id, full_bytes) = node.back_up().await;
    assert!(full_bytes > 4_800_000);

    // The deletes' targets, and some of the deletes themselves, are compacted between the backups.
    (0..4).for_each(|_| node.write_items(0..30, 1000));
    node.compact_household();
    let (second_id, increment_bytes) = node.back_up().await;
    assert!(increment_bytes < 100_000, "the increment has {increment_bytes} bytes");
    let (third_id, unchanged_bytes) = node.back_up().await;
    assert!(unchanged_bytes < 1000, "an unchanged shard took {unchanged_bytes} bytes");
    assert_eq!(repository.list_backup_ids().await.unwrap(), [first_id, second_id, third_id]);
    assert!(node.prune_backups(1).await > 0);
    assert!(matches!(repository.read_summary(Some(first_id)).await, Err(BackupError::NotFound(_))));
    node.write_items(0..10, 10);
    node.archive_logs().await;
    let mut restored = Node::new(&repository).restore(&node.expected).await;

    // The replaced cluster can neither archive, back up nor prune.
    node.write_items(0..10, 10);
    assert!(!node.flush_logs(true).await && !node.flush_logs(true).await);
    assert!(matches!(node.try_back_up().await, Err(BackupError::ForeignCluster(_))));
    assert!(matches!(back_up_shard(&repository, &node, 1, None, false).await, Err(BackupError::Fenced { .. })));
    assert!(matches!(prune_backups(&repository, node.cluster, 1, u64::MAX).await, Err(BackupError::ForeignCluster(_))));

    restored.write_items(0..200, 10);
    assert!(restored.back_up().await.1 < 100_000);
    restored.prune_backups(1).await;
    Node::new(&repository).restore(&restored.expected).await;
}

#[tokio::test]
async fn backups_to_a_directory_are_incremental() {
    let directory = TempDir::new().unwrap();
    check_incremental_backups(open_directory(&directory)).await;
}

#[tokio::test]
#[ignore = "needs an S3 server: run scripts/test-s3-backup"]
async fn backups_to_s3_are_incremental() {
    let location = std::env::var("HOMESTATE_TEST_S3_LOCATION").unwrap();
    check_incremental_backups(Repository::open(&location, std::env::vars()).unwrap()).await;
}

#[tokio::test]
async fn a_superseded_value_leaves_the_backups_of_an_idle_household() {
    let directory = TempDir::new().unwrap();
    let mut node = Node::with_household(&open_directory(&directory));
    let count_bytes = || list_files(directory.path()).iter().map(|path| path.metadata().unwrap().len()).sum::<u64>();
    node.write_items(0..20, 10_000);
    node.back_up().await;
    node.write_items(0..20, 10);
    node.compact_household();
    for (day, is_value_kept) in [(1, true), (14, true), (31, false)] {
        node.clock_offset_ms = day * 24 * 3600 * 1000;
        node.back_up().await;
        node.prune_backups(1).await;
        assert_eq!(count_bytes() > 100_000, is_value_kept, "day {day}: {} bytes", count_bytes());
    }
    Node::new(&node.repository).restore(&node.expected).await;
}

#[tokio::test]
async fn a_backup_neither_follows_a_concurrent_one_nor_extends_another_log() {
    let directory = TempDir::new().unwrap();
    let [mut node, mut forked] = [(); 2].map(|()| Node::with_household(&open_directory(&directory)));
    forked.cluster = node.cluster;
    // An action starts a random epoch, which the other log cannot have.
    node.submit_action("only here");
    forked.write_items(0..200, 10);
    let barrier = std::sync::Arc::new(tokio::sync::Barrier::new(2));
    *forked.pause.get_mut().unwrap() = Some(barrier.clone());
    let (late_result, ()) = tokio::join!(forked.try_back_up(), async {
        barrier.wait().await;
        node.back_up().await;
        node.prune_backups(1).await;
        barrier.wait().await;
    });
    assert!(matches!(late_result, Err(BackupError::Interrupted { .. })), "{late_result:?}");

    forked.back_up().await;
    forked.prune_backups(1).await;
    Node::new(&forked.repository).restore(&forked.expected).await;
}

#[tokio::test]
async fn a_shard_that_has_lost_a_household_does_not_supersede_its_backup() {
    let directory = TempDir::new().unwrap();
    let (node, mut emptied) =
        (Node::with_household(&open_directory(&directory)), Node::new(&open_directory(&directory)));
    node.back_up().await;
    emptied.cluster = node.cluster;
    assert!(matches!(emptied.try_back_up().await, Err(BackupError::Interrupted { .. })));
    emptied.prune_backups(1).await;
    Node::new(&node.repository).restore(&node.expected).await;
}

fn write_file(path: &Path, bytes: &[u8]) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_prune_deletes_only_what_the_cluster_wrote_in_either_format() {
    let directory = TempDir::new().unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../homestate-cli/tests/fixtures/0.1.0/backup");
    let legacy_paths = list_files(&fixture).into_iter().map(|path| {
        let copy = directory.path().join(path.strip_prefix(&fixture).unwrap());
        write_file(&copy, &fs::read(path).unwrap());
        copy
    });
    let legacy_paths: Vec<_> = legacy_paths.collect();
    let foreign_paths = [
        "data/2025/invoices.csv",
        "data/1799372737692/notes.txt",
        "shards/2025/1",
        "backups/2025",
        "backups/1700000000000",
        "homestate-v2/backups/1",
        "homestate-v2/shards/3/data/README",
        "homestate-v2/streams/0000000000000001/0000000000000000",
    ];
    let foreign_paths = foreign_paths.map(|name| directory.path().join(name));
    foreign_paths.iter().for_each(|path| write_file(path, b"not ours"));
    let (repository, cluster) = (open_directory(&directory), 1);
    assert_eq!(repository.list_backup_ids().await.unwrap(), [1799372737692, 1799372738075]);
    assert_eq!(sample_legacy_households(&repository, 9).await.unwrap().len(), 1);

    let mut node = Node::with_household(&repository);
    node.cluster = cluster;
    for _ in 0..2 {
        node.write_items(0..10, 10);
        node.back_up().await;
    }
    // The other shards were missed, and have no other backup.
    node.prune_backups(1).await;
    assert!(legacy_paths.iter().all(|path| path.exists()));
    let manifest = list_files(&directory.path().join("homestate-v2/shards/3/manifests")).pop().unwrap();
    for shard in 0..SHARD {
        let path = directory.path().join(format!("homestate-v2/shards/{shard}/manifests"));
        write_file(&path.join(manifest.file_name().unwrap()), &fs::read(&manifest).unwrap());
    }
    let (id, _) = node.back_up().await;
    node.prune_backups(1).await;
    assert_eq!(repository.list_backup_ids().await.unwrap(), [id]);
    assert!(legacy_paths.iter().all(|path| !path.exists()) && foreign_paths.iter().all(|path| path.exists()));
    Node::new(&repository).restore(&node.expected).await;
}

#[tokio::test]
async fn another_cluster_is_refused_even_if_the_owner_record_has_expired() {
    let directory = TempDir::new().unwrap();
    let (node, other) = (Node::with_household(&open_directory(&directory)), Node::new(&open_directory(&directory)));
    node.back_up().await;
    fs::remove_dir_all(directory.path().join("homestate-v2/owners")).unwrap();
    assert!(matches!(other.try_back_up().await, Err(BackupError::ForeignCluster(_))));
    assert!(matches!(
        back_up_shard(&other.repository, &other, 1, None, false).await,
        Err(BackupError::ForeignCluster(_))
    ));
    node.back_up().await;
}

#[tokio::test]
async fn a_backup_is_restorable_whichever_earlier_object_was_lost_or_changed() {
    for (file_index, is_deleted) in (0..12).flat_map(|index| [(index, true), (index, false)]) {
        let directory = TempDir::new().unwrap();
        let mut node = Node::with_household(&open_directory(&directory));
        for _ in 0..2 {
            node.write_items(0..10, 100);
            node.back_up().await;
            node.write_items(10..20, 100);
            node.archive_logs().await;
        }
        let mut paths = list_files(directory.path());
        paths.retain(|path| is_deleted || !path.parent().unwrap().ends_with("owners"));
        paths.sort();
        let path = &paths[file_index % paths.len()];
        if is_deleted { fs::remove_file(path) } else { fs::write(path, b"damaged") }.unwrap();
        node.back_up().await;
        node.prune_backups(1).await;
        assert_eq!(node.verify_backup().await.unwrap(), VerifyReport { household_count: 1, is_continuous: true });
        Node::new(&node.repository).restore(&node.expected).await;
    }
}

#[tokio::test]
async fn a_restored_household_is_held_and_rejects_lost_cursors() {
    let directory = TempDir::new().unwrap();
    let mut node = Node::with_household(&open_directory(&directory));
    assert_eq!(node.submit_action("before"), ActionState::Committed);
    node.back_up().await;
    let original = node.expected.clone();
    node.repository.mark_archive_stopped(ARCHIVE_ID).await.unwrap();
    assert_eq!(node.submit_action("lost"), ActionState::Committed);

    let restored = Node::new(&node.repository);
    assert!(matches!(restored.try_restore(ReplayOptions::default()).await, Err(BackupError::OutdatedBackup(_))));
    assert_eq!(restored.try_restore_as(SourceKind::Passive, ReplayOptions::default()).await.unwrap().snapshot_count, 1);
    let mut restored = restored.check_restored(&original);
    assert_eq!(restored.submit_action("lost"), ActionState::Held);
    let household = restored.storage.get_household(HOUSEHOLD).unwrap();
    let log: &mut dyn HouseholdLog = &mut household.lock().unwrap();
    assert!(!log.contains_cursor(node.expected.get_head().unwrap()).unwrap());
    assert!(log.contains_cursor(original.clone().get_head().unwrap()).unwrap());
}

#[tokio::test]
async fn an_interrupted_restore_serves_nothing_and_can_be_repeated() {
    for entry_count in 0.. {
        let directory = TempDir::new().unwrap();
        let mut node = Node::with_household(&open_directory(&directory));
        node.write_items(0..160, 10_000);
        node.back_up().await;
        node.write_items(0..5, 10);
        node.archive_logs().await;
        let target = Node::new(&node.repository);
        target.remaining_entry_count.store(entry_count, Relaxed);
        let Err(error) = target.try_restore(ReplayOptions::default()).await else {
            return assert!(entry_count > 9, "a restore has only {entry_count} entries");
        };
        assert!(matches!(error, BackupError::Interrupted { .. }), "{error}");
        // The first entry only reserves the generation.
        assert_eq!(target.storage.get_shard_status(SHARD).phase == ShardPhase::Serving, entry_count <= 1);
        let report = target.try_restore(ReplayOptions::default()).await.unwrap();
        assert_eq!(report.restored_count + report.existing_count, 1);
        let target = target.check_restored(&node.expected);
        let report =
            restore_shard(&target.repository, &target, SourceKind::Archive, ReplayOptions::default()).await.unwrap();
        assert_eq!(report, RestoreReport { existing_count: 1, ..RestoreReport::default() });
        let late_entry = RestoreEntry { attempt: 1, step: RestoreStep::Begin };
        assert!(!target.storage.apply_restore(target.get_next_index(), HOUSEHOLD, late_entry).unwrap());
    }
}

#[tokio::test]
async fn an_incomplete_or_damaged_backup_is_refused() {
    let directory = TempDir::new().unwrap();
    let (repository, node) = (open_directory(&directory), Node::with_household(&open_directory(&directory)));
    repository.acquire_ownership(node.cluster).await.unwrap();
    assert!(repository.complete_backup(node.cluster, 1, SHARD_COUNT, Default::default()).await.is_err());
    back_up_shard(&repository, &node, 1, None, false).await.unwrap();
    assert!(matches!(repository.read_summary(None).await, Err(BackupError::NotFound(None))));

    node.back_up().await;
    node.prune_backups(1).await;
    let paths =
        ["data", "indexes"].map(|name| list_files(&directory.path().join("homestate-v2/shards/3").join(name))).concat();
    assert_eq!(paths.len(), 2);
    for path in paths {
        let original = fs::read(&path).unwrap();
        fs::write(&path, &original[..original.len() - 1]).unwrap();
        assert!(matches!(node.verify_backup().await, Err(BackupError::Damaged { .. })));
        let target = Node::new(&repository);
        assert!(matches!(target.try_restore(ReplayOptions::default()).await, Err(BackupError::Damaged { .. })));
        assert!(target.storage.get_household(HOUSEHOLD).is_none());
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn an_invalid_location_is_refused() {
    let directory = TempDir::new().unwrap();
    for location in ["relative", "s3://bucket/without-credentials", directory.path().join("missing").to_str().unwrap()]
    {
        assert!(matches!(Repository::open(location, []), Err(BackupError::InvalidLocation { .. })), "{location}");
    }
}

#[tokio::test]
async fn a_backup_omits_erased_values_that_the_replica_has_no_space_to_compact() {
    let (directory, disk) = (TempDir::new().unwrap(), MemoryFileSystem::default());
    let mut node = Node::new(&open_directory(&directory));
    let options = StorageOptions { file_system: Arc::new(disk.clone()), ..build_manual_options() };
    node.storage = Storage::open("/storage", options).unwrap();
    node.storage.advance(SHARD, 1);
    let (name, time_zone) = ("name".to_owned(), "UTC".to_owned());
    let creation = membership::Request::CreateHousehold { name, external_id: None, time_zone, setup: vec![] };
    node.submit_request(Request::Membership(creation));
    let build_value = |number| generate_bytes(number, 10_000);
    let writes = Vec::from_iter((0..100).map(|number| Write::put(format!("a/{number}/"), build_value(number))));
    let append = build_append(&mut node.expected, 1, &[writes]);
    node.apply_append(append);
    node.compact_household();
    node.back_up().await;
    node.storage.checkpoint().unwrap();
    disk.set_capacity(disk.count_used_bytes() + 500_000);

    let mut authority = Authority::new(EpochId(7));
    let request = Request::Erasure(erasure::Request::Erase { id: 1, prefix: "a/7/".to_owned() });
    authority.open_session(1, Principal::for_cloud(Role::Owner));
    authority.receive(1, Message::Request { id: 1, request });
    while let Some(Round::Append(append)) = authority.prepare_round(&mut node.expected, 0).unwrap() {
        assert!(node.expected.apply(&append).unwrap());
        assert!(node.storage.apply(SHARD, node.get_next_index(), HOUSEHOLD, append).unwrap());
        authority.finish_round(&mut node.expected).unwrap();
    }
    node.back_up().await;
    node.prune_backups(1).await;
    let contents = Vec::from_iter(list_files(directory.path()).iter().map(|path| fs::read(path).unwrap()));
    let has_value = |value: Vec<u8>| contents.iter().any(|bytes| bytes.windows(32).any(|part| part == &value[..32]));
    assert_eq!([7, 8].map(build_value).map(has_value), [false, true]);
    Node::new(&node.repository).restore(&node.expected).await;
}
