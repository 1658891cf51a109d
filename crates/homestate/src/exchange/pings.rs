//! A connection's pings: those that probe it, and those that end a requested sync.
//!
//! A requested sync ends with a ping behind the last request or write that the actions made. Storing decisions needs no
//! further one if the log that the last ping has confirmed ends every action.

use std::collections::BTreeMap;

use homestate_core::sync::Session;

use crate::{BootTime, Store, action::ActionSession};

/// A requested sync sends at most this many pings for what the actions did meanwhile, so that it
/// ends even while the application keeps submitting.
const MAX_SYNC_PINGS: u32 = 16;

/// Only a ping resets the copy's staleness, so even a connection that is never silent sends one.
const MAX_PING_INTERVAL_MS: u64 = 300_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SyncRequest {
    #[default]
    None,
    /// No step has run since the request.
    Queued,
    /// `revision` is that of the actions at the first step.
    Running { revision: u64 },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum SyncPing {
    #[default]
    None,
    Due,
    /// A ping covers what happened before it. The next one waits for its answer.
    InFlight {
        id: u64,
        is_next_due: bool,
    },
}

#[derive(Debug, Default)]
pub(super) struct Pings {
    /// When each unanswered ping was queued.
    queue_times: BTreeMap<u64, BootTime>,
    last_queued_at: Option<BootTime>,
    is_probe_due: bool,
    request: SyncRequest,
    sync_ping: SyncPing,
    /// Since the request, or since the actions last had a backlog.
    sync_ping_count: u32,
    /// The actions' revision after the last step.
    action_revision: Option<u64>,
    /// The actions have changed while the sync's ping was in flight.
    has_unconfirmed_change: bool,
}

impl Pings {
    pub fn request_probe(&mut self) {
        self.is_probe_due = true;
    }

    pub fn request_sync(&mut self) {
        self.sync_ping_count = 0;
        if self.request == SyncRequest::None {
            self.request = SyncRequest::Queued;
        }
    }

    /// Makes a requested sync wait for what the replica holds at the next step.
    pub fn request_sync_ping(&mut self) {
        match &mut self.sync_ping {
            SyncPing::InFlight { is_next_due, .. } => *is_next_due = true,
            ping => *ping = SyncPing::Due,
        }
    }

    pub fn begin_step(&mut self, get_action_revision: impl FnOnce() -> u64) {
        if self.request == SyncRequest::Queued {
            self.request = SyncRequest::Running { revision: get_action_revision() };
        }
    }

    /// Returns when the ping `id` was queued.
    pub fn record_pong(&mut self, id: u64) -> Option<BootTime> {
        if let SyncPing::InFlight { id: awaited_id, is_next_due } = self.sync_ping
            && awaited_id == id
        {
            self.sync_ping = if is_next_due { SyncPing::Due } else { SyncPing::None };
        }
        self.queue_times.remove(&id)
    }

    /// Queues a ping in `session` if one is due. Returns whether a sync is requested, and waits for no ping or action.
    pub fn send_due_ping(
        &mut self,
        session: &mut Session,
        actions: Option<&ActionSession>,
        store: &Store,
        action_revision: u64,
        started_at: BootTime,
        now: BootTime,
    ) -> bool {
        let sync_revision = if let SyncRequest::Running { revision } = self.request { Some(revision) } else { None };
        let known_revision = self.action_revision.replace(action_revision).or(sync_revision);
        if actions.zip(sync_revision).is_some_and(|(actions, revision)| actions.has_backlog(revision)) {
            self.sync_ping_count = 0;
        }
        let follows_actions = self.sync_ping_count < MAX_SYNC_PINGS;
        self.has_unconfirmed_change |= follows_actions && known_revision != Some(action_revision);
        if !matches!(self.sync_ping, SyncPing::InFlight { .. })
            && std::mem::take(&mut self.has_unconfirmed_change)
            && !(actions.and(sync_revision).is_some()
                && session.is_confirmed_by_pong()
                && store.has_nothing_unconfirmed())
        {
            self.request_sync_ping();
        }
        if self.sync_ping == SyncPing::Due && sync_revision.is_none() {
            self.sync_ping = SyncPing::None;
        }
        let ping_age_ms = now.get_elapsed_ms(self.last_queued_at.unwrap_or(started_at));
        let is_probe_due =
            std::mem::take(&mut self.is_probe_due) || (actions.is_some() && ping_age_ms > Some(MAX_PING_INTERVAL_MS));
        if is_probe_due || self.sync_ping == SyncPing::Due {
            let id = session.send_ping();
            self.queue_times.insert(id, now);
            self.last_queued_at = Some(now);
            if self.sync_ping == SyncPing::Due {
                self.sync_ping = SyncPing::InFlight { id, is_next_due: false };
                self.sync_ping_count += 1;
            }
        }
        sync_revision.is_some()
            && self.sync_ping == SyncPing::None
            && (!follows_actions || actions.is_none_or(ActionSession::is_idle))
    }

    pub fn finish_sync(&mut self) {
        self.request = SyncRequest::None;
    }
}
