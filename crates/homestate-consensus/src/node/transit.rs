//! Which messages on the background lane to one peer are still on their way.
//!
//! The lane delivers in order. Its messages are numbered, and the peer's live packets name the last number that it has
//! seen. A message up to that number has arrived or is lost, and a later one must not be sent again, however slow the
//! link is. An empty packet at each tick reveals the loss of the last messages.

use super::Header;

/// A lane that delivers nothing for this long counts as lossy. It suffices for the largest entry at 1 Mbit/s.
pub(super) const MAX_TRANSIT_MS: u64 = 300_000;

#[derive(Default)]
pub(super) struct Transit {
    /// The number of the last message that was queued.
    pub queued_number: u64,
    /// That of the last one in a packet.
    pub sent_number: u64,
    /// That of the last one that has arrived or is lost.
    confirmed_number: u64,
    /// Of the peer's lane: the number of its last packet that has arrived.
    pub received_number: u64,
    /// For how long some message has been unconfirmed. Both are advanced by ticks.
    pending_ms: u64,
    /// For how long no message has been confirmed meanwhile.
    stall_ms: u64,
}

impl Transit {
    pub fn record_packet(&mut self, header: &Header, is_for_this_boot: bool) {
        if header.is_background {
            self.received_number = header.background_number;
        } else if is_for_this_boot {
            let number = header.received_background_number.min(self.sent_number);
            if std::mem::replace(&mut self.confirmed_number, number) < number {
                self.stall_ms = 0;
            }
            if number == self.queued_number {
                self.pending_ms = 0;
            }
        }
    }

    pub fn advance_time(&mut self, elapsed_ms: u64) {
        if self.confirmed_number < self.queued_number {
            (self.pending_ms, self.stall_ms) = (self.pending_ms + elapsed_ms, self.stall_ms + elapsed_ms);
        }
    }

    /// Whether the lane has had unconfirmed messages for `delay_ms`.
    pub fn is_delayed(&self, delay_ms: u64) -> bool {
        self.pending_ms >= delay_ms
    }

    pub fn may_arrive(&self, number: u64) -> bool {
        (self.confirmed_number + 1..=self.queued_number).contains(&number) && self.stall_ms < MAX_TRANSIT_MS
    }
}
