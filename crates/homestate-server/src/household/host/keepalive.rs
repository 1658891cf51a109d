//! Tells the devices that wait for admission that the node is busy, not silent.
//!
//! Without it they open further connections and upload again, just when the node is overloaded.

use homestate_core::wire::{KEEPALIVE_INTERVAL_MS, Message};

use super::{HostIo, session::Session};

/// Sends the keepalives that are due, none before `start_ms`. Returns the time of the next.
pub(super) fn send_keepalives<Io: HostIo>(
    io: &Io,
    sessions: &mut [Session<Io::Connection, Io::Charge>],
    start_ms: u64,
    now_ms: u64,
) -> Option<u64> {
    // The permit is already granted, so a timer would only cost a wake-up.
    if !io.has_permit_waiters() {
        return None;
    }
    let waiting_sessions = sessions.iter_mut().filter(|session| session.may_wait_for_permit());
    waiting_sessions.map(|session| send_keepalive(io, session, start_ms, now_ms)).min()
}

/// Sends a keepalive if one is due, and none before `start_ms`. Returns the time of the next.
pub(super) fn send_keepalive<Io: HostIo>(
    io: &Io,
    session: &mut Session<Io::Connection, Io::Charge>,
    start_ms: u64,
    now_ms: u64,
) -> u64 {
    let due_ms = session.keepalive_ms.map_or(start_ms, |sent_ms| start_ms.max(sent_ms + KEEPALIVE_INTERVAL_MS));
    if due_ms > now_ms {
        return due_ms;
    }
    session.queue_message(io, Message::build_keepalive());
    session.flush_output(io);
    session.keepalive_ms = Some(now_ms);
    now_ms + KEEPALIVE_INTERVAL_MS
}
