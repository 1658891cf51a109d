//! Selects the connection of a forwarded request. A frame waits behind all that is in its connection's socket buffer, so
//! large transfers must not share a connection with actions.

use axum::{
    body::{Body, HttpBody},
    http::Request,
};
use homestate_api::{
    Access,
    http::{CHANGE_STREAM_PATH, SMALL_BODY_BYTES, find_access},
};

use crate::{admin, events};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum TrafficClass {
    /// Small requests with small responses: actions, writes and most internal requests.
    Small,
    /// Reads of one item and admin requests, whose responses are usually small.
    Variable,
    /// Small events, except while a stream catches up.
    ChangeStream,
    /// Pages, exports and large request bodies.
    Bulk,
}

pub(super) fn classify_request(request: &Request<Body>) -> TrafficClass {
    let path = request.uri().path();
    let has_large_body = request.body().size_hint().lower() > SMALL_BODY_BYTES as u64;
    let is_internal_page =
        path == events::READ_PATH || path.starts_with(admin::SHARD_HOUSEHOLDS_PATH.trim_end_matches("{shard}"));
    if has_large_body || is_internal_page || path.ends_with("/export") || find_access(path) == Access::ReadPage {
        TrafficClass::Bulk
    } else if path.ends_with(CHANGE_STREAM_PATH) {
        TrafficClass::ChangeStream
    } else if path.ends_with("/get") || path.starts_with("/v1/admin/") {
        TrafficClass::Variable
    } else {
        TrafficClass::Small
    }
}
