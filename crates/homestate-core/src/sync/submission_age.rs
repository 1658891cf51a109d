//! Makes the time that a submission spends in the session's queue and on the link count against its expiry.
//!
//! The gate takes [`Attempt::age_ms`] to end at the request's arrival, or at that of `Hello` if `Hello` announced the
//! request. No age can cover a delay after the request has left the device. So a submission that expires soon waits for a
//! reading of the authority's clock, and states its time of submission by that clock. That time is never early, and it is
//! late by the uplink delay of the reading, so a reading with an unusually long round trip is repeated.

use std::collections::BTreeMap;

use crate::{
    Result,
    id::HolderId,
    model::{self, Attempt},
    request::{Request, Response},
};

/// A reading is accepted within this round trip, or within twice the previous one.
const ACCEPTED_ROUND_TRIP_MS: u64 = 500;

/// When a submission was queued, which is the end of its initial [`Attempt::age_ms`].
#[derive(Clone, Copy, Debug)]
enum QueueTime {
    /// With `clock_reader`, it awaits a reading.
    Local {
        uptime_ms: u64,
        clock_reader: Option<HolderId>,
    },
    Cloud {
        time_ms: i64,
    },
}

#[derive(Debug, Default)]
pub(super) struct SubmissionAges {
    /// By the id of each unanswered submission.
    queue_times: BTreeMap<u64, QueueTime>,
    /// Upper bounds of the times of submission by the authority's clock, where the age may be too low.
    latest_times_ms: BTreeMap<u64, SubmissionBound>,
    /// The last request that `Hello` announced.
    last_announced_id: u64,
    hello_uptime_ms: u64,
    /// The id of the unanswered request for a reading, and the uptime at which it was sent.
    clock_request: Option<(u64, u64)>,
    previous_round_trip_ms: u64,
}

impl SubmissionAges {
    pub fn add_submission(
        &mut self,
        id: u64,
        uptime_ms: u64,
        clock_reader: Option<HolderId>,
        bound: Option<SubmissionBound>,
    ) {
        self.latest_times_ms.extend(bound.map(|bound| (id, bound)));
        self.queue_times.insert(id, QueueTime::Local { uptime_ms, clock_reader });
    }

    /// Returns how many requests for a reading `Hello` must announce too.
    pub fn record_hello(&mut self, last_announced_id: u64, uptime_ms: u64, round_trip_ms: u64) -> u32 {
        (self.last_announced_id, self.hello_uptime_ms) = (last_announced_id, uptime_ms);
        (self.clock_request, self.previous_round_trip_ms) = (None, round_trip_ms);
        self.queue_times.keys().any(|id| self.get_clock_reader(*id).is_some()).into()
    }

    /// Returns `Some` if the request `id` must wait for a reading.
    pub fn get_clock_reader(&self, id: u64) -> Option<HolderId> {
        if let QueueTime::Local { clock_reader, .. } = self.queue_times.get(&id)? { *clock_reader } else { None }
    }

    /// Returns the request for a reading, unless one is unanswered.
    pub fn poll_clock_request(&mut self, id: u64, holder: HolderId, now_ms: u64) -> Option<Request> {
        self.clock_request.is_none().then(|| {
            self.clock_request = Some((id, now_ms));
            Request::Contract(model::Request::Settle { holder, wait_ids: Vec::new() })
        })
    }

    pub fn record_response(&mut self, id: u64, result: &Result<Response>, now_ms: u64) {
        self.queue_times.remove(&id);
        self.latest_times_ms.remove(&id);
        let Some((_, sent_at_ms)) = self.clock_request.take_if(|(request_id, _)| *request_id == id) else { return };
        let round_trip_ms = now_ms.saturating_sub(sent_at_ms);
        let previous_ms = std::mem::replace(&mut self.previous_round_trip_ms, round_trip_ms);
        if round_trip_ms > previous_ms.saturating_mul(2).max(ACCEPTED_ROUND_TRIP_MS) {
            return;
        }
        // The authority's clock may have stepped between this reading and a later submission.
        for (_, time) in self.queue_times.range_mut(..id) {
            let QueueTime::Local { uptime_ms, clock_reader: Some(_) } = *time else { continue };
            *time = match result {
                Ok(Response::Contract(model::Response::Done { now_ms: cloud_ms, .. })) => QueueTime::Cloud {
                    time_ms: cloud_ms.saturating_sub_unsigned(sent_at_ms).saturating_add_unsigned(uptime_ms),
                },
                _ => QueueTime::Local { uptime_ms, clock_reader: None },
            };
        }
    }

    /// Call it when the request `id` leaves the queue.
    pub fn update_request(&self, id: u64, request: &mut model::Request, now_ms: u64) {
        let (model::Request::Submit { attempt, .. }, Some(time)) = (request, self.queue_times.get(&id)) else {
            return;
        };
        *attempt = match *time {
            QueueTime::Local { uptime_ms, .. } => {
                let end_ms = if id <= self.last_announced_id { self.hello_uptime_ms } else { now_ms };
                Attempt { age_ms: attempt.age_ms.saturating_add_unsigned(end_ms.saturating_sub(uptime_ms)), ..*attempt }
            }
            QueueTime::Cloud { time_ms } => {
                let estimate_ms = time_ms.saturating_sub(attempt.age_ms);
                let bound = self.latest_times_ms.get(&id);
                let submitted_ms = bound.map_or(estimate_ms, |bound| bound.limit_estimate(estimate_ms));
                Attempt { submitted_at_ms: Some(submitted_ms), ..*attempt }
            }
        };
    }
}

/// Bounds the time of a submission of an earlier boot by the authority's clock.
#[derive(Clone, Copy, Debug)]
pub struct SubmissionBound {
    pub not_after_ms: i64,
    /// The first and last time that an earlier reading gives, if that is later. An estimate between them shows that
    /// the reading behind `not_after_ms` lagged.
    pub earlier_reading_range_ms: Option<(i64, i64)>,
}

impl SubmissionBound {
    fn limit_estimate(&self, estimate_ms: i64) -> i64 {
        let is_confirmed = |(first_ms, last_ms)| (first_ms..=last_ms).contains(&estimate_ms);
        if self.earlier_reading_range_ms.is_some_and(is_confirmed) {
            estimate_ms
        } else {
            estimate_ms.min(self.not_after_ms)
        }
    }
}
