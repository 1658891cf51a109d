//! A location that is a directory: its mount, its staging files, and a prune beside a reader.

use std::{
    fs,
    path::Path,
    sync::mpsc,
    time::{Duration, SystemTime},
};

use futures::FutureExt;
use homestate_backup::*;
use tempfile::TempDir;

use crate::{archive::start_archive, node::*, support::*};

/// With one blocking thread, [`run_with_fault`] can order the file operations.
fn build_runtime() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap()
}

/// Runs `fault` after `operation` has been polled `poll_count` times. Returns `None` if it ends before that.
async fn run_with_fault<T>(
    operation: impl Future<Output = T>,
    poll_count: usize,
    fault: impl AsyncFnOnce(),
) -> Option<T> {
    let mut operation = std::pin::pin!(operation);
    for _ in 0..poll_count {
        // The file operations that this poll starts end after it, and before the next one.
        let (sender, receiver) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        if operation.as_mut().now_or_never().is_some() {
            return None;
        }
        drop(sender);
        tokio::task::spawn_blocking(|| ()).await.unwrap();
    }
    fault().await;
    Some(operation.await)
}

#[test]
fn an_unmount_at_any_step_of_a_write_leaves_the_mount_point_empty() {
    build_runtime().block_on(async {
        for operation_index in 0..5 {
            for poll_count in 0.. {
                let (directory, volume) = (TempDir::new().unwrap(), TempDir::new().unwrap());
                let mut node = start_archive(&directory).await;
                node.write_items(0..5, 10);
                let (repository, cluster) = (&node.repository, node.cluster);
                let operation = async {
                    let writer = &mut StreamWriter::new(repository.clone());
                    match operation_index {
                        0 => writer.record_length().await,
                        1 => writer.write_segment(&mut Flush::default()).await.map(drop),
                        2 => repository.write_cluster_state(cluster, 1, Default::default()).await,
                        3 => repository.complete_backup(cluster, 1, SHARD_COUNT, Default::default()).await.map(drop),
                        _ => prune_backups(repository, cluster, 1, u64::MAX).await.map(drop),
                    }
                };
                let unmount =
                    async || fs::rename(directory.path().join("homestate-v2"), volume.path().join("root")).unwrap();
                if run_with_fault(operation, poll_count, unmount).await.is_none() {
                    assert!(poll_count > 1);
                    break;
                }
                let entry_count = fs::read_dir(directory.path()).unwrap().count();
                assert_eq!(entry_count, 0, "operation {operation_index} after {poll_count} polls");
            }
        }
    });
}

#[test]
fn a_prune_at_any_step_of_a_verification_is_no_damage() {
    build_runtime().block_on(async {
        for poll_count in 0.. {
            let directory = TempDir::new().unwrap();
            let mut node = start_archive(&directory).await;
            node.write_items(0..5, 10);
            node.archive_logs().await;
            let prune = async || {
                node.back_up().await;
                node.prune_backups(1).await;
            };
            let Some(result) = run_with_fault(node.verify_backup(), poll_count, prune).await else { break };
            assert_eq!(result.unwrap(), VerifyReport { household_count: 1, is_continuous: true });
        }
    });
}

#[tokio::test]
async fn a_prune_deletes_only_the_staging_files_that_no_process_writes() {
    let directory = TempDir::new().unwrap();
    let node = start_archive(&directory).await;
    let create_file = |name: &str, age_days: u64| {
        let path = directory.path().join(name);
        let time = SystemTime::now() - Duration::from_secs(age_days * 24 * 3600);
        fs::File::create(&path).unwrap().set_modified(time).map(|()| path).unwrap()
    };
    let data = format!("homestate-v2/shards/{SHARD}/data/0000000000000001-0000000000000002");
    let paths = [(format!("{data}#1"), 2), (format!("{data}#2"), 0), ("homestate-v2/notes#1".to_owned(), 2)];
    let paths = paths.map(|(name, age_days)| create_file(&name, age_days));
    node.prune_backups(1).await;
    assert_eq!(paths.each_ref().map(|path| Path::exists(path)), [false, true, true]);
}

#[tokio::test]
async fn staging_files_leave_with_the_backups_of_their_time() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    node.write_items(0..5, 10);
    node.archive_logs().await;
    let root = directory.path().join("homestate-v2");
    let objects = [format!("shards/{SHARD}/data"), "streams".to_owned()].map(|name| list_files(&root.join(name)));
    let paths = objects.map(|paths| paths[0].with_file_name("0000000000000009#1"));
    for path in &paths {
        fs::File::create(path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(60)).unwrap();
    }
    for _ in 0..2 {
        node.back_up().await;
        node.prune_backups(1).await;
    }
    assert_eq!(paths.each_ref().map(|path| path.exists()), [false; 2]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_manifest_with_a_bad_sector_is_damaged() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    let backup = node.repository.list_backup_ids().await.unwrap().pop();
    node.write_items(0..5, 10);
    node.archive_logs().await;
    node.back_up().await;
    let manifests = list_files(&directory.path().join(format!("homestate-v2/shards/{SHARD}/manifests")));
    let path = manifests.into_iter().max().unwrap();
    fs::remove_file(&path).unwrap();
    // A read at offset 0 fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
    let error = node.verify_backup().await.unwrap_err();
    assert!(matches!(&error, BackupError::Damaged { cause, .. } if cause.contains("os error 5")), "{error}");
    let target = Node::new(&node.repository);
    target.try_restore(ReplayOptions { backup, allows_gaps: false }).await.unwrap();
    target.check_restored(&node.expected);
}
