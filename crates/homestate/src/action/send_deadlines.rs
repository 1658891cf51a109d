//! The send deadlines of actions with `on_unavailable: refuse`, outside a session.
//!
//! Such an action is saved with a marker document, whose deletion is durable and guarded before a request for it leaves.
//! So a later process that finds the marker can refuse the action, and a restored or copied store must not submit it first.
//! An earlier release ignores the marker, so the stored phase is [`Phase::Cancelling`] while the marker exists.

use std::{collections::BTreeMap, time::Duration};

use homestate_core::sync::SendDeadline;
use parking_lot::Mutex;

use super::{
    coordinator::Step,
    entry::{Entry, UNRELEASED_PREFIX, UnreleasedMarker, parse_document_id},
    phase::Phase,
    progress::advance_entries,
};
use crate::{Result, Store, StoreTransaction};

/// By entry id. They outlive a reload of the entries, because a session may share them.
#[derive(Default)]
pub(super) struct SendDeadlines(Mutex<BTreeMap<u64, SendDeadline>>);

impl SendDeadlines {
    /// Gives the new, last one of `entries` a deadline after `timeout`.
    pub fn add_deadline(&self, step: &Step<'_, '_>, entries: &mut [Entry], timeout: Duration) -> Result<()> {
        let mut deadlines = self.0.lock();
        deadlines.retain(|id, _| find_entry_index(entries, *id).is_some());
        let entry = entries.last_mut().expect("the entry was inserted");
        let deadline = SendDeadline::new(step.now.boot_time.uptime_ms + timeout.as_millis() as u64);
        deadlines.insert(entry.id, deadline.clone());
        entry.send_deadline = Some(deadline);
        if step.holder.is_restored {
            return Ok(());
        }
        entry.unreleased_nonce = Some(step.process.nonce);
        entry.write_progress(step.transaction)
    }

    fn has_pending_deadline(&self) -> bool {
        self.0.lock().values().any(|deadline| deadline.get_pending_uptime_ms().is_some())
    }

    /// Sets the phase and the deadline of each loaded entry that has a valid marker. That of an earlier process is due.
    pub fn restore_deadlines(
        &self,
        transaction: &StoreTransaction<'_>,
        entries: &mut [Entry],
        is_restored: bool,
    ) -> Result<()> {
        let mut deadlines = self.0.lock();
        // The refusal that followed a withdrawal may have been rolled back.
        deadlines.retain(|_, deadline| !deadline.is_withdrawn());
        for (name, marker) in transaction.list_documents::<UnreleasedMarker>(UNRELEASED_PREFIX)? {
            let index = parse_document_id(&name).and_then(|id| find_entry_index(entries, id));
            let entry = index.map(|index| &mut entries[index]);
            let Some(entry) = entry.filter(|entry| entry.progress.submitted_at == marker.submitted_at) else {
                continue;
            };
            let senders = entry.progress.senders.as_ref();
            let Phase::Cancelling(cause) = entry.progress.phase.clone() else { continue };
            if senders.into_iter().flatten().any(|nonce| *nonce != marker.nonce) {
                continue;
            }
            entry.unreleased_nonce = Some(marker.nonce);
            entry.progress.phase = if marker.is_sent { Phase::Sent(cause) } else { Phase::Unsent(cause) };
            if senders.is_some() && !is_restored {
                entry.send_deadline = Some(deadlines.entry(entry.id).or_insert_with(|| SendDeadline::new(0)).clone());
            }
        }
        Ok(())
    }
}

fn find_entry_index(entries: &[Entry], id: u64) -> Option<usize> {
    entries.binary_search_by_key(&id, |entry| entry.id).ok()
}

impl Store {
    /// Deletes the markers of the released submissions. None of them may be sent unless it succeeds.
    pub(crate) fn record_released_submissions(&self) -> Result<()> {
        self.actions.lock().run_step(self, |step, entries| {
            let mut has_release = false;
            for entry in entries {
                if entry.send_deadline.take_if(|deadline| deadline.is_released()).is_some() {
                    entry.delete_unreleased_marker(step.transaction)?;
                    has_release = true;
                }
            }
            // A backup that has a marker must be older than the guard.
            if has_release { step.holder.record_revertible_change(step.transaction) } else { Ok(()) }
        })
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
