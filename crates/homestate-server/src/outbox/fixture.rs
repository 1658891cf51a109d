//! A real authority and a real HTTP receiver that does not deduplicate, for the outbox's tests.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, AtomicI64, AtomicU64, AtomicUsize, Ordering},
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode},
    routing::post,
};
use base64::{Engine, engine::general_purpose::STANDARD};
use homestate_authority::{Authority, Round};
use homestate_core::{
    DeviceId, EpochId, Principal, Role,
    contract::{self, Action, ActionStatus, Executor, Spend},
    escrow::{self, BudgetDefinition, PeriodLength},
    item::Item,
    membership,
    memory_log::MemoryLog,
    request,
    token::ReadToken,
    view::ItemView,
    wire::Message,
};
use serde_json::json;
use tokio::sync::Notify;

use super::*;

pub const HOUSEHOLD: HouseholdId = HouseholdId { shard: 1, suffix: 2 };
pub const SECRET: [u8; 24] = [7; 24];
pub const AMOUNT: u64 = 400;

#[derive(Default)]
pub struct Household {
    pub log: Mutex<MemoryLog>,
    pub now_ms: AtomicI64,
}

impl Household {
    /// Creates a household with one committed action whose executor is the cloud.
    pub fn create() -> Arc<Self> {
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

    pub fn evaluate(&self, request: request::Request) -> request::Response {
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

    pub fn submit(&self, request: Request) -> Response {
        let request::Response::Contract(response) = self.evaluate(request::Request::Contract(request)) else {
            panic!("not a contract response");
        };
        response
    }

    pub fn commit_unpaid_effect(&self, request_id: &str) {
        self.submit(Request::SubmitAction(Action { executor: Executor::Cloud, ..Action::new(request_id, "book") }));
    }

    pub fn get_status(&self) -> ActionStatus {
        contract::get_action_status(&mut *self.log.lock(), "trip", DeviceId::CLOUD).unwrap()
    }

    pub fn get_spent(&self) -> u64 {
        escrow::get_budget_status(&mut *self.log.lock(), "travel", None).unwrap().spent
    }
}

/// A node's link to the authority. Each request has two steps: it is applied, and it is answered.
pub struct Link {
    household: Arc<Household>,
    pub step_count: AtomicUsize,
    pub is_leader: AtomicBool,
    pub term: AtomicU64,
    pub is_paused: AtomicBool,
    /// The node crashes before this step.
    crash_step: Option<usize>,
    /// This step fails once.
    failing_step: Option<usize>,
    crashed: Notify,
}

impl Link {
    pub fn new(household: &Arc<Household>, crash_step: Option<usize>, failing_step: Option<usize>) -> Arc<Self> {
        Arc::new(Self {
            household: household.clone(),
            step_count: 0.into(),
            is_leader: true.into(),
            term: 1.into(),
            is_paused: false.into(),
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
            let response = self.household.submit(request);
            self.begin_step().await.map(|()| response)
        })
    }

    fn get_led_term(&self, _: HouseholdId) -> Option<u64> {
        self.is_leader.load(Ordering::Relaxed).then(|| self.term.load(Ordering::Relaxed))
    }

    fn wait_until_resumed(&self, _: HouseholdId) -> BoxFuture<'_, ()> {
        Box::pin(wait_until(|| !self.is_paused.load(Ordering::Relaxed)))
    }
}

pub struct Receiver {
    pub config: WebhookConfig,
    pub requests: Arc<Mutex<Vec<(HeaderMap, String)>>>,
    pub router: Router,
    /// The `Retry-After` header of every response.
    pub retry_after: Arc<Mutex<Option<&'static str>>>,
    _directory: tempfile::TempDir,
}

impl Receiver {
    /// Answers with `responses` in turn, and then with 200. A status of 0 never answers.
    pub async fn start(responses: &[(u16, &'static str)], idempotency_window_s: Option<u64>) -> Self {
        let requests = Arc::new(Mutex::new(Vec::new()));
        let (recorded, responses) = (requests.clone(), Arc::new(Mutex::new(VecDeque::from(responses.to_vec()))));
        let retry_after = Arc::new(Mutex::new(None::<&'static str>));
        let header = retry_after.clone();
        let handle_request = async move |headers: HeaderMap, body: String| {
            recorded.lock().push((headers, body));
            let (status, body) = responses.lock().pop_front().unwrap_or((200, ""));
            match StatusCode::from_u16(status) {
                Ok(status) => (status, header.lock().map(|value| [("retry-after", value)]), body),
                Err(_) => std::future::pending().await,
            }
        };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/effects", listener.local_addr().unwrap());
        let router = Router::new().route("/effects", post(handle_request));
        tokio::spawn(axum::serve(listener, router.clone()).into_future());
        let directory = tempfile::tempdir().unwrap();
        let secret_file = directory.path().join("secret");
        std::fs::write(&secret_file, format!("whsec_{}", STANDARD.encode(SECRET))).unwrap();
        let config = WebhookConfig { url, secret_file, idempotency_window_s, timeout_s: 30, ca_file: None };
        Self { config, requests, router, retry_after, _directory: directory }
    }

    pub fn build_outbox(&self) -> Arc<Outbox> {
        Outbox::new(&[("book".to_owned(), self.config.clone())].into()).unwrap()
    }

    pub fn get_request_count(&self) -> usize {
        self.requests.lock().len()
    }
}

pub async fn run_until_idle(outbox: &Arc<Outbox>, link: Arc<Link>) {
    outbox.dispatch_effects(link, HOUSEHOLD);
    wait_until(|| outbox.listings.lock().is_empty() && outbox.effects.lock().is_empty()).await;
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let polling = async {
        while !condition() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    timeout(Duration::from_secs(120), polling).await.expect("the condition did not become true");
}

pub fn compute_signature(secret: &[u8], headers: &HeaderMap, body: &str) -> String {
    let [id, timestamp] = ["webhook-id", "webhook-timestamp"].map(|name| headers[name].to_str().unwrap());
    let key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, secret);
    format!("v1,{}", STANDARD.encode(ring::hmac::sign(&key, format!("{id}.{timestamp}.{body}").as_bytes())))
}

/// Runs a node until it crashes before `crash_step`.
pub async fn run_until_crash(household: &Arc<Household>, receiver: &Receiver, crash_step: usize) {
    let link = Link::new(household, Some(crash_step), None);
    receiver.build_outbox().dispatch_effects(link.clone(), HOUSEHOLD);
    link.crashed.notified().await;
}
