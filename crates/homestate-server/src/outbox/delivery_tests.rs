//! Targets that are down, slow, gone or rotating their secret.

use std::sync::atomic::Ordering;

use axum::{Router, routing::post};
use base64::{Engine, engine::general_purpose::STANDARD};
use homestate_core::contract::{self, Reason};
use prometheus_client::registry::Registry;
use tokio::{
    net::{TcpListener, TcpSocket},
    sync::Notify,
};

use super::{capacity::MAX_CONNECTIONS_PER_HOUSEHOLD, fixture::*, *};

const DAY_MS: i64 = 24 * 3600 * 1000;

/// Returns a socket that refuses connections until it listens, and an outbox that posts to it.
fn build_refusing_target(receiver: &Receiver) -> (TcpSocket, Arc<Outbox>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let config =
        WebhookConfig { url: format!("http://{}/effects", socket.local_addr().unwrap()), ..receiver.config.clone() };
    (socket, Outbox::new(&[("book".to_owned(), config)].into()).unwrap())
}

fn encode_metrics(outbox: &Outbox) -> String {
    let (mut registry, mut text) = (Registry::default(), String::new());
    outbox.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    text
}

#[tokio::test]
async fn refused_connection_is_retried_with_no_start_record() {
    let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
    let (socket, outbox) = build_refusing_target(&receiver);
    outbox.dispatch_effects(Link::new(&household, None, None), HOUSEHOLD);
    wait_until(|| outbox.counters.connection_failures.get() >= 2).await;
    assert!(contract::get_outbox(&mut *household.log.lock()).unwrap().values().all(|entry| entry.start.is_none()));
    let metrics = encode_metrics(&outbox);
    assert!(metrics.contains("outbox_backlog 1\n") && !metrics.contains("outbox_oldest_age_seconds 0\n"), "{metrics}");

    tokio::spawn(axum::serve(socket.listen(8).unwrap(), receiver.router.clone()).into_future());
    wait_until(|| outbox.effects.lock().is_empty()).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (1, Some(Outcome::Succeeded)));
    let metrics = encode_metrics(&outbox);
    assert!(metrics.contains("outbox_outcomes_total{outcome=\"succeeded\"} 1\n"), "{metrics}");
    assert!(metrics.contains("outbox_backlog 0\n") && metrics.contains("outbox_requests_total 1\n"), "{metrics}");
}

#[tokio::test]
async fn unreachable_target_gives_not_run_at_expiry() {
    let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
    let (_socket, outbox) = build_refusing_target(&receiver);
    outbox.dispatch_effects(Link::new(&household, None, None), HOUSEHOLD);
    wait_until(|| outbox.counters.connection_failures.get() > 0).await;
    household.now_ms.store(8 * DAY_MS, Ordering::Relaxed);
    wait_until(|| outbox.effects.lock().is_empty()).await;
    let status = household.get_status();
    assert_eq!(
        (status.outcome, status.reason, household.get_spent()),
        (Some(Outcome::NotRun), Some(Reason::Expired), 0)
    );
    assert!(encode_metrics(&outbox).contains("outbox_outcomes_total{outcome=\"not_run\"} 1\n"));
}

#[tokio::test]
async fn start_record_is_released_only_by_its_only_attempt() {
    let household = Household::create();
    let (id, retry_window_ms) = (ActionId::new("trip", homestate_core::DeviceId::CLOUD), Some(1000));
    let run_requests = |started: &[u64], released: &[u64]| {
        for &dispatcher in started {
            household.submit(Request::StartAttempt { id: id.clone(), dispatcher, retry_window_ms });
        }
        for &dispatcher in released {
            household.submit(Request::ReleaseEffect { id: id.clone(), dispatcher });
        }
        contract::get_outbox(&mut *household.log.lock()).unwrap()[&id].start.is_none()
    };
    assert!(run_requests(&[1], &[1]));
    assert!(!run_requests(&[2], &[1]));
    assert!(!run_requests(&[3], &[2, 3]));
}

#[tokio::test]
async fn retry_after_beyond_the_window_prevents_the_retry() {
    let receiver = Receiver::start(&[(503, "")], Some(31)).await;
    *receiver.retry_after.lock() = Some("3600");
    let (household, outbox) = (Household::create(), receiver.build_outbox());
    let link = Link::new(&household, None, None);
    outbox.dispatch_effects(link.clone(), HOUSEHOLD);
    // The authority's clock stands still, so each check finds one more second of the window.
    wait_until(|| link.step_count.load(Ordering::Relaxed) >= 10).await;
    household.now_ms.store(1000, Ordering::Relaxed);
    wait_until(|| outbox.effects.lock().is_empty()).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (1, Some(Outcome::Unknown)));
}

