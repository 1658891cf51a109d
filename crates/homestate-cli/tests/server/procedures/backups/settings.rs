//! No recovery brings back a revoked credential or an earlier setting.

use homestate_server::credentials::{ClusterSecrets, TokenHash};

use super::{
    super::commands::read_token,
    survivors::{start_survivor, start_without_node_3},
    *,
};

const RESTORE: &str = "cluster restore --stalled-shards";
/// An Ed25519 public key.
const JWKS: &str =
    r#"{"keys":[{"kty":"OKP","crv":"Ed25519","kid":"1","x":"11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}"#;

/// Uses the admin API, so the cluster directory has no record of it. `None` refuses every JWT.
async fn set_jwt_issuer(cluster: &Cluster, issuer: Option<&str>) {
    let auth = issuer.map(|issuer| json!({"issuer": issuer, "audience": "homestate", "jwks": {"document": JWKS}}));
    let client = cluster.admin.begin_command().await.unwrap();
    client.call::<Value>(Method::PUT, "/v1/admin/cluster/auth", &json!({"auth": auth})).await.unwrap();
}

async fn get_jwt_issuer(cluster: &Cluster) -> Option<String> {
    cluster.admin.get_configuration().await.unwrap().auth.map(|auth| auth.issuer)
}

/// Returns once every node has the cluster map, and node 3 is down.
async fn stop_node_3(cluster: &mut Cluster) {
    cluster.processes.wait_until_healthy().await.unwrap();
    cluster.admin.exclude_node(1).exclude_node(2).get_configuration().await.unwrap();
    expect_success("cluster resume-outbox", cluster.get_path()).await;
    cluster.processes.kill_node(3).unwrap();
}

async fn recover_directory(cluster: &Cluster, location: &Location, allows_gaps: bool) -> anyhow::Result<TempDir> {
    let (root, key) = (TempDir::new().unwrap(), cluster.processes.get_directory().derive_recovery_key().unwrap());
    ClusterDirectory::recover_from_backup(root.path(), location.path.to_str().unwrap(), &key, allows_gaps).await?;
    Ok(root)
}

