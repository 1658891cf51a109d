//! The operator's procedures: running a cluster, restarts, and changes to the node list.

use std::{
    fs,
    path::Path,
    process::{Child, Command, Stdio},
};

use homestate_core::HouseholdId;
use homestate_server::launcher::{ClusterDirectory, ProcessList};

use crate::fixture::{Cluster, PROGRAM, run_command, wait_until};

/// Sends SIGTERM and waits when dropped, so that `cluster up` stops its nodes even if a test fails.
struct Process(Child);

impl Process {
    fn spawn(command: &mut Command) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        send_signal(self.0.id(), libc::SIGTERM);
        self.0.wait().unwrap();
    }
}

/// Returns whether the process exists.
fn send_signal(pid: u32, signal: i32) -> bool {
    // SAFETY: `kill` has no memory effects.
    unsafe { libc::kill(pid as libc::pid_t, signal) == 0 }
}

async fn run_cluster_up(directory: &Path) -> (Process, ProcessList) {
    let process = Process::spawn(Command::new(PROGRAM).args(["cluster", "up", "--dir"]).arg(directory));
    wait_until("cluster.json exists", async || directory.join("cluster.json").exists()).await;
    (process, serde_json::from_slice(&fs::read(directory.join("cluster.json")).unwrap()).unwrap())
}

/// Creates households, each with the key `key`.
async fn populate(cluster: &Cluster) -> Vec<HouseholdId> {
    let mut households = Vec::new();
    for _ in 0..12 {
        households.push(cluster.create_household().await);
        cluster.connect(1, *households.last().unwrap(), 1).await.put("key", "value").await.unwrap();
    }
    households
}

#[tokio::test]
async fn cluster_up_survives_a_lost_disk_and_resumes() {
    let root = tempfile::tempdir().unwrap();
    let directory = &root.path().join("cluster");
    let (up, processes) = run_cluster_up(directory).await;
    let (_, status) = run_command("cluster status", directory).await;
    assert_eq!((&status["healthy"], &status["nodes"][0]["replica_count"]), (&true.into(), &24.into()));
    let creation = "household create --name Gisela --external-id customer-1";
    let (_, created) = run_command(creation, directory).await;
    let second = Command::new(PROGRAM).args(["cluster", "up", "--dir"]).arg(directory).output().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another `cluster up` is running"), "{second:?}");

    let lost = &processes.nodes[0];
    send_signal(lost.pid, libc::SIGKILL);
    wait_until("the node is reaped", async || !send_signal(lost.pid, 0)).await;
    let (_, status) = run_command("cluster status", directory).await;
    assert_eq!((&status["healthy"], &status["nodes"][0]["up"]), (&false.into(), &false.into()));
    fs::remove_dir_all(&lost.data_dir).unwrap();
    let restarted = Process::spawn(Command::new(&lost.command[0]).args(&lost.command[1..]));
    wait_until("the cluster is healthy", async || run_command("cluster status", directory).await.1["healthy"] == true)
        .await;
    let admin = ClusterDirectory::open(directory).unwrap().build_admin_client().unwrap();
    let household = created["household"].as_str().unwrap().parse().unwrap();
    assert!(admin.get_replica_digest(lost.id, household).await.unwrap().is_some());

    drop((restarted, up));
    assert!(processes.nodes.iter().all(|node| !send_signal(node.pid, 0)));
    let (exit_code, status) = run_command("cluster status", directory).await;
    assert_eq!((exit_code, &status["healthy"]), (1, &false.into()));
    let _up = run_cluster_up(directory).await;
    assert_eq!(run_command(creation, directory).await, (0, created));
}

