//! Empty nodes form a cluster only on the operator's word.

use homestate::{HouseholdId, Role};
use homestate_net::{DeviceKey, enrollment::Refusal};

use super::{
    backups::Location,
    commands::{connect_http, format_request, read_token, send_request},
    *,
};

pub fn restart_with_empty_disks(cluster: &mut Cluster) {
    for node in 1..=3 {
        cluster.processes.kill_node(node).unwrap();
        std::fs::remove_dir_all(cluster.processes.get_directory().get_data_directory(node)).unwrap();
    }
    (1..=3).for_each(|node| cluster.processes.start_node(node).unwrap());
}

#[tokio::test]
async fn emptied_nodes_deny_no_household_and_form_a_cluster_after_bootstrap() {
    let mut cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    assert_eq!(expect_success("cluster bootstrap", cluster.get_path()).await["created"], false);
    restart_with_empty_disks(&mut cluster);
    wait_until("every node is up", async || {
        cluster.admin.get_cluster_status().await.unwrap().nodes.iter().all(|node| node.up)
    })
    .await;
    let token = read_token(cluster.get_path(), "service");
    let request = format_request(&format!("POST /v1/households/{household}/get"), &token, r#"{"key": "rule"}"#);
    // Each attempt waits 3 s for a leader, so together they outlast the wait for added nodes.
    for node in 1..=3 {
        assert_eq!(send_request(connect_http(&cluster, node).await, &request).await.0, 503);
    }
    assert!(cluster.admin.get_cluster_status().await.unwrap().is_unformed());

    assert_eq!(expect_success("cluster bootstrap", cluster.get_path()).await["created"], true);
    cluster.inspect_household(cluster.create_household().await).await;
}

#[tokio::test]
async fn cluster_that_a_restore_forms_denies_no_household_until_that_is_complete() {
    let (mut cluster, location) = (Cluster::start().await, Location::create());
    let household = cluster.create_household().await;
    let invite = cluster.admin.create_invite(household, "gisela", Role::Owner).await.unwrap().parse().unwrap();
    location.back_up(&cluster).await;
    restart_with_empty_disks(&mut cluster);
    let token = read_token(cluster.get_path(), "service");
    let get_status = async |household: HouseholdId, token: &str| {
        let request = format_request(&format!("POST /v1/households/{household}/get"), token, r#"{"key": "rule"}"#);
        send_request(connect_http(&cluster, 1).await, &request).await.0
    };

    // The command forms the cluster before it finds that this location is empty.
    let mistaken_restore = format!("cluster restore {}", Location::create().option);
    wait_until("the failed restore has formed a cluster", async || {
        assert_ne!(cluster.run_command(&mistaken_restore).await.0, 0);
        cluster.admin.get_cluster_status().await.unwrap().healthy
    })
    .await;
    assert_eq!(get_status(household, &token).await, 503);
    assert_eq!(get_status(household, "e30.e30.signature").await, 503);
    let (address, key) = (&cluster.get_node(1).device_address, DeviceKey::generate().unwrap());
    assert!(matches!(crate::sessions::enroll(address, &invite, &key).await, Err(Refusal::Unavailable(_))));

    expect_success(&format!("cluster restore {}", location.option), cluster.get_path()).await;
    let unknown = HouseholdId { suffix: household.suffix ^ 1, ..household };
    wait_until("the restored cluster answers", async || {
        (get_status(household, &token).await, get_status(unknown, &token).await) == (200, 404)
    })
    .await;
}
