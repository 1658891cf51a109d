//! Shows a device in the foreground that its leader is alive, and ends the sessions whose device is gone.
//!
//! A link that fails silently leaves a session that the node's kernel, a relaying node or a load balancer keeps open. A new
//! session of the same device may also be a hedge or a copy of its store, so the older ones are pinged, and not closed
//! at once. Silence alone ends no session, because a device sends nothing during a download, and a ping would wait behind it.
//! It only suspends the heartbeats, so that a suspended application's radio can sleep.

use homestate_core::wire::{HEARTBEAT_INTERVAL_MS, Message};

use super::{Ending, Host, HostIo, OutputBuffer, session::Session};

/// Times are monotonic.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Presence {
    /// The session has had input since the last step.
    Active,
    Silent {
        since_ms: u64,
    },
    /// The session ends unless it has input by then.
    Probed {
        deadline_ms: u64,
    },
}

impl<Connection: OutputBuffer, Charge> Session<Connection, Charge> {
    pub fn start_probe(&mut self, io: &impl HostIo<Connection = Connection>, now_ms: u64, timeout_ms: u64) {
        // Before `Welcome` a device expects no ping, so only its own input can keep the session.
        let deadline_ms = now_ms + if self.is_welcomed { timeout_ms } else { io.get_limits().max_silence_ms };
        if let Presence::Probed { deadline_ms: previous_ms } = &mut self.presence {
            return *previous_ms = deadline_ms.min(*previous_ms);
        }
        if self.is_welcomed {
            self.queue_message(io, Message::Ping { id: 0 });
        }
        self.presence = Presence::Probed { deadline_ms };
    }

    /// A device that is still running pings when it misses a heartbeat, which resumes them.
    fn needs_heartbeats(&self, now_ms: u64, max_silence_ms: u64) -> bool {
        let is_silent = matches!(self.presence, Presence::Silent { since_ms } if since_ms + max_silence_ms <= now_ms);
        self.has_heartbeats && self.is_welcomed && !is_silent
    }

    /// Returns the deadline of the probe, if one is running.
    fn advance_presence(&mut self, io: &impl HostIo<Connection = Connection>, now_ms: u64) -> Option<u64> {
        match self.presence {
            // The answer to a ping may be among the input that is not being read.
            Presence::Probed { deadline_ms } if deadline_ms <= now_ms && self.is_input_paused(io.get_limits()) => {
                self.presence = Presence::Silent { since_ms: now_ms };
            }
            Presence::Probed { deadline_ms } if deadline_ms <= now_ms => _ = self.ending.get_or_insert(Ending::Abort),
            Presence::Active => self.presence = Presence::Silent { since_ms: now_ms },
            Presence::Silent { .. } | Presence::Probed { .. } => {}
        }
        let Presence::Probed { deadline_ms } = self.presence else { return None };
        Some(deadline_ms).filter(|_| self.ending.is_none())
    }
}

impl<Connection: OutputBuffer, Caller, Charge> Host<Connection, Caller, Charge> {
    /// Ends the probe of a session that is its device's newest again. On a slow link a device cancels its hedge at the
    /// first byte of a download, behind which the ping then waits.
    fn cancel_needless_probes(&mut self) {
        for index in 0..self.sessions.len() {
            let Session { id, device, presence, .. } = self.sessions[index];
            if matches!(presence, Presence::Probed { .. })
                && !self.sessions.iter().any(|other| other.device == device && other.id > id)
            {
                self.sessions[index].presence = Presence::Active;
            }
        }
    }

    /// Sends the heartbeats that are due and advances the probes. Returns the time of the next of either.
    pub(super) fn check_presence(
        &mut self,
        io: &impl HostIo<Connection = Connection, Charge = Charge>,
        now_ms: u64,
    ) -> Option<u64> {
        self.cancel_needless_probes();
        let is_heartbeat_due = self.heartbeat_ms <= now_ms;
        if is_heartbeat_due {
            // A household's sessions share one timer. Its phase is fixed, so that a pause aligns no households.
            let phase_ms = (now_ms + self.heartbeat_phase_ms) % HEARTBEAT_INTERVAL_MS;
            self.heartbeat_ms = now_ms + HEARTBEAT_INTERVAL_MS - phase_ms;
        }
        let wake_times_ms = self.sessions.iter_mut().flat_map(|session| {
            let was_flushed = session.connection.is_flushed();
            let has_heartbeats = session.needs_heartbeats(now_ms, io.get_limits().max_silence_ms);
            if is_heartbeat_due && has_heartbeats && was_flushed {
                session.queue_message(io, Message::Heartbeat);
            }
            let deadline_ms = session.advance_presence(io, now_ms);
            if was_flushed {
                session.flush_output(io);
            }
            [deadline_ms, has_heartbeats.then_some(self.heartbeat_ms)]
        });
        wake_times_ms.flatten().min()
    }
}
