//! Orders the operator's changes to one household, so that no late copy of a request undoes a later one.
//!
//! A request runs only with the tag that the household's leader has issued in its term, and any change voids that tag.

use std::sync::Arc;

use axum::{
    RequestExt,
    extract::{MatchedPath, Path, Request, State},
    http::{HeaderValue, Method, header},
    middleware::Next,
    response::Response,
};
use homestate_core::HouseholdId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::preconditions::build_precondition_failure;
use crate::{Node, NodeError, NodeResult};

/// No leader issues it, so it only asks for the tag.
pub(super) const INITIAL_TAG: HeaderValue = HeaderValue::from_static("\"0\"");
/// Bounds the tags that were issued and never used.
const MAX_TAG_COUNT: usize = 1 << 16;

/// Each with the term in which it was issued.
#[derive(Default)]
pub(crate) struct ChangeTags(Mutex<FxHashMap<HouseholdId, (u64, HeaderValue)>>);

impl ChangeTags {
    /// Voids the household's tag, or returns it if the request `presented` another one.
    fn consume_tag(
        &self,
        household: HouseholdId,
        term: u64,
        presented: Option<&HeaderValue>,
    ) -> Result<(), HeaderValue> {
        let mut tags = self.0.lock();
        let issued = tags.remove(&household).filter(|(issued_term, _)| *issued_term == term).map(|(_, tag)| tag);
        if presented.is_some() && presented == issued.as_ref() {
            return Ok(());
        }
        if tags.len() >= MAX_TAG_COUNT {
            tags.clear();
        }
        let tag = issued.unwrap_or_else(generate_tag);
        tags.insert(household, (term, tag.clone()));
        Err(tag)
    }
}

fn generate_tag() -> HeaderValue {
    format!("\"{}\"", rand::random_range(1..=u64::MAX)).try_into().expect("the tag is ASCII")
}

/// Whether a later command or a restore can reverse the request.
fn is_reversible(method: &Method, route: &str) -> bool {
    matches!(
        (method, route.strip_prefix("/v1/admin/households/{household}")),
        (&Method::PUT, Some("/policy" | "/quota")) | (&Method::DELETE, Some("" | "/restore-hold"))
    )
}

/// Middleware at the household's leader.
pub(crate) async fn check_change_tag(
    State(node): State<Arc<Node>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> NodeResult<Response> {
    if !is_reversible(request.method(), route.as_str()) {
        return Ok(next.run(request).await);
    }
    let Path(household): Path<HouseholdId> = request.extract_parts().await.map_err(NodeError::from_invalid_input)?;
    let term = node.require_led_term(household.shard)?;
    if let Err(tag) = node.change_tags.consume_tag(household, term, request.headers().get(header::IF_MATCH)) {
        return Ok(build_precondition_failure(request.headers(), tag));
    }
    Ok(next.run(request).await)
}
