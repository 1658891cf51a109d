//! What all attempts of one HTTP request share, so that a repetition at the next leader changes nothing again.

use std::time::Duration;

use axum::http::{HeaderMap, HeaderValue};
use tokio::time::Instant;

/// Has the id, and the milliseconds since the arrival. The client's node replaces whatever the client has sent.
const ARRIVAL_HEADER: &str = "homestate-arrival";

tokio::task_local! {
    /// That of the service API's request which the task serves.
    pub(crate) static ARRIVAL: Arrival;
}

/// A request's arrival at the client's node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// Random.
    pub id: u64,
    pub time: Instant,
}

impl Arrival {
    pub fn generate() -> Self {
        Self { id: rand::random(), time: Instant::now() }
    }

    pub fn from_headers(headers: &HeaderMap) -> Option<Self> {
        let (id, elapsed_ms) = headers.get(ARRIVAL_HEADER)?.to_str().ok()?.split_once(' ')?;
        let (now, elapsed) = (Instant::now(), Duration::from_millis(elapsed_ms.parse().ok()?));
        Some(Self { id: id.parse().ok()?, time: now.checked_sub(elapsed).unwrap_or(now) })
    }

    pub(super) fn set_header(self, headers: &mut HeaderMap) {
        let value = format!("{} {}", self.id, self.time.elapsed().as_millis());
        headers.insert(ARRIVAL_HEADER, HeaderValue::try_from(value).expect("digits and a space are valid"));
    }
}
