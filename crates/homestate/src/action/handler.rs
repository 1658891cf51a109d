//! The application's effect handler.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use homestate_core::contract::{Effect, EffectResult};

use crate::BootTime;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(300);

/// Takes one free slot for the effect with this request id and kind, and returns false if there is none.
pub type EffectCapacity = Box<dyn FnMut(&str, &str) -> bool>;

/// Runs the external effect of actions whose executor is `device`. Each action is passed at most once.
///
/// Return `failed` only if it is certain that nothing happened, and `unknown` for any other error.
/// A panic, a timeout or the end of the process is `unknown` too. An async closure is a handler.
pub trait EffectHandler: Send + Sync {
    /// Runs `effect`, whose start record is durable.
    fn run_effect(&self, effect: Effect) -> BoxFuture<'_, EffectResult>;

    /// An action is held, unsent, while this returns false. It must not call the device.
    fn can_handle(&self, _request_id: &str, _kind: &str) -> bool {
        true
    }

    /// Narrows [`Self::can_handle`] for an action that needs the gate. While this returns false, no call waits for
    /// [`Self::get_capacity`] to admit the action. It must not call the device.
    fn can_handle_gated(&self, _request_id: &str, _kind: &str) -> bool {
        true
    }

    /// Reports whether the handler was registered for this one action. Its submission is then an error unless the action
    /// or the policy names an executor, because the default `none` would charge it and run nothing.
    fn is_dedicated_to(&self, _request_id: &str) -> bool {
        false
    }

    /// Returns which further effects could start at once, while `running_count` run. Any other action waits without a
    /// permit, because a permit would expire in a queue. It does not limit local commits, and must not call the device.
    fn get_capacity(&self, _running_count: usize) -> EffectCapacity {
        Box::new(|_, _| true)
    }

    /// Precedes [`Self::run_effect`], and is atomic with the [`Self::can_handle`] that started the effect: no
    /// [`crate::Device::update_effect_handler`] runs between them. It must not call the device.
    /// `permit_expiry` is [`StartedEffect::permit_expiry`].
    fn accept_effect(&self, _effect: &Effect, _permit_expiry: Option<BootTime>) {}

    /// Returns how long an effect may run before it is `unknown`.
    fn get_timeout(&self) -> Duration {
        DEFAULT_TIMEOUT
    }

    /// [`crate::Device`] calls it after [`Self::run_effect`]. The outcome is durable if `stored` is `Ok`. It also
    /// calls it for an accepted effect that it postpones.
    fn confirm_outcome(&self, _request_id: &str, _stored: &crate::Result<()>) {}
}

impl<F, R> EffectHandler for F
where
    F: Fn(Effect) -> R + Send + Sync,
    R: Future<Output = EffectResult> + Send + 'static,
{
    fn run_effect(&self, effect: Effect) -> BoxFuture<'_, EffectResult> {
        Box::pin(self(effect))
    }
}

/// An effect whose start record is durable. Run it at once, and pass the result to
/// [`crate::Store::finish_effect`].
pub struct StartedEffect {
    /// The action's request id, kind, spend and payload, in their stored form. `handler` decodes those of a scope.
    pub effect: Effect,
    /// The handler that has accepted the effect.
    pub handler: Arc<dyn EffectHandler>,
    /// From then on the effect must not run: call [`crate::Store::postpone_effect`]. A local commit has no permit.
    pub permit_expiry: Option<BootTime>,
}