#[tokio::test]
async fn rolling_restart_hands_over_leadership_and_safe_to_stop_guards_the_quorum() {
    // No election happens within the test, so only a handover can give a shard another leader.
    let mut cluster = Cluster::start_with(|options| options.consensus.peer_timeout_ms = 20_000).await;
    let households = populate(&cluster).await;
    for node in 1..=3 {
        let other = node % 3 + 1;
        assert_eq!(cluster.run_command(&format!("cluster safe-to-stop --node {node} --wait 60")).await.0, 0);
        cluster.processes.signal_node(node, libc::SIGTERM).unwrap();
        let mut exited = Vec::new();
        wait_until("the node exits", async || {
            exited = cluster.processes.reap_exited().unwrap();
            !exited.is_empty()
        })
        .await;
        assert!(exited[0].1.success());
        assert_eq!(cluster.run_command(&format!("cluster safe-to-stop --node {other}")).await.0, 1);
        for household in &households {
            cluster.connect(other, *household, 1).await.put(&format!("without/{node}"), "value").await.unwrap();
        }
        cluster.processes.start_node(node).unwrap();
        cluster.processes.wait_until_healthy().await.unwrap();
    }
    for household in households {
        wait_until("node 3 has every write", async || cluster.list_keys(3, household).await.unwrap().len() == 4).await;
    }
}

#[tokio::test]
async fn restart_beside_a_dead_node_stalls_until_the_operator_confirms_the_disk() {
    let mut cluster = Cluster::start().await;
    let households = populate(&cluster).await;
    cluster.processes.kill_node(3).unwrap();
    cluster.processes.kill_node(2).unwrap();
    cluster.processes.start_node(2).unwrap();
    wait_until("every shard is stalled", async || {
        let status = cluster.admin.get_cluster_status().await.unwrap();
        status.nodes[1].up && (0..6).all(|shard| status.stalled_shards.contains(&shard))
    })
    .await;
    assert_eq!(cluster.run_command("cluster confirm-disk --node 2").await.0, 0);
    wait_until("no shard is stalled", async || {
        cluster.admin.get_cluster_status().await.unwrap().stalled_shards.is_empty()
    })
    .await;
    for household in households {
        cluster.connect(2, household, 1).await.wait_for_key("key").await;
    }
}

#[tokio::test]
async fn replaced_node_passes_its_households_to_the_new_one() {
    let mut cluster = Cluster::start().await;
    let households = populate(&cluster).await;
    let (exit_code, refusal) = cluster.run_command("cluster drain-node --node 1").await;
    assert!(exit_code == 1 && refusal["error"].as_str().unwrap().contains("replication factor"), "{refusal}");

    let (exit_code, added) = cluster.run_command("cluster replace-node --node 1").await;
    assert_eq!((exit_code, &added["id"]), (0, &4.into()), "{added}");
    cluster.processes.start_node(4).unwrap();
    let removal = cluster.run_command("cluster remove-node --node 1 --wait 80").await;
    assert_eq!(removal.0, 0, "{removal:?}");
    cluster.processes.kill_node(1).unwrap();
    *cluster.processes.get_directory_mut() = ClusterDirectory::open(cluster.get_path()).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    for household in households {
        assert_eq!(cluster.list_keys(4, household).await.unwrap(), ["key"]);
        cluster.connect(4, household, 1).await.wait_for_key("key").await;
    }
}

#[tokio::test]
async fn node_without_a_replica_finds_the_leader() {
    let cluster = Cluster::start_with(|options| {
        options.nodes = homestate_server::launcher::ClusterOptions::for_loopback(6, None).unwrap().nodes;
    })
    .await;
    let household = cluster.create_household().await;
    let mut replica_count = 0;
    for node in 1..=6 {
        cluster.connect(node, household, node).await.put(&format!("from/{node}"), "value").await.unwrap();
        replica_count += usize::from(cluster.list_keys(node, household).await.is_some());
    }
    assert!(replica_count <= 3);
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    assert_eq!(cluster.list_keys(leader, household).await.unwrap().len(), 6);
}

#[tokio::test]
async fn leaders_move_to_the_preferred_zone_and_back() {
    let cluster = Cluster::start().await;
    let (exit_code, refusal) = cluster.run_command("cluster prefer-leaders --zone mars").await;
    assert!(exit_code == 1 && refusal["error"].as_str().unwrap().contains("mars"), "{refusal}");
    for (arguments, expected_counts) in [(" --zone zone-2", [0, 6, 0]), ("", [2, 2, 2])] {
        assert_eq!(cluster.run_command(&format!("cluster prefer-leaders{arguments}")).await.0, 0);
        wait_until("the leaders have moved", async || {
            let status = cluster.admin.get_cluster_status().await.unwrap();
            status.nodes.iter().map(|node| node.leader_count).eq(expected_counts)
        })
        .await;
    }
}
