//! The change feed. Its pages follow the log, so each costs only the writes that it covers.

use std::{
    collections::HashSet,
    hash::{DefaultHasher, Hash, Hasher},
    ops::ControlFlow,
};

use homestate_core::{
    Knowledge,
    erasure::DeletedScope,
    log::LogSource,
    scope::Scope,
    scope::ScopeId,
    system::has_all_changes,
    token::{Coverage, ReadPoint, ReadToken, has_seen},
};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::read::{format_point, validate_token_prefix};
use crate::{Item, LocalBackend, Result, local::ExecuteOnDevice, resolve_limit};

/// A cursor lists at most this many actors with unsynced writes, so that it fits a URL and a header.
const MAX_CURSOR_ACTORS: usize = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Changes {
    #[serde(default)]
    pub prefix: String,
    /// The `cursor` of an earlier response, or the token of a list. By default the feed starts now.
    pub after: Option<String>,
    /// The most items in the page: 1 to 10,000, by default 1,000.
    pub limit: Option<usize>,
    /// By default the default scope.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

impl ExecuteOnDevice for Changes {
    async fn execute(self, backend: &LocalBackend) -> Result<ChangePage> {
        backend.read_store(|view| list_changes(view, &self))
    }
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
/// A third part is a [`ScanOffset`] from the token.
pub fn list_changes(log: &mut dyn LogSource, request: &Changes) -> Result<ChangePage> {
    let scope = Scope::open(log, request.scope.as_deref())?;
    let prefix = &scope.encode_prefix(&request.prefix)?;
    log.check_subscribed(prefix)?;
    let (limit, point) = (resolve_limit(request.limit)?, log.get_read_point()?);
    let format_cursor =
        |point| ReadToken::for_prefix(prefix, false, point).with_coverage(Coverage::NoItems).to_string();
    let page = ChangePage { items: Vec::new(), cursor: format_cursor(point.clone()), has_more: false, reset: false };
    let mut parts = request.after.iter().flat_map(|text| text.split('.'));
    let Some(text) = parts.next() else { return Ok(page) };
    // Release 0.1.0 put something else after the dot.
    let previous_page = parts.next().and_then(|text| text.parse::<ReadToken>().ok());
    let since: ReadToken = text.parse()?;
    // The scope's name had another scope when the cursor was issued.
    if let Some(id) = ScopeId::from_key(since.read.get_name()).filter(|_| scope.get_id().is_some())
        && DeletedScope::load(log, id)?.is_some()
    {
        return Ok(ChangePage { reset: true, ..page });
    }
    validate_token_prefix(&since, prefix)?;
    let seen = since.point.resolve_knowledge(log)?;
    if !has_all_changes(log, prefix, seen.cursor.position)?
        || !has_seen(log, &seen)?
        || !since.is_last_page_covered_by(log)?
        || !previous_page.map_or(Ok(true), |page| page.point.is_covered_by(log))?
    {
        return Ok(ChangePage { reset: true, ..page });
    }
    let (seen, skipped_count) = match parts.next().and_then(ScanOffset::parse) {
        Some(offset) => offset.resolve(log, seen, prefix)?,
        None => (seen, 0),
    };
    let (keys, mut resumption) = list_changed_keys(log, &seen, prefix, limit)?;
    let items = log.fetch_keys(&keys)?;
    if items.len() < keys.len() {
        resumption = list_changed_keys(log, &seen, prefix, items.len())?.1;
    }
    let mut items = Vec::from_iter(items.into_iter().filter_map(|item| Item::decode(scope, item, point.clone())));
    items.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    let has_more = resumption.is_some();
    let cursor = resumption.map(|(knowledge, write_count)| {
        let mut start = ReadPoint::new(log.get_household(), knowledge);
        let mut offset = String::new();
        if start.knowledge.unpositioned.iter().nth(MAX_CURSOR_ACTORS).is_some() {
            if skipped_count > 0 || start.knowledge.unpositioned != seen.unpositioned {
                offset = format!(".{}-{}", skipped_count + write_count, hash_knowledge(&start.knowledge));
                start.knowledge.cursor = since.point.knowledge.cursor;
            }
            start.knowledge.unpositioned = since.point.knowledge.unpositioned;
            start.journal_range = since.point.journal_range;
        }
        format!("{}.{}{offset}", format_cursor(start), format_point(point))
    });
    Ok(ChangePage { items, cursor: cursor.unwrap_or(page.cursor), has_more, reset: false })
}

/// Names a knowledge of any size by the number of writes that a scan from an earlier one visits until it has it.
struct ScanOffset {
    write_count: usize,
    knowledge_hash: u64,
}

impl ScanOffset {
    fn parse(text: &str) -> Option<Self> {
        let (write_count, knowledge_hash) = text.split_once('-')?;
        Some(Self { write_count: write_count.parse().ok()?, knowledge_hash: knowledge_hash.parse().ok()? })
    }

    /// Returns the knowledge and its offset. That is `start` itself if a sync has changed the order of the writes, so
    /// the feed repeats changes and omits none.
    fn resolve(&self, log: &mut dyn LogSource, start: Knowledge, prefix: &str) -> Result<(Knowledge, usize)> {
        let mut skipped_writes = 0..self.write_count;
        let knowledge = log.scan_unseen_keys(&start, prefix, 1, &mut |_| {
            skipped_writes.next().map_or(ControlFlow::Break(()), |_| ControlFlow::Continue(()))
        })?;
        let knowledge = knowledge.filter(|knowledge| hash_knowledge(knowledge) == self.knowledge_hash);
        Ok(knowledge.map_or((start, 0), |knowledge| (knowledge, self.write_count)))
    }
}

fn hash_knowledge(knowledge: &Knowledge) -> u64 {
    let mut hasher = DefaultHasher::new();
    knowledge.hash(&mut hasher);
    hasher.finish()
}

/// The knowledge that resumes a scan, and the number of writes that the scan has passed.
type Resumption = (Knowledge, usize);

/// Returns the first `limit` keys that changed after `seen`, and if more follow, what resumes after them.
fn list_changed_keys(
    log: &mut dyn LogSource,
    seen: &Knowledge,
    prefix: &str,
    limit: usize,
) -> Result<(Vec<String>, Option<Resumption>)> {
    let (mut keys, mut listed_keys, mut write_count) = (Vec::new(), HashSet::new(), 0);
    let resumption = log.scan_unseen_keys(seen, prefix, limit, &mut |key| {
        if !listed_keys.contains(key) {
            if keys.len() == limit {
                return ControlFlow::Break(());
            }
            listed_keys.insert(key.to_owned());
            keys.push(key.to_owned());
        }
        write_count += 1;
        ControlFlow::Continue(())
    })?;
    Ok((keys, resumption.map(|knowledge| (knowledge, write_count))))
}
