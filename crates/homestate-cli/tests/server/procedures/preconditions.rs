//! An admin request that a later one could reverse needs a current tag, also behind a load balancer.

use serde_json::json;

use super::{
    commands::{connect_http, format_request, read_tag, read_token, send_until_available},
    *,
};

/// Returns the status code and the `ETag`.
async fn send_tagged(cluster: &Cluster, node: NodeId, target: &str, body: &Value, tag: Option<&str>) -> (u16, String) {
    let request = format_request(target, &read_token(cluster.get_path(), "admin"), &body.to_string());
    let request = request.replace("Host:", &tag.map_or("Host:".to_owned(), |tag| format!("If-Match: {tag}\r\nHost:")));
    let (status, response) = send_until_available(async || connect_http(cluster, node).await, &request).await;
    (status, read_tag(response).await.unwrap_or_default())
}

/// Follows the documented procedure, with each attempt at the next node. Returns the tag that was accepted.
async fn send_round_robin(cluster: &Cluster, target: &str, body: &Value) -> String {
    let mut tag = "\"0\"".to_owned();
    for node in (1..=3).cycle().take(15) {
        match send_tagged(cluster, node, target, body, Some(&tag)).await {
            (200, _) => return tag,
            (412, issued) => tag = issued,
            (status, _) => panic!("{target}: status {status}"),
        }
    }
    panic!("{target}: 15 attempts got status 412");
}

#[tokio::test]
async fn change_without_a_tag_is_refused_and_changes_nothing() {
    let cluster = Cluster::start().await;
    let (household, location) = (cluster.create_household().await, tempfile::tempdir().unwrap());
    for (target, body) in [
        (format!("PUT /v1/admin/households/{household}/policy"), json!({ "kinds": {} })),
        (format!("PUT /v1/admin/households/{household}/quota"), json!({ "quota_bytes": 1 << 24 })),
        (format!("DELETE /v1/admin/households/{household}"), json!({})),
        ("PUT /v1/admin/cluster/outbox".to_owned(), json!({ "paused": true })),
        ("DELETE /v1/admin/archive".to_owned(), json!({})),
        ("POST /v1/admin/node/confirm-disk".to_owned(), json!({})),
        ("POST /v1/admin/backups/start".to_owned(), json!({ "location": location.path() })),
    ] {
        let (status, tag) = send_tagged(&cluster, 1, &target, &body, None).await;
        assert!(status == 428 && !tag.is_empty(), "{target}: status {status}, tag {tag:?}");
    }
    cluster.inspect_household(household).await;
    assert_eq!(cluster.run_command("cluster status").await.1["outbox_paused"], false);
    assert_eq!(std::fs::read_dir(location.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn each_kind_of_tag_works_behind_a_round_robin_balancer_and_is_void_afterwards() {
    let cluster = Cluster::start().await;
    let (household, location) = (cluster.create_household().await, tempfile::tempdir().unwrap());
    for (target, body, expected_status) in [
        (format!("PUT /v1/admin/households/{household}/policy"), json!({ "kinds": {} }), 412),
        ("PUT /v1/admin/cluster/outbox".to_owned(), json!({ "paused": true }), 409),
        ("POST /v1/admin/backups/list".to_owned(), json!({ "location": location.path() }), 412),
    ] {
        let tag = send_round_robin(&cluster, &target, &body).await;
        send_round_robin(&cluster, &target, &body).await;
        for node in 1..=3 {
            assert_eq!(send_tagged(&cluster, node, &target, &body, Some(&tag)).await.0, expected_status, "{target}");
        }
    }
}
