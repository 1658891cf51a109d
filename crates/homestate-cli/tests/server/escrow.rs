//! Fleet-wide operations, as the device library sees them.

use std::sync::Arc;

use homestate::{Device, Options, action::MemoryGuard};
use homestate_core::Role;
use homestate_server::{
    admin::{CreateHousehold, Done, EscrowSetting, InitialBudget, Method},
    test_controls::TestControls,
};

use crate::fixture::{Cluster, wait_until};

const ESCROW: u64 = 300;

/// Joins the only device of a new household that has a weekly budget.
async fn join_device(cluster: &Cluster, name: &str) -> Device {
    let (currency, period) = ("EUR".to_owned(), "week".to_owned());
    let budgets = vec![InitialBudget { name: "weekly".to_owned(), limit: 1000, currency, period, escrow: ESCROW }];
    let request = CreateHousehold { name: name.to_owned(), budgets, ..Default::default() };
    let household = cluster.admin.create_household(&request).await.unwrap();
    let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
    let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
    let device = Device::join(cluster.get_path().join(name), name, &invite, options).await.unwrap();
    device.sync().await.unwrap();
    device
}

fn get_share(device: &Device) -> u64 {
    device.get_budget("weekly").unwrap().local_share
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fleet_wide_revocation_reaches_connected_devices_now_and_the_others_at_their_next_sync() {
    let cluster = Cluster::start().await;
    let (online, offline) = (join_device(&cluster, "online").await, join_device(&cluster, "offline").await);
    online.start_background_sync();
    assert_eq!((get_share(&online), get_share(&offline)), (ESCROW, ESCROW));
    let get_escrowed =
        async |device: &Device| cluster.inspect_household(device.get_household_id()).await.budgets[0].escrowed;

    assert_eq!(cluster.run_command("cluster revoke-escrow").await.0, 0);
    wait_until("the connected device has released its share", async || get_escrowed(&online).await == 0).await;
    assert_eq!((get_share(&online), get_escrowed(&offline).await), (0, ESCROW));
    wait_until("the other device has released its share", async || {
        offline.sync().await.unwrap();
        get_escrowed(&offline).await == 0
    })
    .await;

    assert_eq!(cluster.run_command("cluster resume-escrow").await.0, 0);
    wait_until("the connected device has a share again", async || get_share(&online) == ESCROW).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn batched_releases_of_several_devices_are_committed() {
    let cluster = Cluster::start().await;
    let hub = join_device(&cluster, "hub").await;
    let household = hub.get_household_id();
    let phone = crate::effects::join_device(&cluster.admin, household, &cluster.get_path().join("phone")).await;
    phone.sync().await.unwrap();
    hub.start_background_sync();
    phone.start_background_sync();
    wait_until("both devices have a share", async || [&hub, &phone].map(get_share) == [ESCROW / 2; 2]).await;

    assert_eq!(cluster.run_command("cluster revoke-escrow").await.0, 0);
    wait_until("both devices have released their shares", async || {
        cluster.inspect_household(household).await.budgets[0].escrowed == 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn period_follows_a_step_of_the_median_clock_only_once_it_is_confirmed() {
    const WEEK_MS: i64 = 7 * 86_400_000;
    let mut cluster = Cluster::start().await;
    let device = join_device(&cluster, "hub").await;
    device.start_background_sync();
    let first_end_ms = device.get_budget("weekly").unwrap().period_end_ms;
    let get_period_count = || (device.get_budget("weekly").unwrap().period_end_ms - first_end_ms) / WEEK_MS;
    let build_controls = |week_count| TestControls { clock_offset_ms: week_count * WEEK_MS, ..Default::default() };

    let (leader, follower) = cluster.find_leader_and_follower(device.get_household_id()).await;
    cluster.admin.set_test_controls(leader, &build_controls(500)).await.unwrap();
    cluster.processes.kill_node(leader).unwrap();
    cluster.processes.start_node(leader).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();
    device.sync().await.unwrap();
    // The test may run across the start of a real week.
    assert!(get_period_count() <= 1);

    cluster.admin.set_test_controls(follower, &build_controls(10)).await.unwrap();
    wait_until("the median is ahead", async || cluster.read_metric(follower, "clock_error_seconds").await > 0).await;
    device.sync().await.unwrap();
    assert!(get_period_count() <= 1);

    let confirmation = TestControls { confirms_clock: true, ..build_controls(10) };
    cluster.admin.set_test_controls(follower, &confirmation).await.unwrap();
    wait_until("the period has advanced", async || {
        device.sync().await.unwrap();
        get_period_count() >= 10
    })
    .await;
    assert!(get_period_count() <= 11);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn simultaneous_changes_of_one_device_do_not_overtake_each_other_repeatedly() {
    const CHANGE_COUNT: u64 = 100;
    let cluster = Cluster::start().await;
    let device = join_device(&cluster, "phone").await;
    let (leader, _) = cluster.find_leader_and_follower(device.get_household_id()).await;
    let mut tasks = tokio::task::JoinSet::new();
    for limit in 0..CHANGE_COUNT {
        let (device, period) = (device.clone(), homestate::action::PeriodLength::Week);
        tasks.spawn(async move { device.set_budget_limit("travel", limit, "EUR", period).await.unwrap() });
    }
    tasks.join_all().await;
    // A request has about 40 bytes.
    let byte_count = cluster.read_metric(leader, "session_received_bytes_total").await;
    assert!(byte_count < 400 * CHANGE_COUNT, "{byte_count} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocation_through_a_node_with_a_slow_clock_and_an_old_map_recalls_the_shares() {
    let cluster = Cluster::start().await;
    let device = join_device(&cluster, "phone").await;
    let wait_for_share = async |expected: u64| {
        wait_until("the share has changed", async || device.sync().await.is_ok() && get_share(&device) == expected)
            .await;
    };
    let slow_clock = TestControls { clock_offset_ms: -300_000, ..Default::default() };
    cluster
        .admin
        .set_test_controls(3, &TestControls { blocked_peers: vec![1, 2], ..slow_clock.clone() })
        .await
        .unwrap();
    for (command, share) in [("cluster revoke-escrow", 0), ("cluster resume-escrow", ESCROW)] {
        wait_until("the command succeeds", async || cluster.run_command(command).await.0 == 0).await;
        wait_for_share(share).await;
    }
    let client = cluster.admin.with_nodes(vec![(3, cluster.get_node(3).http_address.clone())]);
    let revocation = client.call::<Done>(Method::PUT, "/v1/admin/cluster/escrow", &EscrowSetting { revoked: true });
    let heal_partition = async {
        // The request is meant to arrive first. The result is the same if it does not.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        cluster.admin.set_test_controls(3, &slow_clock).await.unwrap();
    };
    tokio::join!(revocation, heal_partition).0.unwrap();
    wait_for_share(0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn operator_gives_a_household_whose_last_owner_was_removed_a_new_one() {
    let cluster = Cluster::start().await;
    let owner = join_device(&cluster, "lost").await;
    let household = owner.get_household_id();
    let removal = format!("household remove-device --household {household} {}", owner.get_device_id());
    assert_eq!(cluster.run_command(&removal).await.0, 0);
    let successor = crate::effects::join_device(&cluster.admin, household, &cluster.get_path().join("new")).await;
    successor.set_budget_limit("travel", 100, "EUR", homestate::action::PeriodLength::Week).await.unwrap();
    assert_eq!(cluster.inspect_household(household).await.budgets.len(), 2);
}
