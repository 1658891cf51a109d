//! A shard's history across archive sessions and generations.

use std::{fs, path::PathBuf};

use homestate_backup::*;
use homestate_core::{
    contract::ActionState,
    restore::{self, ArchiveProgress},
    system::is_system_key,
};
use homestate_storage::ShardChange;
use tempfile::TempDir;

use crate::{archive::start_archive, node::*, support::*};

const ALLOW_GAPS: ReplayOptions = ReplayOptions { backup: None, allows_gaps: true };

fn list_shard_files(directory: &TempDir, name: &str) -> Vec<PathBuf> {
    let mut paths = list_files(&directory.path().join(format!("homestate-v2/shards/{SHARD}/{name}")));
    paths.sort();
    paths
}

impl Node {
    /// The next backup starts another archive in `next_directory`.
    pub async fn stop_archive(&mut self, next_directory: &TempDir) {
        self.repository.mark_archive_stopped(self.archive_id).await.unwrap();
        let change = ShardChange::StopArchive(self.storage.get_shard_status(SHARD).session.unwrap());
        self.storage.apply_shard_change(SHARD, self.get_next_index(), change);
        (self.archive_id, self.repository) = (read_clock_ms(), open_directory(next_directory));
        self.replace_stream();
    }

    pub async fn delete_household(&self) {
        self.storage.delete_household(self.get_next_index(), HOUSEHOLD);
        self.archive_logs().await;
    }

    pub async fn restore_household(self, options: ReplayOptions) -> Self {
        assert_eq!(
            restore_household(&self.repository, &self, HOUSEHOLD, SourceKind::Archive, options)
                .await
                .unwrap()
                .restored_count,
            1
        );
        let original = self.expected.clone();
        self.check_restored(&original)
    }

    /// Returns a replica with this node's current state, as the only survivor of its group.
    pub fn create_survivor(&self) -> Self {
        let mut survivor = Self::new(&self.repository);
        (survivor.cluster, survivor.expected) = (self.cluster, self.expected.clone());
        let (export, mut import) = (self.storage.export_shard(SHARD).unwrap(), survivor.storage.import_shard(SHARD));
        let mut offset = 0;
        while offset < export.get_length() {
            let chunk = export.read_chunk(offset, 1 << 20).unwrap();
            import.write_chunk(offset, &chunk).unwrap();
            offset += chunk.len() as u64;
        }
        import.finish().unwrap();
        survivor.storage.apply_shard_change(SHARD, survivor.get_next_index(), ShardChange::RollBack);
        survivor
    }
}

#[tokio::test]
async fn nothing_counts_as_archived_before_the_first_manifest() {
    let directory = TempDir::new().unwrap();
    let mut node = Node::with_household(&open_directory(&directory));
    // A dangling link is listed as an empty directory, and fails every write.
    let manifests = directory.path().join(format!("homestate-v2/shards/{SHARD}/manifests"));
    fs::create_dir_all(manifests.parent().unwrap()).unwrap();
    std::os::unix::fs::symlink("missing", &manifests).unwrap();
    node.try_back_up().await.unwrap_err();
    node.write_items(0..5, 10);
    node.flush_logs(true).await;
    assert_eq!(node.storage.get_archive_progress(HOUSEHOLD), ArchiveProgress::Through(0));

    fs::remove_file(manifests).unwrap();
    node.back_up().await;
    node.write_items(0..5, 10);
    node.archive_logs().await;
    Node::new(&node.repository).restore(&node.expected).await;
}

#[tokio::test]
async fn a_shard_without_a_manifest_fails_the_verification() {
    let directory = TempDir::new().unwrap();
    let node = start_archive(&directory).await;
    let error = verify_shard(&node.repository, 0, None, None, directory.path()).await.unwrap_err();
    assert!(error.to_string().contains("no backup of shard 0"), "{error}");
}

#[tokio::test]
async fn a_restore_from_an_older_backup_includes_the_later_sessions() {
    let directory = TempDir::new().unwrap();
    let node = start_archive(&directory).await;
    let (backup, _) = node.back_up().await;
    let mut node = Node::new(&node.repository).restore(&node.expected).await;
    node.write_items(0..5, 10);
    node.archive_logs().await;
    let target = Node::new(&node.repository);
    let report = target.try_restore(ReplayOptions { backup: Some(backup), allows_gaps: false }).await.unwrap();
    assert_eq!((report.restored_count, report.snapshot_count), (1, 0));
    target.check_restored(&node.expected);
}

#[tokio::test]
async fn a_session_without_its_manifest_and_its_generation_witness_is_a_gap() {
    let directory = TempDir::new().unwrap();
    let first = start_archive(&directory).await;
    let mut node = Node::new(&first.repository).restore(&first.expected).await;
    node.write_items(0..5, 10);
    node.archive_logs().await;
    fs::remove_file(list_shard_files(&directory, "manifests").pop().unwrap()).unwrap();
    fs::remove_dir_all(directory.path().join(format!("homestate-v2/witnesses/{SHARD}/generations"))).unwrap();
    assert!(matches!(node.verify_backup().await, Err(BackupError::Damaged { .. })));
    let target = Node::new(&node.repository);
    assert!(matches!(target.try_restore(ReplayOptions::default()).await, Err(BackupError::Damaged { .. })));
    assert_eq!(target.try_restore(ALLOW_GAPS).await.unwrap().snapshot_count, 1);
    target.check_restored(&first.expected);
}

