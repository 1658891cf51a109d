//! Shows the application's effect handler the caller's form of each effect.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use homestate_core::contract::{Effect, EffectResult, Outcome};

use super::keys::Keyring;
use crate::{
    BootTime,
    action::{EffectCapacity, EffectHandler},
};

/// It declines an action whose scope's key is missing, which then stays held.
pub(crate) struct DecodingHandler {
    pub inner: Arc<dyn EffectHandler>,
    pub keyring: Arc<Keyring>,
}

impl DecodingHandler {
    fn decode_effect(&self, effect: Effect) -> Option<Effect> {
        self.keyring.find_scope(&effect.request_id)?.decode_effect(effect)
    }
}

impl EffectHandler for DecodingHandler {
    fn run_effect(&self, effect: Effect) -> BoxFuture<'_, EffectResult> {
        match self.decode_effect(effect) {
            Some(effect) => self.inner.run_effect(effect),
            None => Box::pin(async { Outcome::NotRun.into() }),
        }
    }

    fn can_handle(&self, request_id: &str, kind: &str) -> bool {
        self.keyring.decode_name(request_id).is_some_and(|request_id| self.inner.can_handle(&request_id, kind))
    }

    fn can_handle_gated(&self, request_id: &str, kind: &str) -> bool {
        self.keyring.decode_name(request_id).is_some_and(|request_id| self.inner.can_handle_gated(&request_id, kind))
    }

    fn is_dedicated_to(&self, request_id: &str) -> bool {
        self.keyring.decode_name(request_id).is_some_and(|request_id| self.inner.is_dedicated_to(&request_id))
    }

    fn get_capacity(&self, running_count: usize) -> EffectCapacity {
        let (mut take_slot, keyring) = (self.inner.get_capacity(running_count), self.keyring.clone());
        Box::new(move |request_id, kind| keyring.decode_name(request_id).is_some_and(|id| take_slot(&id, kind)))
    }

    fn accept_effect(&self, effect: &Effect, permit_expiry: Option<BootTime>) {
        if homestate_core::scope::ScopeId::from_name(&effect.request_id).is_none() {
            self.inner.accept_effect(effect, permit_expiry);
        } else if let Some(effect) = self.decode_effect(effect.clone()) {
            self.inner.accept_effect(&effect, permit_expiry);
        }
    }

    fn get_timeout(&self) -> Duration {
        self.inner.get_timeout()
    }

    fn confirm_outcome(&self, request_id: &str, stored: &crate::Result<()>) {
        self.keyring
            .decode_name(request_id)
            .iter()
            .for_each(|request_id| self.inner.confirm_outcome(request_id, stored));
    }
}
