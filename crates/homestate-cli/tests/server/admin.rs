//! The admin API: authentication, households, metrics and its description.

use std::collections::BTreeSet;

use homestate_core::{HouseholdId, Role, wire::CloseReason};
use homestate_server::{
    admin::{AdminError, CreateHousehold, HouseholdCreated, HouseholdReport, InitialBudget, Method},
    credentials::ClusterSecrets,
    test_controls::TestControls,
};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{Cluster, wait_until};

const HOUSEHOLDS_PATH: &str = "/v1/admin/households";

fn build_creation(external_id: &str) -> CreateHousehold {
    let (name, currency, period) = ("weekly".to_owned(), "EUR".to_owned(), "week".to_owned());
    CreateHousehold {
        placement: None,
        name: "Gisela".to_owned(),
        external_id: Some(external_id.to_owned()),
        time_zone: Some("Europe/Berlin".to_owned()),
        policy: Some(json!({ "kinds": { "buy": { "consistency": "escrow", "budget": "weekly" } } }).into()),
        budgets: vec![InitialBudget { name, limit: 1000, currency, period, escrow: 300 }],
    }
}

#[tokio::test]
async fn admin_api_needs_its_own_token_and_test_controls_are_off_by_default() {
    let cluster = Cluster::start_with(|options| options.enable_test_controls = false).await;
    let secrets = ClusterSecrets::load(cluster.get_path()).unwrap();
    for token in [None, Some(""), Some(secrets.service_token.as_str()), Some(&secrets.admin_token[1..])] {
        assert_eq!(cluster.send_http_get(1, "/v1/admin/cluster", token).await.0, 401);
    }
    assert_eq!(cluster.send_http_get(1, "/v1/admin/cluster", Some(&secrets.admin_token)).await.0, 200);
    assert_eq!(cluster.send_http_get(1, "/internal/submit", Some(&secrets.admin_token)).await.0, 404);
    let authority = std::fs::read_to_string(cluster.get_path().join("authority.json")).unwrap();
    let node_key = serde_json::from_str::<serde_json::Value>(&authority).unwrap()["node_key"].take();
    for file in std::fs::read_dir(cluster.processes.get_directory().get_node_directory(1).join("credentials")).unwrap()
    {
        let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
        for secret in [&secrets.admin_token, &secrets.service_token, node_key.as_str().unwrap()] {
            assert!(!text.contains(secret), "a node holds one of the operator's secrets");
        }
    }
    assert_eq!(cluster.send_http_get(1, "/healthz", None).await.0, 200);
    let result = cluster.admin.set_test_controls(1, &TestControls::default()).await;
    assert!(matches!(result, Err(AdminError::Refused { status: 403, .. })), "{result:?}");
}

#[tokio::test]
async fn creation_is_idempotent_on_every_node_over_https_and_after_shards_are_added() {
    let cluster = Cluster::start_with(|options| options.http_tls = true).await;
    let request = build_creation("customer-1");
    let create = |node| cluster.admin.call_node::<HouseholdCreated>(node, Method::POST, HOUSEHOLDS_PATH, &request);
    let created = tokio::try_join!(create(1), create(2), create(3)).unwrap();
    let household = created.0.household;
    assert_eq!([created.1.household, created.2.household], [household; 2]);
    let report = cluster.inspect_household(household).await;
    assert_eq!((report.time_zone.as_str(), report.budgets[0].limit), ("Europe/Berlin", 1000));

    assert_eq!(cluster.run_command("cluster add-shards --total 24").await.0, 0);
    assert_eq!(cluster.admin.create_household(&request).await.unwrap(), household);
    assert_eq!(cluster.inspect_household(household).await.head, report.head);
    wait_until("a household is placed on a new shard", async || cluster.create_household().await.shard >= 6).await;
}

#[tokio::test]
async fn invalid_requests_name_their_cause_and_create_nothing() {
    let cluster = Cluster::start().await;
    let mut excess_escrow = build_creation("customer-1");
    excess_escrow.budgets[0].escrow = 2000;
    let invalid_requests = [
        (
            CreateHousehold { time_zone: Some("Mars/Olympus".to_owned()), ..build_creation("customer-1") },
            "Mars/Olympus",
        ),
        (CreateHousehold { policy: Some(json!({ "sorts": {} }).into()), ..build_creation("customer-1") }, "sorts"),
        (CreateHousehold { name: String::new(), ..build_creation("customer-1") }, "household name"),
        (excess_escrow, "escrow"),
    ];
    for (request, cause) in invalid_requests {
        let error = cluster.admin.create_household(&request).await.unwrap_err();
        assert!(matches!(&error, AdminError::Refused { status: 400, message } if message.contains(cause)), "{error}");
    }
    let household = cluster.admin.create_household(&build_creation("customer-1")).await.unwrap();
    assert_eq!(cluster.inspect_household(household).await.budgets.len(), 1);
    for (shard, suffix) in [(0, 5), (0, 0), (999, 5), (u32::MAX, 5)] {
        let result = cluster.admin.create_invite(HouseholdId { shard, suffix }, "gisela", Role::Owner).await;
        assert!(matches!(result, Err(AdminError::Refused { status: 404, .. })), "{result:?}");
    }
}

