//! The dispatcher between a real authority and a real HTTP receiver that does not deduplicate.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicI64, AtomicUsize, Ordering},
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use base64::{Engine, engine::general_purpose::STANDARD};
use homestate_core::{
    DeviceId, EpochId, Principal, Role,
    authority::{Authority, Round},
    contract::{self, Action, ActionStatus, Executor, Reason, Spend},
    escrow::{self, BudgetDefinition, PeriodLength},
    item::{Item, PreparedWrite},
    membership,
    memory_log::MemoryLog,
    request,
    token::ReadToken,
    view::ItemView,
    wire::Message,
};
use serde_json::{Value, json};
use tokio::sync::Notify;

use super::*;

const HOUSEHOLD: HouseholdId = HouseholdId { shard: 1, suffix: 2 };
const SECRET: [u8; 24] = [7; 24];
const AMOUNT: u64 = 400;

#[derive(Default)]
struct Household {
    log: Mutex<MemoryLog>,
    now_ms: AtomicI64,
}

impl Household {
    /// Creates a household with one committed action whose executor is the cloud.
    fn create() -> Arc<Self> {
        let household = Self::default();
        let definition =
            BudgetDefinition { limit: 1000, currency: "EUR".into(), period: PeriodLength::Month, escrow: 0 };
        let setup = vec![Request::SetBudget { name: "travel".into(), definition }];
        let (name, time_zone) = ("home".into(), "UTC".into());
        household.evaluate(request::Request::Membership(membership::Request::CreateHousehold {
            name,
            external_id: None,
            time_zone,
            setup,
        }));
        let knowledge = household.log.lock().get_knowledge().unwrap();
        household.evaluate(request::Request::Contract(Request::SubmitAction(Action {
            reads: vec![ReadToken::for_item(&Item::new("rule", Vec::new()), knowledge)],
            spend: Some(Spend { budget: "travel".into(), amount: AMOUNT }),
            executor: Executor::Cloud,
            payload: Some(json!({"flight": "XY123"}).into()),
            ..Action::new("trip", "book")
        })));
        Arc::new(household)
    }

    fn evaluate(&self, request: request::Request) -> request::Response {
        let (log, mut authority) = (&mut *self.log.lock(), Authority::new(EpochId(1)));
        authority.open_session(1, Principal::for_cloud(Role::Owner));
        authority.receive(1, Message::Request { id: 1, request });
        if let Some(Round::Append(append)) = authority.prepare_round(log, self.now_ms.load(Ordering::Relaxed)).unwrap()
        {
            assert!(log.apply(&append).unwrap());
        }
        authority.finish_round(log).unwrap();
        let Some(Message::Response { result, .. }) = authority.poll_reply(1) else { panic!("no response") };
        result.unwrap()
    }

    fn get_status(&self) -> ActionStatus {
        contract::get_action_status(&mut *self.log.lock(), "trip", DeviceId::CLOUD).unwrap()
    }

    fn get_spent(&self) -> u64 {
        escrow::get_budget_status(&mut *self.log.lock(), "travel", None).unwrap().spent
    }
}

/// A node's link to the authority. Each request has two steps: it is applied, and it is answered.
struct Link {
    household: Arc<Household>,
    step_count: AtomicUsize,
    /// The node crashes before this step.
    crash_step: Option<usize>,
    /// This step fails once.
    failing_step: Option<usize>,
    crashed: Notify,
}

impl Link {
    fn new(household: &Arc<Household>, crash_step: Option<usize>, failing_step: Option<usize>) -> Arc<Self> {
        Arc::new(Self {
            household: household.clone(),
            step_count: 0.into(),
            crash_step,
            failing_step,
            crashed: Notify::new(),
        })
    }

    async fn begin_step(&self) -> Result<()> {
        let step = Some(self.step_count.fetch_add(1, Ordering::Relaxed));
        if step == self.crash_step {
            self.crashed.notify_one();
            std::future::pending::<()>().await;
        }
        anyhow::ensure!(step != self.failing_step, "the leader changed");
        Ok(())
    }
}

