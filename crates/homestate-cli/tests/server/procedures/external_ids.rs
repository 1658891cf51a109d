//! An external id names one household, whichever shards are stalled.

use homestate::HouseholdId;
use homestate_server::admin::{CreateHousehold, HouseholdCreated, Method};

use super::{backups::create_customer, *};

/// Sends the same creation to each of `nodes` at once, and returns the household that all of them name.
async fn create_concurrently(cluster: &Cluster, nodes: &[NodeId], external_id: &str) -> HouseholdId {
    let creation = CreateHousehold { name: "home".into(), external_id: Some(external_id.into()), ..Default::default() };
    let create = async |node: &NodeId| {
        let client = cluster.admin.with_nodes(vec![(*node, cluster.get_node(*node).http_address.clone())]);
        client.call::<HouseholdCreated>(Method::POST, "/v1/admin/households", &creation).await.unwrap().household
    };
    let households = futures::future::join_all(nodes.iter().map(create)).await;
    assert!(households.iter().all(|household| *household == households[0]), "{external_id}: {households:?}");
    households[0]
}

const SHARD_COUNT: u32 = 24;
const REPLICATED_MESSAGE: &str = "the external ids of release 0.1.0 are replicated";

/// Returns a cluster of six nodes, and the shards that stall without nodes 1 and 2.
async fn start_cluster() -> (Cluster, Vec<u32>) {
    let nodes = ClusterOptions::for_loopback(6, None).unwrap().nodes;
    let cluster =
        Cluster::start_with(|options| (options.nodes, options.shard_count) = (nodes, Some(SHARD_COUNT))).await;
    let mut stalled_shards = Vec::new();
    for replica in cluster.admin.get_node_status(1).await.unwrap().replicas {
        stalled_shards.extend((replica.voters.contains(&2) && replica.shard < SHARD_COUNT).then_some(replica.shard));
    }
    assert!(!stalled_shards.is_empty());
    (cluster, stalled_shards)
}

