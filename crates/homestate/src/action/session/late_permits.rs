//! Dates the permit of a large action whose upload took longer than a permit's lifetime.
//!
//! A renewal would take as long. So a small lookup follows the grant, and the authority's clock tells how long before that
//! lookup the gate granted the permit.

use std::collections::{BTreeMap, BTreeSet};

use super::requests::MIN_LOOKUP_BYTES;
use crate::{BootTime, action::entry::Entry};

#[derive(Debug, Default)]
pub(super) struct LatePermits {
    /// By request id, the authority's time of each grant whose lookup has yet to be sent.
    pub grant_times_ms: BTreeMap<String, i64>,
    /// The actions that had a late permit. They renew it one at a time, so that no upload delays another's lookup.
    pub request_ids: BTreeSet<String>,
}

impl LatePermits {
    pub fn add_permit(&mut self, entry: &Entry, grant_time_ms: i64) {
        if entry.encoded_bytes >= MIN_LOOKUP_BYTES {
            self.grant_times_ms.insert(entry.submission.request_id.clone(), grant_time_ms);
            self.request_ids.insert(entry.submission.request_id.clone());
        }
    }
}

/// Returns the earliest local time of a grant, given that a later lookup left at `sent_at` and was answered at
/// `lookup_time_ms`. Returns `None` if the authority's clock has not advanced, because it may be stopped.
pub(super) fn compute_grant_time(grant_time_ms: i64, lookup_time_ms: i64, sent_at: BootTime) -> Option<BootTime> {
    let elapsed_ms = (lookup_time_ms > grant_time_ms).then(|| lookup_time_ms.abs_diff(grant_time_ms))?;
    Some(BootTime { uptime_ms: sent_at.uptime_ms.checked_sub(elapsed_ms)?, ..sent_at })
}