fn read_credentials(directory: &Path) -> [String; 3] {
    ["authority.json", "admin.token", "provisioning.token"]
        .map(|name| fs::read_to_string(directory.join(name)).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_cluster_keeps_the_archived_settings_through_a_refused_and_a_repeated_shard_restore() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let directory = cluster.get_path().to_owned();
    cluster.create_household().await;
    location.back_up(&cluster).await;
    set_jwt_issuer(&cluster, Some("first")).await;
    let zone = cluster.get_node(1).zone.clone();
    for command in ["rotate-token provisioning", &format!("prefer-leaders --zone {zone}")] {
        expect_success(&format!("cluster {command}"), &directory).await;
    }
    erase_cluster(&mut cluster).await;
    run_at(&cluster, "restore", &location).await;
    assert_eq!(cluster.admin.get_cluster_status().await.unwrap().leader_zones, [zone]);
    expect_success("cluster schedule-backups --every 1s --keep 48", &directory).await;
    stop_node_3(&mut cluster).await;
    for command in
        ["rotate-token provisioning", "rotate-token provisioning --finish", "replace-device-issuer", "pause-outbox"]
    {
        wait_for_success(&cluster, &format!("cluster {command}")).await;
    }
    set_jwt_issuer(&cluster, None).await;

    start_survivor(&mut cluster).await;
    expect_refusal(RESTORE, &directory, "--reset-credentials").await;
    wait_until("a scheduled backup has met the replaced issuer", async || {
        let status = expect_success("cluster show-archive", &directory).await;
        status["scheduled_runs"]["last_error"].to_string().contains("replaced device issuer")
    })
    .await;
    assert_eq!(
        read_credentials(recover_directory(&cluster, &location, false).await.unwrap().path()),
        read_credentials(&directory)
    );
    expect_success(&format!("{RESTORE} --reset-credentials"), &directory).await;
    assert_eq!(get_jwt_issuer(&cluster).await, None);
    assert!(cluster.admin.get_cluster_status().await.unwrap().outbox_paused);
    expect_success("cluster revoke-escrow", &directory).await;
    assert_eq!(
        read_credentials(recover_directory(&cluster, &location, false).await.unwrap().path()),
        read_credentials(&directory)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_leaves_no_node_with_the_revoked_token_of_its_own_files() {
    let location = Location::create();
    let (mut cluster, _) = start_without_node_3(Some(&location)).await;
    let (directory, files) = (cluster.get_path().to_owned(), TempDir::new().unwrap());
    let copy_files = |from: &Path, to: &Path| {
        assert!(std::process::Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    let node_files = directory.join("nodes/3/credentials");
    copy_files(&node_files, files.path());
    for command in ["cluster rotate-token service", "cluster rotate-token service --finish"] {
        wait_for_success(&cluster, command).await;
    }
    copy_files(files.path(), &node_files);
    start_survivor(&mut cluster).await;
    wait_until("every node is up", async || {
        cluster.admin.get_cluster_status().await.is_ok_and(|status| status.nodes.iter().all(|node| node.up))
    })
    .await;

    // Node 1 has the current token in its files.
    let restore = format!("{RESTORE} --api-address {}", cluster.get_node(1).http_address);
    for _ in 0..4 {
        expect_refusal(&restore, &directory, "--reset-credentials").await;
    }
    expect_success(&format!("{restore} --reset-credentials"), &directory).await;
    let configuration = cluster.admin.exclude_node(1).exclude_node(2).get_configuration().await.unwrap();
    assert_eq!(configuration.service_tokens, [TokenHash::compute(read_token(&directory, "service").as_bytes())]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_without_an_archive_accepts_no_jwt_until_the_next_command() {
    let mut cluster = start_single_shard().await;
    set_jwt_issuer(&cluster, Some("replaced")).await;
    stop_node_3(&mut cluster).await;
    set_jwt_issuer(&cluster, Some("current")).await;
    start_survivor(&mut cluster).await;
    let restore = format!("{RESTORE} --no-archive --reset-credentials");
    expect_success(&restore, cluster.get_path()).await;
    assert_eq!(get_jwt_issuer(&cluster).await, None);
    set_jwt_issuer(&cluster, Some("current")).await;
    expect_success(&restore, cluster.get_path()).await;
    assert_eq!(get_jwt_issuer(&cluster).await.as_deref(), Some("current"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rotation_fails_while_the_archive_lacks_it_and_no_restore_accepts_what_it_revoked() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let directory = cluster.get_path().to_owned();
    expect_success("cluster rotate-token provisioning", &directory).await;
    location.back_up(&cluster).await;
    let outdated_directory = copy_operator_files(&cluster);
    location.unmount();
    expect_refusal("cluster replace-device-issuer", &directory, "the archive lacks it").await;
    let trust_root = cluster.admin.get_configuration().await.unwrap().trust_root;
    assert_eq!(*ClusterSecrets::load(&directory).unwrap().authority.trust_root(), trust_root);
    location.mount();
    wait_until("the archive has the new directory", async || {
        let recovered = recover_directory(&cluster, &location, false).await.unwrap();
        read_credentials(recovered.path()) == read_credentials(&directory)
    })
    .await;

    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    let successor = Cluster::start_successor_of(&ClusterDirectory::open(outdated_directory.path()).unwrap()).await;
    let restore = format!("cluster restore {}", location.option);
    expect_refusal(&restore, successor.get_path(), "a replaced device issuer").await;
    location_faults::damage_objects(&location, "settings");
    assert!(recover_directory(&cluster, &location, false).await.is_err());
    recover_directory(&cluster, &location, true).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_that_a_waiver_has_missed_ends_its_pending_webhooks_as_unknown() {
    let mut cluster = start_single_shard().await;
    let (mut requests, household) = (start_receiver(&mut cluster).await, cluster.create_household().await);
    let submit_webhook = async |request_id: &str| {
        let action = json!({"action": {"request_id": request_id, "kind": "book", "executor": "cloud"}, "timeout_s": 0});
        call_service(&cluster, household, "action/submit", &action).await
    };
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    submit_webhook("pending").await;
    // These are the requests of `stop-archive --new-lineage` while shard 0 is stalled.
    let pending = cluster.processes.get_directory().draw_lineage().unwrap();
    let client = cluster.admin.begin_command().await.unwrap();
    client.call::<Value>(Method::POST, "/v1/admin/archive/abandon", &pending.lineage).await.unwrap();
    pending.commit(false).unwrap();
    let completion = json!({"id": pending.lineage.id, "stalled_shards": [0]});
    client.call::<Value>(Method::POST, "/v1/admin/archive/abandon/complete", &completion).await.unwrap();

    resume_with_new_secret(&cluster, &cluster).await;
    wait_until("the webhook has ended", async || {
        let status = call_service(&cluster, household, "action/status", &json!({"request_id": "pending"})).await;
        status["outcome"] == "unknown"
    })
    .await;
    let mut index = 0;
    wait_until("a later webhook is sent", async || {
        index += 1;
        submit_webhook(&format!("later-{index}")).await;
        requests.try_recv().is_ok_and(|request_id| {
            assert_ne!(request_id, "pending");
            true
        })
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn shard_restore_with_an_archive_keeps_an_unfinished_rotation_of_the_provisioning_token() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    location.back_up(&cluster).await;
    for _ in 0..2 {
        expect_success("cluster rotate-token provisioning", cluster.get_path()).await;
    }
    stop_node_3(&mut cluster).await;
    start_survivor(&mut cluster).await;
    expect_success(RESTORE, cluster.get_path()).await;
    assert_eq!(cluster.admin.get_configuration().await.unwrap().provisioning_tokens.len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_prints_the_recovery_key_only_if_it_holds_the_directory() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let outdated_directory = copy_operator_files(&cluster);
    // This copy has the recovery key and an outdated issuer, so it cannot be stored.
    let mut current = ClusterDirectory::open(cluster.get_path()).unwrap();
    current.replace_device_issuer().await.unwrap();
    for (directory, is_stored) in [(outdated_directory.path(), false), (cluster.get_path(), true)] {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["cluster", "backup", "--location"]).arg(&location.path).arg("--cluster").arg(directory);
        let output = String::from_utf8(command.output().await.unwrap().stdout).unwrap();
        assert_eq!(output.contains("Backups hold the cluster directory"), is_stored, "{output}");
        assert_eq!(recover_directory(&cluster, &location, false).await.is_ok(), is_stored);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_shard_does_not_serve_before_the_settings_are_restored() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    expect_success("cluster revoke-escrow", cluster.get_path()).await;
    erase_cluster(&mut cluster).await;
    // The start waits for this lease between its claim and the settings, which is the map of a node that is cut off then.
    let lease_path = location.path.join(format!("homestate-v2/leases/{:016x}", 3_600_000));
    fs::create_dir_all(lease_path.parent().unwrap()).unwrap();
    fs::write(&lease_path, "").unwrap();
    let (client, request) = (cluster.admin.clone(), json!({"location": location.path, "take_over": true}));
    let start =
        tokio::spawn(async move { client.call::<Value>(Method::POST, "/v1/admin/restores/start", &request).await });
    wait_until("the restore has its location", async || {
        list_files(&location.path.join("homestate-v2/owners")).len() == 2
    })
    .await;
    start.abort();
    let archive = expect_success("cluster show-archive", cluster.get_path()).await["last_archive_id"].clone();
    let plan = json!({"location": location.path, "backup": 0, "shard_count": 1, "household": null, "archive": archive});
    while cluster.admin.call::<Value>(Method::POST, "/v1/admin/shards/0/restore", &plan).await.unwrap()["done"] == false
    {
    }
    let (service, path) = (build_service_client(&cluster, 1), format!("/v1/households/{household}/get"));
    let result = service.call::<Value>(Method::POST, &path, &json!({"key": "rule"})).await;
    assert!(result.as_ref().is_err_and(AdminError::is_transient), "{result:?}");

    fs::remove_file(lease_path).unwrap();
    run_at(&cluster, "restore", &location).await;
    call_service(&cluster, household, "get", &json!({"key": "rule"})).await;
    assert!(cluster.admin.get_cluster_status().await.unwrap().escrow_revoked);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_with_a_waiver_accepts_no_jwt_and_only_the_provisioning_token_of_the_directory() {
    let (mut cluster, [archive, second, next]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    set_jwt_issuer(&cluster, Some("replaced")).await;
    expect_success("cluster rotate-token provisioning", cluster.get_path()).await;
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    for command in ["cluster rotate-token provisioning", "cluster rotate-token provisioning --finish"] {
        expect_success(command, cluster.get_path()).await;
    }
    erase_cluster(&mut cluster).await;
    run_at(&cluster, &format!("restore --new-lineage --archive {}", next.path.display()), &second).await;
    let configuration = cluster.admin.get_configuration().await.unwrap();
    let expected_hash = TokenHash::compute(read_token(cluster.get_path(), "provisioning").as_bytes());
    assert_eq!((configuration.auth, configuration.provisioning_tokens), (None, vec![expected_hash]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_device_issuer_of_an_earlier_release_unless_the_archive_has_it() {
    // The archive shows the issuer in its encrypted directory, and after a replacement also in its settings.
    for (is_replaced, is_outdated) in [(false, true), (true, true), (false, false), (true, false)] {
        let (cluster, location) = (start_single_shard().await, Location::create());
        if is_replaced {
            expect_success("cluster replace-device-issuer", cluster.get_path()).await;
        }
        location.back_up(&cluster).await;
        let directory = copy_operator_files(&cluster);
        let path = directory.path().join("authority.json");
        let mut authority: homestate_net::CertificateAuthority =
            serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        if is_outdated {
            // The archive lists no retirement of it, as after a replacement by release 0.4.0.
            authority = authority.replace_device_issuer().unwrap();
        }
        let mut document = serde_json::to_value(authority).unwrap();
        document.as_object_mut().unwrap().remove("is_issuer_tracked");
        fs::write(path, document.to_string()).unwrap();
        let successor = Cluster::start_successor_of(&ClusterDirectory::open(directory.path()).unwrap()).await;
        let restore = format!("cluster restore --take-over {}", location.option);
        if is_outdated {
            expect_refusal(&restore, successor.get_path(), "may be replaced").await;
            expect_success("cluster replace-device-issuer", successor.get_path()).await;
        }
        expect_success(&restore, successor.get_path()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_refuses_a_token_of_an_earlier_release_that_the_archive_does_not_accept() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let outdated_directory = copy_operator_files(&cluster);
    // The archive lists no retirement of it, as after a rotation by release 0.4.0.
    fs::write(outdated_directory.path().join("service.token"), "A".repeat(43)).unwrap();
    expect_success("cluster rotate-token service", cluster.get_path()).await;
    location.back_up(&cluster).await;
    let successor = Cluster::start_successor_of(&ClusterDirectory::open(outdated_directory.path()).unwrap()).await;
    let restore = format!("cluster restore --take-over {}", location.option);
    expect_refusal(&restore, successor.get_path(), "may be revoked").await;
    for arguments in ["cluster rotate-token service", "cluster rotate-token service --finish", &restore] {
        expect_success(arguments, successor.get_path()).await;
    }
}
