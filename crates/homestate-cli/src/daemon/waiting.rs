//! Moves a large request that waits, for the cloud or for an effect, to a memory budget of its own.
//!
//! In the common budget it would keep reads and writes from running for as long as it waits.

use axum::{body::HttpBody, extract::Request as HttpRequest};
use futures::stream::BoxStream;
use homestate_api::{
    Backend, Request, Response, Result,
    http::{MemoryBudget, MemoryReservation, SMALL_BODY_BYTES},
};

use super::threads::ThreadLimits;

/// Twice the size of the unfinished actions that a store accepts.
const WAITING_BUDGET_BYTES: usize = 128 << 20;

#[derive(Clone)]
pub(super) struct WaitingBudget(MemoryBudget);

impl Default for WaitingBudget {
    fn default() -> Self {
        Self(MemoryBudget::new(WAITING_BUDGET_BYTES))
    }
}

impl WaitingBudget {
    /// Returns the backend for `request`, whose body is complete.
    pub fn wrap_backend<B>(self, backend: B, threads: ThreadLimits, request: &HttpRequest) -> WaitingBackend<B> {
        let reservation = MemoryReservation::from_extensions(request.extensions());
        WaitingBackend {
            backend,
            threads,
            budget: self.0,
            reservation,
            body_bytes: request.body().size_hint().lower() as usize,
        }
    }
}

#[derive(Clone)]
pub(super) struct WaitingBackend<B> {
    backend: B,
    threads: ThreadLimits,
    budget: MemoryBudget,
    /// The request's part of the common budget.
    reservation: MemoryReservation,
    body_bytes: usize,
}

impl<B: Backend> Backend for WaitingBackend<B> {
    async fn execute(&self, request: Request) -> Result<Response> {
        let _permit = self.threads.acquire_permit(&request).await;
        let may_wait = matches!(
            request,
            Request::SubmitAction(_) | Request::SubmitGroup(_) | Request::ReportOutcome(_) | Request::SetPolicy(_)
        );
        if !may_wait || self.body_bytes <= SMALL_BODY_BYTES {
            return self.backend.execute(request).await;
        }
        // The body's text is already freed.
        let _reservation = self.budget.try_reserve(self.body_bytes).await?;
        self.reservation.shrink_to(0);
        self.backend.execute(request).await
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        self.backend.subscribe().await
    }
}
