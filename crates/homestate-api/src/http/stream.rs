//! The change feed as server-sent events.
//!
//! Each page is its `item` events, on a device the events of actions, and then one `checkpoint` (or `reset`) event whose id is the
//! cursor. The next page is read only when the client has taken this one, and each counts against the memory budget.

use std::{collections::HashMap, time::Duration};

use axum::{
    body::{Body, Bytes},
    http::{HeaderMap, header},
    response::{IntoResponse, Response},
};
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use homestate_core::{contract::ActionId, events::ActionProgress};
use serde::Serialize;
use tokio::time::timeout;

use super::{
    MemoryReservation, NO_BUFFERING_HEADER, PAGE_BYTES, SMALL_BODY_BYTES,
    deferred::{encode_json, insert_values},
};
use crate::{Availability, Backend, Changes, Error, ListActionChanges, Operation, Result};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const KEEPALIVE_COMMENT: &[u8] = b":\n\n";
/// A stream that has forgotten an action's status repeats its earlier events.
const MAX_KNOWN_ACTION_COUNT: usize = 4096;

type Chunks = BoxStream<'static, Result<Bytes>>;

pub(super) async fn stream_changes(
    backend: impl Backend,
    availability: Availability,
    query: &str,
    headers: &HeaderMap,
    reservation: MemoryReservation,
) -> Result<Response> {
    let mut request: Changes = serde_urlencoded::from_str(query).map_err(Error::invalid_input)?;
    if let Some(cursor) = headers.get("last-event-id") {
        request.after = Some(cursor.to_str().map_err(Error::invalid_input)?.to_owned());
    }
    let notifications = backend.subscribe().await?;
    let has_actions = availability == Availability::Device;
    let actions = has_actions.then(|| ActionFeed { after: request.after.clone(), known_statuses: HashMap::new() });
    let mut feed = Feed { backend, request, reservation, has_more: false, actions };
    let first_events = feed.read_page().await?;
    let later_events = stream::unfold(Some((feed, notifications)), async |state| {
        let (mut feed, mut notifications) = state?;
        feed.reservation.shrink_to(0);
        if !feed.has_more {
            notifications.next().await?;
        }
        Some(match feed.read_page().await {
            Ok(events) => (events, Some((feed, notifications))),
            Err(error) => (build_chunks(encode_event("error", &error, None)), None),
        })
    });
    let later_events = stream::unfold(Box::pin(later_events), async |mut pages| {
        let page = timeout(KEEPALIVE_INTERVAL, pages.next()).await;
        Some((page.unwrap_or_else(|_| Some(build_chunks(KEEPALIVE_COMMENT.into())))?, pages))
    });
    let body = Body::from_stream(first_events.chain(later_events.flatten()).flat_map(split_chunk));
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    Ok((headers, NO_BUFFERING_HEADER, body).into_response())
}

fn build_chunks(text: Vec<u8>) -> Chunks {
    stream::iter([Ok(text.into())]).boxed()
}

/// Yields small copies, so that the connection's buffer keeps no page alive after its reservation has ended.
fn split_chunk(chunk: Result<Bytes>) -> Chunks {
    let Ok(mut unsent) = chunk else { return stream::iter([chunk]).boxed() };
    let copies = std::iter::from_fn(move || {
        let length = unsent.len().min(SMALL_BODY_BYTES);
        (length > 0).then(|| Ok(Bytes::copy_from_slice(&unsent.split_to(length))))
    });
    stream::iter(copies).boxed()
}

struct Feed<B> {
    backend: B,
    /// For the next page.
    request: Changes,
    reservation: MemoryReservation,
    has_more: bool,
    actions: Option<ActionFeed>,
}

struct ActionFeed {
    /// At or after the last checkpoint, so a client that resumes there misses no action.
    after: Option<String>,
    known_statuses: HashMap<ActionId, ActionProgress>,
}

impl ActionFeed {
    /// Appends the events through `page_cursor`, or further, to `text`.
    async fn read_events(&mut self, backend: &impl Backend, page_cursor: &str, text: &mut Vec<u8>) -> Result<()> {
        let after = self.after.take().unwrap_or_else(|| page_cursor.to_owned());
        let changes = backend.call(ListActionChanges { after }).await?;
        for status in changes.actions {
            let id = ActionId::new(&status.request_id, status.device);
            for event in status.list_events(self.known_statuses.get(&id)) {
                text.extend(encode_event(&event.event_type.to_string(), &status, None));
            }
            if self.known_statuses.len() == MAX_KNOWN_ACTION_COUNT {
                self.known_statuses.clear();
            }
            self.known_statuses.insert(id, status);
        }
        self.after = Some(changes.cursor);
        Ok(())
    }
}

impl<B: Backend> Feed<B> {
    /// Leaves the size of the events reserved, with room for one of their deferred values.
    async fn read_page(&mut self) -> Result<Chunks> {
        self.reservation.reserve_bytes(PAGE_BYTES).await?;
        let (response, values) = self.backend.execute_deferred(self.request.clone().into()).await?;
        let page = Changes::unwrap_response(response)?;
        let name = if page.reset { "reset" } else { "checkpoint" };
        let mut text = Vec::new();
        page.items.iter().for_each(|item| text.extend(encode_event("item", item, None)));
        if let Some(actions) = &mut self.actions {
            actions.after.take_if(|_| page.reset);
            actions.read_events(&self.backend, &page.cursor, &mut text).await?;
        }
        text.extend(encode_event(name, &serde_json::json!({ "has_more": page.has_more }), Some(&page.cursor)));
        text.shrink_to_fit();
        (self.request.after, self.has_more) = (Some(page.cursor), page.has_more);
        Ok(insert_values(text.into(), page.items, values, &self.reservation))
    }
}

/// Neither compact JSON nor a cursor has a line break.
fn encode_event(name: &str, data: &impl Serialize, id: Option<&str>) -> Vec<u8> {
    let end = id.map_or("\n\n".to_owned(), |id| format!("\nid: {id}\n\n"));
    [format!("event: {name}\ndata: ").as_bytes(), &encode_json(data), end.as_bytes()].concat()
}
