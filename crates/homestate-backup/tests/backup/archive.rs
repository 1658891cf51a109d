//! The continuous archive: leader changes, outages, gaps, deletions, surviving replicas and exports.

use std::fs;

use homestate_backup::*;
use homestate_core::{log::LogSource, system::is_system_key};
use homestate_storage::{IdleCheck, ShardChange};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use crate::{node::*, support::*};

pub async fn start_archive(directory: &TempDir) -> Node {
    let node = Node::with_household(&open_directory(directory));
    node.back_up().await;
    node
}

#[tokio::test]
async fn a_restore_reaches_the_archived_position_after_any_mix_of_events() {
    for seed in 0..24 {
        let (directory, mut random) = (TempDir::new().unwrap(), StdRng::seed_from_u64(seed));
        let mut node = start_archive(&directory).await;
        for _ in 0..25 {
            match random.random_range(0..12) {
                0..4 => node.write_items(0..random.random_range(1..30), 100),
                4 | 5 => _ = node.flush_logs(true).await,
                // The segment is written, and the next leader does not know that.
                6 => {
                    node.flush_logs(false).await;
                    node.replace_stream();
                }
                7 => node.compact_household(),
                8 => _ = node.back_up().await,
                9 => _ = node.prune_backups(random.random_range(1..3)).await,
                10 => node.replace_stream(),
                _ => {
                    node.archive_logs().await;
                    node = Node::new(&node.repository).restore(&node.expected).await;
                }
            }
        }
        node.archive_logs().await;
        Node::new(&node.repository).restore(&node.expected).await;
    }
}

#[tokio::test]
async fn a_long_outage_is_archived_in_bounded_segments_that_count_only_together() {
    for is_finished in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        let (original, progress) = (node.expected.clone(), node.storage.get_archive_progress(HOUSEHOLD));
        node.write_items(0..1200, 10_000);
        node.write_items(0..20, 10);
        node.compact_household();
        assert!(node.flush_logs(true).await);
        assert_eq!(node.storage.get_archive_progress(HOUSEHOLD), progress);
        if is_finished {
            node.write_items(0..20, 10);
            node.archive_logs().await;
        }
        Node::new(&node.repository).restore(if is_finished { &node.expected } else { &original }).await;
    }
}

#[tokio::test]
async fn a_replaced_cluster_archives_nothing_on_a_new_stream_or_after_a_prune() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    node.write_items(0..5, 10);
    node.archive_logs().await;
    let restored = Node::new(&node.repository).restore(&node.expected).await;
    restored.back_up().await;
    restored.prune_backups(1).await;
    node.write_items(0..5, 10);
    assert!(!node.flush_logs(true).await);
    node.replace_stream();
    assert!(!node.flush_logs(true).await);
    Node::new(&node.repository).restore(&restored.expected).await;
}

#[tokio::test]
async fn a_missing_segment_stops_a_restore_unless_gaps_are_allowed() {
    let directory = TempDir::new().unwrap();
    let (mut node, mut logs) = (start_archive(&directory).await, Vec::new());
    for _ in 0..3 {
        node.write_items(0..2, 10);
        node.archive_logs().await;
        logs.push(node.expected.clone());
    }
    let mut segments = list_files(&directory.path().join("homestate-v2/streams"));
    segments.sort();
    fs::remove_file(&segments[1]).unwrap();
    assert!(matches!(node.verify_backup().await, Err(BackupError::Damaged { .. })));
    let target = Node::new(&node.repository);
    assert!(matches!(target.try_restore(ReplayOptions::default()).await, Err(BackupError::Damaged { .. })));
    let report = target.try_restore(ReplayOptions { allows_gaps: true, backup: None }).await.unwrap();
    assert_eq!((report.restored_count, report.snapshot_count), (1, 1));
    target.check_restored(&logs[0]);
}

#[tokio::test]
async fn missing_newest_segments_stop_a_restore_until_the_next_backup() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    for _ in 0..3 {
        node.write_items(0..2, 10);
        node.archive_logs().await;
    }
    let mut segments = list_files(&directory.path().join("homestate-v2/streams"));
    segments.sort();
    for path in segments.into_iter().rev() {
        fs::remove_file(path).unwrap();
        assert!(matches!(node.verify_backup().await, Err(BackupError::Damaged { .. })));
    }
    // The stream continues after the missing segments, and so must the backup.
    node.back_up().await;
    node.write_items(0..2, 10);
    node.archive_logs().await;
    Node::new(&node.repository).restore(&node.expected).await;
}

#[tokio::test]
async fn an_older_backup_and_the_archive_replace_a_damaged_newest_backup() {
    let (directory, mut backups) = (TempDir::new().unwrap(), Vec::new());
    let mut node = start_archive(&directory).await;
    for _ in 0..2 {
        backups.push(node.back_up().await.0);
        node.write_items(0..20, 10);
        node.archive_logs().await;
    }
    let newest = list_files(&directory.path().join("homestate-v2/shards/3/manifests")).into_iter().max().unwrap();
    fs::write(newest, b"damaged").unwrap();
    let target = Node::new(&node.repository);
    assert!(matches!(target.try_restore(ReplayOptions::default()).await, Err(BackupError::Damaged { .. })));
    let report = target.try_restore(ReplayOptions { backup: Some(backups[0]), allows_gaps: false }).await.unwrap();
    assert_eq!((report.restored_count, report.snapshot_count), (1, 0));
    target.check_restored(&node.expected);
}

