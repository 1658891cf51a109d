//! A node whose files are damaged repairs them from its peers.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
};

use crate::fixture::{Cluster, wait_until};

const DAMAGED_NODE: u64 = 3;
const VALUE: &[u8] = b"a value that is too short to be compressed";

/// Inverts a byte of each stored copy of [`VALUE`] under `directory`, and returns their number.
fn damage_values(directory: &Path) -> usize {
    let mut copy_count = 0;
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            copy_count += damage_values(&path);
            continue;
        }
        let mut bytes = fs::read(&path).unwrap();
        let offsets: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(VALUE)).collect();
        offsets.iter().for_each(|&offset| bytes[offset] = !bytes[offset]);
        if !offsets.is_empty() {
            fs::File::options().write(true).open(path).unwrap().write_all(&bytes).unwrap();
        }
        copy_count += offsets.len();
    }
    copy_count
}

/// `damage` gets the data directory of the stopped node.
async fn check_rebuild(damage: impl FnOnce(&Path)) -> Cluster {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let household = cluster.create_household().await;
    let mut client = cluster.connect(1, household, 1).await;
    for (key, value) in [("a", VALUE), ("b", b"second"), ("c", b"third")] {
        client.put(key, value).await.unwrap();
        wait_until("the node has the write", async || {
            cluster.list_keys(DAMAGED_NODE, household).await.is_some_and(|keys| keys.iter().any(|known| known == key))
        })
        .await;
    }
    // A clean stop writes the household's file.
    cluster.processes.signal_node(DAMAGED_NODE, libc::SIGTERM).unwrap();
    wait_until("the node has stopped", async || !cluster.processes.reap_exited().unwrap().is_empty()).await;
    let data_directory = cluster.processes.get_directory().get_data_directory(DAMAGED_NODE);
    damage(&data_directory);

    cluster.processes.start_node(DAMAGED_NODE).unwrap();
    let admin = cluster.processes.build_admin_client().unwrap();
    let expected = admin.get_replica_digest(1, household).await.unwrap().unwrap();
    wait_until("the replica is rebuilt", async || {
        let digest = admin.get_replica_digest(DAMAGED_NODE, household).await.ok().flatten();
        digest
            .inspect(|digest| assert!(digest.items.len() < 3 || digest.items == expected.items))
            .is_some_and(|digest| digest.items == expected.items)
    })
    .await;
    cluster.processes.wait_until_healthy().await.unwrap();
    // The quorum now needs the rebuilt replica.
    cluster.processes.kill_node(2).unwrap();
    wait_until("a write commits", async || cluster.connect(1, household, 1).await.put("d", "fourth").await.is_ok())
        .await;
    cluster
}

#[tokio::test]
async fn node_whose_catalog_is_damaged_is_rebuilt_and_deletes_its_old_files() {
    let mut old_paths = Vec::new();
    let _cluster = check_rebuild(|directory| {
        let households = fs::read_dir(directory.join("storage/households")).unwrap();
        old_paths
            .extend(households.map(|entry| entry.unwrap().path()).chain([directory.join("storage/catalog.corrupt")]));
        let file = fs::File::options().write(true).open(directory.join("storage/catalog")).unwrap();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    })
    .await;
    wait_until("the old files are deleted", async || old_paths.iter().all(|path| !path.exists())).await;
}

#[tokio::test]
async fn damaged_household_file_is_never_served_and_is_rebuilt() {
    check_rebuild(|directory| assert!(damage_values(&directory.join("storage")) > 0)).await;
}

#[tokio::test]
async fn node_whose_wal_is_damaged_catches_up_and_votes_again() {
    check_rebuild(|directory| assert!(damage_values(&directory.join("wal")) > 0)).await;
}

#[tokio::test]
async fn service_request_that_meets_damage_at_the_leader_is_answered_after_the_repair() {
    let cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let token = cluster.processes.get_directory().read_service_token().unwrap();
    for is_forwarded in [false, true] {
        let household = cluster.create_household().await;
        cluster.connect(1, household, 1).await.put("a", VALUE).await.unwrap();
        let (leader, follower) = cluster.find_leader_and_follower(household).await;
        let directory = cluster.processes.get_directory().get_data_directory(leader).join("storage/households");
        wait_until("a checkpoint has stored the value", async || {
            let paths = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path());
            let is_household = |path: &PathBuf| path.file_stem().unwrap() == household.to_string().as_str();
            paths.filter(is_household).map(|path| damage_values(&path)).sum::<usize>() > 0
        })
        .await;
        let (node, path) =
            (if is_forwarded { follower } else { leader }, format!("/v1/households/{household}/get?key=a"));
        let (status, body) = cluster.send_http_get(node, &path, Some(&token)).await;
        assert!(status == 200 && body.contains(str::from_utf8(VALUE).unwrap()), "{status}: {body}");
    }
}

