//! The change feed as server-sent events.
//!
//! Each page is its `item` events and then one `checkpoint` (or `reset`) event whose id is the
//! cursor. The next page is read only when the client has taken this one, so nothing is buffered.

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

use crate::{Backend, ChangePage, Changes, Error, Result};

pub(super) async fn stream_changes(backend: impl Backend, query: &str, headers: &HeaderMap) -> Result<Response> {
    let mut request: Changes = serde_urlencoded::from_str(query).map_err(Error::invalid_input)?;
    if let Some(cursor) = headers.get("last-event-id") {
        request.after = Some(cursor.to_str().map_err(Error::invalid_input)?.to_owned());
    }
    let notifications = backend.subscribe().await?;
    let first_page = backend.call(request.clone()).await?;
    let first_events = build_events(&first_page);
    let state = (backend, request, notifications, first_page.cursor, first_page.has_more);
    let later_events = stream::unfold(Some(state), async |state| {
        let (backend, request, mut notifications, cursor, has_more) = state?;
        if !has_more {
            notifications.next().await?;
        }
        Some(match backend.call(Changes { after: Some(cursor), ..request.clone() }).await {
            Ok(page) => (build_events(&page), Some((backend, request, notifications, page.cursor, page.has_more))),
            Err(error) => (vec![build_event("error", &error)], None),
        })
    });
    let events = stream::iter([first_events]).chain(later_events).flat_map(stream::iter).map(Ok::<_, Infallible>);
    Ok(Sse::new(events).keep_alive(KeepAlive::default()).into_response())
}

fn build_events(page: &ChangePage) -> Vec<Event> {
    let name = if page.reset { "reset" } else { "checkpoint" };
    let end = build_event(name, &serde_json::json!({ "has_more": page.has_more })).id(&page.cursor);
    page.items.iter().map(|item| build_event("item", item)).chain([end]).collect()
}

fn build_event(name: &str, data: &impl Serialize) -> Event {
    Event::default().event(name).json_data(data).expect("API types have only string keys")
}
