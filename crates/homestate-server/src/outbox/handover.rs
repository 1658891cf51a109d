//! A webhook that is running when its household's leader changes.
//!
//! `unknown` lets the application report `failed`, which frees the money and the idempotency key. So the former leader
//! renews its start record while the request runs, and its successor ends the effect only once the renewals have stopped.
//! This applies to a target that is not idempotent. Any other gets the request again.

use std::{convert::Infallible, time::Duration};

use homestate_core::{
    HouseholdId,
    contract::{ActionId, Request, Response},
};
use tokio::time::sleep;

use super::OutboxAuthority;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);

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

/// Returns when the attempt of an earlier leader, whose start record is `start`, has ended or is no longer renewed.
pub(super) async fn wait_for_predecessor(
    authority: &dyn OutboxAuthority,
    (household, id): &(HouseholdId, ActionId),
    mut start: Option<(u64, i64)>,
) {
    while start.is_some() && authority.is_leader(*household) {
        sleep(RENEWAL_TIMEOUT).await;
        if let Ok(Response::Outbox(entries)) = authority.submit_request(*household, Request::GetOutbox).await {
            start = entries.get(id).and_then(|entry| entry.start).filter(|current| Some(*current) != start);
        }
    }
}
