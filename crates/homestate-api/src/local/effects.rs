//! Routes each committed action's effect to exactly one handler: a client of the effect stream
//! whose filter matches, or else the default handler.

use std::{
    collections::{BTreeSet, HashMap},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{Stream, future::BoxFuture};
use homestate::{
    BootTime, Clock, SystemClock,
    action::{EffectCapacity, EffectHandler, HandlerLock},
};
use homestate_core::contract::Effect;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{EffectResult, Error, ErrorCode, FinishEffect, Outcome, PendingEffect, Result, StreamEffects};

/// An effect that a client has not finished in this time is unknown.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_QUEUED_EFFECTS: usize = 64;

type Confirmation = oneshot::Sender<Result<()>>;

/// Runs, in this process, the effects that no client of the effect stream takes.
pub trait DefaultHandler: Send + Sync {
    /// `is_local` is that of [`PendingEffect`]. The handler applies its own timeout.
    fn run_effect<'a>(&'a self, effect: &'a Effect, is_local: bool) -> BoxFuture<'a, Outcome>;
}

#[derive(Default)]
pub struct EffectRouter {
    state: Mutex<State>,
    /// Has the [`HandlerLock`] of each streamed effect.
    store_directory: Option<PathBuf>,
}

#[derive(Default)]
struct State {
    /// The default handler, if there is one, and then the clients, oldest first.
    subscribers: Vec<Subscriber>,
    /// By request id, the handlers of the effects that have started and are not routed yet, with their permits' expiries.
    accepted: HashMap<String, (Arc<Destination>, Option<BootTime>)>,
    /// By effect id.
    unfinished: HashMap<String, oneshot::Sender<(EffectResult, Confirmation)>>,
    /// By request id, the `effect/finish` calls whose outcomes are being stored.
    unconfirmed: HashMap<String, Confirmation>,
    is_stopping: bool,
}

#[derive(Clone)]
struct Filter {
    request: StreamEffects,
    /// Present once the stream is closing: the request ids of the only effects that it still takes.
    awaited_ids: Option<BTreeSet<String>>,
}

struct Subscriber {
    filter: Filter,
    /// Each unfinished effect holds a clone.
    destination: Arc<Destination>,
}

enum Destination {
    Default(Arc<dyn DefaultHandler>),
    /// With the timeout of each effect.
    Client(mpsc::Sender<PendingEffect>, Duration),
}

impl Filter {
    fn matches_request_id(&self, request_id: &str) -> bool {
        (self.request.request_id.is_none() || self.request.names_action(request_id))
            && self.awaited_ids.as_ref().is_none_or(|expected| expected.contains(request_id))
    }

    fn matches_effect(&self, request_id: &str, kind: &str) -> bool {
        self.matches_request_id(request_id) && self.request.kind.as_ref().is_none_or(|expected| expected == kind)
    }
}

impl Subscriber {
    fn is_client(&self) -> bool {
        matches!(*self.destination, Destination::Client(..))
    }

    fn is_closed(&self) -> bool {
        matches!(&*self.destination, Destination::Client(sender, _) if sender.is_closed())
    }

    fn takes_gated_effects(&self) -> bool {
        self.filter.request.max_running != Some(0)
    }

    /// A client that names no limit may read its next event only after it has finished the last.
    fn count_free_slots(&self) -> usize {
        self.filter.request.max_running.unwrap_or(1).saturating_sub(Arc::strong_count(&self.destination) - 1)
    }

    /// A client precedes the default handler, and one that names the request id precedes any other. An effect waits for a
    /// subscriber of the highest priority that matches it.
    fn get_priority(&self) -> (bool, bool) {
        (self.is_client(), self.filter.request.request_id.is_some())
    }
}

impl State {
    /// Prefers the highest priority, then a free slot, and then the newest.
    fn find_subscriber(&self, request_id: &str, kind: &str, is_gated: bool) -> Option<&Subscriber> {
        let matching = self.subscribers.iter().filter(|subscriber| {
            subscriber.filter.matches_effect(request_id, kind) && (!is_gated || subscriber.takes_gated_effects())
        });
        matching.max_by_key(|subscriber| {
            (!subscriber.is_closed(), subscriber.get_priority(), subscriber.count_free_slots() > 0)
        })
    }

    fn has_open_subscriber(&self, request_id: &str, kind: &str, is_gated: bool) -> bool {
        !self.is_stopping
            && self.find_subscriber(request_id, kind, is_gated).is_some_and(|subscriber| !subscriber.is_closed())
    }
}

impl EffectRouter {
    pub fn new(store_directory: Option<&Path>) -> Self {
        Self { store_directory: store_directory.map(Path::to_owned), ..Self::default() }
    }

    pub fn set_default_handler(&self, handler: Arc<dyn DefaultHandler>, filter: StreamEffects) {
        let mut state = self.state.lock();
        state.subscribers.retain(|subscriber| subscriber.is_client());
        state.subscribers.insert(
            0,
            Subscriber {
                filter: Filter { request: filter, awaited_ids: None },
                destination: Destination::Default(handler).into(),
            },
        );
        state.is_stopping = false;
    }

    /// The subscription ends when the stream is dropped.
    pub fn subscribe(&self, filter: StreamEffects) -> impl Stream<Item = PendingEffect> + use<> {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_EFFECTS);
        let mut state = self.state.lock();
        state.subscribers.retain(|subscriber| !subscriber.is_closed());
        let timeout = CLIENT_TIMEOUT + Duration::from_secs(filter.extra_timeout_s.unwrap_or(0).into());
        state.subscribers.push(Subscriber {
            filter: Filter { request: filter, awaited_ids: None },
            destination: Destination::Client(sender, timeout).into(),
        });
        futures::stream::poll_fn(move |context| receiver.poll_recv(context))
    }

    /// Routes no further effect to the stream, except those of `awaited_ids`. Returns whether there is no exception. The
    /// stream then ends once its client has finished the earlier effects.
    pub fn close_stream(&self, stream_id: &str, awaited_ids: BTreeSet<String>) -> bool {
        let mut is_closed = true;
        self.state.lock().subscribers.retain_mut(|Subscriber { filter, .. }| {
            if filter.request.stream_id.as_deref() != Some(stream_id) {
                return true;
            }
            let matching_ids =
                BTreeSet::from_iter(awaited_ids.iter().filter(|id| filter.matches_request_id(id)).cloned());
            let is_waiting = !matching_ids.is_empty() && filter.request.max_running != Some(0);
            filter.awaited_ids = Some(matching_ids);
            is_closed &= !is_waiting;
            is_waiting
        });
        is_closed
    }

    pub fn stop_accepting(&self) {
        self.state.lock().is_stopping = true;
    }

    /// Ends every stream, and makes the effects that their clients have not finished unknown.
    pub fn abandon_streamed_effects(&self) {
        let mut state = self.state.lock();
        state.subscribers.retain(|subscriber| !subscriber.is_client());
        state.accepted.retain(|_, (destination, _)| matches!(**destination, Destination::Default(_)));
        state.unfinished.clear();
    }

    /// Returns once the outcome is durable.
    pub async fn finish_effect(
        &self,
        FinishEffect { effect_id, outcome, charged, result }: FinishEffect,
    ) -> Result<()> {
        let (confirmation, stored) = oneshot::channel();
        let reply = self.state.lock().unfinished.remove(&effect_id);
        // An effect that has already ended drops `confirmation`.
        drop(reply.map(|reply| reply.send((EffectResult { outcome, charged, result }, confirmation))));
        stored.await.map_err(|_| {
            let message = format!("effect {effect_id:?} is not running; settle its action with action/report");
            Error::new(ErrorCode::NotFound, message)
        })?
    }

    async fn route_effect(&self, effect: Effect) -> EffectResult {
        let (destination, permit_expiry) = {
            let mut state = self.state.lock();
            let accepted = state.accepted.remove(&effect.request_id);
            let permit_expiry = accepted.as_ref().and_then(|(_, permit_expiry)| *permit_expiry);
            let find_destination = || {
                state
                    .find_subscriber(&effect.request_id, &effect.kind, true)
                    .map(|subscriber| subscriber.destination.clone())
            };
            (accepted.map(|(destination, _)| destination).or_else(find_destination), permit_expiry)
        };
        match destination.as_deref() {
            Some(Destination::Client(sender, timeout)) => {
                self.run_on_client(sender, *timeout, effect, permit_expiry).await
            }
            // The device has just checked the permit.
            Some(Destination::Default(handler)) => handler.run_effect(&effect, permit_expiry.is_none()).await.into(),
            None => Outcome::NotRun.into(),
        }
    }

    async fn run_on_client(
        &self,
        sender: &mpsc::Sender<PendingEffect>,
        timeout: Duration,
        action: Effect,
        permit_expiry: Option<BootTime>,
    ) -> EffectResult {
        let effect_id = format!("{:032x}", rand::random::<u128>());
        let ((reply, mut result), request_id) = (oneshot::channel(), action.request_id.clone());
        self.state.lock().unfinished.insert(effect_id.clone(), reply);
        let deadline = tokio::time::Instant::now() + timeout;
        let timeout_uptime_ms = SystemClock.get_boot_time().uptime_ms + timeout.as_millis() as u64;
        let directory = self.store_directory.as_deref();
        let lock_path = directory.and_then(|directory| HandlerLock::create_file(directory, &request_id).ok());
        let event = PendingEffect {
            lock_path: lock_path.map(|path| path.to_string_lossy().into_owned()),
            effect_id: effect_id.clone(),
            action,
            is_local: permit_expiry.is_none(),
            deadline_uptime_ms: Some(permit_expiry.map_or(timeout_uptime_ms, |expiry| expiry.uptime_ms)),
        };
        let is_queued = tokio::select! {
            biased;
            _abandoned = &mut result => false,
            sent = sender.send(event) => sent.is_ok(),
            () = tokio::time::sleep_until(deadline) => false,
        };
        let result = match is_queued {
            false => Outcome::NotRun.into(),
            true => tokio::select! {
                biased;
                result = result => result.map_or(Outcome::Unknown.into(), |(result, confirmation)| {
                    self.state.lock().unconfirmed.insert(request_id.clone(), confirmation);
                    result
                }),
                () = sender.closed() => Outcome::Unknown.into(),
                () = tokio::time::sleep_until(deadline) => Outcome::Unknown.into(),
            },
        };
        self.state.lock().unfinished.remove(&effect_id);
        directory.into_iter().for_each(|directory| _ = HandlerLock::revoke(directory, &request_id));
        result
    }
}

