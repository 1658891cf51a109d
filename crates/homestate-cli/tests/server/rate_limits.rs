//! A household above its request rate is refused, and no other is.

use futures::future::join_all;
use homestate_core::{
    HouseholdId, contract,
    request::Request,
    wire::{CloseReason, Message},
};

use crate::fixture::{Client, Cluster, wait_until};

async fn start_cluster() -> (Cluster, [HouseholdId; 2]) {
    let cluster = Cluster::start_with(|options| {
        (options.shard_count, options.admission.max_household_requests_per_second) = (Some(1), 100);
    })
    .await;
    let households = [cluster.create_household().await, cluster.create_household().await];
    (cluster, households)
}

#[tokio::test]
async fn service_above_the_rate_gets_status_429_and_locks_out_nobody_else() {
    let (cluster, [household, other]) = start_cluster().await;
    let token = cluster.processes.get_directory().read_service_token().unwrap();
    let (_, follower) = cluster.find_leader_and_follower(household).await;
    let list_items = async |household: HouseholdId| {
        cluster.send_http_get(follower, &format!("/v1/households/{household}/list"), Some(&token)).await
    };
    let mut refusal = None;
    wait_until("a request is refused", async || {
        refusal =
            join_all((0..300).map(|_| list_items(household))).await.into_iter().find(|(status, _)| *status == 429);
        refusal.is_some()
    })
    .await;
    let (_, text) = refusal.unwrap();
    assert!(text.contains("retry-after: 1\r\n") && text.contains(r#""code":"unavailable""#), "{text}");
    assert_eq!(list_items(other).await.0, 200);
    cluster.connect(follower, household, 1).await.put("key", "value").await.unwrap();
    wait_until("the service is admitted again", async || list_items(household).await.0 == 200).await;
}

#[tokio::test]
async fn device_above_the_rate_is_told_to_retry_later() {
    let (cluster, [household, other]) = start_cluster().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let credentials = cluster.issue_credentials(household, homestate_core::DeviceId(1), 0);
    wait_until("the session is closed", async || {
        let request = Request::Contract(contract::Request::GetStatus { request_id: "unknown".to_owned() });
        let backlog = (0..600).map(|id| Message::Request { id, request: request.clone() }).collect();
        let address = &cluster.get_node(leader).device_address;
        let mut client = Client::connect_with_backlog(address, &credentials, backlog).await;
        loop {
            match client.receive().await {
                Ok(Message::Response { id: 599, .. }) => return false,
                Ok(_) => {}
                Err(reason) => return matches!(reason, Some(CloseReason::Overloaded { retry_after_ms: 1000..=3000 })),
            }
        }
    })
    .await;
    assert!(cluster.read_metric(leader, "rate_limited_requests_total").await > 0);
    cluster.connect(leader, other, 1).await.put("key", "value").await.unwrap();
    wait_until("the device is admitted again", async || {
        cluster.connect(leader, household, 1).await.put("key", "value").await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn session_above_the_rate_gets_answers_to_admitted_requests_before_it_is_closed() {
    let (cluster, [household, _]) = start_cluster().await;
    let (leader, _) = cluster.find_leader_and_follower(household).await;
    let credentials = cluster.issue_credentials(household, homestate_core::DeviceId(1), 0);
    // The first session uses the burst up. The later ones have room for fewer requests than one read of their input has.
    wait_until("a closed session has had answers to fewer than 300 requests", async || {
        let request = Request::Contract(contract::Request::GetStatus { request_id: "unknown".to_owned() });
        let backlog = (0..600).map(|id| Message::Request { id, request: request.clone() }).collect();
        let address = &cluster.get_node(leader).device_address;
        let (mut client, mut answer_count) = (Client::connect_with_backlog(address, &credentials, backlog).await, 0);
        while answer_count < 600
            && let Ok(message) = client.receive().await
        {
            answer_count += usize::from(matches!(message, Message::Response { .. }));
        }
        (1..300).contains(&answer_count)
    })
    .await;
}
