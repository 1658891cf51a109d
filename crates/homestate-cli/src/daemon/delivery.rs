//! Counts a caller's read when its connection takes the response's last byte.
//!
//! A response that becomes an error, or that the client abandons earlier, is no read.

use std::sync::Arc;

use axum::{
    body::{Body, HttpBody},
    response::Response,
};
use futures::stream::BoxStream;
use homestate_api::{self as api, Backend, LocalBackend, PendingReads, Request, Result};
use http_body_util::BodyExt;
use parking_lot::Mutex;

/// The reads of one HTTP response. It is an extension of that response.
#[derive(Clone, Default)]
pub(super) struct ResponseReads(Arc<Mutex<Vec<PendingReads>>>);

/// Adds the reads of each result to those of the response. Without those, no result counts as a read.
#[derive(Clone)]
pub(super) struct RecordingBackend(pub LocalBackend, pub Option<ResponseReads>);

impl Backend for RecordingBackend {
    async fn execute(&self, request: Request) -> Result<api::Response> {
        let (response, reads) = self.0.execute_with_reads(request).await?;
        if let Some(ResponseReads(response_reads)) = &self.1 {
            response_reads.lock().push(reads);
        }
        Ok(response)
    }

    async fn subscribe(&self) -> Result<BoxStream<'static, ()>> {
        self.0.subscribe().await
    }
}

/// Middleware. It must be outside every layer that can replace or buffer the response.
pub(super) async fn record_delivered_reads(mut response: Response) -> Response {
    let Some(ResponseReads(reads)) = response.extensions_mut().remove() else { return response };
    let mut unsent_bytes = response.body().size_hint().lower();
    response.map(|body| {
        Body::new(body.inspect_frame(move |frame| {
            unsent_bytes = unsent_bytes.saturating_sub(frame.data_ref().map_or(0, |data| data.len() as u64));
            if unsent_bytes == 0 {
                reads.lock().drain(..).for_each(PendingReads::record);
            }
        }))
    })
}