#[tokio::test]
async fn idempotent_target_is_retried_after_409_and_not_after_400_410_or_422() {
    for (status, expected) in [
        (409, (2, Outcome::Succeeded)),
        (400, (1, Outcome::Unknown)),
        (410, (1, Outcome::Unknown)),
        (422, (1, Outcome::Unknown)),
    ] {
        let (receiver, household) = (Receiver::start(&[(status, "")], Some(3600)).await, Household::create());
        run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
        assert_eq!((receiver.get_request_count(), household.get_status().outcome.unwrap()), expected, "{status}");
    }
}

#[tokio::test]
async fn gone_or_throttling_target_gets_no_later_effect_until_its_suspension_ends() {
    for status in [410, 429] {
        let receiver = Receiver::start(&[(status, "")], None).await;
        *receiver.retry_after.lock() = Some("3600");
        let (outbox, [first, second]) = (receiver.build_outbox(), [Household::create(), Household::create()]);
        run_until_idle(&outbox, Link::new(&first, None, None)).await;
        outbox.dispatch_effects(Link::new(&second, None, None), HOUSEHOLD);
        wait_until(|| outbox.counters.connection_failures.get() > 0).await;
        assert_eq!((receiver.get_request_count(), second.get_status().outcome), (1, None));
        outbox.targets["book"].end_suspension();
        wait_until(|| second.get_status().outcome == Some(Outcome::Succeeded)).await;
    }
}

#[tokio::test]
async fn both_secrets_sign_during_a_rotation() {
    let (receiver, new_secret) = (Receiver::start(&[], None).await, [9; 32]);
    let outbox = receiver.build_outbox();
    let lines = [&new_secret[..], &SECRET].map(|secret| format!("whsec_{}\n", STANDARD.encode(secret)));
    std::fs::write(&receiver.config.secret_file, lines.concat()).unwrap();
    run_until_idle(&outbox, Link::new(&Household::create(), None, None)).await;
    let (headers, body) = receiver.requests.lock()[0].clone();
    let expected = [&new_secret[..], &SECRET].map(|secret| compute_signature(secret, &headers, &body));
    assert_eq!(headers["webhook-signature"], expected.join(" "));
}

#[tokio::test]
async fn effect_that_version_1_started_is_retried_with_its_key() {
    let (receiver, household) = (Receiver::start(&[], Some(3600)).await, Household::create());
    let id = ActionId::new("trip", homestate_core::DeviceId::CLOUD);
    let version_1 = postcard::to_extend(&BTreeMap::from([(id, ("book", Some((7u64, 0i64))))]), vec![1]).unwrap();
    let entries: contract::Outbox = homestate_core::system::decode_value(&version_1).unwrap();
    let entry = entries.into_values().next().unwrap();
    assert_eq!(entry, contract::OutboxEntry { kind: "book".into(), start: Some((7, 0)), committed_at_ms: None });

    let id = ActionId::new("trip", homestate_core::DeviceId::CLOUD);
    let Response::Effect(contract::EffectState::Started(mut dispatch)) =
        household.submit(Request::StartAttempt { id, dispatcher: 1, retry_window_ms: None })
    else {
        panic!("the effect did not start");
    };
    dispatch.is_from_version_1 = true;
    let target = Target::new(&receiver.config).unwrap();
    target.send_effect(target.open_connection().await.unwrap(), HOUSEHOLD, &dispatch).await;
    let (headers, body) = receiver.requests.lock()[0].clone();
    assert_eq!(headers["idempotency-key"], headers["webhook-id"]);
    let expected = format!(
        r#"{{"type":"action.committed","timestamp":"1970-01-01T00:00:00Z","data":{{"household":"{HOUSEHOLD}","request_id":"trip","device":"{}","kind":"book","spend":{{"budget":"travel","amount":400}},"idempotency_key":null,"payload":{{"flight":"XY123"}}}}}}"#,
        homestate_core::DeviceId::CLOUD
    );
    assert_eq!(body, expected);
}