#[tokio::test]
async fn a_deleted_household_stays_deleted_until_it_is_named() {
    for (backs_up_deletion, backs_up_return) in [(false, false), (true, false), (true, true)] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        node.write_items(0..5, 10);
        node.archive_logs().await;
        node.write_items(0..5, 10);
        let original = node.expected.clone();
        node.storage.delete_household(node.get_next_index(), HOUSEHOLD);
        node.archive_logs().await;
        if backs_up_deletion {
            node.back_up().await;
        }
        assert_eq!(node.verify_backup().await.unwrap().household_count, 0);
        let report =
            restore_household(&node.repository, &node, HOUSEHOLD, SourceKind::Archive, ReplayOptions::default())
                .await
                .unwrap();
        assert!(report.restored_count == 1 && !node.storage.is_deleted(HOUSEHOLD));
        let mut node = node.check_restored(&original);
        if backs_up_return {
            node.back_up().await;
        }
        node.write_items(0..5, 10);
        node.archive_logs().await;
        let node = Node::new(&node.repository).restore(&node.expected).await;

        node.storage.delete_household(node.get_next_index(), HOUSEHOLD);
        node.archive_logs().await;
        for _ in 0..2 {
            let target = Node::new(&node.repository);
            assert_eq!(target.try_restore(ReplayOptions::default()).await.unwrap().restored_count, 0);
            assert!(target.storage.is_deleted(HOUSEHOLD));
        }
    }
}

#[tokio::test]
async fn a_surviving_replica_is_kept_only_if_it_has_everything_that_is_archived() {
    let directory = TempDir::new().unwrap();
    let mut ahead = start_archive(&directory).await;
    ahead.write_items(0..5, 10);
    ahead.storage.apply_shard_change(SHARD, ahead.get_next_index(), ShardChange::RollBack);
    let original = ahead.expected.clone();
    let current = ahead.restore(&original).await;

    // This log is longer than the archive's, and its end was never committed.
    let mut forked = Node::with_household(&current.repository);
    forked.write_items(0..50, 10);
    assert!(forked.expected.get_head().unwrap().position > current.expected.clone().get_head().unwrap().position);
    forked.storage.apply_shard_change(SHARD, forked.get_next_index(), ShardChange::RollBack);
    forked.restore(&current.expected).await;
}

#[tokio::test]
async fn an_export_has_the_items_of_its_time_across_backups_and_compactions() {
    let directory = TempDir::new().unwrap();
    let early_ms = read_clock_ms();
    let (mut node, mut states) = (start_archive(&directory).await, Vec::new());
    for round in 0..6 {
        node.write_items(0..10 + round, 10);
        if round == 4 {
            node.compact_household();
        }
        node.archive_logs().await;
        let items = node.expected.iter_items().filter(|item| !item.is_absent() && !is_system_key(&item.key));
        states.push((read_clock_ms(), items.collect::<Vec<_>>()));
        if round == 2 {
            node.back_up().await;
        }
    }
    for (time_ms, items) in states {
        assert_eq!(node.export_items(time_ms).await.unwrap(), items);
    }
    let result = node.export_items(early_ms).await;
    assert!(matches!(result, Err(BackupError::TooEarly { .. })));
}

#[tokio::test]
async fn a_household_is_checked_for_idle_stores_when_due_and_not_once_it_has_none() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    let record_check = |node: &Node, head, next_time_ms| {
        let checks = vec![IdleCheck { household: HOUSEHOLD, head, next_time_ms }];
        node.storage.apply_shard_change(SHARD, node.get_next_index(), ShardChange::RecordIdleChecks(checks));
    };
    let is_due = |node: &Node, now_ms| node.storage.list_due_idle_checks(SHARD, now_ms, 10) == [HOUSEHOLD];
    let get_head = |node: &Node| node.storage.get_household(HOUSEHOLD).unwrap().get_head().position;
    assert!(is_due(&node, 0));
    let checked_head = get_head(&node);
    record_check(&node, checked_head, Some(500));
    node.write_items(0..1, 10);
    node.archive_logs().await;
    assert_eq!((is_due(&node, 499), is_due(&node, 500)), (false, true));
    record_check(&node, checked_head, None);
    assert!(is_due(&node, 0), "the later write may be an activation");
    record_check(&node, get_head(&node), None);
    assert!(!is_due(&node, i64::MAX));
    node.write_items(0..1, 10);
    node.archive_logs().await;
    assert!(is_due(&node, 0));
}

#[tokio::test]
async fn restore_writes_no_overwritten_value_of_a_long_tail() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    for round in 0..40 {
        node.write_items(round % 2..4, 300_000);
        node.archive_logs().await;
    }
    let (mut original, restored) = (node.expected.clone(), Node::new(&node.repository));
    restored.try_restore(ReplayOptions::default()).await.unwrap();
    let entry_count = usize::MAX - restored.remaining_entry_count.load(std::sync::atomic::Ordering::Relaxed);
    assert!(entry_count < 20, "{entry_count} entries");
    original.compact().unwrap();
    restored.check_restored(&original);
}

#[tokio::test]
async fn a_deletion_leaves_no_gap_in_an_increment_that_spans_segments() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    (0..120).for_each(|number| node.write_items(number..number + 1, 100_000));
    assert!(node.flush_logs(true).await);
    let other_household = homestate_core::HouseholdId { suffix: HOUSEHOLD.suffix + 1, ..HOUSEHOLD };
    let batches = [vec![Write { actor: 98, ..Write::put("key".to_owned(), generate_bytes(1, 10)) }]];
    let append = build_append(&mut homestate_core::memory_log::MemoryLog::default(), 98, &batches);
    assert!(node.storage.apply(SHARD, node.get_next_index(), other_household, append).unwrap());
    node.storage.delete_household(node.get_next_index(), other_household);
    node.archive_logs().await;
    Node::new(&node.repository).restore(&node.expected).await;
}