#[tokio::test]
async fn deletion_removes_every_copy_closes_sessions_and_frees_the_external_id() {
    let cluster = Cluster::start().await;
    let household = cluster.admin.create_household(&build_creation("customer-1")).await.unwrap();
    let mut client = cluster.connect(1, household, 1).await;
    client.put("key", "value").await.unwrap();
    assert_eq!(cluster.run_command(&format!("household delete --household {household}")).await.0, 1);
    assert_eq!(cluster.run_command(&format!("household delete --household {household} --yes")).await.0, 0);
    client.wait_for_close().await;
    assert_eq!(cluster.connect(2, household, 1).await.wait_for_close().await, Some(CloseReason::HouseholdDeleted));
    for node in 1..=3 {
        wait_until("the copy is deleted", async || cluster.list_keys(node, household).await.is_none()).await;
    }
    assert_ne!(cluster.admin.create_household(&build_creation("customer-1")).await.unwrap(), household);
}

#[tokio::test]
async fn deletion_of_an_unknown_household_stops_its_devices() {
    let (cluster, household) = (Cluster::start().await, HouseholdId { shard: 0, suffix: 5 });
    let (exit_code, document) = cluster.run_command(&format!("household delete --household {household} --yes")).await;
    // A request that a leader change interrupts is repeated, and then finds the tombstone.
    assert!(exit_code == 0 || document["error"].as_str().unwrap().contains("not found"), "{document}");
    wait_until("the device learns of the deletion", async || {
        cluster.connect(2, household, 1).await.wait_for_close().await == Some(CloseReason::HouseholdDeleted)
    })
    .await;
}

fn find_metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with("homestate_")).collect()
}

#[tokio::test]
async fn dashboard_and_alerts_use_metrics_that_a_node_serves() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let action = json!({ "request_id": "1", "kind": "book", "writes": [{ "key": "private-key", "value": "private" }] });
    cluster.connect(leader, household, 1).await.submit_action(action).await.unwrap();
    let (_, metrics) = cluster.send_http_get(leader, "/metrics", None).await;
    assert!(metrics.contains("\nhomestate_gate_commits_total 1\n"), "{metrics}");

    let dashboard = include_str!("../../../../deploy/dashboard.json");
    serde_json::from_str::<serde_json::Value>(dashboard).unwrap();
    for text in [dashboard, include_str!("../../../../deploy/alerts.yml")] {
        let (used, served) = (find_metric_names(text), find_metric_names(&metrics));
        assert!(!used.is_empty() && used.is_subset(&served), "not served: {:?}", used.difference(&served));
    }
    let log = std::fs::read_to_string(cluster.get_path().join(format!("nodes/{leader}/node.log"))).unwrap();
    assert!(log.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()), "{log}");
    assert!(log.contains("the node has started") && !log.contains("private"), "{log}");
}

#[test]
fn openapi_document_resolves_every_reference() {
    let document = homestate_server::admin::build_openapi_document();
    assert_eq!(document["paths"][HOUSEHOLDS_PATH]["post"]["operationId"], "create_household");
    let text = document.to_string();
    let references: Vec<_> = text.split("\"$ref\":\"#").skip(1).map(|rest| rest.split('"').next().unwrap()).collect();
    assert!(!references.is_empty());
    for reference in references {
        assert!(document.pointer(reference).is_some(), "{reference}");
    }
}

#[tokio::test]
async fn a_request_that_a_leader_change_interrupts_is_repeated() {
    let cluster = Cluster::start().await;
    let household = cluster.create_household().await;
    let (leader, follower) = cluster.find_leader_and_follower(household).await;
    let path = format!("/v1/admin/households/{household}");
    let inspect = || cluster.admin.call_node::<HouseholdReport>(follower, Method::GET, &path, &());
    // Opens the pooled connection on which the next request waits for the paused leader.
    inspect().await.unwrap();
    cluster.processes.signal_node(leader, libc::SIGSTOP).unwrap();
    // The signal takes effect later than the call returns. No request may fail meanwhile.
    wait_until("the next leader answers", async || inspect().await.unwrap().leader != leader).await;
}

#[tokio::test]
async fn a_refusal_before_the_body_is_read_announces_that_the_connection_closes() {
    let cluster = Cluster::start().await;
    let mut stream = tokio::net::TcpStream::connect(&cluster.get_node(1).http_address).await.unwrap();
    let request = format!("POST {HOUSEHOLDS_PATH} HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n");
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    assert!(response.starts_with("HTTP/1.1 401") && response.contains("\r\nconnection: close\r\n"), "{response}");
}