#[tokio::test]
async fn a_household_that_returned_in_a_later_session_is_exported_and_restored_from_that_session() {
    let directory = TempDir::new().unwrap();
    let first = start_archive(&directory).await;
    first.delete_household().await;
    let mut node = Node::new(&first.repository);
    node.try_restore(ReplayOptions::default()).await.unwrap();
    node.expected = first.expected.clone();
    let mut node = node.restore_household(ReplayOptions::default()).await;
    node.write_items(0..5, 10);
    node.archive_logs().await;
    let items = node.expected.iter_items().filter(|item| !item.is_absent() && !is_system_key(&item.key));
    let exported = node.export_items(read_clock_ms()).await.unwrap();
    assert_eq!(exported, items.collect::<Vec<_>>());
    node.delete_household().await;
    node.back_up().await;
    node.restore_household(ReplayOptions::default()).await;
}

#[tokio::test]
async fn a_deletion_archives_a_backlog_of_several_segments_and_then_discards_the_log() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    node.write_items(0..1200, 10_000);
    node.delete_household().await;
    node.storage.run_maintenance().unwrap();
    assert_eq!(node.storage.get_stored_bytes(), 0);
    assert_eq!(node.verify_backup().await.unwrap().household_count, 0);
    node.restore_household(ReplayOptions::default()).await;
}

#[tokio::test]
async fn a_shard_restore_keeps_the_later_of_a_deletion_and_a_return() {
    for (knows_archived_deletion, has_returned) in [(false, true), (true, true), (false, false), (true, false)] {
        let directory = TempDir::new().unwrap();
        let node = start_archive(&directory).await;
        node.storage.delete_household(node.get_next_index(), HOUSEHOLD);
        if knows_archived_deletion {
            node.archive_logs().await;
        }
        let survivor = node.create_survivor();
        if has_returned {
            let node = node.restore_household(ReplayOptions::default()).await;
            let survivor = survivor.restore(&node.expected).await;
            Node::new(&node.repository).restore(&survivor.expected).await;
        } else {
            survivor.try_restore(ReplayOptions::default()).await.unwrap();
            assert!(survivor.storage.is_deleted(HOUSEHOLD));
        }
    }
}

#[tokio::test]
async fn a_restore_exceeds_a_household_generation_that_the_location_has_no_claim_for() {
    let [first, second] = [(); 2].map(|()| TempDir::new().unwrap());
    let mut node = start_archive(&first).await;
    node.clock_offset_ms = 3_600_000;
    node.delete_household().await;
    let mut node = node.restore_household(ReplayOptions::default()).await;
    node.repository = open_directory(&second);
    node.repository.acquire_ownership(node.cluster).await.unwrap();
    back_up_shard(&node.repository, &node, 1, None, false).await.unwrap();
    node.repository.complete_backup(node.cluster, 1, SHARD_COUNT, Default::default()).await.unwrap();

    let target = Node::new(&node.repository);
    target.try_restore_as(SourceKind::Passive, ReplayOptions::default()).await.unwrap();
    let mut target = target.check_restored(&node.expected);
    let get_generation = |node: &mut Node| restore::get_restore_id(&mut node.expected).unwrap().generation;
    assert!(get_generation(&mut target) > get_generation(&mut node));
    assert_eq!(target.submit_action("later"), ActionState::Held);
}

#[tokio::test]
async fn allow_gaps_skips_a_damaged_household_and_an_older_backup_then_restores_it() {
    // The last byte is of the checksum, and the other of the format version.
    for select_byte in [|length| length - 1, |_| 4_usize] {
        let directory = TempDir::new().unwrap();
        let mut node = start_archive(&directory).await;
        let (backup, _) = node.back_up().await;
        node.write_items(0..5, 10);
        node.archive_logs().await;
        node.back_up().await;
        let path = list_shard_files(&directory, "data").pop().unwrap();
        let mut bytes = fs::read(&path).unwrap();
        let index = select_byte(bytes.len());
        bytes[index] ^= 8;
        fs::write(path, bytes).unwrap();

        let mut target = Node::new(&node.repository);
        let report = target.try_restore(ALLOW_GAPS).await.unwrap();
        assert_eq!((report.restored_count, report.skipped_households, report.gaps.len()), (0, vec![HOUSEHOLD], 1));
        target.expected = node.expected.clone();
        target.restore_household(ReplayOptions { backup: Some(backup), allows_gaps: false }).await;
    }
}

#[tokio::test]
async fn a_damaged_backup_does_not_replace_the_copy_of_a_surviving_replica() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    let survivor = node.create_survivor();
    node.write_items(0..5, 10);
    node.back_up().await;
    fs::remove_file(list_shard_files(&directory, "data").pop().unwrap()).unwrap();
    assert!(matches!(survivor.try_restore(ReplayOptions::default()).await, Err(BackupError::Damaged { .. })));
    assert_eq!(survivor.try_restore(ALLOW_GAPS).await.unwrap().snapshot_count, 1);
    let original = survivor.expected.clone();
    survivor.check_restored(&original);
}

