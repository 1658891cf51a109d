//! Creating a cluster on other addresses, and moving a node.

use homestate_server::{
    admin::{ArchiveRecord, Method},
    config::{Config, NodeAddresses},
    launcher::{LocalCluster, parse_node_addresses},
};

use super::{load::Load, *};

/// Returns the exit code and stdout of `cluster init`.
fn init_cluster(directory: &Path, hosts: &[String], options: &[&str]) -> (i32, String) {
    let mut command = std::process::Command::new(PROGRAM);
    command.args(["cluster", "init", "--json", "--dir"]).arg(directory).args(options);
    let nodes = hosts.iter().zip('a'..).map(|(host, zone)| format!("--node={zone}={host}"));
    let output = command.args(nodes).output().unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

async fn start_cluster(directory: &Path) -> LocalCluster {
    LocalCluster::start(ClusterDirectory::open(directory).unwrap(), Path::new(PROGRAM)).await.unwrap()
}

#[test]
fn init_refuses_ambiguous_and_overlapping_addresses_and_may_be_repeated() {
    let root = tempfile::tempdir().unwrap();
    let init = |hosts: [&str; 2]| init_cluster(root.path(), &hosts.map(str::to_owned), &[]);
    for (hosts, cause) in [(["127.0.0.1", "2001:db8::20"], "brackets"), (["127.0.0.1", "127.0.0.1:7402"], "both have")]
    {
        let (exit_code, output) = init(hosts);
        assert!(exit_code == 1 && output.contains(cause), "{output}");
        assert_eq!(std::fs::read_dir(root.path()).unwrap().count(), 0);
    }
    let read_authority = || std::fs::read(root.path().join("authority.json")).unwrap();
    let first = (init(["127.0.0.1", "127.0.0.2"]), read_authority());
    assert_eq!(first.0.0, 0);
    assert_eq!((init(["127.0.0.1", "127.0.0.2"]), read_authority()), first);
    assert!(init(["127.0.0.1", "127.0.0.3"]).1.contains("already holds"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_with_an_ipv6_address_serves_with_the_default_listen_ip() {
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("skipped: this machine has no IPv6 loopback address");
    }
    let root = tempfile::tempdir().unwrap();
    assert_eq!(init_cluster(root.path(), &["[::1]", "127.0.0.1", "[::1]"].map(choose_host), &["--shards=2"]).0, 0);
    let cluster = start_cluster(root.path()).await;
    let client = cluster.build_admin_client().unwrap();
    client.get_node_status(1).await.unwrap();
    Load::start(&client).await.finish(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_rejoins_at_a_new_address_once_its_certificate_is_reissued() {
    let mut cluster = Cluster::start_with(|options| options.http_tls = true).await;
    let (load, host) = (Load::start(&cluster.admin).await, choose_host("localhost"));
    cluster.processes.kill_node(2).unwrap();
    let (path, moved) =
        (cluster.processes.get_directory().get_config_path(2), parse_node_addresses(2, "zone-2", &host).unwrap());
    Config { node: moved.clone(), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    cluster.processes.start_node(2).unwrap();
    let error = cluster.processes.wait_until_healthy().await.unwrap_err().to_string();
    assert!(error.contains("reissue-node"), "{error}");

    run_interrupted(&format!("cluster reissue-node --node 2 --host {host}"), cluster.get_path()).await;
    cluster.processes.start_node(2).unwrap();
    wait_until("the map has the address", async || cluster.admin.get_configuration().await.unwrap().nodes[1] == moved)
        .await;
    reload_directory(&mut cluster);
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.admin.get_node_status(2).await.unwrap();
    cluster.processes.kill_node(1).unwrap();
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn former_host_of_a_moved_node_exits_and_changes_nothing() {
    let mut cluster = Cluster::start().await;
    let (load, host) = (Load::start(&cluster.admin).await, choose_host("127.0.0.1"));
    cluster.processes.kill_node(2).unwrap();
    let (root, source) = (tempfile::tempdir().unwrap(), cluster.processes.get_directory().get_node_directory(2));
    let (former_directory, log_path) = (root.path().join("former"), root.path().join("former.log"));
    assert!(std::process::Command::new("cp").arg("-a").arg(source).arg(&former_directory).status().unwrap().success());
    expect_success(&format!("cluster reissue-node --node 2 --host {host}"), cluster.get_path()).await;
    cluster.processes.start_node(2).unwrap();
    let moved = parse_node_addresses(2, "zone-2", &host).unwrap();
    wait_until("the map has the address", async || cluster.admin.get_configuration().await.unwrap().nodes[1] == moved)
        .await;
    reload_directory(&mut cluster);
    cluster.processes.wait_until_healthy().await.unwrap();

    let mut command = tokio::process::Command::new(PROGRAM);
    command.args(["server", "--config"]).arg(former_directory.join("node.toml"));
    let mut former = command.stderr(std::fs::File::create(&log_path).unwrap()).kill_on_drop(true).spawn().unwrap();
    wait_until("the former host exits", async || former.try_wait().unwrap().is_some()).await;
    let log = std::fs::read_to_string(log_path).unwrap();
    assert!(log.contains("reissued credentials"), "{log}");
    assert_eq!(cluster.admin.get_configuration().await.unwrap().nodes[1], moved);
    cluster.processes.wait_until_healthy().await.unwrap();
    load.finish(&cluster.admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_is_restored_on_emptied_disks_after_every_node_has_moved() {
    let mut cluster = Cluster::start().await;
    let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
    let location = format!("--location {}", root.path().display());
    expect_success(&format!("cluster backup {location}"), cluster.get_path()).await;
    let mut moved_nodes = Vec::new();
    for node in 1..=3 {
        let host = choose_host("127.0.0.1");
        moved_nodes.push(parse_node_addresses(node, &format!("zone-{node}"), &host).unwrap());
        cluster.processes.kill_node(node).unwrap();
        expect_success(&format!("cluster reissue-node --node {node} --host {host}"), cluster.get_path()).await;
        cluster.processes.start_node(node).unwrap();
        reload_directory(&mut cluster);
        cluster.processes.wait_until_healthy().await.unwrap();
        let is_announced = async || cluster.admin.get_configuration().await.unwrap().nodes.starts_with(&moved_nodes);
        wait_until("the map has the address", is_announced).await;
    }
    for node in 1..=3 {
        cluster.processes.kill_node(node).unwrap();
        std::fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    expect_success(&format!("cluster restore {location}"), cluster.get_path()).await;
    let has_addresses = async || cluster.admin.get_configuration().await.unwrap().nodes == moved_nodes;
    wait_until("the map has every address", has_addresses).await;
    let device_directory = tempfile::tempdir().unwrap();
    let device = crate::effects::join_device(&cluster.admin, household, device_directory.path()).await;
    device.sync().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_is_restored_on_hosts_with_new_addresses() {
    let mut cluster = Cluster::start_with(|options| options.http_tls = true).await;
    let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
    let device = crate::effects::join_device(&cluster.admin, household, &root.path().join("device")).await;
    device.put("before", "value").unwrap();
    device.sync().await.unwrap();
    expect_success("cluster replace-device-issuer", cluster.get_path()).await;
    std::fs::create_dir(root.path().join("backups")).unwrap();
    let location = format!("--location {}", root.path().join("backups").display());
    expect_success(&format!("cluster backup {location}"), cluster.get_path()).await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());

    let (directory, hosts) = (root.path().join("successor"), ["localhost"; 3].map(choose_host));
    let old_copy = copy_operator_files(&cluster);
    for _ in 0..2 {
        let (exit_code, output) = init_cluster(&directory, &hosts, &["--from", old_copy.path().to_str().unwrap()]);
        assert_eq!(exit_code, 0, "{output}");
    }
    let successor = start_cluster(&directory).await;
    expect_success(&format!("cluster restore {location}"), &directory).await;
    let admin = successor.build_admin_client().unwrap();
    assert_eq!(admin.get_configuration().await.unwrap().revoked_nodes, [1, 2, 3]);
    device.set_cloud_addresses(hosts.to_vec()).unwrap();
    device.put("after", "value").unwrap();
    device.sync().await.unwrap();
    let reader = crate::effects::join_device(&admin, household, &root.path().join("reader")).await;
    reader.sync().await.unwrap();
    assert!(["before", "after"].iter().all(|key| !reader.get(key).unwrap().item.is_absent()));
}

#[test]
fn successor_keeps_the_record_of_the_archive() {
    let (root, hosts) = (tempfile::tempdir().unwrap(), ["127.0.0.1".to_owned()]);
    let [predecessor, successor] = ["predecessor", "successor"].map(|name| root.path().join(name));
    assert_eq!(init_cluster(&predecessor, &hosts, &[]).0, 0);
    let record = ArchiveRecord { id: 7, location: "/backups".to_owned(), has_register: true };
    ClusterDirectory::open(&predecessor).unwrap().write_archive_record(&record).unwrap();
    assert_eq!(init_cluster(&successor, &hosts, &["--from", predecessor.to_str().unwrap()]).0, 0);
    assert_eq!(ClusterDirectory::open(&successor).unwrap().read_archive_record().unwrap(), Some(record));
}

#[test]
fn cluster_directory_of_the_first_release_gets_a_successor() {
    let (root, fixtures) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures"));
    std::fs::copy(fixtures.join("0.1.0-cluster/cluster.toml"), root.path().join("cluster.toml")).unwrap();
    for name in ["authority.json", "ca.pem", "admin.token", "service.token"] {
        std::fs::copy(fixtures.join("0.1.0/test-only-credentials").join(name), root.path().join(name)).unwrap();
    }
    let (directory, hosts) =
        (root.path().join("successor"), ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map(str::to_owned));
    assert_eq!(init_cluster(&directory, &hosts, &["--from", root.path().to_str().unwrap()]).0, 0);
    let cluster = Config::load(&directory.join("nodes/4/node.toml")).unwrap().cluster;
    assert_eq!((cluster.initial_shard_count, cluster.revoked_nodes), (24, vec![1, 2, 3]));
    assert_eq!(std::fs::read(directory.join("ca.pem")).unwrap(), std::fs::read(root.path().join("ca.pem")).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn successor_of_an_outdated_directory_reuses_no_id_of_the_running_cluster() {
    let (cluster, root) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let outdated_copy = copy_operator_files(&cluster);
    expect_success("cluster add-node", cluster.get_path()).await;
    let (hosts, options) = (["localhost"; 3].map(choose_host), ["--from", outdated_copy.path().to_str().unwrap()]);
    // The query has a timeout, which a loaded machine may exceed.
    wait_until("the successor refuses node 4", async || {
        let directory = tempfile::tempdir_in(root.path()).unwrap();
        (0..2).for_each(|_| assert_eq!(init_cluster(directory.path(), &hosts, &options).0, 0));
        let config = Config::load(&directory.path().join("nodes/5/node.toml")).unwrap();
        config.cluster.revoked_nodes == [1, 2, 3, 4]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edited_zone_and_weight_apply_at_the_next_start_and_unedited_ones_undo_no_change() {
    let mut cluster = Cluster::start().await;
    let path = cluster.processes.get_directory().get_config_path(2);
    let edited = NodeAddresses { zone: "zone-9".to_owned(), weight: 2, ..cluster.get_node(2).clone() };
    let get_node = async |cluster: &Cluster| cluster.admin.get_configuration().await.unwrap().nodes.remove(1);
    let placement_path = cluster.processes.get_directory().get_data_directory(2).join("placement.json");
    let is_recorded = |zone: &str| std::fs::read_to_string(&placement_path).is_ok_and(|text| text.contains(zone));
    wait_until("the node has recorded its zone", async || is_recorded("zone-2")).await;
    cluster.processes.kill_node(2).unwrap();
    Config { node: edited.clone(), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    cluster.processes.start_node(2).unwrap();
    wait_until("the map has the zone", async || get_node(&cluster).await == edited && is_recorded("zone-9")).await;

    let updated = NodeAddresses { weight: 3, ..edited };
    cluster.admin.call::<Value>(Method::POST, "/v1/admin/cluster/nodes", &updated).await.unwrap();
    cluster.processes.kill_node(2).unwrap();
    cluster.processes.start_node(2).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    assert_eq!(get_node(&cluster).await, updated);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edited_zone_applies_on_an_empty_disk() {
    let mut cluster = Cluster::start().await;
    let directory = cluster.processes.get_directory();
    let (path, data_directory) = (directory.get_config_path(2), directory.get_data_directory(2));
    let edited = NodeAddresses { zone: "zone-9".to_owned(), ..cluster.get_node(2).clone() };
    cluster.processes.kill_node(2).unwrap();
    std::fs::remove_dir_all(data_directory).unwrap();
    Config { node: edited.clone(), ..Config::load(&path).unwrap() }.save(&path).unwrap();
    cluster.processes.start_node(2).unwrap();
    wait_until("the map has the zone", async || cluster.admin.get_configuration().await.unwrap().nodes[1] == edited)
        .await;
}

/// Creates and starts the successor of `predecessor`, on new ports.
async fn start_successor(predecessor: &Path, directory: &Path) -> (LocalCluster, [String; 3]) {
    let hosts = ["127.0.0.1"; 3].map(choose_host);
    let (exit_code, output) = init_cluster(directory, &hosts, &["--from", predecessor.to_str().unwrap()]);
    assert_eq!(exit_code, 0, "{output}");
    (start_cluster(directory).await, hosts)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_successor_with_a_used_node_id_and_revokes_the_other_used_ids() {
    let (mut cluster, [root, backups]) = (Cluster::start().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let (outdated_copy, location) = (copy_operator_files(&cluster), format!("--location {}", backups.path().display()));
    for node in 4..=7 {
        expect_success("cluster add-node", cluster.get_path()).await;
        expect_success(&format!("cluster remove-node --node {node} --wait 80"), cluster.get_path()).await;
    }
    let household = cluster.create_household().await;
    let device = crate::effects::join_device(&cluster.admin, household, &root.path().join("device")).await;
    device.put("unsent", "value").unwrap();
    expect_success(&format!("cluster backup {location}"), cluster.get_path()).await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());

    let [refused, accepted] = ["refused", "accepted"].map(|name| root.path().join(name));
    let _refused_cluster = start_successor(outdated_copy.path(), &refused).await;
    expect_refusal(&format!("cluster restore {location}"), &refused, "node ids [4, 5, 6]").await;
    let (successor, hosts) = start_successor(&refused, &accepted).await;
    expect_success(&format!("cluster restore {location}"), &accepted).await;
    let configuration = successor.build_admin_client().unwrap().get_configuration().await.unwrap();
    assert_eq!(configuration.revoked_nodes, Vec::from_iter(1..=7));
    device.set_cloud_addresses(hosts.to_vec()).unwrap();
    device.sync().await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_successor_without_the_webhook_targets_unless_its_outbox_is_paused() {
    let (mut cluster, [root, backups]) = (Cluster::start().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let _requests = crate::effects::start_receiver(&mut cluster).await;
    let location = format!("--location {}", backups.path().display());
    expect_success(&format!("cluster backup {location}"), cluster.get_path()).await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let (successor, _) = start_successor(copy_operator_files(&cluster).path(), root.path()).await;
    expect_refusal(&format!("cluster restore {location}"), root.path(), "[webhooks]").await;
    expect_success("cluster pause-outbox", root.path()).await;
    expect_success(&format!("cluster restore {location}"), root.path()).await;
    assert!(successor.build_admin_client().unwrap().get_cluster_status().await.unwrap().outbox_paused);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_second_successor_with_the_same_node_ids_and_claims_nothing() {
    let (mut cluster, [root, backups]) = (Cluster::start().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let location = format!("--location {}", backups.path().display());
    expect_success(&format!("cluster backup {location}"), cluster.get_path()).await;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let [first, second] = ["first", "second"].map(|name| root.path().join(name));
    let _first_cluster = start_successor(cluster.get_path(), &first).await;
    for command in ["restore", "backup"] {
        expect_success(&format!("cluster {command} {location}"), &first).await;
    }
    let _second_cluster = start_successor(cluster.get_path(), &second).await;
    let count_records = || std::fs::read_dir(backups.path().join("homestate-v2/register")).unwrap().count();
    let record_count = count_records();
    let arguments = format!("cluster restore {location} --take-over --allow-gaps");
    for _ in 0..2 {
        expect_refusal(&arguments, &second, "node ids [4, 5, 6]").await;
    }
    assert_eq!(count_records(), record_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_is_added_after_a_restore_ignores_a_replaced_issuer_in_its_files() {
    let (mut cluster, location) = (Cluster::start().await, super::backups::Location::create());
    let (directory, path) = (cluster.get_path().to_owned(), cluster.get_path().join("authority.json"));
    let outdated_authority = std::fs::read(&path).unwrap();
    expect_success("cluster replace-device-issuer", &directory).await;
    location.back_up(&cluster).await;
    super::backups::erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {}", location.option), &directory).await;
    let expected = cluster.admin.get_configuration().await.unwrap().trust_root;

    std::fs::write(&path, outdated_authority).unwrap();
    expect_success(&format!("cluster add-node --node zone-1={}", choose_host("127.0.0.1")), &directory).await;
    cluster.processes.start_node(4).unwrap();
    let address = ClusterDirectory::open(&directory).unwrap().get_nodes()[3].http_address.clone();
    let client = cluster.admin.with_nodes(vec![(4, address)]);
    wait_until("node 4 answers", async || client.get_configuration().await.is_ok()).await;
    assert_eq!(client.get_configuration().await.unwrap().trust_root, expected);
}