impl EffectHandler for EffectRouter {
    fn can_handle(&self, request_id: &str, kind: &str) -> bool {
        self.state.lock().has_open_subscriber(request_id, kind, false)
    }

    fn can_handle_gated(&self, request_id: &str, kind: &str) -> bool {
        self.state.lock().has_open_subscriber(request_id, kind, true)
    }

    fn is_dedicated_to(&self, request_id: &str) -> bool {
        let names_action = |subscriber: &Subscriber| subscriber.filter.request.names_action(request_id);
        self.state.lock().subscribers.iter().any(|subscriber| names_action(subscriber) && !subscriber.is_closed())
    }

    fn get_capacity(&self, _running_count: usize) -> EffectCapacity {
        let state = self.state.lock();
        let open =
            state.subscribers.iter().filter(|subscriber| !subscriber.is_closed() && subscriber.takes_gated_effects());
        let mut slots: Vec<_> = open
            .map(|subscriber| (subscriber.filter.clone(), subscriber.get_priority(), subscriber.count_free_slots()))
            .collect();
        Box::new(move |request_id, kind| {
            let matching = slots.iter_mut().filter(|(filter, ..)| filter.matches_effect(request_id, kind));
            let preferred = matching.max_by_key(|(_, priority, free_count)| (*priority, *free_count > 0));
            preferred.is_some_and(|(.., free_count)| free_count.checked_sub(1).map(|rest| *free_count = rest).is_some())
        })
    }

