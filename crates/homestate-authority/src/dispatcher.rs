//! The delivery of one effect in a household's outbox, without I/O.
//!
//! The order is connection, start record, request, outcome. A target that cannot be reached therefore
//! costs no log entry, and the effect stays provably unsent: it can be cancelled, survives a leader
//! change, and is `not_run` at its expiry. A request that may have arrived is repeated only to an
//! idempotent target. The authority rechecks the action before every attempt.

use homestate_core::contract::{ActionId, Dispatch, EffectResult, EffectState, Outcome, Request, Response};

/// A dispatch that is older than this when it could be sent is requested again, with a recheck.
const DISPATCH_LIFETIME_MS: u64 = 10_000;
const MIN_BACKOFF_MS: u64 = 200;
const MAX_BACKOFF_MS: u64 = 60_000;
/// About six minutes of requests to the authority. An attempt that still has no record of its end
/// then leaves its start record, which the next check takes for another dispatcher's.
const MAX_SUBMIT_ATTEMPTS: u32 = 64;
/// The backoff between those requests stops doubling at 6.4 s.
const MAX_SUBMIT_BACKOFF_INDEX: u32 = 5;
/// A leader of an earlier release cannot store a `Retry-After`, so a former leader must give up soon.
const MAX_DEFER_ATTEMPTS: u32 = 3;

/// How a webhook request ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// No byte of the request was written.
    NotSent,
    /// Repeating the request would not change the result.
    Final(EffectResult),
    /// The request may have arrived, and a repetition may get an outcome.
    Inconclusive { result: EffectResult, retry_after_ms: Option<u64> },
}

/// What the driver does next. It reports the result of each as an [`Input`].
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "a command is consumed at once, never stored")]
pub enum Command {
    /// Submits the request to the household's authority, as the operator.
    Submit(Request),
    /// Opens a connection to the target, and sends no request on it.
    Connect,
    /// Sends the webhook on that connection.
    Send(Box<Dispatch>),
    Sleep {
        duration_ms: u64,
    },
    /// The dispatcher has ended. It has the outcome if this dispatcher recorded one.
    Stop(Option<Outcome>),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Input {
    /// The first input, and the end of a sleep.
    Timer,
    /// `None` after an error: the request may or may not have been applied.
    Response(Option<Response>),
    Connection {
        is_open: bool,
    },
    Delivery(Delivery),
}

#[derive(Clone, Debug)]
enum Phase {
    /// Asks whether the effect may still be sent.
    Checking,
    /// Waits until `not_before_ms`, and then connects.
    Connecting,
    /// `token` is new for each attempt, so that it stands for "this attempt has sent nothing".
    Starting {
        token: u64,
        requested_at_ms: u64,
    },
    Sending {
        token: u64,
    },
    /// Takes back the start record of an attempt that sent nothing.
    Releasing {
        token: u64,
    },
    Finishing(EffectResult),
    /// Stores `not_before_ms` at the authority.
    Deferring,
    /// The effect's kind has no target.
    Skipping,
}

/// What the operator has declared about a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TargetTerms {
    /// How long after the first start an attempt may begin. Only an idempotent target has one.
    pub retry_window_ms: Option<u64>,
}

#[derive(Clone, Debug)]
pub struct Dispatcher {
    id: ActionId,
    retry_window_ms: Option<u64>,
    phase: Phase,
    /// The earliest time of the next attempt.
    not_before_ms: u64,
    failed_attempt_count: u32,
    failed_submit_count: u32,
}

impl Dispatcher {
    /// `target` is `None` if the effect's kind has none.
    pub fn new(id: ActionId, target: Option<TargetTerms>) -> Self {
        Self {
            id,
            retry_window_ms: target.and_then(|target| target.retry_window_ms),
            phase: if target.is_some() { Phase::Checking } else { Phase::Skipping },
            not_before_ms: 0,
            failed_attempt_count: 0,
            failed_submit_count: 0,
        }
    }

    /// Continues the backoff of another dispatcher.
    pub fn with_failed_attempt_count(self, failed_attempt_count: u32) -> Self {
        Self { failed_attempt_count, ..self }
    }

    pub fn get_failed_attempt_count(&self) -> u32 {
        self.failed_attempt_count
    }

    /// Reports whether stopping now could turn the effect into `unknown`, or lose a `Retry-After`.
    pub fn is_attempt_open(&self) -> bool {
        matches!(
            self.phase,
            Phase::Starting { .. }
                | Phase::Sending { .. }
                | Phase::Releasing { .. }
                | Phase::Finishing(_)
                | Phase::Deferring
        )
    }

