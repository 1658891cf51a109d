//! How often one peer's live packets were recently lost. Over TCP a loss shows as the delay of its retransmission.

use std::collections::VecDeque;

/// Losses are counted over this time, which is also how long a node that was lossy stays without leadership.
const WINDOW_MS: u64 = 10_000;
/// The losses within this time count as one.
const PERIOD_MS: u64 = 200;
/// A packet is late if it took this much longer than its predecessor. TCP's shortest retransmission timeout is 200 ms.
const LATENESS_MS: i64 = 150;

#[derive(Default)]
pub(super) struct PacketLoss {
    /// The highest packet number, and that packet's arrival time minus its send time.
    last_packet: Option<(u64, i64)>,
    /// Oldest first.
    loss_times_ms: VecDeque<u64>,
}

impl PacketLoss {
    pub fn record_packet(&mut self, packet_number: u64, sent_ms: u64, now_ms: u64) {
        if self.last_packet.is_some_and(|(last_number, _)| packet_number <= last_number) {
            return;
        }
        let transit_ms = (now_ms as i64).wrapping_sub(sent_ms as i64);
        let Some((last_number, last_transit_ms)) = self.last_packet.replace((packet_number, transit_ms)) else {
            return;
        };
        let is_lost = packet_number > last_number + 1 || transit_ms.saturating_sub(last_transit_ms) > LATENESS_MS;
        if is_lost && self.loss_times_ms.back().is_none_or(|time_ms| now_ms - time_ms >= PERIOD_MS) {
            self.loss_times_ms.push_back(now_ms);
        }
    }

    pub fn expire_losses(&mut self, now_ms: u64) {
        while self.loss_times_ms.pop_front_if(|time_ms| now_ms - *time_ms >= WINDOW_MS).is_some() {}
    }

    pub fn get_count(&self) -> u64 {
        self.loss_times_ms.len() as u64
    }
}