    fn accept_effect(&self, effect: &Effect, permit_expiry: Option<BootTime>) {
        let mut state = self.state.lock();
        if let Some(subscriber) = state.find_subscriber(&effect.request_id, &effect.kind, permit_expiry.is_some()) {
            let destination = subscriber.destination.clone();
            state.accepted.insert(effect.request_id.clone(), (destination, permit_expiry));
        }
    }

    /// The default handler and the clients have timeouts of their own.
    fn get_timeout(&self) -> Duration {
        Duration::MAX
    }

    fn run_effect(&self, effect: Effect) -> BoxFuture<'_, EffectResult> {
        Box::pin(self.route_effect(effect))
    }

    fn confirm_outcome(&self, request_id: &str, stored: &homestate::Result<()>) {
        // An effect whose permit has expired is not routed.
        self.state.lock().accepted.remove(request_id);
        let Some(confirmation) = self.state.lock().unconfirmed.remove(request_id) else { return };
        let _ = confirmation.send(stored.as_ref().copied().map_err(|error| {
            let message = format!("the outcome of {request_id:?} is not stored yet: {error}; use action/report later");
            Error::new(ErrorCode::Internal, message)
        }));
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt, future::join_all};

    use super::*;

    #[test]
    fn a_subscription_that_waits_for_a_step_leaves_the_runtime_free() {
        use homestate::{Device, DeviceId, HouseholdId, Options, Principal, Role, action::MemoryGuard};
        use homestate_net::{CertificateAuthority, DeviceIdentity};

        let principal = Principal { device: DeviceId(1), member: "gisela".to_owned(), role: Role::Owner };
        let identity = DeviceIdentity { household: HouseholdId { shard: 0, suffix: 1 }, principal };
        let authority = CertificateAuthority::generate().unwrap();
        let credentials = authority.issue_device_credentials(&identity, 1_800_000_000).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (directory, _context) = (tempfile::tempdir().unwrap(), runtime.enter());
        let options = Options { guard: Arc::new(MemoryGuard::default()), ..Options::default() };
        let device = Device::create(directory.path(), credentials, Vec::new(), options).unwrap();
        let backend = crate::local::LocalBackend::new(device.clone());
        let other_task = device.update_effect_handler(|| {
            let (sender, receiver) = std::sync::mpsc::channel();
            let start_sender = sender.clone();
            runtime.spawn(async move {
                start_sender.send(()).unwrap();
                drop(backend.subscribe_effects(StreamEffects::default()));
            });
            receiver.recv().unwrap();
            runtime.spawn(async move { sender.send(()) });
            receiver.recv_timeout(Duration::from_secs(30))
        });
        assert!(other_task.is_ok(), "the subscription occupies the runtime's only worker");
    }

    #[tokio::test]
    async fn an_accepted_effect_reaches_a_stream_that_closes_before_its_routing() {
        let router = EffectRouter::default();
        let mut stream = router.subscribe(StreamEffects { stream_id: Some("worker".into()), ..Default::default() });
        let effect: Effect =
            serde_json::from_str(r#"{"request_id": "mail", "device": "0000000000000001", "kind": "send"}"#).unwrap();
        router.accept_effect(&effect, Some(BootTime::default()));
        router.close_stream("worker", BTreeSet::new());
        assert!(!router.can_handle("other", "send"));
        let mut route = router.run_effect(effect);
        assert!((&mut route).now_or_never().is_none());
        assert_eq!(stream.next().await.unwrap().action.request_id, "mail");
    }

    #[tokio::test]
    async fn a_closing_stream_takes_only_the_effects_whose_permits_were_requested() {
        let router = EffectRouter::default();
        let mut stream = router.subscribe(StreamEffects { stream_id: Some("worker".into()), ..Default::default() });
        assert!(!router.close_stream("worker", ["mail".to_owned()].into()));
        for (request_id, expected) in [("mail", true), ("other", false)] {
            assert_eq!(router.can_handle(request_id, "send"), expected);
            assert_eq!(router.get_capacity(0)(request_id, "send"), expected);
        }
        assert!(stream.next().now_or_never().is_none());
        assert!(router.close_stream("worker", ["other".to_owned()].into()));
        assert!(stream.next().await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_clients_effect_is_not_unknown_within_its_extra_timeout() {
        let router = EffectRouter::default();
        let mut stream = router.subscribe(StreamEffects { extra_timeout_s: Some(3600), ..Default::default() });
        let text = r#"{"request_id": "mail", "device": "0000000000000001", "kind": "send"}"#;
        let started_at = tokio::time::Instant::now();
        let (result, _event) = tokio::join!(router.run_effect(serde_json::from_str(text).unwrap()), stream.next());
        assert_eq!(result.outcome, Outcome::Unknown);
        assert!(started_at.elapsed().min(router.get_timeout()) > Duration::from_secs(3600));
    }

    #[tokio::test]
    async fn a_backlog_waits_for_room_in_the_queue() {
        let router = EffectRouter::default();
        let mut stream = router.subscribe(StreamEffects::default());
        let mut routes: Vec<_> = (0..=MAX_QUEUED_EFFECTS)
            .map(|index| format!(r#"{{"request_id": "{index}", "device": "0000000000000001", "kind": "call"}}"#))
            .map(|text| router.run_effect(serde_json::from_str(&text).unwrap()))
            .collect();
        assert!(routes.iter_mut().all(|route| route.now_or_never().is_none()));
        let receive_all = stream.by_ref().take(routes.len()).count();
        tokio::select! {
            results = join_all(routes) => panic!("unfinished effects have the results {results:?}"),
            effect_count = receive_all => assert_eq!(effect_count, MAX_QUEUED_EFFECTS + 1),
        }
    }
}