    /// `now_ms` is monotonic, and `random` is uniform and new for each call.
    ///
    /// # Panics
    ///
    /// If `input` is not a result of the previous command.
    pub fn handle_input(&mut self, input: Input, now_ms: u64, random: u64) -> Command {
        if matches!(input, Input::Response(Some(_))) {
            self.failed_submit_count = 0;
        }
        self.phase = match (self.phase.clone(), input) {
            (Phase::Connecting, Input::Timer) if now_ms < self.not_before_ms => Phase::Checking,
            (phase, Input::Timer) => phase,
            (_, Input::Response(Some(Response::Effect(EffectState::Ended(outcome))))) => return Command::Stop(outcome),
            (
                _,
                Input::Response(Some(Response::Effect(
                    EffectState::AwaitingArchive { retry_after_ms }
                    | EffectState::Deferred { delay_ms: retry_after_ms },
                ))),
            ) => {
                self.phase = Phase::Checking;
                return Command::Sleep { duration_ms: retry_after_ms };
            }

            (Phase::Checking, Input::Response(Some(Response::Effect(EffectState::Pending { remaining_ms })))) => {
                if now_ms < self.not_before_ms {
                    self.phase = Phase::Connecting;
                    // The check after `remaining_ms` ends the effect.
                    return Command::Sleep { duration_ms: (self.not_before_ms - now_ms).min(remaining_ms + 1) };
                }
                Phase::Connecting
            }
            (Phase::Connecting, Input::Connection { is_open: true }) => {
                Phase::Starting { token: random.max(1), requested_at_ms: now_ms }
            }
            (Phase::Connecting, Input::Connection { is_open: false })
            | (Phase::Starting { .. }, Input::Response(Some(Response::Effect(EffectState::Pending { .. }))))
            | (Phase::Releasing { .. }, Input::Response(Some(_))) => self.schedule_retry(now_ms, random, None),

            (
                Phase::Starting { token, requested_at_ms },
                Input::Response(Some(Response::Effect(EffectState::Started(dispatch)))),
            ) => {
                let window_ms = self.retry_window_ms.map(|window_ms| window_ms.saturating_sub(dispatch.elapsed_ms));
                if now_ms - requested_at_ms <= window_ms.unwrap_or(u64::MAX).min(DISPATCH_LIFETIME_MS) {
                    self.phase = Phase::Sending { token };
                    return Command::Send(dispatch);
                }
                Phase::Releasing { token }
            }
            (Phase::Starting { token, .. }, Input::Response(None))
            | (Phase::Sending { token }, Input::Delivery(Delivery::NotSent)) => Phase::Releasing { token },
            (Phase::Sending { .. }, Input::Delivery(Delivery::Inconclusive { retry_after_ms, .. }))
                if self.retry_window_ms.is_some() =>
            {
                self.schedule_retry(now_ms, random, retry_after_ms)
            }
            (
                Phase::Sending { .. },
                Input::Delivery(Delivery::Final(result) | Delivery::Inconclusive { result, .. }),
            ) => Phase::Finishing(result),
            (Phase::Finishing(result), Input::Response(Some(_))) => return Command::Stop(Some(result.outcome)),
            (Phase::Deferring, Input::Response(Some(_))) => Phase::Checking,

            (phase, Input::Response(None)) => {
                self.failed_submit_count = self.failed_submit_count.saturating_add(1);
                let max_count =
                    if matches!(phase, Phase::Deferring) { MAX_DEFER_ATTEMPTS } else { MAX_SUBMIT_ATTEMPTS };
                if self.is_attempt_open() && self.failed_submit_count >= max_count {
                    self.phase = Phase::Checking;
                }
                let failure_index = (self.failed_submit_count - 1).min(MAX_SUBMIT_BACKOFF_INDEX);
                return Command::Sleep { duration_ms: compute_backoff_ms(failure_index, random) };
            }
            (phase, input) => panic!("a dispatcher in phase {phase:?} got {input:?}"),
        };
        self.build_command(now_ms)
    }

    fn schedule_retry(&mut self, now_ms: u64, random: u64, retry_after_ms: Option<u64>) -> Phase {
        let delay_ms = compute_backoff_ms(self.failed_attempt_count, random).max(retry_after_ms.unwrap_or(0));
        self.failed_attempt_count = self.failed_attempt_count.saturating_add(1);
        self.not_before_ms = now_ms.saturating_add(delay_ms);
        if retry_after_ms > Some(0) { Phase::Deferring } else { Phase::Checking }
    }

    fn build_command(&self, now_ms: u64) -> Command {
        let (id, retry_window_ms) = (self.id.clone(), self.retry_window_ms);
        Command::Submit(match self.phase.clone() {
            Phase::Connecting => return Command::Connect,
            Phase::Checking => Request::CheckEffect { id, retry_window_ms },
            Phase::Starting { token, .. } => Request::StartAttempt { id, dispatcher: token, retry_window_ms },
            Phase::Releasing { token } => Request::ReleaseEffect { id, dispatcher: token },
            Phase::Finishing(result) => Request::FinishEffect { id, result },
            Phase::Deferring => Request::DeferEffect { id, delay_ms: self.not_before_ms.saturating_sub(now_ms) },
            Phase::Skipping => Request::SkipEffect { id },
            Phase::Sending { .. } => unreachable!("a dispatch is sent once, by the transition that receives it"),
        })
    }
}

/// Doubles with each failure, with a jitter of a quarter in each direction.
fn compute_backoff_ms(failure_index: u32, random: u64) -> u64 {
    let backoff_ms = (MIN_BACKOFF_MS << failure_index.min(20)).min(MAX_BACKOFF_MS);
    backoff_ms * 3 / 4 + random % (backoff_ms / 2)
}
