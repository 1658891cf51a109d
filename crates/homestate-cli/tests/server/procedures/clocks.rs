//! Certificates and invites follow cluster time, whatever a node's own clock says.

use std::time::SystemTime;

use homestate::{Device, HouseholdId, Options, Role, action::MemoryGuard};
use homestate_net::Invite;
use homestate_server::{
    admin::{CreateInvite, InviteCreated, Method},
    test_controls::TestControls,
};

use super::{
    load::{Load, TIME_LIMIT},
    *,
};

/// The downtimes of these tests are long enough to end a budget's period.
async fn start_with_long_downtimes() -> Cluster {
    Cluster::start_with(|options| options.consensus.max_downtime_ms = 35 * 86_400_000).await
}

const YEAR_MS: i64 = 365 * 86_400_000;

fn get_now_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

async fn set_clock_offset(cluster: &Cluster, nodes: &[NodeId], clock_offset_ms: i64) {
    for node in nodes {
        cluster.admin.set_test_controls(*node, &TestControls { clock_offset_ms, ..Default::default() }).await.unwrap();
    }
}

async fn wait_for_clock_error(cluster: &Cluster, expected: bool) {
    wait_until("the nodes compare their clocks", async || {
        let status = cluster.admin.get_cluster_status().await.unwrap();
        status.nodes.iter().all(|node| node.up && node.clock_error_ms.is_some() == expected)
    })
    .await;
}

/// Joins through `node` alone.
async fn join_at_node(cluster: &Cluster, node: NodeId, invite: &str, directory: &Path) -> homestate::Result<Device> {
    let invite = Invite { addresses: vec![cluster.get_node(node).device_address.clone()], ..invite.parse().unwrap() };
    let options = Options {
        guard: std::sync::Arc::new(MemoryGuard::default()),
        request_timeout: TIME_LIMIT,
        ..Options::default()
    };
    Device::join(directory, "device", &invite.to_string(), options).await
}

