//! A node that has just been rebuilt loses nothing in a power loss.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use homestate_powerloss::{TrackedDirectory, build_preload_list, install_library, is_library_loaded};

use crate::fixture::{Cluster, PROGRAM, wait_until};

fn read_household_files(data_directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let list_paths = |directory| fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let paths = list_paths(data_directory.join("storage/households")).flat_map(list_paths);
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[tokio::test]
async fn files_of_a_rebuilt_node_are_durable_once_it_votes() {
    let mut cluster = Cluster::start().await;
    let mut households = Vec::new();
    for _ in 0..20 {
        households.push(cluster.create_household().await);
        cluster.connect(1, households[households.len() - 1], 1).await.put("key", "value").await.unwrap();
    }
    cluster.processes.kill_node(3).unwrap();
    let data_directory = cluster.processes.get_directory().get_data_directory(3);
    fs::remove_dir_all(&data_directory).unwrap();
    let (disk, library) =
        (TrackedDirectory::start(&data_directory).unwrap(), install_library(cluster.get_path()).unwrap());
    let mut command = tokio::process::Command::new(PROGRAM);
    command.args(["server", "--config"]).arg(cluster.processes.get_directory().get_config_path(3));
    command.env("LD_PRELOAD", build_preload_list(&library)).stderr(Stdio::null()).kill_on_drop(true);
    let mut node = command.spawn().unwrap();
    wait_until("the node votes", async || cluster.admin.get_cluster_status().await.is_ok_and(|status| status.healthy))
        .await;
    assert!(is_library_loaded(node.id().unwrap()).unwrap());
    node.kill().await.unwrap();

    // A peer would repair a lost file, so they are compared before the restart.
    let files = read_household_files(&data_directory);
    assert!(disk.discard_unsynced_writes().unwrap().intercepted_count > 0);
    assert!(files.len() >= households.len() && read_household_files(&data_directory) == files);
    drop(disk);
    cluster.processes.start_node(3).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    for household in households {
        assert_eq!(cluster.list_keys(3, household).await.unwrap(), ["key"]);
    }
}
