//! Hands effects to their handler. A crash makes every effect with a start record `unknown`, so when several permits
//! arrive together, each effect gets its record only when the previous one has been handed over.

use homestate_core::contract::{self, ActionRecord, Effect, EffectResult};
use parking_lot::MutexGuard;

use super::{
    StartedEffect,
    coordinator::{Coordinator, Step},
    entry::Entry,
    operations::find_entry,
    phase::Event,
    progress::{advance_entries, is_effect_startable},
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

    fn write_start_record(&mut self, entry: &mut Entry) -> Result<()> {
        entry.apply(self.transaction, Event::Start { nonce: self.process.nonce })?;
        self.holder.record_guarded_change(self.transaction)
    }
}

impl Store {
    /// Returns the next effect, whose start record is now durable. Run it before the next call. [`crate::Device`] does
    /// both by itself.
    pub fn take_next_effect(&self) -> Option<StartedEffect> {
        loop {
            let mut coordinator = self.actions.lock();
            if let Some(started) = coordinator.started_effects.pop_front() {
                return Some(started);
            }
            let permitted = coordinator.permitted_effects.pop_front()?;
            let request_id = &permitted.effect.request_id;
            let is_started = coordinator.run_step(self, |step, entries| {
                // The session requests further permits once the queue is empty, if no outcome has woken it.
                step.output.needs_session = step.count_queued_effects() == 0;
                let Some(entry) = find_entry(entries, request_id).map(|index| &mut entries[index]) else {
                    return Ok(false);
                };
                let is_valid = permitted.permit_expiry.is_some_and(|end| step.now.boot_time.uptime_ms < end.uptime_ms);
                let may_start = is_valid && is_effect_startable(step, entry)?;
                if may_start { step.write_start_record(entry).map(|()| true) } else { Ok(false) }
            });
            MutexGuard::unlock_fair(coordinator);
            if matches!(is_started, Ok(true)) {
                return Some(permitted);
            }
            // The handler's slot must be free when the session wakes.
            permitted.handler.confirm_outcome(request_id, &Ok(()));
            if let Err(error) = self.postpone_effect(request_id) {
                tracing::warn!(%error, request_id, "the outcome of an effect that has not started is not stored yet");
            }
        }
    }

    /// Repeats [`Self::take_next_effect`] until it returns `None`. Run the effects at once, because a crash makes them
    /// all `unknown`.
    pub fn take_started_effects(&self) -> Vec<StartedEffect> {
        std::iter::from_fn(|| self.take_next_effect()).collect()
    }

    /// Records the result of a [`StartedEffect`]. After an error, a later step stores it.
    pub fn finish_effect(&self, request_id: &str, result: EffectResult) -> Result<()> {
        let mut coordinator = self.actions.lock();
        coordinator.results.push((request_id.to_owned(), result));
        coordinator.running.remove(request_id);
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
        let stored = coordinator.run_step(self, advance_entries);
        coordinator.outcome_revision = coordinator.revision;
        drop(coordinator);
        self.actions.changes.send_replace(());
        self.run_maintenance_step();
        stored
    }
}
