//! An export is exact for its time, or it fails.

use std::{
    cell::Cell,
    collections::BTreeSet,
    fs::File,
    path::PathBuf,
    sync::atomic::Ordering::Relaxed,
    time::{Duration, UNIX_EPOCH},
};

use homestate_backup::*;
use homestate_core::{HouseholdId, item::Item, memory_log::MemoryLog, system::is_system_key};
use tempfile::TempDir;

use crate::{archive::start_archive, node::*, support::*};

impl Node {
    pub fn list_user_items(&self) -> Vec<Item> {
        self.expected.iter_items().filter(|item| !item.is_absent() && !is_system_key(&item.key)).collect()
    }

    fn build_export_context(&self, current_log: CurrentLog) -> ExportContext {
        let highest_generation = self.storage.get_shard_status(HOUSEHOLD.shard).highest_generation;
        ExportContext {
            current_log,
            highest_generation,
            archive: Some(self.repository.clone()),
            is_source_archive: true,
            reserve_bytes: 0,
        }
    }

    pub async fn export_items(&self, time_ms: u64) -> Result<Vec<Item>> {
        let current_log = CurrentLog::from_storage(&self.storage, HOUSEHOLD);
        export_household(
            &self.repository,
            HOUSEHOLD,
            None,
            time_ms,
            self.build_export_context(current_log),
            self.get_spool_directory(),
            |_| async { None },
        )
        .await?
        .collect()
    }
}

#[tokio::test]
async fn an_export_fails_between_writes_whose_commit_times_are_lost() {
    for is_compacted in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        node.write_items(0..5, 10);
        let time_ms = read_clock_ms();
        node.write_items(0..5, 10);
        if is_compacted {
            node.compact_household()
        } else {
            node.replace_stream()
        }
        node.archive_logs().await;
        assert!(node.export_items(time_ms).await.unwrap_err().to_string().contains("exact"));
        assert_eq!(node.export_items(read_clock_ms()).await.unwrap(), node.list_user_items());
    }
}

#[tokio::test]
async fn a_write_during_the_collection_of_a_segment_is_not_taken_for_a_later_one() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    let build_batches = |actor| [vec![Write { actor, ..Write::put("key".to_owned(), generate_bytes(1, 10)) }]];
    let other_append = build_append(&mut MemoryLog::default(), 98, &build_batches(98));
    let other_household = HouseholdId { suffix: HOUSEHOLD.suffix + 1, ..HOUSEHOLD };
    assert!(node.storage.apply(SHARD, node.get_next_index(), other_household, other_append).unwrap());
    let (append, time_ms) = (build_append(&mut node.expected, 99, &build_batches(99)), Cell::new(0));
    assert!(node.expected.apply(&append).unwrap());
    let write_and_read_clock = || {
        assert!(node.storage.apply(SHARD, node.get_next_index(), HOUSEHOLD, append.clone()).unwrap());
        time_ms.set(read_clock_ms());
        read_clock_ms()
    };
    let members = [(SHARD, node.storage.get_shard_status(SHARD).session.unwrap())];
    let mut writer = StreamWriter::new(node.repository.clone());
    writer.join_shards(&node.storage, &members).await.unwrap();
    let mut flush =
        Collector::default().collect_flush(&node.storage, &members, write_and_read_clock, |_, _| Vec::new());
    writer.write_segment(&mut flush).await.unwrap();
    writer.record_length().await.unwrap();
    // The next leader does not know the time of that write.
    node.replace_stream();
    node.archive_logs().await;
    assert!(matches!(node.export_items(time_ms.get()).await, Err(BackupError::InexactTime { .. })));
    assert_eq!(node.export_items(read_clock_ms()).await.unwrap(), node.list_user_items());
}

#[tokio::test]
async fn an_export_for_a_time_without_an_archive_fails_unless_the_household_is_unchanged() {
    for is_changed in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        node.repository.mark_archive_stopped(ARCHIVE_ID).await.unwrap();
        if is_changed {
            node.write_items(0..5, 10);
        }
        let time_ms = read_clock_ms();
        assert_eq!(node.export_items(time_ms).await.is_err(), is_changed);
        back_up_shard(&node.repository, &node, time_ms, Some(ARCHIVE_ID + 1), false).await.unwrap();
        node.write_items(0..5, 10);
        assert_eq!(node.export_items(time_ms).await.is_err(), is_changed);
    }
}

#[tokio::test]
async fn an_export_before_a_restore_fails_if_that_kept_unarchived_writes() {
    for has_unarchived_writes in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        if has_unarchived_writes {
            node.write_items(0..5, 10);
        }
        let (time_ms, items) = (read_clock_ms(), node.list_user_items());
        let mut node = node.create_survivor().restore(&node.expected).await;
        node.write_items(0..5, 10);
        node.archive_logs().await;
        assert_eq!(node.export_items(time_ms).await.ok(), (!has_unarchived_writes).then_some(items));
    }
}

