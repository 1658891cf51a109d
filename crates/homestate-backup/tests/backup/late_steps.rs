//! A step that is paused, and resumes after another leader or cluster has taken over, does not disturb that one.

use std::{future::poll_fn, pin::pin, sync::atomic::Ordering::Relaxed, task::Poll};

use bytes::Bytes;
use homestate_backup::*;
use tempfile::TempDir;

use crate::{archive::start_archive, node::*, support::*};

/// Runs `takeover` after `poll_count` polls of `step`, and then the rest of `step`. Returns false, without running
/// `takeover`, if `step` ends sooner.
async fn run_with_pause(poll_count: usize, step: impl Future, takeover: impl Future<Output = ()>) -> bool {
    let (mut step, mut remaining_count) = (pin!(step), poll_count);
    let is_paused = poll_fn(|context| match remaining_count.checked_sub(1) {
        None => Poll::Ready(true),
        Some(count) => {
            remaining_count = count;
            step.as_mut().poll(context).map(|_| false)
        }
    });
    let is_paused = is_paused.await;
    if is_paused {
        takeover.await;
        step.await;
    }
    is_paused
}

#[tokio::test]
async fn a_deposed_leader_does_not_fence_the_shard_that_its_successor_restored() {
    for poll_count in 0.. {
        let directory = TempDir::new().unwrap();
        let original = start_archive(&directory).await;
        let (repository, [mut deposed, mut successor]) =
            (&original.repository, [(); 2].map(|()| Node::new(&original.repository)));
        deposed.cluster = successor.cluster;
        repository.take_ownership(deposed.cluster, repository.read_owner().await.unwrap()).await.unwrap();
        let takeover = async {
            deposed.remaining_entry_count.store(0, Relaxed);
            successor.try_restore(ReplayOptions::default()).await.unwrap();
        };
        if !run_with_pause(
            poll_count,
            restore_shard(repository, &deposed, SourceKind::Archive, ReplayOptions::default()),
            takeover,
        )
        .await
        {
            break;
        }
        successor = successor.check_restored(&original.expected);
        successor.back_up().await;
    }
}

#[tokio::test]
async fn a_restore_does_not_fence_the_cluster_that_has_taken_its_location() {
    let directory = TempDir::new().unwrap();
    let original = start_archive(&directory).await;
    let [replaced, successor] = [(); 2].map(|()| Node::new(&original.repository));
    let repository = &original.repository;
    repository.take_ownership(replaced.cluster, repository.read_owner().await.unwrap()).await.unwrap();
    let successor = successor.restore(&original.expected).await;
    let late_result = restore_shard(repository, &replaced, SourceKind::Archive, ReplayOptions::default()).await;
    assert!(matches!(late_result, Err(BackupError::ForeignCluster(_))), "{late_result:?}");
    successor.back_up().await;
}

#[tokio::test]
async fn a_replaced_cluster_takes_back_neither_the_location_nor_its_settings() {
    let (replaced, successor, expected) = (1, 2, Bytes::from_static(b"successor"));
    for poll_count in 0.. {
        let directory = TempDir::new().unwrap();
        let repository = open_directory(&directory);
        repository.acquire_ownership(replaced).await.unwrap();
        let step = async {
            repository.acquire_ownership(replaced).await?;
            repository.write_cluster_state(replaced, 100, Bytes::from_static(b"replaced")).await
        };
        let takeover = async {
            repository.take_ownership(successor, repository.read_owner().await.unwrap()).await.unwrap();
            repository.write_cluster_state(successor, 1, expected.clone()).await.unwrap();
        };
        if !run_with_pause(poll_count, step, takeover).await {
            break;
        }
        assert_eq!(repository.read_owner().await.unwrap().1, Some(successor), "after {poll_count} polls");
        assert_eq!(repository.read_cluster_state().await.unwrap().unwrap().1, expected, "after {poll_count} polls");
    }
}

#[tokio::test]
async fn a_segment_without_times_does_not_date_a_write_after_those_of_the_next_leader() {
    let directory = TempDir::new().unwrap();
    let mut node = start_archive(&directory).await;
    node.write_items(0..5, 10);
    let time_ms = read_clock_ms();
    // The leader was paused, and learns of its last commit only now.
    node.commit_times.last_mut().unwrap().1 = read_clock_ms();
    let members = [(SHARD, node.storage.get_shard_status(SHARD).session.unwrap())];
    let (writer, collector) = node.stream.get_mut();
    writer.join_shards(&node.storage, &members).await.unwrap();
    let mut flush = collector.collect_flush(&node.storage, &members, read_clock_ms, |_, _| node.commit_times.clone());
    flush.remove_times(&[SHARD]).unwrap();
    writer.write_segment(&mut flush).await.unwrap();
    writer.record_length().await.unwrap();
    node.replace_stream();
    node.write_items(0..5, 10);
    node.archive_logs().await;
    assert!(matches!(node.export_items(time_ms).await, Err(BackupError::InexactTime { .. })));
    assert_eq!(node.export_items(read_clock_ms()).await.unwrap(), node.list_user_items());
}