/// Restarts the cluster with only `running_nodes`. A `copy_count` of `None` is the configuration that 0.1.0 wrote.
fn restart_with_copy_count(cluster: &mut Cluster, copy_count: Option<u32>, running_nodes: &[NodeId]) {
    for node in 1..=6 {
        cluster.processes.kill_node(node).unwrap();
        let path = cluster.processes.get_directory().get_config_path(node);
        let replace_line = |line: &str| match copy_count {
            _ if !line.starts_with("external_id_copy_count") => format!("{line}\n"),
            Some(count) => format!("external_id_copy_count = {count}\n"),
            None => String::new(),
        };
        let text: String = std::fs::read_to_string(&path).unwrap().lines().map(replace_line).collect();
        std::fs::write(path, text).unwrap();
    }
    running_nodes.iter().for_each(|node| cluster.processes.start_node(*node).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn single_copy_of_an_external_id_is_required_until_it_is_replicated() {
    let (mut cluster, stalled_shards) = start_cluster().await;
    restart_with_copy_count(&mut cluster, Some(1), &[1, 2, 3, 4, 5, 6]);
    cluster.processes.wait_until_healthy().await.unwrap();
    let mut customers = Vec::new();
    for external_id in (0..).map(|index| format!("customer-{index}")) {
        if stalled_shards.contains(&(crc32fast::hash(external_id.as_bytes()) % SHARD_COUNT)) {
            let household = create_customer(&cluster, &external_id).await;
            customers.extend((!stalled_shards.contains(&household.shard)).then_some((external_id, household)));
        }
        if customers.len() == 8 {
            break;
        }
    }

    // A restarted replica needs both other voters, or the operator's confirmation.
    restart_with_copy_count(&mut cluster, None, &[3, 4, 5, 6]);
    for node in 3..=6 {
        wait_until("the node confirms its disk", async || {
            let path = "/v1/admin/node/confirm-disk";
            cluster.admin.call_node::<Value>(node, Method::POST, path, &()).await.is_ok()
        })
        .await;
    }
    wait_until_stalled(&cluster, &stalled_shards).await;
    let creation =
        CreateHousehold { name: "home".into(), external_id: Some(customers[0].0.clone()), ..Default::default() };
    let client = cluster.admin.with_nodes(vec![(3, cluster.get_node(3).http_address.clone())]);
    let result = client.call::<HouseholdCreated>(Method::POST, "/v1/admin/households", &creation).await;
    assert!(result.is_err(), "the id's only copy is stalled, so it must not name a second household");

    [1, 2].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    wait_until("the ids are replicated", async || {
        (3..=6).all(|node| read_log(&cluster, node).contains(REPLICATED_MESSAGE))
    })
    .await;
    cluster.processes.wait_until_healthy().await.unwrap();
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    wait_until_stalled(&cluster, &stalled_shards).await;
    for (external_id, household) in customers {
        assert_eq!(create_customer(&cluster, &external_id).await, household);
    }
}

async fn wait_until_stalled(cluster: &Cluster, expected_shards: &[u32]) {
    wait_until("only the shared shards are stalled", async || {
        let status = cluster.admin.get_cluster_status().await;
        status
            .is_ok_and(|status| status.stalled_shards.iter().filter(|shard| **shard < SHARD_COUNT).eq(expected_shards))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn external_id_names_one_household_while_shards_are_stalled_and_afterwards() {
    let (mut cluster, stalled_shards) = start_cluster().await;
    let mut external_ids = (0..).map(|index| format!("customer-{index}"));
    let mut customers = Vec::new();
    while customers.len() < 12 {
        let external_id = external_ids.next().unwrap();
        let household = create_customer(&cluster, &external_id).await;
        customers.extend((!stalled_shards.contains(&household.shard)).then_some((external_id, household)));
    }

    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    wait_until_stalled(&cluster, &stalled_shards).await;
    for (external_id, household) in &customers {
        assert_eq!(create_customer(&cluster, external_id).await, *household);
    }
    // The stalled directories keep the deleted household.
    let (reused_id, deleted) = customers.pop().unwrap();
    expect_success(&format!("household delete --household {deleted} --yes"), cluster.get_path()).await;
    for external_id in external_ids.take(12).chain([reused_id]) {
        let household = create_concurrently(&cluster, &[3, 4, 5, 6], &external_id).await;
        assert!(household != deleted && !stalled_shards.contains(&household.shard));
        customers.push((external_id, household));
    }

    [1, 2].into_iter().for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();
    for (external_id, household) in customers {
        assert_eq!(create_concurrently(&cluster, &[1, 2, 3], &external_id).await, household);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restored_household_takes_its_external_id_from_a_deleted_one() {
    let ((mut cluster, stalled_shards), location) = (start_cluster().await, backups::Location::create());
    let mut external_id = "customer".to_owned();
    while stalled_shards.contains(&create_customer(&cluster, &external_id).await.shard) {
        external_id.push('x');
    }
    let first = create_customer(&cluster, &external_id).await;
    [1, 2].into_iter().for_each(|node| cluster.processes.kill_node(node).unwrap());
    expect_success(&format!("household delete --household {first} --yes"), cluster.get_path()).await;
    let second = create_customer(&cluster, &external_id).await;
    // The restart ends the releases that wait for the stalled directories.
    (3..=6).for_each(|node| cluster.processes.kill_node(node).unwrap());
    (1..=6).for_each(|node| cluster.processes.start_node(node).unwrap());
    cluster.processes.wait_until_healthy().await.unwrap();

    location.back_up(&cluster).await;
    expect_success(&format!("household delete --household {second} --yes"), cluster.get_path()).await;
    expect_success(&format!("cluster restore --household {second}"), cluster.get_path()).await;
    assert_eq!(create_customer(&cluster, &external_id).await, second);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn creation_whose_household_another_request_creates_and_deletes_is_not_404() {
    let cluster = Cluster::start().await;
    let creation = CreateHousehold { name: "home".into(), external_id: Some("customer".into()), ..Default::default() };
    let create_and_delete = async |node: NodeId| {
        let client = cluster.admin.with_nodes(vec![(node, cluster.get_node(node).http_address.clone())]);
        for _ in 0..20 {
            let path = format!("/v1/admin/households/{}", client.create_household(&creation).await.unwrap());
            client.call::<Value>(Method::DELETE, &path, &()).await.unwrap();
        }
    };
    futures::future::join_all([1, 2, 3].repeat(4).into_iter().map(&create_and_delete)).await;
}

/// Restarts `nodes` with a reserve that exceeds any disk, or with the default one.
async fn restart_with_shortage(cluster: &mut Cluster, nodes: &[NodeId], is_short: bool) {
    for &node in nodes {
        let path = cluster.processes.get_directory().get_config_path(node);
        let mut config = homestate_server::config::Config::load(&path).unwrap();
        config.storage.reserve_bytes = is_short.then_some(1 << 60);
        config.save(&path).unwrap();
        cluster.processes.kill_node(node).unwrap();
        cluster.processes.start_node(node).unwrap();
    }
    let is_ready = async || {
        let Ok(status) = cluster.admin.get_cluster_status().await else { return false };
        status.stalled_shards.is_empty() && status.degraded_shards.is_empty() && status.leaders_settled
    };
    wait_until("every shard has its voters", is_ready).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn external_id_is_bound_only_to_a_shard_that_has_room() {
    let (mut cluster, _) = start_cluster().await;
    let existing = create_customer(&cluster, "existing").await;
    let create_household = async |cluster: &Cluster, external_id: &str| {
        let creation =
            CreateHousehold { name: "home".into(), external_id: Some(external_id.into()), ..Default::default() };
        let created = cluster.admin.call::<HouseholdCreated>(Method::POST, "/v1/admin/households", &creation).await;
        created.map(|created| created.household)
    };
    let external_ids: Vec<_> = (0..40).map(|index| format!("customer-{index}")).collect();
    restart_with_shortage(&mut cluster, &[1, 2, 3, 4, 5, 6], true).await;
    // A new leader learns of its voters' shortage at its next tick.
    for shard in 0..SHARD_COUNT {
        let is_refused = async || {
            let path = format!("/v1/admin/households/{}", HouseholdId { shard, suffix: rand::random::<u64>() | 1 });
            let creation = CreateHousehold { name: "home".into(), ..Default::default() };
            cluster.admin.call::<HouseholdCreated>(Method::PUT, &path, &creation).await.is_err()
        };
        wait_until("the shard refuses creations", is_refused).await;
    }
    for external_id in &external_ids {
        let error = create_household(&cluster, external_id).await.unwrap_err();
        assert!(error.to_string().contains("the household was not created"), "{error}");
    }
    assert_eq!(create_household(&cluster, "existing").await.unwrap(), existing);

    // The shards that nodes 1 and 2 share stay full.
    restart_with_shortage(&mut cluster, &[3, 4, 5, 6], false).await;
    for external_id in &external_ids {
        wait_until("a creation", async || create_household(&cluster, external_id).await.is_ok()).await;
    }
}