#[tokio::test]
async fn an_export_fails_for_a_household_that_returned_while_the_archive_was_stopped() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    node.delete_household().await;
    node.export_items(read_clock_ms()).await.unwrap();
    node.stop_archive(&directory).await;
    let mut node = node.restore_household(ReplayOptions::default()).await;
    node.write_items(0..5, 10);
    let time_ms = read_clock_ms();
    for _ in 0..2 {
        assert!(matches!(node.export_items(time_ms).await, Err(BackupError::InexactTime { .. })));
        node.back_up().await;
    }
}

#[tokio::test]
async fn the_first_of_unmarked_commit_times_counts_only_without_a_leader_change() {
    for has_new_leader in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        node.write_items(0..5, 10);
        node.archive_logs().await;
        let (time_ms, items) = (read_clock_ms(), node.list_user_items());
        node.write_items(0..5, 10);
        if has_new_leader {
            node.replace_stream();
        }
        // In such segments, a new leader recorded the time at which it loaded the household.
        node.commit_times = vec![(node.storage.get_household(HOUSEHOLD).unwrap().get_head().position, read_clock_ms())];
        node.archive_logs().await;
        assert_eq!(node.export_items(time_ms).await.ok(), (!has_new_leader).then_some(items));
    }
}

/// Gives each new registration the next time of the tests' clock.
fn date_registrations(directory: &TempDir, dated_paths: &mut BTreeSet<PathBuf>) {
    let time = UNIX_EPOCH + Duration::from_millis(read_clock_ms());
    for path in list_files(&directory.path().join(format!("homestate-v2/shards/{SHARD}/streams"))) {
        if dated_paths.insert(path.clone()) {
            File::open(path).unwrap().set_modified(time).unwrap();
        }
    }
}

#[tokio::test]
async fn a_later_stream_does_not_hide_which_leader_followed_the_backup() {
    for has_new_leader in [false, true] {
        let directory = TempDir::new().unwrap();
        let (mut node, mut dated_paths) = (start_archive(&directory).await, BTreeSet::new());
        node.flush_logs(true).await;
        date_registrations(&directory, &mut dated_paths);
        let (time_ms, items) = (read_clock_ms(), node.list_user_items());
        node.write_items(0..5, 10);
        if has_new_leader {
            node.replace_stream();
        }
        node.commit_times = vec![(node.storage.get_household(HOUSEHOLD).unwrap().get_head().position, read_clock_ms())];
        node.flush_logs(false).await;
        date_registrations(&directory, &mut dated_paths);
        node.replace_stream();
        node.archive_logs().await;
        date_registrations(&directory, &mut dated_paths);
        assert_eq!(node.export_items(time_ms).await.ok(), (!has_new_leader).then_some(items));
    }
}

#[tokio::test]
async fn replay_without_disk_space_reads_the_segments_again() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    for is_compacted in [false, true, false] {
        node.write_items(0..40, 20_000);
        node.write_items(0..30, 20_000);
        if is_compacted {
            node.compact_household();
        }
        node.archive_logs().await;
    }
    let spool_directory = directory.path().join("missing");
    let items = export_household(
        &node.repository,
        HOUSEHOLD,
        None,
        read_clock_ms(),
        node.build_export_context(CurrentLog::Absent),
        &spool_directory,
        |_| async { None },
    )
    .await;
    assert_eq!(items.unwrap().collect::<Result<Vec<_>>>().unwrap(), node.list_user_items());
}

#[tokio::test]
async fn export_of_a_household_that_changed_during_its_backup_is_exact_at_the_named_time() {
    let directory = TempDir::new().unwrap();
    let mut node = Node::with_household(&open_directory(&directory));
    node.write_items(0..5, 10);
    let late_write = Write { actor: 99, ..Write::put("late".to_owned(), generate_bytes(1, 10)) };
    *node.late_append.get_mut().unwrap() = Some(build_append(&mut node.expected.clone(), 99, &[vec![late_write]]));
    node.repository.acquire_ownership(node.cluster).await.unwrap();
    let start_ms = read_clock_ms();
    back_up_shard(&node.repository, &node, start_ms, None, false).await.unwrap();
    let end_ms = read_clock_ms();
    let Err(BackupError::InexactTime { base_time_ms, .. }) = node.export_items(end_ms).await else {
        panic!("the export lacks a write")
    };
    assert_eq!(node.export_items(base_time_ms).await.unwrap(), node.list_user_items());
    assert!(base_time_ms < node.late_time_ms.load(Relaxed));
    for time_ms in base_time_ms + 1..end_ms {
        node.export_items(time_ms).await.unwrap_err();
    }
}
