//! The handler that exports a household's past. It runs as a task, as the steps in [`super::backup`] do.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures::{StreamExt, stream};
use homestate_backup::{CurrentLog, ExportedItems};
use homestate_core::{HouseholdId, item::Item};
use parking_lot::Mutex;

use super::{
    backup_types::*,
    outdated_copies::{CopyScope, find_copy_gap},
};
use crate::{
    Node, NodeError, NodeResult,
    archive::{open_repository, watch_location},
    http::JsonBody,
};

/// A part of the response takes no further item once it has this much.
const CHUNK_BYTES: usize = 256 << 10;
const LIST_PAGE_ITEMS: usize = 1024;
/// An export waits this long for the archive to reach the present. If its store is down, the export fails anyway.
const EXPORT_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn export_household(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    JsonBody(body): JsonBody<ExportHousehold>,
) -> NodeResult<Response> {
    let (name, task_node) = (format!("export {household} {body:?}"), node.clone());
    let watched_location = body.location.clone().or(node.get_archive_setting().map(|setting| setting.location));
    let task = async move {
        let node = &task_node;
        let location = body.location.or(node.get_archive_setting().map(|setting| setting.location));
        let location =
            location.ok_or_else(|| NodeError::Conflict("the cluster has no archive; name a location".into()))?;
        node.consensus.read_barrier(household.shard, node.require_led_term(household.shard)?).await?;
        let head = node.storage.get_household(household).map_or(0, |handle| handle.get_head().position);
        let mut current_log = CurrentLog::from_storage(&node.storage, household);
        let is_archive = node.get_archive_setting().is_some_and(|setting| setting.location == location);
        if head == 0
            && !is_archive
            && find_copy_gap(node, &location, CopyScope::Household(household), body.known_archive).await?.is_some()
        {
            current_log = CurrentLog::Ahead;
        }
        let _ = tokio::time::timeout(EXPORT_FLUSH_TIMEOUT, node.wait_until_archived(household, head)).await;
        let repository = open_repository(&location).await?;
        let open_location = |location: String| async move { open_repository(&location).await.ok() };
        let items = repository
            .export_household(household, body.time_ms, current_log, &node.config.data_directory, open_location)
            .await?;
        let has_later_keys = body.with_deletions && head > 0;
        let later_keys = if has_later_keys { list_later_keys(node, household, &items).await? } else { Vec::new() };
        Ok(Arc::new(Mutex::new(Some(encode_export(items, later_keys)))))
    };
    let result = node.backup_tasks.poll_task(name, watch_location(watched_location, task)).await?;
    // If another copy of the request has taken the body, the next one starts again.
    Ok(match result.and_then(|body| body.lock().take()) {
        Some(body) => ([(CONTENT_TYPE, "application/json")], body).into_response(),
        None => Json(HouseholdExport::default()).into_response(),
    })
}

/// Returns a finished [`HouseholdExport`], whose items are encoded as the client reads them.
fn encode_export(items: ExportedItems, later_keys: Vec<String>) -> Body {
    let chunks = stream::try_unfold(items.enumerate(), |mut items| async {
        let encode_chunk = move || {
            let mut chunk = Vec::new();
            while chunk.len() < CHUNK_BYTES
                && let Some((index, item)) = items.next()
            {
                chunk.extend((index > 0).then_some(b','));
                serde_json::to_writer(&mut chunk, &convert_item(item?)).map_err(NodeError::from_storage)?;
            }
            NodeResult::Ok((!chunk.is_empty()).then_some((chunk, items)))
        };
        tokio::task::spawn_blocking(encode_chunk).await.map_err(NodeError::from_unavailable)?
    });
    let [start, end] =
        [r#"{"done":true,"items":["#.to_owned(), format!(r#"],"later_keys":{}}}"#, serde_json::json!(later_keys))]
            .map(|text| stream::iter([Ok(text.into_bytes())]));
    Body::from_stream(start.chain(chunks).chain(end))
}

/// Returns the household's current keys that `items` lacks, from one snapshot.
async fn list_later_keys(node: &Arc<Node>, household: HouseholdId, items: &ExportedItems) -> NodeResult<Vec<String>> {
    node.read_household(household, |log| {
        let (mut later_keys, mut after_key) = (Vec::new(), None::<String>);
        loop {
            let page = log.list_items("", after_key.as_deref(), LIST_PAGE_ITEMS)?;
            let Some(last) = page.last() else { return Ok(later_keys) };
            after_key = Some(last.key.clone());
            later_keys.extend(page.into_iter().map(|item| item.key).filter(|key| !items.contains_key(key)));
        }
    })
    .await
}

fn convert_item(Item { key, versions }: Item) -> ExportedItem {
    let versions = versions.into_iter().map(|live| ExportedVersion {
        version: live.version,
        device: live.device,
        value_base64: live.value.map(|value| STANDARD.encode(value)),
    });
    ExportedItem { key, versions: versions.collect() }
}