impl OutboxAuthority for Link {
    fn submit_request(&self, _: HouseholdId, request: Request) -> BoxFuture<'_, Result<Response>> {
        Box::pin(async move {
            self.begin_step().await?;
            let request::Response::Contract(response) = self.household.evaluate(request::Request::Contract(request))
            else {
                bail!("not a contract response");
            };
            self.begin_step().await.map(|()| response)
        })
    }
}

struct Receiver {
    config: WebhookConfig,
    requests: Arc<Mutex<Vec<(HeaderMap, String)>>>,
    _directory: tempfile::TempDir,
}

impl Receiver {
    /// Answers with `responses` in turn, and then with 200. A status of 0 never answers.
    async fn start(responses: &[(u16, &'static str)], idempotency_window_s: Option<u64>) -> Self {
        let requests = Arc::new(Mutex::new(Vec::new()));
        let (recorded, responses) = (requests.clone(), Arc::new(Mutex::new(VecDeque::from(responses.to_vec()))));
        let handle_request = async move |headers: HeaderMap, body: String| {
            recorded.lock().push((headers, body));
            let (status, body) = responses.lock().pop_front().unwrap_or((200, ""));
            match StatusCode::from_u16(status) {
                Ok(status) => (status, body),
                Err(_) => std::future::pending().await,
            }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/effects", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, Router::new().route("/effects", post(handle_request))).into_future());
        let directory = tempfile::tempdir().unwrap();
        let secret_file = directory.path().join("secret");
        std::fs::write(&secret_file, format!("whsec_{}", STANDARD.encode(SECRET))).unwrap();
        let config = WebhookConfig { url, secret_file, idempotency_window_s, timeout_s: 30, ca_file: None };
        Self { config, requests, _directory: directory }
    }

    fn build_outbox(&self) -> Arc<Outbox> {
        Outbox::new(&[("book".to_owned(), self.config.clone())].into()).unwrap()
    }

    fn get_request_count(&self) -> usize {
        self.requests.lock().len()
    }
}

async fn run_until_idle(outbox: &Arc<Outbox>, link: Arc<Link>) {
    outbox.dispatch_effects(link, HOUSEHOLD);
    while !outbox.tasks.lock().is_empty() {
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
}

/// Runs a node until it crashes before `crash_step`.
async fn run_until_crash(household: &Arc<Household>, receiver: &Receiver, crash_step: usize) {
    let link = Link::new(household, Some(crash_step), None);
    receiver.build_outbox().dispatch_effects(link.clone(), HOUSEHOLD);
    link.crashed.notified().await;
}

#[tokio::test]
async fn webhook_is_signed_and_its_reported_charge_applies() {
    let receiver =
        Receiver::start(&[(200, r#"{"outcome": "succeeded", "charged": 250, "result": {"seat": "7A"}}"#)], None).await;
    let household = Household::create();
    run_until_idle(&receiver.build_outbox(), Link::new(&household, None, None)).await;

    let [(headers, body)] = &receiver.requests.lock().clone()[..] else { panic!("expected one request") };
    let get_header = |name| headers[name].to_str().unwrap();
    let signed = format!("{}.{}.{body}", get_header("webhook-id"), get_header("webhook-timestamp"));
    let signature = STANDARD.decode(get_header("webhook-signature").strip_prefix("v1,").unwrap()).unwrap();
    ring::hmac::verify(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, &SECRET), signed.as_bytes(), &signature).unwrap();
    assert_eq!(get_header("idempotency-key"), get_header("webhook-id"));
    let data = &serde_json::from_str::<Value>(body).unwrap()["data"];
    assert_eq!((&data["request_id"], &data["payload"]), (&json!("trip"), &json!({"flight": "XY123"})));
    let status = household.get_status();
    assert_eq!((status.outcome, status.result), (Some(Outcome::Succeeded), Some(json!({"seat": "7A"}).into())));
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
        ((200, r#"{"outcome": "FAILED"}"#), Outcome::Unknown, AMOUNT),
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
    // The steps are: list, start and finish, each applied and then answered.
    let expected = [(1, Succeeded), (1, Succeeded), (1, Succeeded), (0, Unknown), (1, Unknown), (1, Succeeded)];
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
    for failing_step in 0..6 {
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
    run_until_crash(&household, &receiver, 4).await;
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
    run_until_crash(&household, &receiver, 4).await;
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
    household.evaluate(request::Request::Contract(Request::HoldForRestore));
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
