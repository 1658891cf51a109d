//! Counts a named caller's read when its connection takes the response's last byte.
//!
//! A response that becomes an error, or that the client abandons earlier, is no read.

use std::sync::Arc;

use axum::{
    body::{Body, HttpBody},
    response::Response,
};
use futures::stream::BoxStream;
use homestate::Caller;
use homestate_api::{self as api, Backend, Item, LocalBackend, Request, Result};
use homestate_core::token::ReadToken;
use http_body_util::BodyExt;
use parking_lot::Mutex;

/// The reads that one response has for `caller`. It is an extension of that response.
#[derive(Clone)]
pub(super) struct PendingReads {
    caller: Arc<Caller>,
    tokens: Arc<Mutex<Vec<ReadToken>>>,
}

impl PendingReads {
    pub fn new(caller: Arc<Caller>) -> Self {
        Self { caller, tokens: Arc::default() }
    }

    fn add_response(&self, response: &api::Response) {
        let mut tokens = self.tokens.lock();
        let items: &[Item] = match response {
            api::Response::Get(item) => std::slice::from_ref(item),
            api::Response::List(page) | api::Response::ListConflicts(page) => {
                tokens.extend(page.token.clone());
                &page.items
            }
            api::Response::Changes(page) => &page.items,
            api::Response::Search(hits) => &hits.items,
            api::Response::ListUnsynced(unsynced) => &unsynced.items,
            _ => &[],
        };
        tokens.extend(items.iter().map(|item| item.token.clone()));
    }
}

/// Adds each response of the backend to the pending reads, if there is a caller.
#[derive(Clone)]
pub(super) struct RecordingBackend(pub LocalBackend, pub Option<PendingReads>);

impl Backend for RecordingBackend {
    async fn execute(&self, request: Request) -> Result<api::Response> {
        self.0.execute(request).await.inspect(|response| self.1.iter().for_each(|reads| reads.add_response(response)))
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        self.0.subscribe().await
    }
}

/// Middleware. It must be outside every layer that can replace or buffer the response.
pub(super) async fn record_delivered_reads(mut response: Response) -> Response {
    let Some(PendingReads { caller, tokens }) = response.extensions_mut().remove() else { return response };
    let mut unsent_bytes = response.body().size_hint().lower();
    response.map(|body| {
        Body::new(body.inspect_frame(move |frame| {
            unsent_bytes = unsent_bytes.saturating_sub(frame.data_ref().map_or(0, |data| data.len() as u64));
            if unsent_bytes == 0 {
                tokens.lock().drain(..).for_each(|token| caller.record_read(&token));
            }
        }))
    })
}
