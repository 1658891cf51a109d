//! The send deadlines of actions with `on_unavailable: refuse`, outside a session.
//!
//! Such an action is saved as [`SendRestriction::Unreleased`], whose removal is durable and guarded before a request for
//! it leaves. So a later process that finds the restriction can refuse the action, and a restored or copied store must
//! not submit it first.

use std::{collections::BTreeMap, io, time::Duration};

use homestate_core::sync::SendDeadline;
use parking_lot::Mutex;

use super::{
    coordinator::Step,
    entry::{Entry, SendRestriction},
    phase::Phase,
    progress::advance_entries,
};
use crate::{Result, Store, StoreTransaction};

/// By entry id and request id, because an entry id is reused. They outlive a reload of the entries, because a session may share them.
#[derive(Default)]
pub(super) struct SendDeadlines(Mutex<BTreeMap<(u64, String), SendDeadline>>);

impl SendDeadlines {
    /// Gives the new, last one of `entries` a deadline after `timeout`.
    pub fn add_deadline(&self, step: &Step<'_, '_>, entries: &mut [Entry], timeout: Duration) -> Result<()> {
        let mut deadlines = self.0.lock();
        deadlines.retain(|(id, _), _| find_entry_index(entries, *id).is_some());
        let entry = entries.last_mut().expect("the entry was inserted");
        let deadline = SendDeadline::new(step.now.boot_time.uptime_ms + timeout.as_millis() as u64);
        deadlines.insert(build_deadline_key(entry), deadline.clone());
        entry.send_deadline = Some(deadline);
        entry.set_restriction(step.transaction, Some(SendRestriction::Unreleased))
    }

    fn has_pending_deadline(&self) -> bool {
        self.0.lock().values().any(|deadline| deadline.get_pending_uptime_ms().is_some())
    }

    /// Sets the deadline of each loaded entry that is unreleased. That of an earlier process is due.
    pub fn restore_deadlines(
        &self,
        transaction: &StoreTransaction<'_>,
        entries: &mut [Entry],
        is_restored: bool,
        process_nonce: u64,
    ) -> Result<()> {
        let mut deadlines = self.0.lock();
        // The refusal that followed a withdrawal may have been rolled back.
        deadlines.retain(|_, deadline| !deadline.is_final());
        for entry in entries.iter_mut().filter(|entry| !is_restored && entry.progress.senders.is_some()) {
            let key = build_deadline_key(entry);
            // A release is committed before the guard's write, whose failure keeps the action from leaving.
            if deadlines.contains_key(&key)
                && entry.progress.senders.as_deref() == Some(&[process_nonce])
                && matches!(entry.progress.phase, Phase::Sent(_))
            {
                entry.set_restriction(transaction, Some(SendRestriction::Unreleased))?;
            }
            if entry.progress.restriction == Some(SendRestriction::Unreleased) {
                entry.send_deadline = Some(deadlines.entry(key).or_insert_with(|| SendDeadline::new(0)).clone());
            }
        }
        Ok(())
    }
}

fn build_deadline_key(entry: &Entry) -> (u64, String) {
    (entry.id, entry.submission.request_id.clone())
}

fn find_entry_index(entries: &[Entry], id: u64) -> Option<usize> {
    entries.binary_search_by_key(&id, |entry| entry.id).ok()
}

impl Store {
    /// Removes the restrictions of the released submissions. Those with `deadlines` may be sent only if it succeeds, and
    /// otherwise their deadlines apply again.
    pub(crate) fn record_released_submissions(&self, mut deadlines: Vec<SendDeadline>) -> Result<()> {
        if deadlines.is_empty() {
            return Ok(());
        }
        let mut coordinator = self.actions.lock();
        let result = coordinator.run_step(self, |step, entries| {
            // Another session's failure may have reverted a release.
            if !deadlines.iter().all(SendDeadline::release_submission) {
                return Err(
                    io::Error::other("an action's send deadline has passed before its release was stored").into()
                );
            }
            let mut has_release = false;
            for entry in entries {
                if let Some(deadline) = entry.send_deadline.take_if(|deadline| deadline.is_released()) {
                    deadlines.push(deadline);
                    entry.set_restriction(step.transaction, None)?;
                    has_release = true;
                }
            }
            // A backup that has the restriction must be older than the guard.
            if has_release { step.holder.record_revertible_change(step.transaction) } else { Ok(()) }
        });
        deadlines.iter().for_each(if result.is_ok() {
            SendDeadline::confirm_release
        } else {
            SendDeadline::revert_release
        });
        result
    }

    /// Refuses the actions that have not left by their send deadlines, and returns the time until the next deadline.
    /// After dropping a [`crate::Exchange`], a driver repeats it until it returns `None`.
    pub fn refuse_overdue_actions(&self) -> Option<Duration> {
        let mut coordinator = self.actions.lock();
        // A failed step may have dropped the entries.
        if self.actions.send_deadlines.has_pending_deadline() {
            coordinator.load_state(self).ok()?;
        }
        let now_ms = self.get_clock().get_boot_time().uptime_ms;
        coordinator.enforce_send_deadlines(self);
        let next_ms = coordinator.iterate_send_deadlines_ms().filter(|deadline_ms| *deadline_ms > now_ms).min()?;
        Some(Duration::from_millis(next_ms - now_ms))
    }

    /// Refuses the actions that must not be held and have not left, unless a cloud session is open. A driver calls it when
    /// it will not reconnect.
    pub fn refuse_unsent_actions(&self) {
        let mut coordinator = self.actions.lock();
        if self.actions.is_connected() || coordinator.iterate_send_deadlines_ms().next().is_none() {
            return;
        }
        let result = coordinator.run_step(self, |step, entries| {
            entries.iter_mut().flat_map(|entry| &mut entry.send_deadline).for_each(SendDeadline::expire_now);
            advance_entries(step, entries)
        });
        if let Err(error) = result {
            tracing::warn!(%error, "actions are suspended");
        }
    }
}
