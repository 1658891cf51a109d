//! The procedures of `docs/backup.md`, beside a client that keeps creating, listing and writing.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
};

use super::*;

/// Returns `None` if the request may be repeated. Any refusal is a wrong answer.
async fn try_request(client: &AdminClient, method: Method, path: &str, body: &Value) -> Option<Value> {
    client.call(method, path, body).await.inspect_err(|error| assert!(error.is_transient(), "{path}: {error}")).ok()
}

/// Adds the key of each confirmed write to `confirmed_keys`.
async fn run_client(clients: [AdminClient; 2], household: HouseholdId, confirmed_keys: Arc<Mutex<BTreeSet<String>>>) {
    let [admin, service] = clients.map(|client| client.with_retry_timeout(Duration::ZERO));
    let creation = json!({"name": "home", "external_id": "customer"});
    for index in 0.. {
        if let Some(created) = try_request(&admin, Method::POST, "/v1/admin/households", &creation).await {
            assert_eq!(created["household"], json!(household));
        }
        if let Some(page) = try_request(&admin, Method::GET, "/v1/admin/households", &Value::Null).await {
            assert!(
                page["households"].as_array().unwrap().iter().any(|listed| listed["household"] == json!(household))
            );
        }
        let (key, path) = (format!("key/{index}"), format!("/v1/households/{household}/put"));
        let put = json!({"key": key, "value": "value", "request_id": key});
        if try_request(&service, Method::POST, &path, &put).await.is_some() {
            confirmed_keys.lock().unwrap().insert(key);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_gets_no_wrong_answer_and_loses_no_write_during_any_procedure() {
    let (mut cluster, [first, second]) = (start_single_shard().await, [(); 2].map(|()| Location::create()));
    let (household, deleted) = (create_customer(&cluster, "customer").await, cluster.create_household().await);
    let confirmed_keys = Arc::new(Mutex::new(BTreeSet::new()));
    let clients = [cluster.admin.clone(), build_service_client(&cluster, 3)];
    let client = tokio::spawn(run_client(clients, household, confirmed_keys.clone()));
    for (lost_nodes, arguments) in [
        (&[][..], format!("cluster backup {} --keep 1", first.option)),
        (&[], format!("cluster verify-backup {}", first.option)),
        (&[1, 2, 3], format!("cluster restore {}", first.option)),
        (&[], format!("cluster move-archive {}", second.option)),
        (&[], format!("household delete --household {deleted} --yes")),
        (&[], format!("cluster restore --household {deleted}")),
        (&[1, 2], "cluster restore --stalled-shards".to_owned()),
        (&[], "cluster stop-archive".to_owned()),
    ] {
        if !lost_nodes.is_empty() {
            cluster.processes.wait_until_healthy().await.unwrap();
            erase_disks(&mut cluster, lost_nodes);
        }
        wait_for_success(&cluster, &arguments).await;
        let key_count = confirmed_keys.lock().unwrap().len();
        wait_until("the client makes progress", async || {
            assert!(!client.is_finished(), "the client has failed during `{arguments}`");
            confirmed_keys.lock().unwrap().len() > key_count
        })
        .await;
    }
    client.abort();
    let expected_keys = confirmed_keys.lock().unwrap().clone();
    let page = call_service(&cluster, household, "list", &json!({"prefix": "key/", "limit": 10_000})).await;
    let keys = page["items"].as_array().unwrap().iter().map(|item| item["key"].as_str().unwrap().to_owned());
    assert_eq!(Vec::from_iter(expected_keys.difference(&keys.collect())), Vec::<&String>::new());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invite_that_is_repeated_during_an_archive_outage_is_created_once() {
    let (cluster, location) = (start_single_shard().await, Location::create());
    let household = cluster.create_household().await;
    location.back_up(&cluster).await;
    location.unmount();
    let invite = format!("household invite --household {household} --member gisela --role owner");
    expect_refusal(&invite, cluster.get_path(), "archive").await;
    location.mount();
    assert!(cluster.inspect_household(household).await.open_invite_count <= 1);
}
