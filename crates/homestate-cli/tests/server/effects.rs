//! Device effects and webhooks through the device library, on a real cluster.

use std::{path::Path, sync::Arc, time::Duration};

use axum::{Json, Router, routing::post};
use homestate::{
    Device, HouseholdId, Options, Role,
    action::{Action, ActionState, ActionWrite, Effect, EffectResult, Executor, MemoryGuard, Outcome},
};
use homestate_server::{
    admin::AdminClient,
    config::{Config, WebhookConfig},
};
use serde_json::Value;
use tokio::sync::mpsc;

use crate::fixture::{Cluster, wait_until};

const TIME_LIMIT: Duration = Duration::from_secs(90);

pub async fn join_device(admin: &AdminClient, household: HouseholdId, directory: &Path) -> Device {
    let invite = admin.create_invite(household, "gisela", Role::Owner).await.unwrap();
    let options =
        Options { guard: Arc::new(MemoryGuard::default()), request_timeout: TIME_LIMIT, ..Options::default() };
    Device::join(directory, "device", &invite, options).await.unwrap()
}

/// Makes every node post to a receiver that reports each request id, and never answers `stalled`.
async fn start_receiver(cluster: &mut Cluster) -> mpsc::Receiver<String> {
    let (sender, requests) = mpsc::channel(16);
    let handle_request = async move |Json(body): Json<Value>| {
        let request_id = body["data"]["request_id"].as_str().unwrap();
        sender.send(request_id.to_owned()).await.unwrap();
        if request_id == "stalled" {
            std::future::pending::<()>().await;
        }
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(handle_request))).into_future());
    let secret_file = cluster.get_path().join("webhook-secret");
    std::fs::write(&secret_file, format!("whsec_{}", "A".repeat(32))).unwrap();
    let webhook = WebhookConfig { url, secret_file, idempotency_window_s: None, timeout_s: 600, ca_file: None };
    for node in 1..=3 {
        let path = cluster.processes.get_directory().get_config_path(node);
        let webhooks = [("*".to_owned(), webhook.clone())].into();
        Config { webhooks, ..Config::load(&path).unwrap() }.save(&path).unwrap();
        cluster.processes.kill_node(node).unwrap();
        cluster.processes.start_node(node).unwrap();
    }
    cluster.processes.wait_until_healthy().await.unwrap();
    requests
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn webhook_is_sent_at_most_once_across_a_leader_crash_and_a_pause() {
    let (mut cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let mut requests = start_receiver(&mut cluster).await;
    let household = cluster.create_household().await;
    let device = join_device(&cluster.admin, household, directory.path()).await;
    let submit_action = async |request_id| {
        let action = Action { executor: Executor::Cloud, ..Action::new(request_id, "book") };
        assert_eq!(device.run_action(action, TIME_LIMIT).await.unwrap().state, ActionState::Committed);
    };
    let wait_for_outcome = async |request_id, outcome| {
        wait_until(request_id, async || {
            device.sync().await.unwrap();
            device.get_action_status(request_id).unwrap().outcome == Some(outcome)
        })
        .await;
    };

    submit_action("stalled").await;
    assert_eq!(requests.recv().await.unwrap(), "stalled");
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    cluster.processes.kill_node(leader).unwrap();
    wait_for_outcome("stalled", Outcome::Unknown).await;
    cluster.processes.start_node(leader).unwrap();
    cluster.processes.wait_until_healthy().await.unwrap();

    assert_eq!(cluster.run_command("cluster pause-outbox").await.0, 0);
    for node in 1..=3 {
        wait_until("the pause", async || {
            cluster.send_http_get(node, "/metrics", None).await.1.contains("outbox_paused 1")
        })
        .await;
    }
    submit_action("paused").await;
    assert!(requests.is_empty());
    assert_eq!(cluster.run_command("cluster resume-outbox").await.0, 0);
    assert_eq!(requests.recv().await.unwrap(), "paused");
    wait_for_outcome("paused", Outcome::Succeeded).await;
    assert!(requests.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn handler_that_panics_leaves_the_outcome_unknown_and_the_device_working() {
    let (cluster, directory) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let device = join_device(&cluster.admin, cluster.create_household().await, directory.path()).await;
    device.set_effect_handler(Arc::new(|effect: Effect| async move {
        assert_ne!(effect.request_id, "panics");
        EffectResult::from(Outcome::Succeeded)
    }));
    let build_action = |request_id| Action { executor: Executor::Device, ..Action::new(request_id, "book") };
    assert_eq!(device.run_action(build_action("panics"), TIME_LIMIT).await.unwrap().outcome, Some(Outcome::Unknown));

    let writes = vec![ActionWrite { key: "trip/17".into(), value: Some("booked".into()) }];
    assert_eq!(device.submit_action(Action { writes, ..build_action("held") }).unwrap().state, ActionState::Held);
    device.start_background_sync();
    assert_eq!(device.wait_for_decision("held").await.unwrap().state, ActionState::Committed);
    assert!(!device.get("trip/17").unwrap().item.is_absent());
    device.run_effects().await;
    assert_eq!(device.get_action_status("held").unwrap().outcome, Some(Outcome::Succeeded));
}
