//! Rotating the tokens, and the procedure for a stolen node.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use homestate::{DeviceId, Role};
use homestate_net::{
    Connector, Credentials, DeviceIdentity, Protocol, connect_tcp,
    enrollment::{Refusal, Request, send_request},
};
use homestate_server::credentials::{ClusterSecrets, TokenHash};

use super::{
    load::{Load, TIME_LIMIT},
    *,
};
use crate::{effects::join_device, fixture::Client};

fn read_token(cluster: &Cluster, api: &str) -> String {
    std::fs::read_to_string(cluster.get_path().join(format!("{api}.token"))).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tokens_rotate_beside_a_dead_node_and_no_request_is_refused() {
    let mut cluster = start_with_dead_node(3, 3).await;
    let (load, household) = (Load::start(&cluster.admin).await, cluster.create_household().await);
    let paths = [
        ("admin", format!("/v1/admin/households/{household}")),
        ("service", format!("/v1/households/{household}/get?key=a")),
    ];
    let old_tokens = ["admin", "service"].map(|api| read_token(&cluster, api));
    for ((api, path), old_token) in paths.iter().zip(&old_tokens) {
        let list_statuses = async |token: &str| {
            [cluster.send_http_get(1, path, Some(token)).await.0, cluster.send_http_get(2, path, Some(token)).await.0]
        };
        let is_done = AtomicBool::new(false);
        let use_token_until_done = async |token: &str| {
            while !is_done.swap(false, SeqCst) {
                assert!(!list_statuses(token).await.contains(&401));
            }
        };
        let run_step = async |options: &str| {
            run_interrupted(&format!("cluster rotate-token {api}{options}"), cluster.get_path()).await;
            is_done.store(true, SeqCst);
        };
        tokio::join!(run_step(""), use_token_until_done(old_token));
        let new_token = read_token(&cluster, api);
        assert_ne!(&new_token, old_token);
        tokio::join!(run_step(" --finish"), use_token_until_done(&new_token));
        wait_until("the new token works", async || list_statuses(&new_token).await == [200; 2]).await;
        wait_until("the old token is refused", async || list_statuses(old_token).await == [401; 2]).await;
    }
    // Its own files still have the old hashes, as they do on a host.
    let hash_path = cluster.get_path().join("nodes/3/credentials/admin.token.sha256");
    write_hash(&hash_path, &old_tokens[0]);
    cluster.processes.start_node(3).unwrap();
    reload_directory(&mut cluster);
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_until("node 3 refuses it", async || {
        cluster.send_http_get(3, &paths[0].1, Some(&old_tokens[0])).await.0 == 401
    })
    .await;
    load.finish(&cluster.admin).await;
}

fn write_hash(path: &Path, token: &str) {
    std::fs::write(path, serde_json::json!(TokenHash::compute(token.as_bytes())).as_str().unwrap()).unwrap();
}

#[tokio::test]
async fn node_with_another_token_file_accepts_its_token_for_every_shard() {
    let (mut cluster, token) = (Cluster::start().await, "test-only-token-of-at-least-32-bytes");
    write_hash(&cluster.get_path().join("nodes/1/credentials/admin.token.sha256"), token);
    cluster.processes.kill_node(1).unwrap();
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    for _ in 0..12 {
        let path = format!("/v1/admin/households/{}", cluster.create_household().await);
        assert_eq!(cluster.send_http_get(1, &path, Some(token)).await.0, 200);
    }
}

pub async fn request_renewal(address: &str, credentials: &Credentials) -> homestate_net::enrollment::Response {
    let connector = Connector::for_node(credentials, Protocol::Enroll).unwrap();
    send_request(&connector, connect_tcp(address).await.unwrap(), &Request::Renew).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_node_and_replaced_issuer_lose_access_and_offline_devices_keep_it() {
    let mut cluster = Cluster::start().await;
    let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
    let online = join_device(&cluster.admin, household, &root.path().join("online")).await;
    let offline = join_device(&cluster.admin, household, &root.path().join("offline")).await;
    for device in [&online, &offline] {
        device.sync().await.unwrap();
    }
    offline.put("unsent", "value").unwrap();
    // The old issuer's key, which the revoked node has, certifies another key for a listed and an unlisted device.
    let old_authority = ClusterSecrets::load(cluster.get_path()).unwrap().authority;
    let other_keys = [online.get_device_id(), DeviceId(7)].map(|device| {
        let principal = homestate::Principal { device, member: "gisela".to_owned(), role: Role::Owner };
        old_authority.issue_device_credentials(&DeviceIdentity { household, principal }, 1 << 34).unwrap()
    });
    let mut open_session = Client::connect(&cluster.get_node(1).device_address, &other_keys[1]).await;
    open_session.put("before", "value").await.unwrap();
    let load = Load::start(&cluster.admin).await;

    wait_until("node 3 may stop", async || cluster.run_command("cluster safe-to-stop --node 3").await.0 == 0).await;
    run_interrupted("cluster revoke-node --node 3", cluster.get_path()).await;
    expect_refusal("cluster revoke-node --node 2", cluster.get_path(), "quorum").await;
    wait_until("node 3 is unhealthy", async || cluster.send_http_get(3, "/healthz", None).await.0 == 503).await;
    run_interrupted("cluster replace-device-issuer", cluster.get_path()).await;
    open_session.wait_for_close().await;
    for (credentials, node) in other_keys.iter().zip([1, 2]) {
        let address = &cluster.get_node(node).device_address;
        assert!(Client::connect(address, credentials).await.put("after", "value").await.is_err());
        assert!(matches!(request_renewal(address, credentials).await, Err(Refusal::Rejected(_))));
    }
    load.wait_for_progress().await;

    // One device has renewed and one has not. Each accepts the other as a client and as a server.
    online.sync().await.unwrap();
    for (server, client) in [(&online, &offline), (&offline, &online)] {
        let listener = server.listen_for_peers("127.0.0.1:0").await.unwrap();
        client.sync_peer_with_timeout(&listener.get_address().to_string(), TIME_LIMIT).await.unwrap();
    }
    assert!(!online.get("unsent").unwrap().item.is_absent());
    offline.sync().await.unwrap();

    expect_success("cluster replace-node --node 3", cluster.get_path()).await;
    cluster.processes.start_node(4).unwrap();
    expect_success("cluster remove-node --node 3 --wait 80", cluster.get_path()).await;
    reload_directory(&mut cluster);
    cluster.processes.wait_until_healthy().await.unwrap();
    assert_eq!(cluster.list_keys(4, household).await.unwrap(), ["before", "unsent"]);
    load.finish(&cluster.admin).await;
}

#[tokio::test]
async fn restore_on_emptied_nodes_brings_back_no_replaced_issuer_and_no_removed_node() {
    let (mut cluster, backups) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let (directory, location) = (copy_operator_files(&cluster), format!("--location {}", backups.path().display()));
    cluster.create_household().await;
    for command in ["add-node", "remove-node --node 4", "replace-device-issuer", &format!("backup {location}")] {
        expect_success(&format!("cluster {command}"), directory.path()).await;
    }
    for has_current_issuer in [false, true] {
        for node in 1..=3 {
            cluster.processes.kill_node(node).unwrap();
            std::fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
            if has_current_issuer {
                let issuer =
                    serde_json::to_vec(ClusterSecrets::load(directory.path()).unwrap().authority.device_issuer());
                let path = cluster.get_path().join(format!("nodes/{node}/credentials/device-issuer.json"));
                std::fs::write(path, issuer.unwrap()).unwrap();
            }
        }
        (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
        cluster.processes.wait_until_healthy().await.unwrap();
        if !has_current_issuer {
            expect_refusal(&format!("cluster restore {location}"), directory.path(), "init --from").await;
        }
    }
    expect_success(&format!("cluster restore {location}"), directory.path()).await;
    assert_eq!(cluster.admin.get_configuration().await.unwrap().revoked_nodes, [4]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_single_node_whose_files_have_a_replaced_token() {
    let (mut cluster, location) = (Cluster::start().await, backups::Location::create());
    location.back_up(&cluster).await;
    for (api, has_current_token) in [("service", true), ("service", false), ("admin", true), ("admin", false)] {
        let path = cluster.get_path().join(format!("nodes/3/credentials/{api}.token.sha256"));
        let current_hash = std::fs::read_to_string(&path).unwrap();
        let hashes = ["0".repeat(64), current_hash.clone()];
        std::fs::write(&path, hashes[..=usize::from(has_current_token)].join("\n")).unwrap();
        super::bootstrap::restart_with_empty_disks(&mut cluster);
        expect_refusal(&format!("cluster restore {}", location.option), cluster.get_path(), "node 3").await;
        std::fs::write(path, current_hash).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_directory_that_lacks_a_credential_to_compare() {
    let (mut cluster, location) = (Cluster::start().await, backups::Location::create());
    location.back_up(&cluster).await;
    backups::erase_cluster(&mut cluster).await;
    let copies = ["service.token", "authority.json"].map(|file| (file, copy_operator_files(&cluster)));
    for (file, copy) in &copies {
        std::fs::remove_file(copy.path().join(file)).unwrap();
        expect_refusal(&format!("cluster restore {}", location.option), copy.path(), file).await;
    }
    [2, 3].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    wait_until("every group is stalled", async || {
        cluster.admin.get_cluster_status().await.unwrap().stalled_shards.len() == 7
    })
    .await;
    expect_refusal("cluster restore --stalled-shards", copies[0].1.path(), "service.token").await;
}
