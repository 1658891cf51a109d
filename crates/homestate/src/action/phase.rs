//! The lifecycle of an action on its submitter, and the one function that changes it.
//!
//! ```text
//! Unsent -- Send --> Sent -- Cancel --> Cancelling      any of these -- Decide --> Decided
//!
//! The effect of a decided action:  Pending -- Start --> Started -- Finish --> Finished
//!                                  Started -- Unstart --> Pending
//!                                  Pending -- Cancel --> Cancelling -- Finish --> Finished
//! ```

use homestate_core::contract::{ActionRecord, Cause, Reason, UNSENT_DETAIL};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Phase {
    /// No request has left, so the device may still refuse the action itself.
    Unsent(Cause),
    /// Durable before the first request leaves. Only the gate decides it now.
    Sent(Cause),
    /// As `Sent`, and each request asks for the cancellation.
    Cancelling(Cause),
    Decided {
        /// The gate's reply precedes the log, so the entry keeps a copy.
        record: ActionRecord,
        /// The replica shows the decision and its writes.
        is_replicated: bool,
        effect: EffectPhase,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum EffectPhase {
    /// This store has not started it.
    Pending,
    /// Nor will it.
    Cancelling,
    /// The start record, with the nonce of the process.
    Started { nonce: u64 },
    /// This store has nothing left to record.
    Finished,
}

#[derive(Debug)]
pub(super) enum Event {
    /// A held action now waits for this.
    Wait(Cause),
    Send,
    /// The authority has proved that it evaluated no request.
    Unsend,
    Cancel,
    /// A reply or the log has delivered the record of a decision.
    Decide(ActionRecord),
    Replicate,
    /// Damage may have destroyed what the replica showed.
    Unreplicate,
    Start {
        nonce: u64,
    },
    /// The permit expired before this process called the handler.
    Unstart,
    Finish,
}

impl Phase {
    /// An event that does not apply to this phase is late or repeated, and changes nothing.
    ///
    /// # Panics
    ///
    /// If `event` would start an effect that is not pending.
    pub fn apply(self, event: Event) -> Self {
        let decide = |record, effect| Self::Decided { record, is_replicated: false, effect };
        match (self, event) {
            (Self::Unsent(_), Event::Wait(cause)) => Self::Unsent(cause),
            (Self::Sent(_), Event::Wait(cause)) => Self::Sent(cause),
            (Self::Cancelling(_), Event::Wait(cause)) => Self::Cancelling(cause),
            (Self::Unsent(cause), Event::Send) => Self::Sent(cause),
            (Self::Sent(cause), Event::Unsend) => Self::Unsent(cause),
            (Self::Unsent(_) | Self::Sent(_), Event::Cancel) => {
                Self::Cancelling(Cause::new(Reason::Cancelling, "only the gate can cancel the action"))
            }
            (Self::Unsent(_) | Self::Sent(_), Event::Decide(record)) => decide(record, EffectPhase::Pending),
            (Self::Cancelling(_), Event::Decide(record)) => decide(record, EffectPhase::Cancelling),
            (Self::Decided { record, is_replicated, effect }, event) => match (effect, event) {
                (_, Event::Decide(newer)) => Self::Decided { record: record.merge(newer), is_replicated, effect },
                (_, Event::Replicate) => Self::Decided { record, is_replicated: true, effect },
                (_, Event::Unreplicate) => Self::Decided { record, is_replicated: false, effect },
                (EffectPhase::Pending, Event::Cancel) => {
                    Self::Decided { record, is_replicated, effect: EffectPhase::Cancelling }
                }
                (EffectPhase::Pending, Event::Start { nonce }) => {
                    Self::Decided { record, is_replicated, effect: EffectPhase::Started { nonce } }
                }
                (_, Event::Start { .. }) => panic!("an effect in phase {effect:?} must not start"),
                (EffectPhase::Started { .. }, Event::Unstart) => {
                    Self::Decided { record, is_replicated, effect: EffectPhase::Pending }
                }
                (_, Event::Finish) => Self::Decided { record, is_replicated, effect: EffectPhase::Finished },
                _ => Self::Decided { record, is_replicated, effect },
            },
            (_, Event::Start { .. }) => panic!("the effect of a held action must not start"),
            (held, _) => held,
        }
    }

    pub fn is_held(&self) -> bool {
        self.get_effect().is_none()
    }

    pub fn get_effect(&self) -> Option<EffectPhase> {
        match self {
            Self::Decided { effect, .. } => Some(*effect),
            _ => None,
        }
    }

    /// Whether the gate has the action, and holds it for a cause that may last.
    pub fn is_held_by_gate(&self) -> bool {
        use Reason::{CloudRestored, Dependency, FreshFrom, NeedsApproval, QueueFull, Scheduled};
        let Self::Sent(Cause { reason, detail, .. }) = self else { return false };
        matches!(reason, FreshFrom | CloudRestored | QueueFull | NeedsApproval | Dependency | Scheduled)
            && detail != UNSENT_DETAIL
    }

    pub fn is_replicated(&self) -> bool {
        matches!(self, Self::Decided { is_replicated: true, .. })
    }

    pub fn is_cancelling(&self) -> bool {
        matches!(self, Self::Cancelling(_) | Self::Decided { effect: EffectPhase::Cancelling, .. })
    }
}
