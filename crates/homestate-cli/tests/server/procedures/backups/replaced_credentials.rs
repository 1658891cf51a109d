//! Every kind of restore refuses the tokens, issuers and nodes that the location shows as replaced.

use homestate_server::credentials::TokenHash;

use super::{super::commands::read_token, *};

const CREDENTIALS_PATH: &str = "/v1/admin/restores/credentials";

fn copy_directory(source: &Path, destination: &Path) {
    assert!(std::process::Command::new("cp").arg("-aT").args([source, destination]).status().unwrap().success());
}

/// Returns a copy of the cluster directory whose credential `name` the location neither has nor lists as retired, as
/// after its replacement by release 0.4.0.
fn copy_with_untracked_credential(cluster: &Cluster, name: &str) -> TempDir {
    let directory = copy_operator_files(cluster);
    let path = directory.path().join(name);
    let mut text = "A".repeat(43);
    if name == "authority.json" {
        let authority: homestate_net::CertificateAuthority = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        let mut document = serde_json::to_value(authority.replace_device_issuer().unwrap()).unwrap();
        document.as_object_mut().unwrap().remove("is_issuer_tracked");
        text = document.to_string();
    }
    fs::write(path, text).unwrap();
    directory
}

async fn start_successor(directory: &TempDir) -> Cluster {
    Cluster::start_successor_of(&ClusterDirectory::open(directory.path()).unwrap()).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_overrides_outdated_node_files_and_archives_its_tokens() {
    let (mut cluster, location, files) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    location.back_up(&cluster).await;
    let node_files = cluster.get_path().join("nodes/3/credentials");
    copy_directory(&node_files, files.path());
    for command in ["cluster rotate-token service", "cluster rotate-token service --finish"] {
        expect_success(command, cluster.get_path()).await;
    }
    erase_cluster(&mut cluster).await;
    run_at(&cluster, "restore", &location).await;
    cluster.processes.kill_node(3).unwrap();
    copy_directory(files.path(), &node_files);
    cluster.processes.start_node(3).unwrap();
    let configuration = cluster.admin.exclude_node(1).exclude_node(2).get_configuration().await.unwrap();
    let current_hash = TokenHash::compute(read_token(cluster.get_path(), "service").as_bytes());
    assert_eq!(configuration.service_tokens, [current_hash]);

    location.back_up(&cluster).await;
    let successor = start_successor(&copy_with_untracked_credential(&cluster, "service.token")).await;
    let restore = format!("cluster restore --take-over {}", location.option);
    expect_refusal(&restore, successor.get_path(), "may be revoked").await;
}

async fn set_tokens(cluster: &Cluster, api: &str, tokens: &[&str]) {
    let hashes = Vec::from_iter(tokens.iter().map(|token| TokenHash::compute(token.as_bytes())));
    let path = format!("/v1/admin/cluster/tokens/{api}");
    cluster.admin.call::<Value>(Method::PUT, &path, &json!({ "hashes": hashes })).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_the_earlier_token_of_an_untracked_rotation_that_has_finished() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let (revoked_token, current_token) = ("B".repeat(43), "A".repeat(43));
    set_tokens(&cluster, "service", &[&current_token]).await;
    fs::write(cluster.get_path().join("service.token"), &current_token).unwrap();
    location.back_up(&cluster).await;
    let successor = cluster.start_successor().await;
    set_tokens(&successor, "service", &[&revoked_token, &current_token]).await;
    let restore = format!("cluster restore --take-over {}", location.option);
    expect_refusal(&restore, successor.get_path(), "an earlier service token").await;
    expect_success("cluster rotate-token service --finish", successor.get_path()).await;
    expect_success(&restore, successor.get_path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_lineage_drops_an_untracked_provisioning_token_if_the_location_has_another() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let [revoked_token, current_token] = ["A", "B"].map(|letter| letter.repeat(43));
    set_tokens(&cluster, "provisioning", &[&current_token]).await;
    location.back_up(&cluster).await;
    for (token, expected_count) in [(revoked_token, 0), (current_token, 1)] {
        let (successor, next) = (cluster.start_successor().await, Location::create());
        fs::write(successor.get_path().join("provisioning.token"), token).unwrap();
        run_at(&successor, &format!("restore --new-lineage --archive {}", next.path.display()), &location).await;
        assert_eq!(successor.admin.get_configuration().await.unwrap().provisioning_tokens.len(), expected_count);
    }
}

async fn check_retirement_by_new_lineage(commands: &[&str], cause: &str) {
    let (cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    first.back_up(&cluster).await;
    let (outdated_directory, earlier_copy) = (copy_operator_files(&cluster), TempDir::new().unwrap());
    copy_directory(&first.path, earlier_copy.path());
    for command in commands {
        expect_success(command, cluster.get_path()).await;
    }
    let (successor, source) = (cluster.start_successor().await, earlier_copy.path().display());
    let restore = format!("cluster restore --location {source} --new-lineage --archive {}", second.path.display());
    expect_success(&restore, successor.get_path()).await;
    second.back_up(&successor).await;
    let outdated = start_successor(&outdated_directory).await;
    expect_refusal(&format!("cluster restore --drill {}", second.option), outdated.get_path(), cause).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_lineage_retires_the_admin_token_of_a_backup_that_precedes_its_rotation() {
    let commands = ["cluster rotate-token admin", "cluster rotate-token admin --finish"];
    check_retirement_by_new_lineage(&commands, "a revoked admin token").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_lineage_retires_the_issuer_of_a_backup_that_precedes_its_replacement() {
    check_retirement_by_new_lineage(&["cluster replace-device-issuer"], "a replaced device issuer").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_that_is_added_after_a_restore_gets_no_id_of_a_reissued_node() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    let outdated_directory = copy_operator_files(&cluster);
    expect_success("cluster add-node", cluster.get_path()).await;
    expect_success("cluster reissue-node --node 4", cluster.get_path()).await;
    let mut node = tokio::process::Command::new(crate::fixture::PROGRAM);
    node.args(["server", "--config"]).arg(cluster.get_path().join("nodes/4/node.toml"));
    let mut node = node.stderr(std::process::Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until("the map has the generation", async || {
        cluster.admin.get_configuration().await.is_ok_and(|configuration| !configuration.node_generations.is_empty())
    })
    .await;
    cluster.processes.wait_until_healthy().await.unwrap();
    location.back_up(&cluster).await;
    node.kill().await.unwrap();
    erase_cluster(&mut cluster).await;
    fs::copy(outdated_directory.path().join("cluster.toml"), cluster.get_path().join("cluster.toml")).unwrap();
    fs::remove_dir_all(cluster.get_path().join("nodes/4")).unwrap();
    run_at(&cluster, "restore", &location).await;
    expect_success("cluster add-node", cluster.get_path()).await;
    let nodes = cluster.admin.get_configuration().await.unwrap().nodes;
    assert_eq!(Vec::from_iter(nodes.iter().map(|node| node.id)), [1, 2, 3, 5]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_lineage_and_drill_refuse_a_replaced_admin_token_or_device_issuer() {
    let (cluster, [location, next]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let outdated_directory = copy_operator_files(&cluster);
    for command in ["cluster rotate-token admin", "cluster rotate-token admin --finish"] {
        expect_success(command, cluster.get_path()).await;
    }
    location.back_up(&cluster).await;
    for (directory, cause) in [
        (copy_with_untracked_credential(&cluster, "admin.token"), "may be revoked"),
        (copy_with_untracked_credential(&cluster, "authority.json"), "may be replaced"),
        (outdated_directory, "a revoked admin token"),
    ] {
        let successor = start_successor(&directory).await;
        let new_lineage = format!("--new-lineage --archive {}", next.path.display());
        for options in [&new_lineage, &format!("{new_lineage} --reset-credentials"), "--drill"] {
            let restore = format!("cluster restore {options} {}", location.option);
            expect_refusal(&restore, successor.get_path(), cause).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_refuses_the_nodes_that_only_the_archive_shows_as_revoked_or_reissued() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    expect_success("cluster resume-outbox", cluster.get_path()).await;
    // Node 3 later returns with this disk, and so has missed what follows.
    let (disk, earlier_disk) = (cluster.processes.get_directory().get_data_directory(3), TempDir::new().unwrap());
    cluster.processes.kill_node(3).unwrap();
    copy_directory(&disk, earlier_disk.path());
    cluster.processes.start_node(3).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.processes.kill_node(2).unwrap();
    wait_for_success(&cluster, "cluster reissue-node --node 2").await;
    cluster.processes.start_node(2).unwrap();
    wait_until("the map has the generation", async || {
        cluster.admin.get_configuration().await.is_ok_and(|configuration| !configuration.node_generations.is_empty())
    })
    .await;
    let generations = cluster.admin.get_configuration().await.unwrap().node_generations;
    // The cluster directory has no record of a revocation through the admin API.
    let (client, force) = (cluster.admin.clone().with_retry_timeout(load::TIME_LIMIT), json!({"force": true}));
    client.call::<Value>(Method::POST, "/v1/admin/cluster/nodes/4/revoke", &force).await.unwrap();

    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    fs::remove_dir_all(&disk).unwrap();
    copy_directory(earlier_disk.path(), &disk);
    // Node 2 stays down, because it would announce its generation again.
    erase_disks(&mut cluster, &[1]);
    cluster.processes.start_node(3).unwrap();
    wait_until("node 3 answers", async || cluster.admin.get_node_status(3).await.is_ok()).await;
    // The command reads the revocations before any group has a quorum.
    let stored: Value =
        cluster.admin.call(Method::POST, CREDENTIALS_PATH, &json!({"location": location.path})).await.unwrap();
    assert_eq!(stored["revoked_nodes"], json!([4]));
    let outdated_directory = copy_with_untracked_credential(&cluster, "service.token");
    expect_refusal("cluster restore --stalled-shards --reset-credentials", outdated_directory.path(), "may be revoked")
        .await;
    expect_success("cluster restore --stalled-shards", cluster.get_path()).await;
    let configuration = cluster.admin.get_configuration().await.unwrap();
    assert_eq!((configuration.revoked_nodes, configuration.node_generations), (vec![4], generations));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_of_a_node_applies_and_fails_while_the_archive_lacks_it() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    location.unmount();
    expect_refusal("cluster revoke-node --node 3 --force", cluster.get_path(), "the archive lacks it").await;
    assert_eq!(cluster.admin.exclude_node(3).get_configuration().await.unwrap().revoked_nodes, [3]);
    location.mount();
    wait_for_success(&cluster, "cluster revoke-node --node 3 --force").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn location_of_a_successor_revokes_no_node_of_its_predecessor() {
    let (cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    first.back_up(&cluster).await;
    let successor = cluster.start_successor().await;
    run_at(&successor, &format!("restore --new-lineage --archive {}", second.path.display()), &first).await;
    for (reader, expected_nodes) in [(&cluster, json!([])), (&successor, json!([1, 2, 3]))] {
        let stored: Value =
            reader.admin.call(Method::POST, CREDENTIALS_PATH, &json!({"location": second.path})).await.unwrap();
        assert_eq!(stored["revoked_nodes"], expected_nodes);
    }
}
