//! `--new-lineage` and `--drill`: an earlier or a parallel cluster stays harmless without knowing of them.

use super::*;

const OLD_SECRET_REFUSAL: &str = "a webhook secret precedes";

async fn submit_webhook(cluster: &Cluster, household: HouseholdId, request_id: &str) -> Value {
    let action = json!({"action": {"request_id": request_id, "kind": "book", "executor": "cloud"}, "timeout_s": 0});
    call_service(cluster, household, "action/submit", &action).await
}

fn is_unauthenticated<T>(result: Result<T, AdminError>) -> bool {
    matches!(result, Err(AdminError::Refused { status: 401, .. }))
}

/// Sends a put to `cluster` with the service token of `directory`.
async fn try_put_with_token(cluster: &Cluster, token: &str, household: HouseholdId) -> Result<Value, AdminError> {
    let node = &cluster.processes.get_directory().get_nodes()[0];
    let client = AdminClient::new(vec![(node.id, node.http_address.clone())], token, None).unwrap();
    let body = json!({"key": "other", "value": "value", "request_id": "other"});
    client.call(Method::POST, &format!("/v1/households/{household}/put"), &body).await
}

fn read_service_token(cluster: &Cluster) -> String {
    cluster.processes.get_directory().read_service_token().unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiver_restore_writes_nothing_to_its_source_and_locks_the_earlier_cluster_out() {
    let (mut earlier, [archive, second, next]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let (mut requests, household) = (start_receiver(&mut earlier).await, earlier.create_household().await);
    put_rule(&earlier, 1, household, "kept").await;
    archive.back_up(&earlier).await;
    second.back_up(&earlier).await;
    let (mut restored, files) = (earlier.start_successor().await, list_files(&second.path));
    let (restore, old_token) =
        (format!("cluster restore {} --new-lineage", second.option), read_service_token(&restored));
    expect_refusal(&restore, restored.get_path(), "needs --archive").await;
    for (location, cause) in [(&second, "another location"), (&archive, "another cluster")] {
        expect_refusal(&format!("{restore} --archive {}", location.path.display()), restored.get_path(), cause).await;
    }
    assert_eq!(read_service_token(&restored), old_token);

    let report = run_interrupted(&format!("{restore} --archive {}", next.path.display()), restored.get_path()).await;
    assert_eq!(report["gaps"], json!([]));
    assert_eq!(list_files(&second.path), files);
    assert_eq!(get_rule(&restored, household).await, "kept");
    assert!(is_unauthenticated(try_put_with_token(&earlier, &read_service_token(&restored), household).await));
    assert!(is_unauthenticated(try_put_with_token(&restored, &old_token, household).await));
    // No passive location fences the earlier cluster.
    put_rule(&earlier, 1, household, "served").await;
    expect_refusal("cluster resume-outbox", restored.get_path(), OLD_SECRET_REFUSAL).await;

    // The lineage, and its refusal, survive a rotation and an everyday restore.
    for arguments in ["cluster rotate-token service", "cluster rotate-token service --finish"] {
        expect_success(arguments, restored.get_path()).await;
    }
    erase_cluster(&mut restored).await;
    expect_refusal(&format!("cluster restore {} --take-over", archive.option), restored.get_path(), "another lineage")
        .await;
    assert_eq!(run_at(&restored, "restore", &next).await["snapshot_count"], 0);
    expect_refusal("cluster resume-outbox", restored.get_path(), OLD_SECRET_REFUSAL).await;
    submit_webhook(&restored, household, "after").await;
    assert!(requests.try_recv().is_err());
    resume_with_new_secret(&restored, &earlier).await;
    assert_eq!(requests.recv().await.unwrap(), "after");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiver_on_a_running_cluster_ends_its_pending_webhooks_as_unknown() {
    let (mut cluster, [lost, next]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (mut requests, household) = (start_receiver(&mut cluster).await, cluster.create_household().await);
    lost.back_up(&cluster).await;
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    submit_webhook(&cluster, household, "pending").await;
    lost.unmount();
    let (old_token, moving) = (read_service_token(&cluster), format!("cluster move-archive {}", next.option));
    for arguments in ["cluster stop-archive", &moving] {
        expect_refusal(arguments, cluster.get_path(), "--new-lineage").await;
        assert_eq!(expect_success("cluster show-archive", cluster.get_path()).await["location"], json!(lost.path));
    }

    assert_eq!(expect_success(&format!("{moving} --new-lineage"), cluster.get_path()).await["archived"], true);
    assert!(is_unauthenticated(try_put_with_token(&cluster, &old_token, household).await));
    let status = call_service(&cluster, household, "action/status", &json!({"request_id": "pending"})).await;
    assert_eq!(status["outcome"], "unknown", "{status}");
    submit_webhook(&cluster, household, "after").await;
    expect_refusal("cluster resume-outbox", cluster.get_path(), OLD_SECRET_REFUSAL).await;
    resume_with_new_secret(&cluster, &cluster).await;
    assert_eq!(requests.recv().await.unwrap(), "after");

    // The abandoned location returns. It is no archive of this lineage until the cluster moves there again.
    lost.mount();
    assert!(
        run_at(&cluster, "verify-backup", &lost).await["new_lineage_cause"].to_string().contains("another lineage")
    );
    run_at(&cluster, "move-archive", &lost).await;
    put_rule(&cluster, 1, household, "returned").await;
    erase_cluster(&mut cluster).await;
    assert_eq!(run_at(&cluster, "restore", &lost).await["snapshot_count"], 0);
    assert_eq!(get_rule(&cluster, household).await, "returned");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_ends_the_pending_webhooks_of_a_waiver_whose_command_was_interrupted() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let (_requests, household) = (start_receiver(&mut cluster).await, cluster.create_household().await);
    location.back_up(&cluster).await;
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    submit_webhook(&cluster, household, "pending").await;
    location.unmount();
    let pending = cluster.processes.get_directory().draw_lineage().unwrap();
    cluster.admin.call::<Value>(Method::POST, "/v1/admin/archive/abandon", &pending.lineage).await.unwrap();
    pending.commit(false).unwrap();
    wait_until("the effect is unknown", async || {
        call_service(&cluster, household, "action/status", &json!({"request_id": "pending"})).await["outcome"]
            == "unknown"
    })
    .await;
    expect_refusal("cluster resume-outbox", cluster.get_path(), "was interrupted").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drill_reads_the_running_archive_and_affects_nothing() {
    let (mut production, [location, unused]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (mut requests, household) = (start_receiver(&mut production).await, production.create_household().await);
    let arguments = format!("cluster restore {} --drill", location.option);
    location.back_up(&production).await;
    put_rule(&production, 1, household, "archived").await;
    expect_refusal(&arguments, production.get_path(), "needs an empty cluster").await;
    let drill = production.start_successor().await;
    let list_claims = || ["register", "owners"].map(|name| list_files(&location.path.join("homestate-v2").join(name)));
    let claims = list_claims();
    run_interrupted(&arguments, drill.get_path()).await;
    assert_eq!(list_claims(), claims);
    assert!(!location.has_object_in("shards/0/generations"));

    assert_eq!(read_service_token(&drill), read_service_token(&production));
    assert!(is_unauthenticated(try_put_with_token(&drill, &read_service_token(&production), household).await));
    fs::copy(drill.get_path().join("drill.token"), drill.get_path().join("service.token")).unwrap();
    assert_eq!(get_rule(&drill, household).await, "archived");
    submit_webhook(&drill, household, "drill").await;
    assert_eq!(drill.connect(4, household, 1).await.wait_for_close().await, Some(CloseReason::Unavailable));
    let waiver_restore = format!("restore {} --new-lineage --archive {}", location.option, unused.path.display());
    for command in
        ["resume-outbox", &format!("backup {}", unused.option), "stop-archive --new-lineage", &waiver_restore]
    {
        expect_refusal(&format!("cluster {command}"), drill.get_path(), "is a drill").await;
    }
    unused.assert_mount_point_empty();

    submit_webhook(&production, household, "production").await;
    assert_eq!(requests.recv().await.unwrap(), "production");
    erase_cluster(&mut production).await;
    assert_eq!(run_at(&production, "restore", &location).await["snapshot_count"], 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn device_whose_enrollment_a_restore_has_lost_is_listed_removable_and_not_locked_out_silently() {
    let (mut cluster, [archive, second, next]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let (household, roots) = (cluster.create_household().await, [(); 3].map(|()| TempDir::new().unwrap()));
    archive.back_up(&cluster).await;
    second.back_up(&cluster).await;
    expect_success("cluster replace-device-issuer", cluster.get_path()).await;
    let unlisted = join_device(&cluster.admin, household, roots[0].path()).await;
    let absent = join_device(&cluster.admin, household, roots[1].path()).await;
    let reporter = join_device(&cluster.admin, household, roots[2].path()).await;
    reporter.sync().await.unwrap();
    let enrolled = reporter.list_devices().unwrap();
    let format_removal = |device| format!("household remove-device {device} --household {household}");
    expect_refusal(&format_removal(homestate::DeviceId(7)), cluster.get_path(), "not in this household").await;
    erase_cluster(&mut cluster).await;
    let report = run_at(&cluster, &format!("restore --new-lineage --archive {}", next.path.display()), &second).await;
    assert_eq!(report["snapshot_count"], 1);
    let authority = fs::read(cluster.get_path().join("authority.json")).unwrap();
    expect_refusal("cluster replace-device-issuer", cluster.get_path(), "--lock-out-unknown-devices").await;
    assert_eq!(fs::read(cluster.get_path().join("authority.json")).unwrap(), authority);

    wait_until("the device has synchronized", async || unlisted.sync().await.is_ok()).await;
    let expected = enrolled.iter().find(|record| record.device == unlisted.get_device_id()).unwrap().get_principal();
    assert!(unlisted.list_devices().unwrap().iter().any(|record| record.get_principal() == expected));
    expect_success(&format_removal(absent.get_device_id()), cluster.get_path()).await;
    assert!(matches!(absent.sync().await, Err(Error::Closed(CloseReason::DeviceRemoved))));
    for device in [&reporter, &unlisted] {
        wait_until("the device has synchronized", async || device.sync().await.is_ok()).await;
    }
    let list_names =
        |records: Vec<homestate::DeviceRecord>| Vec::from_iter(records.into_iter().map(|record| record.name));
    assert_eq!(list_names(unlisted.list_devices().unwrap()), list_names(enrolled));
    for options in [" --lock-out-unknown-devices", ""] {
        expect_success(&format!("cluster replace-device-issuer{options}"), cluster.get_path()).await;
    }
    wait_until("the listed device has renewed", async || reporter.sync().await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_is_restored_with_the_recovery_key_after_the_loss_of_its_directory() {
    let (cluster, other) = tokio::join!(start_single_shard(), start_single_shard());
    let (household, location, root) = (cluster.create_household().await, Location::create(), TempDir::new().unwrap());
    let key = expect_success("cluster show-recovery-key", cluster.get_path()).await["recovery_key"].clone();
    location.back_up(&cluster).await;
    for arguments in
        ["cluster rotate-token admin", "cluster rotate-token admin --finish", "cluster replace-device-issuer"]
    {
        expect_success(arguments, cluster.get_path()).await;
    }
    put_rule(&cluster, 1, household, "kept").await;
    let (key_path, path) = (root.path().join("key"), root.path().join("recovered"));
    let recover = async |key: &Value| {
        fs::write(&key_path, format!("{}\n", key.as_str().unwrap())).unwrap();
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(["cluster", "recover-directory", "--dir"]).arg(&path).arg("--recovery-key-file").arg(&key_path);
        command.arg("--location").arg(&location.path).output().await.unwrap()
    };
    let output = recover(&expect_success("cluster show-recovery-key", other.get_path()).await["recovery_key"]).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("recovery key is not") && !path.exists(), "{output:?}");
    let admin_token = fs::read(cluster.get_path().join("admin.token")).unwrap();
    let has_token = |path: &PathBuf| {
        fs::read(path).is_ok_and(|bytes| bytes.windows(admin_token.len()).any(|window| window == admin_token))
    };
    assert!(!list_files(&location.path).iter().any(has_token));

    let credentials = cluster.issue_credentials(household, homestate::DeviceId(1), 0);
    let authority = fs::read(cluster.get_path().join("authority.json")).unwrap();
    wait_until("the location has the current directory", async || {
        let _ = fs::remove_dir_all(&path);
        recover(&key).await.status.success() && fs::read(path.join("authority.json")).unwrap() == authority
    })
    .await;
    drop(cluster);
    assert_eq!(fs::read(path.join("admin.token")).unwrap(), admin_token);
    let restored = Cluster::start_successor_of(&ClusterDirectory::open(&path).unwrap()).await;
    assert_eq!(run_at(&restored, "restore", &location).await["snapshot_count"], 0);
    assert_eq!(get_rule(&restored, household).await, "kept");
    assert_eq!(restored.admin.get_configuration().await.unwrap().trust_root, credentials.trust_root);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recovered_directory_has_no_token_that_a_partial_directory_has_revoked() {
    let (cluster, [former, location]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (household, root) = (cluster.create_household().await, TempDir::new().unwrap());
    let key = cluster.processes.get_directory().derive_recovery_key().unwrap();
    former.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "kept").await;
    let partial = super::super::copy_operator_files(&cluster);
    fs::remove_file(partial.path().join("authority.json")).unwrap();
    let waiver = format!("cluster move-archive --new-lineage {}", location.option);
    for arguments in ["cluster rotate-token admin", "cluster rotate-token admin --finish", &waiver] {
        expect_success(arguments, partial.path()).await;
    }
    let read_tokens = |path: &Path| ["admin.token", "service.token"].map(|name| fs::read(path.join(name)).unwrap());
    let (revoked_tokens, path) = (read_tokens(cluster.get_path()), root.path().join("recovered"));
    drop(cluster);

    let (recovered, replaced_files) =
        ClusterDirectory::recover_from_backup(&path, location.path.to_str().unwrap(), &key, false).await.unwrap();
    assert_eq!(replaced_files, ["admin.token", "service.token"]);
    assert!(read_tokens(&path).iter().all(|token| !revoked_tokens.contains(token)));
    let restored = Cluster::start_successor_of(&recovered).await;
    assert_eq!(run_at(&restored, "restore", &location).await["snapshot_count"], 0);
    assert_eq!(get_rule(&restored, household).await, "kept");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drill_can_be_repeated_while_the_archive_advances() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let drill = cluster.start_successor().await;
    assert_eq!(run_at(&drill, "restore --drill", &location).await["restored_count"], 1);
    put_rule(&cluster, 1, household, "later").await;
    assert_eq!(run_at(&drill, "restore --drill", &location).await["existing_count"], 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn isolated_node_does_not_answer_for_the_archive() {
    let (cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    first.back_up(&cluster).await;
    super::super::commands::partition_nodes(&cluster, &[3]).await;
    wait_for_success(&cluster, &format!("cluster move-archive {}", second.option)).await;
    let commands = (0..12).map(|_| expect_success("cluster show-archive", cluster.get_path()));
    for status in futures::future::join_all(commands).await {
        assert_eq!(status["location"], json!(second.path));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn waiver_fails_while_a_shard_is_stalled() {
    let mut nodes = ClusterOptions::for_loopback(5, None).unwrap().nodes;
    nodes.iter_mut().for_each(|node| node.zone = format!("zone-{}", node.id));
    let mut cluster = Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(2))).await;
    // The metadata group follows shard 0.
    for (shard, targets) in [(0, [1, 2, 3]), (1, [4, 5, 3])] {
        let (client, path) =
            (cluster.admin.begin_command().await.unwrap(), format!("/v1/admin/cluster/shards/{shard}/targets"));
        client.call::<Value>(Method::PUT, &path, &json!({"nodes": targets})).await.unwrap();
    }
    wait_until("the shards have moved", async || {
        let status = cluster.admin.get_cluster_status().await.unwrap();
        status.healthy && status.nodes.iter().map(|node| node.replica_count).eq([1, 1, 2, 1, 1])
    })
    .await;
    [4, 5].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    wait_until("shard 1 is stalled", async || cluster.admin.get_cluster_status().await.unwrap().stalled_shards == [1])
        .await;
    let old_token = read_service_token(&cluster);
    let (exit_code, document) = cluster.run_command("cluster stop-archive --new-lineage").await;
    assert!(exit_code == 1 && document["marked"] == false, "{document}");
    assert_ne!(read_service_token(&cluster), old_token);
}
