//! A webhook that is running when its household's leader changes.
//!
//! `unknown` lets the application report `failed`, which frees the money and the idempotency key. So the former leader
//! renews its start record while the request runs, and its successor ends the effect only once the renewals have stopped.
//! This applies to a target that is not idempotent. Any other gets the request again, after one renewal timeout in which
//! the former leader can store a `Retry-After`.

use std::{convert::Infallible, time::Duration};

use homestate_core::{
    HouseholdId,
    contract::{ActionId, Request, Response},
};
use tokio::time::sleep;

use super::{LISTING_RETRY_DELAY, OutboxAuthority, Target};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns how long a new leader waits for its predecessor. It leaves half of a short retry window for the retry.
fn get_predecessor_timeout(target: Option<&Target>) -> Duration {
    let retry_window_ms = target.and_then(|target| target.get_terms().retry_window_ms);
    retry_window_ms.map_or(RENEWAL_TIMEOUT, |window_ms| RENEWAL_TIMEOUT.min(Duration::from_millis(window_ms / 2)))
}

/// Renews the start record of `id` whenever another node leads the household, until it is dropped.
pub(super) async fn renew_start(authority: &dyn OutboxAuthority, household: HouseholdId, id: &ActionId) -> Infallible {
    loop {
        sleep(RENEWAL_INTERVAL).await;
        if !authority.is_leader(household)
            && let Err(error) = authority.submit_request(household, Request::RenewAttempt { id: id.clone() }).await
        {
            tracing::info!(%household, "cannot renew the start record of a webhook: {error:#}");
        }
    }
}

/// An effect's start record, and the term that this node led before it read the record.
pub(super) struct ObservedStart {
    pub start: Option<(u64, i64)>,
    pub term: Option<u64>,
}

impl ObservedStart {
    /// Returns when the attempt of any earlier leader has ended or is no longer renewed, or `None` when this node does
    /// not lead. A task can outlive a term, so each term reads the start record again.
    pub async fn wait_for_predecessor(
        &mut self,
        authority: &dyn OutboxAuthority,
        household: HouseholdId,
        id: &ActionId,
        target: Option<&Target>,
    ) -> Option<()> {
        loop {
            if self.term == Some(authority.get_led_term(household)?) {
                if self.start.is_none() {
                    return Some(());
                }
                sleep(get_predecessor_timeout(target)).await;
            }
            let term = authority.get_led_term(household);
            let Ok(Response::Outbox(entries)) = authority.submit_request(household, Request::GetOutbox).await else {
                sleep(LISTING_RETRY_DELAY).await;
                continue;
            };
            let start = entries.get(id).and_then(|entry| entry.start);
            *self = Self { start: start.filter(|_| (start, term) != (self.start, self.term)), term };
        }
    }
}
