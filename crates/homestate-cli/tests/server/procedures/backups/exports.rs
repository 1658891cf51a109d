//! Exports of a household's past.

use homestate_server::test_controls::TestControls;

use super::*;

const DOWNTIME_MS: i64 = 7_200_000;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_omits_the_writes_and_backups_that_were_made_while_cluster_time_lacked_a_downtime() {
    let configure = |options: &mut ClusterOptions| {
        (options.shard_count, options.consensus.max_downtime_ms) = (Some(1), 2 * DOWNTIME_MS as u64);
    };
    let (mut cluster, location) = (Cluster::start_with(configure).await, Location::create());
    let household = cluster.create_household().await;
    put_rule(&cluster, 1, household, "earlier").await;
    location.back_up(&cluster).await;
    // The clock of node 3 stands still during the downtime.
    let controls = TestControls { clock_offset_ms: DOWNTIME_MS, ..Default::default() };
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=2).for_each(|node| cluster.processes.get_directory().write_test_controls(node, &controls).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    put_rule(&cluster, 1, household, "later").await;
    let export_value = async |offset_ms: i64| {
        let time_ms = jiff::Timestamp::now().as_millisecond() + offset_ms;
        let (exit_code, item) =
            cluster.run_command(&format!("household export --household {household} --at {time_ms}")).await;
        (exit_code == 0).then(|| item["value"].as_str().unwrap().to_owned())
    };
    assert_ne!(export_value(DOWNTIME_MS / 2).await.as_deref(), Some("later"));
    location.back_up(&cluster).await;
    assert_ne!(export_value(DOWNTIME_MS / 2).await.as_deref(), Some("later"));

    cluster.admin.set_test_controls(3, &controls).await.unwrap();
    let mut put_count = 0;
    wait_until("a later write dates the earlier ones", async || {
        put_count += 1;
        put_rule(&cluster, 1, household, &put_count.to_string()).await;
        export_value(2 * DOWNTIME_MS).await == Some(put_count.to_string())
    })
    .await;
    assert_ne!(export_value(DOWNTIME_MS / 2).await.as_deref(), Some("later"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deletions_of_an_export_include_each_concurrent_transaction_whole() {
    let (cluster, location, root) = (Cluster::start().await, Location::create(), TempDir::new().unwrap());
    let household = cluster.create_household().await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    location.back_up(&cluster).await;
    // Cluster time may differ from this clock by the time of a message.
    let margin = Duration::from_millis(400);
    let time = tokio::time::sleep(margin).map(|()| jiff::Timestamp::now()).await;
    tokio::time::sleep(margin).await;
    let writes: Vec<_> = (0..30_000).map(|index| homestate::Write::put(format!("middle/{index}"), "")).collect();
    device.save_transaction(&writes).unwrap();
    device.sync().await.unwrap();
    let write_pairs = async {
        for index in 0.. {
            let writes = ["first", "tail"].map(|prefix| homestate::Write::put(format!("{prefix}/{index}"), ""));
            device.save_transaction(&writes).unwrap();
            device.sync().await.unwrap();
        }
    };
    let check_exports = async {
        let arguments = format!("household export --household {household} --at {time} --with-deletions");
        for _ in 0..5 {
            let mut command = tokio::process::Command::new(PROGRAM);
            let output = command.args(arguments.split(' ')).arg("--cluster").arg(cluster.get_path()).output().await;
            let output = output.unwrap();
            assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            let lines = String::from_utf8(output.stdout).unwrap();
            let [first_count, middle_count, tail_count] =
                ["first/", "middle/", "tail/"].map(|prefix| lines.matches(prefix).count());
            assert_eq!((middle_count, tail_count), (writes.len(), first_count));
        }
    };
    tokio::select! {
        () = write_pairs => unreachable!(),
        () = check_exports => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_of_the_time_before_a_restore_needs_every_report() {
    let (mut cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    let device = join_device(&cluster.admin, household, root.path()).await;
    device.sync().await.unwrap();
    put_rule(&cluster, 1, household, "archived").await;
    // Cluster time may differ from this clock by the time of a message.
    let time = tokio::time::sleep(Duration::from_millis(400)).map(|()| jiff::Timestamp::now()).await;
    erase_cluster(&mut cluster).await;
    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    let arguments = format!("household export --household {household} --at {time}");
    expect_refusal(&arguments, cluster.get_path(), "no exact state").await;
    device.start_background_sync();
    wait_for_success(&cluster, &arguments).await;
    assert_eq!(expect_success(&arguments, cluster.get_path()).await["value"], "archived");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_finds_the_report_that_follows_a_second_restore_and_a_move() {
    for has_lost_write in [false, true] {
        let (mut cluster, root) = (start_single_shard().await, TempDir::new().unwrap());
        let (household, [former, current]) = (cluster.create_household().await, [(); 2].map(|()| Location::create()));
        former.back_up(&cluster).await;
        let device = join_device(&cluster.admin, household, root.path()).await;
        device.sync().await.unwrap();
        put_rule(&cluster, 1, household, "archived").await;
        former.unmount();
        if has_lost_write {
            device.save_transaction(&[homestate::Write::put("lost", "confirmed")]).unwrap();
            device.sync().await.unwrap();
        }
        // Cluster time may differ from this clock by the time of a message.
        let time = tokio::time::sleep(Duration::from_millis(400)).map(|()| jiff::Timestamp::now()).await;
        for is_first_restore in [true, false] {
            erase_cluster(&mut cluster).await;
            if is_first_restore {
                former.mount();
            }
            expect_success(&format!("cluster restore {}", former.option), cluster.get_path()).await;
        }
        expect_success(&format!("cluster move-archive {}", current.option), cluster.get_path()).await;
        let arguments = format!("household export --household {household} --at {time} {}", former.option);
        expect_refusal(&arguments, cluster.get_path(), "no exact state").await;
        wait_until("the device has synchronized", async || device.sync().await.is_ok()).await;
        if has_lost_write {
            expect_refusal(&arguments, cluster.get_path(), "no exact state").await;
        } else {
            wait_for_success(&cluster, &arguments).await;
            assert_eq!(expect_success(&arguments, cluster.get_path()).await["value"], "archived");
        }
    }
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_takes_less_memory_than_its_values() {
    const VALUE_BYTES: usize = 1_000_000;
    const VALUE_COUNT: usize = 200;
    let (cluster, location) = (start_single_shard().await, Location::create());
    let (household, service) = (cluster.create_household().await, build_service_client(&cluster, 1));
    let build_value = |index: usize| format!("{index:04}").repeat(VALUE_BYTES / 4);
    for index in 0..VALUE_COUNT {
        let (path, key) = (format!("/v1/households/{household}/put"), format!("{index:04}"));
        let body = json!({"key": key, "value": build_value(index), "request_id": key});
        wait_until("the put is confirmed", async || service.call::<Value>(Method::POST, &path, &body).await.is_ok())
            .await;
    }
    location.back_up(&cluster).await;
    let items = export_within_memory(&cluster, &[1, 2, 3], household, "", VALUE_COUNT * VALUE_BYTES).await;
    assert!(items.map(|mut item| item["value"].take()).eq((0..VALUE_COUNT).map(build_value)));
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_takes_less_memory_than_its_keys() {
    const KEY_BYTES: usize = 1_000;
    const KEY_COUNT: usize = 300_000;
    const TRANSACTION_KEY_COUNT: usize = 1_000;
    const INDEX_INTERVAL_KEY_COUNT: usize = 30_000;
    let mut cluster = crate::procedures::commands::start_nodes(1, 1).await;
    let location = Location::create();
    let (household, service) = (cluster.create_household().await, build_service_client(&cluster, 1));
    let build_key = |index: usize| format!("{index:08}").repeat(KEY_BYTES / 8);
    for start in (0..KEY_COUNT).step_by(TRANSACTION_KEY_COUNT) {
        let writes: Vec<_> =
            (start..start + TRANSACTION_KEY_COUNT).map(|index| json!({"key": build_key(index), "value": ""})).collect();
        let path = format!("/v1/households/{household}/write");
        let body = json!({"writes": writes, "request_id": start.to_string()});
        wait_until("the write is confirmed", async || service.call::<Value>(Method::POST, &path, &body).await.is_ok())
            .await;
        // The node indexes at low priority, and a backlog would take memory during the export. The caches of the
        // authority and of the queries hold the unindexed keys, and a request refreshes each.
        let is_indexed = async || {
            let list_path = format!("/v1/households/{household}/list");
            service.call::<Value>(Method::POST, &path, &body).await.is_ok()
                && service.call::<Value>(Method::POST, &list_path, &json!({"limit": 1})).await.is_ok()
                && cluster.read_metric(1, "storage_cache_bytes").await < 48 << 20
        };
        if (start + TRANSACTION_KEY_COUNT).is_multiple_of(INDEX_INTERVAL_KEY_COUNT) {
            wait_until("the keys are indexed", is_indexed).await;
        }
    }
    location.back_up(&cluster).await;
    // A new process has not had the peak of the writes. After a kill it would replay the last of them, and index them again.
    cluster.processes.signal_node(1, libc::SIGTERM).unwrap();
    wait_until("the node has stopped", async || !cluster.processes.reap_exited().unwrap().is_empty()).await;
    cluster.processes.start_node(1).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    let items = export_within_memory(&cluster, &[1], household, "--with-deletions", KEY_COUNT * KEY_BYTES).await;
    assert!(items.map(|mut item| item["key"].take()).eq((0..KEY_COUNT).map(build_key)));
}

/// Exports the current items, and asserts that no node's peak memory rises by `max_bytes`.
#[cfg(target_os = "linux")]
async fn export_within_memory(
    cluster: &Cluster,
    nodes: &[NodeId],
    household: HouseholdId,
    options: &str,
    max_bytes: usize,
) -> impl Iterator<Item = Value> {
    let read_peak_bytes = |node| {
        let status = fs::read_to_string(format!("/proc/{}/status", cluster.get_pid(node))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        1024 * line.split_whitespace().next().unwrap().parse::<usize>().unwrap()
    };
    let initial_bytes = Vec::from_iter(nodes.iter().map(|&node| (node, read_peak_bytes(node))));
    let time_ms = jiff::Timestamp::now().as_millisecond() + 60_000;
    let arguments = format!("household export --household {household} --at {time_ms} {options} --cluster");
    let mut command = tokio::process::Command::new(PROGRAM);
    let output = command.args(arguments.split_whitespace()).arg(cluster.get_path()).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    for (node, initial_bytes) in initial_bytes {
        let added_bytes = read_peak_bytes(node).saturating_sub(initial_bytes);
        assert!(added_bytes < max_bytes, "node {node} took {added_bytes} more bytes");
    }
    serde_json::Deserializer::from_reader(std::io::Cursor::new(output.stdout)).into_iter().map(|item| item.unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_does_not_count_a_removal_as_a_report() {
    for has_reported in [false, true] {
        let (mut cluster, location) = (start_single_shard().await, Location::create());
        let (household, roots) = (cluster.create_household().await, [(); 2].map(|()| TempDir::new().unwrap()));
        location.back_up(&cluster).await;
        let removed = join_device(&cluster.admin, household, roots[0].path()).await;
        let kept = join_device(&cluster.admin, household, roots[1].path()).await;
        for device in [&removed, &kept] {
            device.sync().await.unwrap();
        }
        put_rule(&cluster, 1, household, "archived").await;
        location.unmount();
        // Cluster time may differ from this clock by the time of a message.
        let time = tokio::time::sleep(Duration::from_millis(400)).map(|()| jiff::Timestamp::now()).await;
        erase_cluster(&mut cluster).await;
        location.mount();
        expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
        if has_reported {
            wait_until("the device has synchronized", async || removed.sync().await.is_ok()).await;
        }
        let removal = format!("household remove-device {} --household {household}", removed.get_device_id());
        expect_success(&removal, cluster.get_path()).await;
        wait_until("the device has synchronized", async || kept.sync().await.is_ok()).await;
        // This put is confirmed once the end of the hold is archived.
        put_rule(&cluster, 1, household, "later").await;
        let arguments = format!("household export --household {household} --at {time}");
        match has_reported {
            true => assert_eq!(expect_success(&arguments, cluster.get_path()).await["value"], "archived"),
            false => expect_refusal(&arguments, cluster.get_path(), "no exact state").await,
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_finds_an_unreported_removal_from_while_the_archive_was_stopped() {
    let (mut cluster, location) = (start_single_shard().await, Location::create());
    let (household, roots) = (cluster.create_household().await, [(); 2].map(|()| TempDir::new().unwrap()));
    location.back_up(&cluster).await;
    let removed = join_device(&cluster.admin, household, roots[0].path()).await;
    let kept = join_device(&cluster.admin, household, roots[1].path()).await;
    for device in [&removed, &kept] {
        device.sync().await.unwrap();
    }
    put_rule(&cluster, 1, household, "archived").await;
    location.unmount();
    removed.save_transaction(&[homestate::Write::put("lost", "confirmed")]).unwrap();
    removed.sync().await.unwrap();
    // Cluster time may differ from this clock by the time of a message.
    let time = tokio::time::sleep(Duration::from_millis(400)).map(|()| jiff::Timestamp::now()).await;
    erase_cluster(&mut cluster).await;
    location.mount();
    for arguments in [
        format!("cluster restore {}", location.option),
        format!("household override-restore-hold --household {household}"),
        "cluster stop-archive".to_owned(),
        format!("household remove-device {} --household {household}", removed.get_device_id()),
        format!("cluster backup {}", location.option),
    ] {
        expect_success(&arguments, cluster.get_path()).await;
    }
    wait_until("the device has synchronized", async || kept.sync().await.is_ok()).await;
    // This put is confirmed once the report is archived.
    put_rule(&cluster, 1, household, "later").await;
    let arguments = format!("household export --household {household} --at {time}");
    expect_refusal(&arguments, cluster.get_path(), "no exact state").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_of_a_household_that_the_cluster_lacks_refuses_an_outdated_copy() {
    let (mut cluster, [archive, copy]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let households @ [deleted, lost] = [cluster.create_household().await, cluster.create_household().await];
    archive.back_up(&cluster).await;
    for value in ["earlier", "later"] {
        for household in households {
            put_rule(&cluster, 1, household, value).await;
        }
        if value == "earlier" {
            copy_location(&archive, &copy).await;
        }
    }
    let time_ms = jiff::Timestamp::now().as_millisecond() + 600_000;
    let format_export = |household, location: &Location| {
        format!("household export --household {household} --at {time_ms} {}", location.option)
    };
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    assert_eq!(expect_success(&format_export(deleted, &archive), cluster.get_path()).await["value"], "later");
    expect_refusal(&format_export(deleted, &copy), cluster.get_path(), "no exact state").await;
    expect_success(&format!("cluster backup --keep 1 {}", archive.option), cluster.get_path()).await;
    expect_refusal(&format_export(deleted, &copy), cluster.get_path(), "no exact state").await;
    erase_cluster(&mut cluster).await;
    expect_refusal(&format_export(lost, &copy), cluster.get_path(), "no exact state").await;
    assert_eq!(expect_success(&format_export(lost, &archive), cluster.get_path()).await["value"], "later");
}

/// Returns the exit code and the lines of an export.
async fn run_export(cluster: &Cluster, household: HouseholdId, options: &str) -> (Option<i32>, String) {
    let (mut command, arguments) =
        (tokio::process::Command::new(PROGRAM), format!("household export --household {household} {options}"));
    let output = command.args(arguments.split(' ')).arg("--cluster").arg(cluster.get_path()).output().await.unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_applies_the_erasures_of_later_locations_or_fails() {
    let (cluster, [first, second, third]) = (start_single_shard().await, [(); 3].map(|()| Location::create()));
    let households = [cluster.create_household().await, cluster.create_household().await];
    let put_value = async |household, key: &str, value: &str| {
        call_service(&cluster, household, "put", &json!({"key": key, "value": value, "request_id": value})).await
    };
    for household in households {
        put_value(household, "health/diagnosis", "private").await;
        put_value(household, "rule", "kept").await;
    }
    first.back_up(&cluster).await;
    let options = format!("--at {} {}", first.back_up(&cluster).await["backup"], first.option);
    run_at(&cluster, "move-archive", &second).await;
    let erase_values =
        async |household| call_service(&cluster, household, "erase", &json!({"prefix": "health/"})).await;
    let delete_household = async |household: HouseholdId| {
        expect_success(&format!("household delete --household {household} --yes"), cluster.get_path()).await
    };
    erase_values(households[0]).await;
    put_value(households[0], "health/diagnosis", "later").await;
    let (_, lines) = run_export(&cluster, households[0], &format!("{options} --with-deletions")).await;
    assert!(lines.contains("health/diagnosis") && !lines.contains("private"), "{lines}");
    delete_household(households[0]).await;
    for is_moved_again in [false, true] {
        if is_moved_again {
            run_at(&cluster, "move-archive", &third).await;
        }
        let (exit_code, lines) = run_export(&cluster, households[0], &options).await;
        assert!(exit_code == Some(0) && lines.contains("kept") && !lines.contains("health/"), "{lines}");
    }

    expect_success("cluster stop-archive", cluster.get_path()).await;
    erase_values(households[1]).await;
    delete_household(households[1]).await;
    let (exit_code, lines) = run_export(&cluster, households[1], &options).await;
    assert!(exit_code == Some(1) && lines.contains("could return erased values"), "{lines}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_omits_a_deleted_scope_whose_name_is_in_use_again() {
    let (cluster, location, root) = (start_single_shard().await, Location::create(), TempDir::new().unwrap());
    let household = cluster.create_household().await;
    join_device(&cluster.admin, household, root.path()).await.close().await;
    location.back_up(&cluster).await;
    for arguments in
        ["scope create trip", "scope delete trip", "scope create trip", "put plan kept --scope trip", "sync"]
    {
        let mut command = tokio::process::Command::new(PROGRAM);
        command.args(arguments.split(' ')).arg("--dir").arg(root.path()).env("XDG_STATE_HOME", location.root.path());
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    }
    wait_until("the export has the second scope", async || {
        let options = format!("--at {} --scope trip", jiff::Timestamp::now().as_millisecond());
        let (_, lines) = run_export(&cluster, household, &options).await;
        assert!(!lines.contains("several scopes"), "{lines}");
        lines.contains("kept")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn export_applies_the_erasures_of_its_own_log_beside_a_namesake_or_fails() {
    let (mut cluster, [archive, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let household = cluster.create_household().await;
    archive.back_up(&cluster).await;
    put_rule(&cluster, 1, household, "private").await;
    second.back_up(&cluster).await;
    archive.back_up(&cluster).await;
    let time_ms = archive.back_up(&cluster).await["backup"].clone();
    call_service(&cluster, household, "erase", &json!({"prefix": "rule"})).await;
    erase_cluster(&mut cluster).await;
    expect_success("cluster bootstrap --without-restore", cluster.get_path()).await;
    let path = format!("/v1/admin/households/{household}");
    cluster.admin.call::<Value>(Method::PUT, &path, &json!({"name": "test"})).await.unwrap();
    for (location, expected_code) in [(&archive, 0), (&second, 1)] {
        let (exit_code, lines) = run_export(&cluster, household, &format!("--at {time_ms} {}", location.option)).await;
        assert!(exit_code == Some(expected_code) && !lines.contains("private"), "{lines}");
    }
}