#[tokio::test]
async fn stalled_webhooks_of_other_households_delay_no_booking() {
    const STALLED_HOUSEHOLD_COUNT: usize = 10;
    let mut receiver = Receiver::start(&[(0, ""); 256 + STALLED_HOUSEHOLD_COUNT], None).await;
    receiver.config.timeout_s = 3600;
    let outbox = receiver.build_outbox();
    for index in 0..STALLED_HOUSEHOLD_COUNT {
        let household = Household::create();
        (0..MAX_CONNECTIONS_PER_HOUSEHOLD).for_each(|count| household.commit_unpaid_effect(&count.to_string()));
        outbox.dispatch_effects(Link::new(&household, None, None), HouseholdId { shard: 9, suffix: index as u64 });
    }
    wait_until(|| receiver.get_request_count() == 256 + STALLED_HOUSEHOLD_COUNT).await;
    let household = Household::create();
    outbox.dispatch_effects(Link::new(&household, None, None), HOUSEHOLD);
    wait_until(|| household.get_status().outcome == Some(Outcome::Succeeded)).await;
}

#[tokio::test]
async fn cancellation_or_full_refund_stops_a_webhook_that_never_left() {
    let request_id = || "trip".to_owned();
    let refund = Request::Refund { request_id: request_id(), refund_id: "all".into(), amount: AMOUNT };
    for request in [Request::Cancel { request_id: request_id() }, refund] {
        let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
        let (socket, outbox) = build_refusing_target(&receiver);
        outbox.dispatch_effects(Link::new(&household, None, None), HOUSEHOLD);
        wait_until(|| outbox.counters.connection_failures.get() > 0).await;
        household.submit(request);
        tokio::spawn(axum::serve(socket.listen(8).unwrap(), receiver.router.clone()).into_future());
        wait_until(|| outbox.effects.lock().is_empty()).await;
        let result = (receiver.get_request_count(), household.get_status().outcome, household.get_spent());
        assert_eq!(result, (0, Some(Outcome::NotRun), 0));
    }
}

#[tokio::test]
async fn idempotent_target_is_not_retried_after_the_action_expired() {
    let (receiver, household) = (Receiver::start(&[(503, "")], Some(30 * 24 * 3600)).await, Household::create());
    run_until_crash(&household, &receiver, 6).await;
    household.now_ms.store(8 * DAY_MS, Ordering::Relaxed);
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (1, Some(Outcome::Unknown)));
}

#[tokio::test]
async fn effect_stays_pending_while_a_former_leader_waits_for_its_response() {
    let (mut receiver, household) = (Receiver::start(&[], None).await, Household::create());
    let (arrived, released) = (Arc::new(Notify::new()), Arc::new(Notify::new()));
    let notifications = (arrived.clone(), released.clone());
    let handle_request = async move || {
        notifications.0.notify_one();
        notifications.1.notified().await;
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (receiver.config.url, receiver.config.timeout_s) = (format!("http://{}/", listener.local_addr().unwrap()), 600);
    tokio::spawn(axum::serve(listener, Router::new().route("/", post(handle_request))).into_future());
    let [former, successor] = [(); 2].map(|()| Link::new(&household, None, None));
    receiver.build_outbox().dispatch_effects(former.clone(), HOUSEHOLD);
    arrived.notified().await;

    former.is_leader.store(false, Ordering::Relaxed);
    receiver.build_outbox().dispatch_effects(successor.clone(), HOUSEHOLD);
    // Three requests are the listing and two looks at the start record.
    wait_until(|| successor.step_count.load(Ordering::Relaxed) >= 6 || household.get_status().outcome.is_some()).await;
    assert_eq!(household.get_status().outcome, None);
    released.notify_one();
    wait_until(|| household.get_status().outcome.is_some()).await;
    assert_eq!(household.get_status().outcome, Some(Outcome::Succeeded));
}

#[tokio::test]
async fn task_of_an_earlier_term_waits_for_the_attempt_of_an_interim_leader() {
    let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
    let (outbox, link) = (receiver.build_outbox(), Link::new(&household, None, None));
    link.is_paused.store(true, Ordering::Relaxed);
    outbox.dispatch_effects(link.clone(), HOUSEHOLD);
    wait_until(|| !outbox.effects.lock().is_empty()).await;

    let id = ActionId::new("trip", homestate_core::DeviceId::CLOUD);
    household.submit(Request::StartAttempt { id: id.clone(), dispatcher: 7, retry_window_ms: None });
    link.term.store(3, Ordering::Relaxed);
    link.is_paused.store(false, Ordering::Relaxed);
    wait_until(|| link.step_count.load(Ordering::Relaxed) >= 4).await;
    assert_eq!(household.get_status().outcome, None);
    household.submit(Request::FinishEffect { id, result: Outcome::Succeeded.into() });
    wait_until(|| outbox.effects.lock().is_empty()).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (0, Some(Outcome::Succeeded)));
}
