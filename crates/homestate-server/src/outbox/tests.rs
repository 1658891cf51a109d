//! Outcomes, and a crash or a lost message at each step of a delivery.

use std::sync::atomic::Ordering;

use homestate_authority::begin_generation;
use homestate_core::{
    EpochId,
    contract::Reason,
    item::PreparedWrite,
    request,
    restore::{Generation, RestoreSource},
};
use serde_json::{Value, json};

use super::{fixture::*, *};

#[tokio::test]
async fn webhook_is_signed_and_its_reported_charge_applies() {
    let receiver =
        Receiver::start(&[(200, r#"{"outcome": "succeeded", "charged": 250, "result": {"seat": "7A"}}"#)], None).await;
    let household = Household::create();
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;

    let [(headers, body)] = &receiver.requests.lock().clone()[..] else { panic!("expected one request") };
    assert_eq!(headers["webhook-signature"], compute_signature(&SECRET, headers, body));
    assert_eq!(headers["idempotency-key"], format!("\"{}\"", headers["webhook-id"].to_str().unwrap()));
    assert_eq!(format!("http://{}/effects", headers["host"].to_str().unwrap()), receiver.config.url);
    let data = &serde_json::from_str::<Value>(body).unwrap()["data"];
    assert_eq!((&data["request_id"], &data["payload"]), (&json!("trip"), &json!({"flight": "XY123"})));
    let status = household.get_status();
    assert_eq!((status.outcome, status.result), (Some(Outcome::Succeeded), Some(r#"{"seat": "7A"}"#.parse().unwrap())));
    assert_eq!(household.get_spent(), 250);
}

#[tokio::test]
async fn only_an_explicit_failure_is_refunded() {
    let cases = [
        ((422, r#"{"outcome": "failed"}"#), Outcome::Failed, 0),
        ((422, "no seats"), Outcome::Unknown, AMOUNT),
        ((500, r#"{"outcome": "succeeded"}"#), Outcome::Unknown, AMOUNT),
        ((200, r#"{"booking": "XY123"}"#), Outcome::Succeeded, AMOUNT),
        ((200, r#"{"outcome": "failed", "charged": "0.00"}"#), Outcome::Unknown, AMOUNT),
        ((200, r#"{"charged": 150}"#), Outcome::Succeeded, 150),
        ((200, r#"{"outcome": "succeeded", "charged": 900}"#), Outcome::Succeeded, 900),
        ((200, r#"["failed", null, null]"#), Outcome::Succeeded, AMOUNT),
        ((200, r#"{"outcome": "not_run"}"#), Outcome::Unknown, AMOUNT),
        ((200, r#"{"outcome": "FAILED"}"#), Outcome::Unknown, AMOUNT),
        ((200, "\u{feff}{\"outcome\": \"failed\"}"), Outcome::Failed, 0),
        ((200, r#"{"outcome": "failed", "result": NaN}"#), Outcome::Unknown, AMOUNT),
        ((200, r#"{"outcome": "fai"#), Outcome::Unknown, AMOUNT),
        ((200, "OK"), Outcome::Succeeded, AMOUNT),
        ((307, ""), Outcome::Unknown, AMOUNT),
        ((0, ""), Outcome::Unknown, AMOUNT),
    ];
    for (response, outcome, spent) in cases {
        let (mut receiver, household) = (Receiver::start(&[response], None).await, Household::create());
        receiver.config.timeout_s = if response.0 == 0 { 2 } else { 30 };
        run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
        assert_eq!((household.get_status().outcome, household.get_spent()), (Some(outcome), spent), "{response:?}");
        assert_eq!(receiver.get_request_count(), 1);
    }
}

#[tokio::test]
async fn crash_at_any_step_sends_at_most_once() {
    use Outcome::{Succeeded, Unknown};
    // The steps are: list, check, start and finish, each applied and then answered.
    let expected = [[(1, Succeeded); 5].as_slice(), &[(0, Unknown), (1, Unknown), (1, Succeeded)]].concat();
    for (crash_step, (request_count, outcome)) in expected.into_iter().enumerate() {
        let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
        run_until_crash(&household, &receiver, crash_step).await;
        run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
        assert_eq!(
            (receiver.get_request_count(), household.get_status().outcome),
            (request_count, Some(outcome)),
            "step {crash_step}"
        );
        assert_eq!(household.get_spent(), AMOUNT);
    }
}

#[tokio::test]
async fn lost_request_or_reply_at_any_step_sends_exactly_once() {
    for failing_step in 0..8 {
        let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
        run_until_idle(&receiver.build_outbox(), Link::new(&household, None, Some(failing_step))).await;
        assert_eq!(
            (receiver.get_request_count(), household.get_status().outcome),
            (1, Some(Outcome::Succeeded)),
            "step {failing_step}"
        );
    }
}

#[tokio::test]
async fn idempotent_target_gets_identical_retries_across_a_crash() {
    let (receiver, household) = (Receiver::start(&[(503, ""), (503, "")], Some(3600)).await, Household::create());
    run_until_crash(&household, &receiver, 6).await;
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (3, Some(Outcome::Succeeded)));
    let requests = receiver.requests.lock();
    assert!(
        requests.iter().all(|(headers, body)| (&headers["idempotency-key"], body)
            == (&requests[0].0["idempotency-key"], &requests[0].1))
    );
}

#[tokio::test]
async fn idempotent_target_is_not_retried_after_its_window() {
    let (receiver, household) = (Receiver::start(&[], Some(3600)).await, Household::create());
    run_until_crash(&household, &receiver, 6).await;
    household.now_ms.store(3_600_000, Ordering::Relaxed);
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (1, Some(Outcome::Unknown)));
}

#[tokio::test]
async fn delayed_dispatch_rechecks_the_reads() {
    let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
    let write =
        PreparedWrite { key: "rule".into(), value: Some("no red-eye flights".into()), basis: Default::default() };
    household.evaluate(request::Request::Write(vec![write]));
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
    let status = household.get_status();
    assert_eq!(
        (status.outcome, status.reason, status.changed_keys),
        (Some(Outcome::NotRun), Some(Reason::StaleRead), vec!["rule".into()])
    );
    assert_eq!((receiver.get_request_count(), household.get_spent()), (0, 0));
}

#[tokio::test]
async fn kind_without_a_target_is_not_run() {
    let household = Household::create();
    run_until_idle(&Outbox::new(&BTreeMap::new()).unwrap(), Link::new(&household, None, None)).await;
    assert_eq!((household.get_status().outcome, household.get_spent()), (Some(Outcome::NotRun), 0));
}

#[tokio::test]
async fn restored_cloud_does_not_send_a_pending_effect() {
    let (receiver, household) = (Receiver::start(&[], Some(3600)).await, Household::create());
    let restored =
        begin_generation(&mut *household.log.lock(), Generation(1), RestoreSource::ArchiveEnd, EpochId(2), 0);
    assert!(household.log.lock().apply(&restored.unwrap().unwrap()).unwrap());
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (0, Some(Outcome::Unknown)));
}

#[tokio::test]
async fn unencrypted_url_of_another_host_is_rejected() {
    let mut config = Receiver::start(&[], None).await.config;
    config.url = "http://receiver.invalid/effects".into();
    let error = Outbox::new(&[("book".to_owned(), config)].into()).err().unwrap();
    assert!(format!("{error:#}").contains("must use https"), "{error:#}");
}

#[tokio::test]
async fn url_with_a_query_and_no_path_is_posted_to_and_an_encoded_body_is_unknown() {
    for (encoding, expected) in [
        ("identity", Outcome::Succeeded),
        ("UTF-8", Outcome::Succeeded),
        ("gzip", Outcome::Unknown),
        ("identity, BR", Outcome::Unknown),
    ] {
        let (mut receiver, household) = (Receiver::start(&[], None).await, Household::create());
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        receiver.config.url = format!("http://{}?code=1", listener.local_addr().unwrap());
        let respond = move |uri: hyper::Uri| async move {
            assert_eq!(uri, "/?code=1");
            ([("content-encoding", encoding)], "body")
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
        run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
        assert_eq!(household.get_status().outcome, Some(expected));
    }
}

#[tokio::test]
async fn failed_read_of_the_outbox_is_repeated() {
    let (receiver, household) = (Receiver::start(&[], None).await, Household::create());
    let outbox = receiver.build_outbox();
    outbox.dispatch_stored_effects(Link::new(&household, None, None), HOUSEHOLD, Err(anyhow::anyhow!("damaged")));
    wait_until(|| outbox.listings.lock().is_empty() && outbox.effects.lock().is_empty()).await;
    assert_eq!(household.get_status().outcome, Some(Outcome::Succeeded));
}

#[tokio::test]
async fn credentials_in_the_url_are_sent_as_basic_authentication() {
    for (credentials, expected) in
        [("kim:p%40ss@", Some("Basic a2ltOnBAc3M=")), ("kim@", Some("Basic a2ltOg==")), ("", None)]
    {
        let (mut receiver, household) = (Receiver::start(&[], None).await, Household::create());
        receiver.config.url = receiver.config.url.replace("://", &format!("://{credentials}"));
        run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
        let headers = receiver.requests.lock()[0].0.clone();
        assert_eq!(headers.get("authorization").map(|value| value.to_str().unwrap()), expected);
    }
}

#[tokio::test]
async fn new_leader_waits_for_the_retry_after_that_its_predecessor_received() {
    let (receiver, household) = (Receiver::start(&[(429, "")], Some(3600)).await, Household::create());
    *receiver.retry_after.lock() = Some("600");
    // The steps are: list, check, start and one more request, each applied and then answered.
    run_until_crash(&household, &receiver, 7).await;
    let id = ActionId::new("trip", homestate_core::DeviceId::CLOUD);
    for (now_ms, expected) in [(100_000, Command::Sleep { duration_ms: 500_000 }), (600_000, Command::Connect)] {
        household.now_ms.store(now_ms, Ordering::Relaxed);
        let terms = homestate_authority::dispatcher::TargetTerms { retry_window_ms: Some(3_570_000) };
        let mut successor = Dispatcher::new(id.clone(), Some(terms));
        let Command::Submit(check) = successor.handle_input(Input::Timer, 0, 0) else { panic!("expected a check") };
        assert_eq!(successor.handle_input(Input::Response(Some(household.submit(check))), 0, 0), expected);
    }
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;
    assert_eq!((receiver.get_request_count(), household.get_status().outcome), (2, Some(Outcome::Succeeded)));
}

#[tokio::test]
async fn new_leader_waits_for_a_retry_after_that_its_predecessor_has_yet_to_store() {
    for window_s in [3600, 50] {
        let (receiver, household) = (Receiver::start(&[(429, "")], Some(window_s)).await, Household::create());
        *receiver.retry_after.lock() = Some("600");
        run_until_crash(&household, &receiver, 6).await;
        let link = Link::new(&household, None, None);
        receiver.build_outbox().dispatch_effects(link.clone(), HOUSEHOLD);
        tokio::time::sleep(Duration::from_millis(500)).await;
        let id = ActionId::new("trip", homestate_core::DeviceId::CLOUD);
        household.submit(Request::DeferEffect { id, delay_ms: 600_000 });
        // The successor lists the outbox twice, and then checks the effect.
        wait_until(|| link.step_count.load(Ordering::Relaxed) >= 6).await;
        assert_eq!(receiver.get_request_count(), 1);
    }
}

#[test]
fn late_retry_after_stops_a_checked_attempt_and_shortens_no_other() {
    use homestate_core::contract::EffectState::Deferred;
    let (household, id) = (Household::create(), ActionId::new("trip", homestate_core::DeviceId::CLOUD));
    for delay_ms in [600_000, 1000] {
        household.submit(Request::DeferEffect { id: id.clone(), delay_ms });
    }
    let response = household.submit(Request::StartAttempt { id, dispatcher: 1, retry_window_ms: Some(3_570_000) });
    assert_eq!(response, Response::Effect(Deferred { delay_ms: 600_000 }));
}