#[tokio::test]
async fn idle_households_damaged_on_two_replicas_are_repaired_beside_an_empty_third() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let households = [cluster.create_household().await, cluster.create_household().await];
    for household in households {
        cluster.connect(1, household, 1).await.put("a", VALUE).await.unwrap();
    }
    let get_directory = |node: u64| cluster.processes.get_directory().get_data_directory(node);
    let (directories, emptied_directory) = ([1, 2].map(get_directory), get_directory(3));
    for (directory, household) in directories.iter().zip(households) {
        wait_until("a checkpoint has stored the value", async || {
            let paths = fs::read_dir(directory.join("storage/households")).unwrap().map(|entry| entry.unwrap().path());
            let is_household = |path: &PathBuf| path.file_stem().unwrap() == household.to_string().as_str();
            paths.filter(is_household).map(|path| damage_values(&path)).sum::<usize>() > 0
        })
        .await;
    }
    cluster.processes.kill_node(3).unwrap();
    fs::remove_dir_all(emptied_directory).unwrap();
    cluster.processes.start_node(3).unwrap();

    let admin = cluster.processes.build_admin_client().unwrap();
    for household in households {
        wait_until("every replica has the household intact", async || {
            let mut digests = Vec::new();
            for node in 1..=3 {
                digests.extend(admin.get_replica_digest(node, household).await.ok().flatten());
            }
            digests.len() == 3 && digests.iter().all(|digest| digest.items == digests[0].items)
        })
        .await;
        assert!(cluster.list_keys(3, household).await.unwrap().contains(&"a".to_owned()));
    }
    cluster.processes.wait_until_healthy().await.unwrap();
}

#[tokio::test]
async fn household_that_is_damaged_on_every_replica_is_deleted_and_restored_from_the_archive() {
    let cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let (household, backups) = (cluster.create_household().await, tempfile::tempdir().unwrap());
    cluster.connect(1, household, 1).await.put("a", VALUE).await.unwrap();
    assert_eq!(cluster.run_command(&format!("cluster backup --location {}", backups.path().display())).await.0, 0);
    let leader = cluster.inspect_household(household).await.leader;
    let expected_items = cluster.admin.get_replica_digest(leader, household).await.unwrap().unwrap().items;
    for node in 1..=3 {
        let directory = cluster.processes.get_directory().get_data_directory(node).join("storage/households");
        wait_until("a checkpoint has stored the value", async || damage_values(&directory) > 0).await;
    }
    for command in ["household delete --yes", "cluster restore"] {
        let (exit_code, document) = cluster.run_command(&format!("{command} --household {household}")).await;
        assert_eq!(exit_code, 0, "{command}: {document}");
    }
    for node in 1..=3 {
        wait_until("the replica has the intact value", async || {
            let digest = cluster.admin.get_replica_digest(node, household).await.ok().flatten();
            digest.is_some_and(|digest| digest.items == expected_items)
        })
        .await;
    }
}

#[tokio::test]
async fn shard_moves_with_a_household_that_is_damaged_on_every_replica() {
    let mut cluster = Cluster::start_with(|options| options.shard_count = Some(1)).await;
    let (damaged, intact) = (cluster.create_household().await, cluster.create_household().await);
    cluster.connect(1, damaged, 1).await.put("a", VALUE).await.unwrap();
    cluster.connect(1, intact, 1).await.put("b", "other").await.unwrap();
    for node in 1..=3 {
        let directory = cluster.processes.get_directory().get_data_directory(node).join("storage/households");
        wait_until("a checkpoint has stored the value", async || damage_values(&directory) > 0).await;
    }
    assert_eq!(cluster.run_command("cluster replace-node --node 3").await.0, 0);
    cluster.processes.start_node(4).unwrap();
    let (exit_code, document) = cluster.run_command("cluster remove-node --node 3 --wait 80").await;
    assert_eq!(exit_code, 0, "{document}");
    let directory = homestate_server::launcher::ClusterDirectory::open(cluster.get_path()).unwrap();
    let admin = directory.build_admin_client().unwrap();
    assert!(admin.get_replica_digest(4, intact).await.unwrap().unwrap().items.iter().any(|item| item.key == "b"));
    assert!(admin.get_replica_digest(4, damaged).await.is_err());
}