#[tokio::test]
async fn a_prune_keeps_the_objects_of_a_kept_manifest_that_it_cannot_read() {
    for has_stat_error in [false, true] {
        let directory = TempDir::new().unwrap();
        let mut node = Node::with_household(&open_directory(&directory));
        let (backup, _) = node.back_up().await;
        node.write_items(0..5, 10);
        node.archive_logs().await;
        node.back_up().await;
        let (path, hidden_path) =
            (list_shard_files(&directory, "manifests").remove(0), directory.path().join("hidden"));
        fs::rename(&path, &hidden_path).unwrap();
        if has_stat_error {
            std::os::unix::fs::symlink(&path, &path).unwrap();
        }
        assert_eq!(prune_backups(&node.repository, node.cluster, 2, u64::MAX).await.is_err(), has_stat_error);
        fs::rename(hidden_path, path).unwrap();
        verify_shard(&node.repository, SHARD, Some(backup), None, directory.path()).await.unwrap();
    }
}

#[tokio::test]
async fn no_write_of_a_running_archive_initializes_an_empty_mount_point() {
    let directory = TempDir::new().unwrap();
    let node = start_archive(&directory).await;
    fs::remove_dir_all(directory.path().join("homestate-v2")).unwrap();
    node.stream.lock().await.0.record_length().await.unwrap_err();
    node.repository.complete_backup(node.cluster, 1, SHARD_COUNT, Default::default()).await.unwrap_err();
    prune_backups(&node.repository, node.cluster, 1, u64::MAX).await.unwrap_err();
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn the_stream_continues_the_first_manifest_of_a_session_whose_start_was_repeated() {
    let directory = TempDir::new().unwrap();
    let mut node = Node::with_household(&open_directory(&directory));
    *node.remaining_entry_count.get_mut() = 1;
    node.try_back_up().await.unwrap_err();
    let backup = node.repository.complete_backup(node.cluster, 1, SHARD_COUNT, Default::default()).await.unwrap().id;
    node.write_items(0..5, 10);
    node.back_up().await;
    node.archive_logs().await;
    let target = Node::new(&node.repository);
    target.try_restore(ReplayOptions { backup: Some(backup), allows_gaps: false }).await.unwrap();
    target.check_restored(&node.expected);
}

#[tokio::test]
async fn a_restore_from_a_second_location_follows_the_generations_of_the_first() {
    let [first, second] = [(); 2].map(|()| TempDir::new().unwrap());
    let (mut node, copy) = (start_archive(&first).await, open_directory(&second));
    copy.acquire_ownership(node.cluster).await.unwrap();
    back_up_shard(&copy, &node, 1, None, false).await.unwrap();
    for _ in 0..2 {
        node = Node::new(&node.repository).restore(&node.expected).await;
    }
    let target = Node::new(&copy);
    target.try_restore_as(SourceKind::Passive, ReplayOptions::default()).await.unwrap();
    assert!(target.storage.get_shard_status(SHARD).generation > node.storage.get_shard_status(SHARD).generation);
}

#[tokio::test]
async fn a_damaged_copy_of_a_surviving_replica_is_replaced_from_the_archive() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    node.write_items(0..100, 10_000);
    node.archive_logs().await;
    let survivor = node.create_survivor();
    let path = list_files(survivor.get_spool_directory()).into_iter().max_by_key(|path| path.metadata().unwrap().len());
    let mut bytes = fs::read(path.as_ref().unwrap()).unwrap();
    let index = bytes.len() / 2;
    bytes[index..index + 512].fill(0);
    fs::write(path.unwrap(), bytes).unwrap();
    survivor.restore(&node.expected).await;
}

#[tokio::test]
async fn the_next_session_archives_the_log_of_an_unarchived_deletion() {
    for is_shard_restore in [false, true] {
        let [first, second] = [(); 2].map(|()| TempDir::new().unwrap());
        let mut node = start_archive(&first).await;
        node.write_items(0..5, 10);
        node.storage.delete_household(node.get_next_index(), HOUSEHOLD);
        if is_shard_restore {
            node = node.create_survivor();
            node.try_restore(ReplayOptions::default()).await.unwrap();
        } else {
            node.stop_archive(&second).await;
            node.back_up().await;
        }
        node.restore_household(ReplayOptions::default()).await;
    }
}

#[tokio::test]
async fn an_older_backup_of_a_stopped_archive_does_not_replace_a_lost_later_manifest() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    let (backup, _) = node.back_up().await;
    node.stop_archive(&directory).await;
    node.write_items(0..5, 10);
    node.back_up().await;
    fs::remove_file(list_shard_files(&directory, "manifests").pop().unwrap()).unwrap();
    let result = verify_shard(&node.repository, SHARD, Some(backup), None, directory.path()).await;
    assert!(matches!(result, Err(BackupError::Damaged { .. })), "{result:?}");
}
