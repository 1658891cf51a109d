//! Hands effects to their handler. A crash makes every effect with a start record `unknown`, so when several permits
//! arrive together, only the effects that start at once get their records, in one step.

use std::collections::VecDeque;

use homestate_core::contract::{self, ActionRecord, Effect, EffectResult};
use parking_lot::MutexGuard;

use super::{
    StartedEffect,
    coordinator::{Coordinator, Step},
    entry::Entry,
    operations::find_entry,
    phase::Event,
    progress::{advance_finished_entries, is_effect_startable},
};
use crate::{BootTime, Result, Store};

/// An effect that a step passes to the handler.
pub(super) struct AcceptedEffect {
    pub effect: Effect,
    /// See [`StartedEffect::permit_expiry`].
    pub permit_expiry: Option<BootTime>,
    pub has_start_record: bool,
}

impl Step<'_, '_> {
    /// Queues the effect of `entry`, which is released after the step's write of the guard. That of a local commit, and
    /// one that no other precedes, get their start records in this step.
    pub fn queue_effect(&mut self, entry: &mut Entry, permit_expiry: Option<BootTime>) -> Result<()> {
        let has_start_record = permit_expiry.is_none() || self.count_queued_effects() == 0;
        let effect = Effect::new(&entry.submission, self.principal.device);
        self.output.effects.push(AcceptedEffect { effect, permit_expiry, has_start_record });
        if has_start_record { self.write_start_record(entry) } else { Ok(()) }
    }

    /// Writes the start record of `permitted` and returns true, unless its permit has expired or its action has ended.
    fn start_permitted_effect(&mut self, entries: &mut [Entry], permitted: &StartedEffect) -> Result<bool> {
        let Some(entry) = find_entry(entries, &permitted.effect.request_id).map(|index| &mut entries[index]) else {
            return Ok(false);
        };
        let is_valid = permitted.permit_expiry.is_some_and(|end| self.now.boot_time.uptime_ms < end.uptime_ms);
        if is_valid && is_effect_startable(self, entry)? {
            self.write_start_record(entry).map(|()| true)
        } else {
            Ok(false)
        }
    }

    fn write_start_record(&mut self, entry: &mut Entry) -> Result<()> {
        entry.apply(self.transaction, Event::Start { nonce: self.process.nonce })?;
        self.holder.record_guarded_change(self.transaction)
    }
}

impl Store {
    /// Returns the next effect, whose start record is now durable. Run it before the next call. [`crate::Device`] does
    /// both by itself.
    pub fn take_next_effect(&self) -> Option<StartedEffect> {
        self.take_next_effects(1).pop()
    }

    /// Returns every queued effect. Run them at once, because a crash makes them all `unknown`.
    pub fn take_started_effects(&self) -> Vec<StartedEffect> {
        std::iter::repeat_with(|| self.take_next_effects(usize::MAX))
            .take_while(|batch| !batch.is_empty())
            .flatten()
            .collect()
    }

    /// As [`Self::take_next_effect`], for up to `max_count` effects, whose start records share one step.
    pub(super) fn take_next_effects(&self, max_count: usize) -> Vec<StartedEffect> {
        loop {
            let mut coordinator = self.actions.lock();
            let take_front =
                |queue: &mut VecDeque<StartedEffect>| Vec::from_iter(queue.drain(..max_count.min(queue.len())));
            if !coordinator.started_effects.is_empty() || coordinator.permitted_effects.is_empty() {
                return take_front(&mut coordinator.started_effects);
            }
            let mut effects = take_front(&mut coordinator.permitted_effects);
            let results = coordinator.run_step(self, |step, entries| {
                // The session requests further permits once the queue is empty, if no outcome has woken it.
                step.output.needs_session = step.count_queued_effects() == 0;
                effects.iter().map(|permitted| step.start_permitted_effect(entries, permitted)).collect()
            });
            MutexGuard::unlock_fair(coordinator);
            let mut results = results.unwrap_or_else(|_| Vec::new()).into_iter();
            for postponed in effects.extract_if(.., |_| results.next() != Some(true)) {
                let request_id = &postponed.effect.request_id;
                // The handler's slot must be free when the session wakes.
                postponed.handler.confirm_outcome(request_id, &Ok(()));
                if let Err(error) = self.postpone_effect(request_id) {
                    tracing::warn!(%error, request_id, "the outcome of an effect that has not started is not stored yet");
                }
            }
            if !effects.is_empty() {
                return effects;
            }
        }
    }

    /// Records the result of a [`StartedEffect`]. Concurrent calls share a step. After an error, a later step stores it.
    pub fn finish_effect(&self, request_id: &str, result: EffectResult) -> Result<()> {
        let result = match self.keyring.find_scope(request_id) {
            Some(scope) => scope.encode_result(request_id, result),
            None => EffectResult { result: None, ..result },
        };
        self.actions.finished_effects.lock().push((request_id.to_owned(), result));
        let mut coordinator = self.actions.lock();
        let mut finished = self.actions.finished_effects.lock();
        // Only a step that has stored a result removes it from both lists.
        if !finished.iter().chain(&coordinator.results).any(|(unstored_id, _)| unstored_id == request_id) {
            return Ok(());
        }
        // A call that waits for an effect reads its outcome once it is not running, so both change under one lock.
        for (request_id, result) in finished.drain(..) {
            coordinator.running.remove(&request_id);
            coordinator.results.push((request_id, result));
        }
        drop(finished);
        self.store_results(coordinator).inspect_err(|_| self.actions.effect_starts.notify_one())
    }

    /// Withdraws the start record of a [`StartedEffect`] that was not run because its permit has expired. A session then
    /// renews the permit. If that cannot be stored, the effect ends as `not_run`.
    pub fn postpone_effect(&self, request_id: &str) -> Result<()> {
        let mut coordinator = self.actions.lock();
        let stored = coordinator.run_step(self, |step, entries| {
            step.output.needs_session = true;
            let Some(entry) = find_entry(entries, request_id).map(|index| &mut entries[index]) else { return Ok(()) };
            entry.apply(step.transaction, Event::Unstart)?;
            let record = entry.get_record(step.transaction)?;
            let is_cancelled =
                record.as_ref().and_then(ActionRecord::get_commit).is_some_and(|commit| commit.is_cancel_requested);
            if is_cancelled { entry.apply(step.transaction, Event::Cancel) } else { Ok(()) }
        });
        if stored.is_err() {
            drop(coordinator);
            return self.finish_effect(request_id, contract::Outcome::NotRun.into());
        }
        coordinator.running.remove(request_id);
        // A call that waits for the effect synchronizes again.
        coordinator.outcome_revision = coordinator.revision;
        Ok(())
    }

    /// Stores the results that an earlier step failed to store. Returns whether any remains.
    pub(super) fn retry_results(&self) -> bool {
        let coordinator = self.actions.lock();
        !coordinator.results.is_empty() && self.store_results(coordinator).is_err()
    }

    fn store_results(&self, mut coordinator: MutexGuard<'_, Coordinator>) -> Result<()> {
        let stored = coordinator.run_step(self, advance_finished_entries);
        coordinator.outcome_revision = coordinator.revision;
        drop(coordinator);
        self.actions.changes.send_replace(());
        self.run_maintenance_step();
        stored
    }
}
