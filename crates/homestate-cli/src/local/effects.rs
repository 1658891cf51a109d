//! Routes each committed action's effect to exactly one handler: a client of the effect stream
//! whose filter matches, or else this process's `--exec` command.

use std::{collections::HashMap, time::Duration};

use futures::{Stream, future::BoxFuture};
use homestate::action::EffectHandler;
use homestate_api::{EffectResult, Error, ErrorCode, FinishEffect, Outcome, PendingEffect, Result, StreamEffects};
use homestate_core::contract::Effect;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::exec::EffectCommand;

/// An effect that a client has not finished in this time is unknown.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_QUEUED_EFFECTS: usize = 64;

type Confirmation = oneshot::Sender<Result<()>>;

#[derive(Default)]
pub struct EffectRouter {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    command: Option<EffectCommand>,
    /// Selects the effects that `command` runs.
    command_filter: StreamEffects,
    /// Oldest first.
    subscribers: Vec<Subscriber>,
    /// By effect id.
    unfinished: HashMap<String, oneshot::Sender<(EffectResult, Confirmation)>>,
    /// By request id, the `effect/finish` calls whose outcomes are being stored.
    unconfirmed: HashMap<String, Confirmation>,
    is_stopping: bool,
}

struct Subscriber {
    filter: StreamEffects,
    sender: mpsc::Sender<PendingEffect>,
}

fn matches_filter(filter: &StreamEffects, request_id: &str, kind: &str) -> bool {
    filter.request_id.as_ref().is_none_or(|expected| expected == request_id)
        && filter.kind.as_ref().is_none_or(|expected| expected == kind)
}

impl State {
    fn find_command(&self, request_id: &str, kind: &str) -> Option<&EffectCommand> {
        self.command.as_ref().filter(|_| matches_filter(&self.command_filter, request_id, kind))
    }

    /// Prefers a subscriber that names the request id, and then the newest.
    fn find_subscriber(&self, request_id: &str, kind: &str) -> Option<&Subscriber> {
        let matching = self
            .subscribers
            .iter()
            .filter(|Subscriber { filter, sender }| !sender.is_closed() && matches_filter(filter, request_id, kind));
        matching.max_by_key(|subscriber| subscriber.filter.request_id.is_some())
    }
}

impl EffectRouter {
    pub fn set_command(&self, command: EffectCommand, filter: StreamEffects) {
        let mut state = self.state.lock();
        (state.command, state.command_filter, state.is_stopping) = (Some(command), filter, false);
    }

    /// The subscription ends when the stream is dropped.
    pub fn subscribe(&self, filter: StreamEffects) -> impl Stream<Item = PendingEffect> + use<> {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_EFFECTS);
        let mut state = self.state.lock();
        state.subscribers.retain(|subscriber| !subscriber.sender.is_closed());
        state.subscribers.push(Subscriber { filter, sender });
        futures::stream::poll_fn(move |context| receiver.poll_recv(context))
    }

    /// Routes no further effect to the stream, which ends once its client has finished the earlier ones.
    pub fn close_stream(&self, stream_id: &str) {
        self.state.lock().subscribers.retain(|subscriber| subscriber.filter.stream_id.as_deref() != Some(stream_id));
    }

    pub fn stop_accepting(&self) {
        self.state.lock().is_stopping = true;
    }

    /// Ends every stream, and makes the effects that their clients have not finished unknown.
    pub fn abandon_streamed_effects(&self) {
        let mut state = self.state.lock();
        state.subscribers.clear();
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
        let (sender, command) = {
            let state = self.state.lock();
            let subscriber = state.find_subscriber(&effect.request_id, &effect.kind);
            (
                subscriber.map(|subscriber| subscriber.sender.clone()),
                state.find_command(&effect.request_id, &effect.kind).cloned(),
            )
        };
        match (sender, command) {
            (Some(sender), _) => self.run_on_client(sender, effect).await,
            (None, Some(command)) => command.run_effect(&effect).await.into(),
            (None, None) => Outcome::NotRun.into(),
        }
    }

    async fn run_on_client(&self, sender: mpsc::Sender<PendingEffect>, action: Effect) -> EffectResult {
        let effect_id = format!("{:032x}", rand::random::<u128>());
        let ((reply, mut result), request_id) = (oneshot::channel(), action.request_id.clone());
        self.state.lock().unfinished.insert(effect_id.clone(), reply);
        let deadline = tokio::time::Instant::now() + CLIENT_TIMEOUT;
        let is_queued = tokio::select! {
            biased;
            _abandoned = &mut result => false,
            sent = sender.send(PendingEffect { effect_id: effect_id.clone(), action }) => sent.is_ok(),
            () = tokio::time::sleep_until(deadline) => false,
        };
        let result = match is_queued {
            false => Outcome::NotRun.into(),
            true => tokio::select! {
                biased;
                result = result => result.map_or(Outcome::Unknown.into(), |(result, confirmation)| {
                    self.state.lock().unconfirmed.insert(request_id, confirmation);
                    result
                }),
                () = sender.closed() => Outcome::Unknown.into(),
                () = tokio::time::sleep_until(deadline) => Outcome::Unknown.into(),
            },
        };
        self.state.lock().unfinished.remove(&effect_id);
        result
    }
}

impl EffectHandler for EffectRouter {
    fn can_handle(&self, request_id: &str, kind: &str) -> bool {
        let state = self.state.lock();
        !state.is_stopping
            && (state.find_command(request_id, kind).is_some() || state.find_subscriber(request_id, kind).is_some())
    }

    /// The command and the clients have timeouts of their own.
    fn get_timeout(&self) -> Duration {
        CLIENT_TIMEOUT + self.state.lock().command.as_ref().map_or(Duration::ZERO, |command| command.timeout)
    }

    fn run_effect(&self, effect: Effect) -> BoxFuture<'_, EffectResult> {
        Box::pin(self.route_effect(effect))
    }

    fn confirm_outcome(&self, request_id: &str, stored: &homestate::Result<()>) {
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
