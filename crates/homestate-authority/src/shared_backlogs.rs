//! Tells a device that another one is already uploading its backlog, so that it pauses instead of sending the same writes.

use homestate_core::{Version, wire::Message};

use super::session::{Phase, Session};

impl Session {
    fn has_unsent_welcome(&self) -> bool {
        self.phase == Phase::ReceivingBacklog
            && self.unconfirmed_replies.iter().any(|reply| matches!(reply, Message::Welcome(_)))
    }

    /// Reports whether `uploader` is sending at least half of this session's backlog, over a link that is probably no slower.
    fn shares_backlog_with(&self, uploader: &Session) -> bool {
        let count_writes = |get_end: &dyn Fn(Version) -> u64| {
            let count_actor_writes =
                |version: Version| get_end(version).saturating_sub(self.acknowledged.get_sequence(version.actor));
            self.unacknowledged.iter().map(count_actor_writes).fold(0, u64::saturating_add)
        };
        uploader.phase == Phase::ReceivingBacklog
            && uploader.principal.device != self.principal.device
            && 4 * u64::from(uploader.probe.round_trip_ms) <= 5 * u64::from(self.probe.round_trip_ms)
            && count_writes(&|version| version.sequence.min(uploader.unacknowledged.get_sequence(version.actor)))
                > count_writes(&|version| version.sequence) / 2
    }
}

/// Sets [`homestate_core::wire::Welcome::is_backlog_shared`] in the round's replies. Of the sessions that begin in one
/// round, each may pause only for those with a shorter round trip or a lower id, so that one of them uploads.
pub(super) fn announce_shared_backlogs(sessions: &mut [&mut Session]) {
    for index in 0..sessions.len() {
        let session = &*sessions[index];
        let get_rank = |session: &Session| (session.probe.round_trip_ms, session.id);
        let is_uploader = |other: &Session| !other.has_unsent_welcome() || get_rank(other) < get_rank(session);
        if session.has_unsent_welcome()
            && sessions.iter().any(|other| is_uploader(other) && session.shares_backlog_with(other))
        {
            for reply in &mut sessions[index].unconfirmed_replies {
                if let Message::Welcome(welcome) = reply {
                    welcome.is_backlog_shared = true;
                }
            }
        }
    }
}
