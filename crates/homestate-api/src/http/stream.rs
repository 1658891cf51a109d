//! The change feed as server-sent events.
//!
//! Each page is its `item` events and then one `checkpoint` (or `reset`) event whose id is the
//! cursor. The next page is read only when the client has taken this one, and each counts against the memory budget.

use std::convert::Infallible;

use axum::{
    http::HeaderMap,
    response::{
        IntoResponse, Response,
        sse::{Event, KeepAlive, Sse},
    },
};
use futures::{StreamExt, stream};
use serde::Serialize;

use super::{MemoryReservation, PAGE_BYTES};
use crate::{Backend, Changes, Error, Result};

pub(super) async fn stream_changes(
    backend: impl Backend,
    query: &str,
    headers: &HeaderMap,
    reservation: MemoryReservation,
) -> Result<Response> {
    let mut request: Changes = serde_urlencoded::from_str(query).map_err(Error::invalid_input)?;
    if let Some(cursor) = headers.get("last-event-id") {
        request.after = Some(cursor.to_str().map_err(Error::invalid_input)?.to_owned());
    }
    let notifications = backend.subscribe().await?;
    let mut feed = Feed { backend, request, reservation, has_more: false };
    let first_events = feed.read_page().await?;
    let later_events = stream::unfold(Some((feed, notifications)), async |state| {
        let (mut feed, mut notifications) = state?;
        feed.reservation.shrink_to(0);
        if !feed.has_more {
            notifications.next().await?;
        }
        Some(match feed.read_page().await {
            Ok(events) => (events, Some((feed, notifications))),
            Err(error) => (vec![build_event("error", &error).0], None),
        })
    });
    let events = stream::iter([first_events]).chain(later_events).flat_map(stream::iter).map(Ok::<_, Infallible>);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}

struct Feed<B> {
    backend: B,
    /// For the next page.
    request: Changes,
    reservation: MemoryReservation,
    has_more: bool,
}

impl<B: Backend> Feed<B> {
    /// Leaves the size of the events reserved.
    async fn read_page(&mut self) -> Result<Vec<Event>> {
        self.reservation.reserve_bytes(PAGE_BYTES).await?;
        let page = self.backend.call(self.request.clone()).await?;
        let name = if page.reset { "reset" } else { "checkpoint" };
        let (mut events, sizes): (Vec<_>, Vec<_>) =
            page.items.into_iter().map(|item| build_event("item", &item)).unzip();
        events.push(build_event(name, &serde_json::json!({ "has_more": page.has_more })).0.id(&page.cursor));
        self.reservation.shrink_to(sizes.into_iter().sum());
        (self.request.after, self.has_more) = (Some(page.cursor), page.has_more);
        Ok(events)
    }
}

/// Also returns the size of its data.
fn build_event(name: &str, data: &impl Serialize) -> (Event, usize) {
    let text = serde_json::to_string(data).expect("API types have only string keys");
    (Event::default().event(name).data(&text), text.len())
}
