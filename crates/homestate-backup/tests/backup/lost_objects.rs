//! A location that loses objects, or returns to an earlier state, never restores less than was archived in silence.

use std::{collections::BTreeMap, fs, path::PathBuf};

use homestate_backup::*;
use homestate_storage::ShardChange;
use tempfile::TempDir;

use crate::{archive::start_archive, node::*, support::*};

type Objects = BTreeMap<PathBuf, Vec<u8>>;

fn read_objects(directory: &TempDir) -> Objects {
    list_files(directory.path()).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn replace_objects(directory: &TempDir, objects: &Objects) {
    list_files(directory.path()).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    objects.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

async fn archive_writes(node: &mut Node) {
    node.write_items(0..2, 10);
    node.archive_logs().await;
}

fn is_loss<T>(result: Result<T>) -> bool {
    matches!(result, Err(BackupError::Damaged { .. } | BackupError::Gap { .. } | BackupError::NotFound(_)))
}

#[tokio::test]
async fn a_restore_fails_or_is_complete_without_any_object_or_prefix() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    archive_writes(&mut node).await;
    let mut node = Node::new(&node.repository).restore(&node.expected).await;
    for _ in 0..2 {
        node.replace_stream();
        archive_writes(&mut node).await;
        archive_writes(&mut node).await;
    }
    let (objects, root) = (read_objects(&directory), directory.path().join("homestate-v2"));
    let prefixes = objects.keys().flat_map(|path| path.ancestors().take_while(|prefix| *prefix != root));
    let mut complete_count = 0;
    for prefix in std::collections::BTreeSet::from_iter(prefixes) {
        let remaining = objects.clone().into_iter().filter(|(path, _)| !path.starts_with(prefix));
        replace_objects(&directory, &remaining.collect());
        if !is_loss(node.verify_backup().await) {
            println!("restoring without {}", prefix.display());
            Node::new(&node.repository).restore(&node.expected).await;
            complete_count += 1;
        }
    }
    assert!(complete_count > 0);
}

#[tokio::test]
async fn a_stream_that_lost_its_length_and_its_end_is_a_gap_until_the_next_backup() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    archive_writes(&mut node).await;
    for name in ["streams", "stream-lengths"] {
        fs::remove_dir_all(directory.path().join("homestate-v2").join(name)).unwrap();
    }
    assert!(is_loss(node.verify_backup().await));
    node.replace_stream();
    node.back_up().await;
    archive_writes(&mut node).await;
    Node::new(&node.repository).restore(&node.expected).await;
}

#[tokio::test]
async fn a_rollback_of_the_location_is_detected_by_whatever_outlives_it() {
    for keeps_registration in [false, true] {
        for witness in ["writer", "busy writer", "next leader", "verification", "surviving replica"] {
            let directory = TempDir::new().unwrap();
            let mut node = start_archive(&directory).await;
            if keeps_registration {
                archive_writes(&mut node).await;
            }
            let objects = read_objects(&directory);
            archive_writes(&mut node).await;
            assert!(!node.stream.get_mut().0.repair_witnesses(&node.storage).await.unwrap());
            replace_objects(&directory, &objects);
            node.verify_backup().await.unwrap();
            let is_detected = match witness {
                "writer" | "busy writer" => {
                    if witness == "busy writer" {
                        archive_writes(&mut node).await;
                    }
                    assert!(node.stream.get_mut().0.repair_witnesses(&node.storage).await.unwrap());
                    is_loss(node.verify_backup().await)
                }
                "next leader" => {
                    node.replace_stream();
                    node.flush_logs(true).await;
                    is_loss(node.verify_backup().await)
                }
                "verification" => is_loss(node.verify_against_replica().await),
                _ => {
                    node.storage.apply_shard_change(SHARD, node.get_next_index(), ShardChange::RollBack);
                    assert!(is_loss(node.try_restore(ReplayOptions::default()).await));
                    let report = node.try_restore(ReplayOptions { allows_gaps: true, backup: None }).await.unwrap();
                    assert_eq!((report.restored_count, report.snapshot_count), (1, 1));
                    continue;
                }
            };
            assert!(is_detected, "witness {witness}, keeps_registration {keeps_registration}");
            node.back_up().await;
            archive_writes(&mut node).await;
            node.verify_against_replica().await.unwrap();
            Node::new(&node.repository).restore(&node.expected).await;
        }
    }
}