async fn create_short_invite(cluster: &Cluster, household: HouseholdId) -> InviteCreated {
    let request = CreateInvite { member: "gisela".to_owned(), role: Role::Owner, expires_in_s: Some(1) };
    cluster.admin.call(Method::POST, &format!("/v1/admin/households/{household}/invites"), &request).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn node_in_1970_or_years_ahead_issues_and_accepts_normal_certificates() {
    let cluster = Cluster::start().await;
    let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
    for (index, offset_ms) in [-get_now_ms(), 5 * YEAR_MS].into_iter().enumerate() {
        set_clock_offset(&cluster, &[1], offset_ms).await;
        let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
        join_at_node(&cluster, 1, &invite, &root.path().join(index.to_string())).await.unwrap().sync().await.unwrap();
        let mut expired = cluster.issue_credentials(household, homestate::DeviceId(1), 100);
        let address = &cluster.get_node(1).device_address;
        assert!(crate::fixture::Client::connect(address, &expired).await.put("key", "value").await.is_err());
        expired.certificate = super::secrets::request_renewal(address, &expired).await.unwrap().certificate;
        let is_due = |age_days: i64| expired.is_renewal_due(get_now_ms() / 1000 + age_days * 86_400);
        assert_eq!([is_due(44), is_due(46)], [false, true]);
        crate::fixture::Client::connect(address, &expired).await.put("key", "value").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn expired_invite_never_enrolls_whatever_two_clocks_say() {
    let cluster = Cluster::start().await;
    let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
    set_clock_offset(&cluster, &[1, 2], YEAR_MS).await;
    wait_for_clock_error(&cluster, true).await;
    expect_refusal("cluster confirm-clock", cluster.get_path(), "10 minutes").await;
    let created = create_short_invite(&cluster, household).await;
    assert!(created.expires_at_ms < get_now_ms() + 60_000);
    wait_until("the invite has expired", async || cluster.inspect_household(household).await.open_invite_count == 0)
        .await;
    for offset_ms in [YEAR_MS, 0, -YEAR_MS] {
        set_clock_offset(&cluster, &[1, 2], offset_ms).await;
        wait_for_clock_error(&cluster, offset_ms != 0).await;
        let error = join_at_node(&cluster, 1, &created.invite, root.path()).await.err().unwrap();
        assert!(error.to_string().contains("expired"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn confirm_clock_ends_the_lag_of_a_cluster_that_started_in_the_past() {
    let root = tempfile::tempdir().unwrap();
    let options = ClusterOptions {
        enable_test_controls: true,
        shard_count: Some(3),
        ..ClusterOptions::for_loopback(3, None).unwrap()
    };
    let directory = ClusterDirectory::create(root.path(), options).unwrap();
    let past = TestControls { clock_offset_ms: -YEAR_MS, ..Default::default() };
    (1..=3).for_each(|node| directory.write_test_controls(node, &past).unwrap());
    let mut cluster = homestate_server::launcher::LocalCluster::start(directory, Path::new(PROGRAM)).await.unwrap();
    let admin = cluster.build_admin_client().unwrap();
    for node in 1..=3 {
        admin.set_test_controls(node, &TestControls::default()).await.unwrap();
    }
    let list_errors = async || {
        admin.get_cluster_status().await.unwrap().nodes.iter().filter(|node| node.clock_error_ms.is_some()).count()
    };
    wait_until("the nodes see the step", async || list_errors().await == 3).await;
    cluster.kill_node(3).unwrap();
    let device_root = tempfile::tempdir().unwrap();
    let creation = homestate_server::admin::CreateHousehold { name: "early".to_owned(), ..Default::default() };
    let device =
        crate::effects::join_device(&admin, admin.create_household(&creation).await.unwrap(), device_root.path()).await;
    run_interrupted("cluster confirm-clock", root.path()).await;
    assert_eq!(list_errors().await, 0);
    device.sync().await.unwrap();
    Load::start(&admin).await.finish(&admin).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn service_reads_the_current_period_of_an_idle_household() {
    let cluster = Cluster::start().await;
    let (root, household) = (tempfile::tempdir().unwrap(), cluster.create_household().await);
    let device = crate::effects::join_device(&cluster.admin, household, &root.path().join("device")).await;
    device.set_budget_limit("daily", 100, "EUR", homestate::action::PeriodLength::Day).await.unwrap();
    let period_end_ms = device.get_budget("daily").unwrap().period_end_ms;
    device.close().await;
    for node in 1..=3 {
        wait_until("the household is idle", async || cluster.read_metric(node, "active_households").await == 0).await;
    }
    let controls = TestControls { clock_offset_ms: YEAR_MS, confirms_clock: true, ..Default::default() };
    for node in 1..=3 {
        cluster.admin.set_test_controls(node, &controls).await.unwrap();
    }
    let token = std::fs::read_to_string(cluster.get_path().join("service.token")).unwrap();
    let path = format!("/v1/households/{household}/budget/show?name=daily");
    wait_until("a later period is shown", async || {
        let response = cluster.send_http_get(1, &path, Some(&token)).await.1;
        let body = response.lines().find(|line| line.starts_with('{')).unwrap();
        serde_json::from_str::<Value>(body).unwrap()["period_start_ms"].as_i64() > Some(period_end_ms)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_that_expired_during_a_downtime_runs_while_cluster_time_is_behind() {
    let (mut cluster, root) = (start_with_long_downtimes().await, tempfile::tempdir().unwrap());
    let mut webhooks = crate::effects::start_receiver(&mut cluster).await;
    let household = cluster.create_household().await;
    let device = crate::effects::join_device(&cluster.admin, household, &root.path().join("device")).await;
    let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
    let token = commands::read_token(cluster.get_path(), "service");
    let format_submission = |request_id: &str, fresh_from: &[homestate::DeviceId]| {
        let action = serde_json::json!({
            "request_id": request_id, "kind": "send_mail", "executor": "cloud", "expires_in_s": 3600,
            "fresh_from": fresh_from,
        });
        let body = serde_json::json!({ "action": action, "timeout_s": 1 }).to_string();
        commands::format_request(&format!("POST /v1/households/{household}/action/submit"), &token, &body)
    };
    expect_success("cluster pause-outbox", cluster.get_path()).await;
    for request in [format_submission("pending", &[]), format_submission("held", &[device.get_device_id()])] {
        let connect = async || commands::connect_http(&cluster, 1).await;
        assert_eq!(commands::send_until_available(connect, &request).await.0, 200);
    }

    // The clock of node 3 stands still during the downtime.
    let controls = TestControls { clock_offset_ms: 34 * 86_400_000, ..Default::default() };
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=2).for_each(|node| cluster.processes.get_directory().write_test_controls(node, &controls).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    expect_success("cluster resume-outbox", cluster.get_path()).await;
    wait_until("the device synchronizes", async || device.sync().await.is_ok()).await;
    let stream = commands::connect_http(&cluster, 1).await;
    assert_eq!(commands::send_request(stream, &format_submission("new", &[])).await.0, 503);
    let options = Options {
        guard: std::sync::Arc::new(MemoryGuard::default()),
        request_timeout: std::time::Duration::from_secs(3),
        ..Options::default()
    };
    assert!(Device::join(root.path().join("late"), "late", &invite, options).await.is_err());

    set_clock_offset(&cluster, &[3], controls.clock_offset_ms).await;
    for (request_id, expected) in [("pending", r#""outcome":"not_run""#), ("held", r#""reason":"expired""#)] {
        let path = format!("/v1/households/{household}/action/status?request_id={request_id}");
        wait_until(expected, async || cluster.send_http_get(1, &path, Some(&token)).await.1.contains(expected)).await;
    }
    let connect = async || commands::connect_http(&cluster, 1).await;
    assert_eq!(commands::send_until_available(connect, &format_submission("new", &[])).await.0, 200);
    assert_eq!(tokio::time::timeout(TIME_LIMIT, webhooks.recv()).await.unwrap().unwrap(), "new");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn escrow_spends_and_new_invites_do_not_use_a_cluster_time_that_is_behind() {
    use homestate::action::{BudgetDefinition, PeriodLength};
    let (mut cluster, root) = (start_with_long_downtimes().await, tempfile::tempdir().unwrap());
    let policy = Some(serde_json::json!({ "kinds": { "buy": { "consistency": "escrow" } } }).into());
    let creation = homestate_server::admin::CreateHousehold { name: "home".to_owned(), policy, ..Default::default() };
    let household = cluster.admin.create_household(&creation).await.unwrap();
    let device = crate::effects::join_device(&cluster.admin, household, root.path()).await;
    let definition = BudgetDefinition { limit: 100, currency: "EUR".into(), period: PeriodLength::Day, escrow: 50 };
    device.set_budget("daily", definition).await.unwrap();
    let get_budget = || device.get_budget("daily").unwrap();
    wait_until("the share is granted", async || device.sync().await.is_ok() && get_budget().local_share == 50).await;

    // The clock of node 3 stands still during the downtime.
    let controls = TestControls { clock_offset_ms: 34 * 86_400_000, ..Default::default() };
    let restart_ms = get_now_ms() + controls.clock_offset_ms;
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=2).for_each(|node| cluster.processes.get_directory().write_test_controls(node, &controls).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    wait_until("the device synchronizes", async || device.sync().await.is_ok()).await;
    let action =
        serde_json::json!({ "request_id": "early", "kind": "buy", "spend": { "budget": "daily", "amount": 50 } });
    device.submit_action(serde_json::from_value(action).unwrap()).unwrap();
    wait_until("the spend is uploaded", async || device.sync().await.is_ok()).await;
    assert_eq!(get_budget().local_share, 0);
    let request = commands::format_request(
        &format!("POST /v1/admin/households/{household}/invites"),
        &commands::read_token(cluster.get_path(), "admin"),
        r#"{"member":"gisela","role":"owner"}"#,
    );
    assert_eq!(commands::send_request(commands::connect_http(&cluster, 1).await, &request).await.0, 503);

    set_clock_offset(&cluster, &[3], controls.clock_offset_ms).await;
    wait_until("the period of the restart begins", async || {
        device.sync().await.is_ok() && get_budget().period_end_ms > restart_ms
    })
    .await;
    assert_eq!(get_budget().spent, 50);
    wait_until("the share is refilled", async || device.sync().await.is_ok() && get_budget().local_share > 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_fails_while_the_gate_waits_for_clocks_that_precede_the_stored_time() {
    let mut cluster = Cluster::start().await;
    let controls = TestControls { clock_offset_ms: -YEAR_MS, ..Default::default() };
    (1..=3).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=3).for_each(|node| cluster.processes.get_directory().write_test_controls(node, &controls).unwrap());
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    assert!(cluster.admin.get_cluster_status().await.unwrap().waiting_for_clocks);
    assert_eq!(run_command("cluster status", cluster.get_path()).await.0, 1);
    expect_success("cluster confirm-clock", cluster.get_path()).await;
    expect_success("cluster status", cluster.get_path()).await;
}
