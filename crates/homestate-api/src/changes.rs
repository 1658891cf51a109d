//! The change feed. Its pages follow the log, so each costs only the writes that it covers.

use std::{collections::HashSet, ops::ControlFlow};

use homestate_core::{
    Knowledge, limits,
    log::LogSource,
    system::get_change_horizon,
    token::{Coverage, ReadPoint, ReadToken, has_seen},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Item, Result,
    read::{format_point, validate_token_prefix},
    resolve_limit,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Changes {
    #[serde(default)]
    pub prefix: String,
    /// The `cursor` of an earlier response, or the token of a list. By default the feed starts now.
    pub after: Option<String>,
    /// The most items in the page: 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ChangePage {
    /// The current state of each key that changed, in key order. A deleted key has no versions.
    pub items: Vec<Item>,
    /// Pass it as `after`.
    pub cursor: String,
    /// The changes continue in the next page.
    pub has_more: bool,
    /// The changes since `after` are no longer known. List the prefix again.
    pub reset: bool,
}

/// A cursor is a prefix token. Between two pages, a dot and the later point at which the items were read follow it.
pub fn list_changes(log: &mut dyn LogSource, request: &Changes) -> Result<ChangePage> {
    let prefix = &request.prefix;
    limits::validate_prefix(prefix)?;
    let (limit, point) = (resolve_limit(request.limit)?, log.get_read_point()?);
    let format_cursor =
        |point| ReadToken::for_prefix(prefix, false, point).with_coverage(Coverage::NoItems).to_string();
    let page = ChangePage { items: Vec::new(), cursor: format_cursor(point.clone()), has_more: false, reset: false };
    let mut parts = request.after.iter().flat_map(|text| text.split('.'));
    let Some(text) = parts.next() else { return Ok(page) };
    // Release 0.1.0 put something else after the dot.
    let previous_page = parts.next().and_then(|text| text.parse::<ReadToken>().ok());
    let since: ReadToken = text.parse()?;
    validate_token_prefix(&since, prefix)?;
    let seen = since.point.resolve_knowledge(log)?;
    if seen.cursor.position < get_change_horizon(log)?
        || !has_seen(log, &seen)?
        || !since.is_last_page_covered_by(log)?
        || !previous_page.map_or(Ok(true), |page| page.point.is_covered_by(log))?
    {
        return Ok(ChangePage { reset: true, ..page });
    }
    let (keys, mut resumption) = list_changed_keys(log, &seen, prefix, limit)?;
    let mut items = log.fetch_keys(&keys)?;
    if items.len() < keys.len() {
        resumption = list_changed_keys(log, &seen, prefix, items.len())?.1;
    }
    items.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    let items = items.into_iter().map(|item| Item::new(item, point.clone())).collect();
    let has_more = resumption.is_some();
    let cursor = resumption.map(|knowledge| format_cursor(ReadPoint::new(log.get_household(), knowledge)));
    let cursor = cursor.map(|cursor| format!("{cursor}.{}", format_point(point)));
    Ok(ChangePage { items, cursor: cursor.unwrap_or(page.cursor), has_more, reset: false })
}

/// Returns the first `limit` keys that changed after `seen`, and if more follow, the knowledge that resumes after them.
fn list_changed_keys(
    log: &mut dyn LogSource,
    seen: &Knowledge,
    prefix: &str,
    limit: usize,
) -> Result<(Vec<String>, Option<Knowledge>)> {
    let (mut keys, mut listed_keys) = (Vec::new(), HashSet::new());
    let resumption = log.scan_unseen_keys(seen, prefix, limit, &mut |key| {
        if !listed_keys.contains(key) {
            if keys.len() == limit {
                return ControlFlow::Break(());
            }
            listed_keys.insert(key.to_owned());
            keys.push(key.to_owned());
        }
        ControlFlow::Continue(())
    })?;
    Ok((keys, resumption))
}
