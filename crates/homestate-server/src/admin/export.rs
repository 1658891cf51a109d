//! The handler that exports a household's past. It runs as a task, as the steps in [`super::backup`] do.

use std::{iter, sync::Arc, time::Duration};

use axum::{
    Json,
    body::Body,
    extract::{Path, State},
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures::stream;
use homestate_api::MAX_PAGE_VALUE_BYTES;
use homestate_backup::{BackupError, CurrentLog, ExportContext, ExportedItems};
use homestate_core::{
    Error, HouseholdId,
    item::{Item, LiveVersion},
    view::ItemView,
};
use parking_lot::Mutex;
use serde::Serialize;

use super::backup_types::*;
use crate::{
    Node, NodeError, NodeResult,
    archive::{get_first_lineage_id, get_running_archive, open_repository, watch_location},
    http::JsonBody,
};

/// A part of the response takes no further version once it has this much.
const CHUNK_BYTES: usize = 256 << 10;
const LIST_PAGE_ITEMS: usize = 1024;
/// An export waits this long for the archive to reach the present. If its store is down, the export fails anyway.
const EXPORT_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

fn format_export_prefix(household: HouseholdId) -> String {
    format!("export {household} ")
}

impl Node {
    /// Drops this node's unfetched exports of `household` with their values. A client that still waits starts its own again.
    pub(crate) async fn cancel_exports(&self, household: HouseholdId) {
        self.backup_tasks.cancel_tasks(&format_export_prefix(household)).await;
    }
}

pub async fn export_household(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    JsonBody(body): JsonBody<ExportHousehold>,
) -> NodeResult<Response> {
    let (name, task_node) = (format!("{}{body:?}", format_export_prefix(household)), node.clone());
    let watched_location = body.location.clone().or(node.get_archive_setting().map(|setting| setting.location));
    let task = async move {
        let node = &task_node;
        let location = body.location.or(node.get_archive_setting().map(|setting| setting.location));
        let location =
            location.ok_or_else(|| NodeError::Conflict("the cluster has no archive; name a location".into()))?;
        node.consensus.read_barrier(household.shard, node.require_led_term(household.shard)?).await?;
        let head = node.storage.get_household(household).map_or(0, |handle| handle.get_head().position);
        let mut current_log = CurrentLog::from_storage(&node.storage, household);
        let repository = open_repository(&location).await?;
        let is_archive = match node.get_archive_setting() {
            Some(setting) => setting.has_location(&location),
            // The cluster awaits its restore.
            None => {
                let lineage_id = body.lineage_id.unwrap_or(get_first_lineage_id(node));
                repository.read_register().await?.require_restorable(lineage_id).is_ok()
            }
        };
        // A household that the cluster lacks may have continued at the archive.
        if head == 0 && !is_archive {
            current_log = CurrentLog::Ahead;
        }
        let _ = tokio::time::timeout(EXPORT_FLUSH_TIMEOUT, node.wait_until_archived(household, head)).await;
        let archive = match get_running_archive(node) {
            _ if head > 0 || node.storage.is_deletion_unarchived(household) => None,
            Some(setting) => Some(open_repository(&setting.location).await?),
            // A cluster that awaits its restore, or a drill, knows no later location.
            None if is_archive && (node.get_archive_setting().is_none() || node.is_drill()) => Some(repository.clone()),
            None => None,
        };
        let is_source_archive = is_archive && get_running_archive(node).is_some();
        let highest_generation = node.storage.get_shard_status(household.shard).highest_generation;
        let reserve_bytes = node.storage.read_free_space().map_err(NodeError::from_storage)?.reserve_bytes;
        let open_location = |location: String| async move { open_repository(&location).await.ok() };
        let mut items = homestate_backup::export_household(
            &repository,
            household,
            body.scope.as_deref(),
            body.time_ms,
            ExportContext { current_log, highest_generation, archive, is_source_archive, reserve_bytes },
            &node.config.data_directory,
            open_location,
        )
        .await?;
        if head > 0 && !node.query_household(household, |reader| items.apply_current_log(reader)).await? {
            return Err(BackupError::UnknownErasures(household).into());
        }
        let mut later_keys = None;
        if body.with_deletions && head > 0 {
            add_current_keys(node, household, &mut items).await?;
            let find_keys = move || items.find_later_keys().map(|keys| (items, Some(keys)));
            (items, later_keys) =
                tokio::task::spawn_blocking(find_keys).await.map_err(NodeError::from_unavailable)??;
        }
        Ok(Arc::new(Mutex::new(Some(encode_export(items, later_keys.into_iter().flatten())))))
    };
    let result = node.backup_tasks.poll_task(name, watch_location(watched_location, task)).await?;
    // If another copy of the request has taken the body, the next one starts again.
    Ok(match result.and_then(|body| body.lock().take()) {
        Some(body) => ([(CONTENT_TYPE, "application/json")], body).into_response(),
        None => Json(HouseholdExport::default()).into_response(),
    })
}

/// Returns a finished [`HouseholdExport`], whose items are encoded as the client reads them.
fn encode_export(
    items: ExportedItems,
    later_keys: impl Iterator<Item = homestate_backup::Result<String>> + Send + 'static,
) -> Body {
    let iter_text = |text: &str| iter::once(Ok(text.into()));
    let omitted_scopes = serde_json::Value::from(items.get_omitted_scopes());
    let parts = iter_text(&format!(r#"{{"done":true,"omitted_scopes":{omitted_scopes},"items":["#))
        .chain(encode_items(items))
        .chain(iter_text(r#"],"later_keys":["#))
        .chain(encode_elements(later_keys))
        .chain(iter_text("]}"));
    let chunks = stream::try_unfold(parts, |mut parts| async {
        let encode_chunk = move || {
            let mut chunk = Vec::new();
            while chunk.len() < CHUNK_BYTES
                && let Some(part) = parts.next()
            {
                chunk.extend(part?);
            }
            NodeResult::Ok((!chunk.is_empty()).then_some((chunk, parts)))
        };
        tokio::task::spawn_blocking(encode_chunk).await.map_err(NodeError::from_unavailable)?
    });
    Body::from_stream(chunks)
}

fn encode_elements<T: Serialize>(
    elements: impl Iterator<Item = homestate_backup::Result<T>>,
) -> impl Iterator<Item = NodeResult<Vec<u8>>> {
    elements.enumerate().map(|(index, element)| {
        let mut text = Vec::from_iter((index > 0).then_some(b','));
        serde_json::to_writer(&mut text, &element?).map_err(NodeError::from_storage)?;
        Ok(text)
    })
}

/// Gives `items` the household's current keys, from one snapshot.
async fn add_current_keys(node: &Arc<Node>, household: HouseholdId, items: &mut ExportedItems) -> NodeResult<()> {
    node.query_household(household, |reader| {
        let (prefix, mut after_key) = (items.build_prefix(), None::<String>);
        loop {
            // A page without values has no read-ahead, so only one with a large conflict is read that way.
            reader.set_max_item_bytes(MAX_PAGE_VALUE_BYTES, false);
            let mut result = reader.fetch_items(&prefix, after_key.as_deref(), LIST_PAGE_ITEMS);
            if result.is_err() && reader.get_oversized_item_bytes().is_some() {
                reader.set_max_item_bytes(MAX_PAGE_VALUE_BYTES, true);
                result = reader.fetch_items(&prefix, after_key.as_deref(), LIST_PAGE_ITEMS);
            }
            let (page, is_exhausted) = result?;
            for Item { key, .. } in page {
                items.add_current_key(&key).map_err(|error| Error::Storage(error.to_string()))?;
                after_key = Some(key);
            }
            if is_exhausted {
                return Ok(());
            }
        }
    })
    .await
}

/// Yields the text of a list of [`ExportedItem`], one version at a time.
fn encode_items(items: ExportedItems) -> impl Iterator<Item = NodeResult<Vec<u8>>> {
    let mut versions = items.into_versions().peekable();
    iter::from_fn(move || {
        let result =
            versions.next()?.map_err(NodeError::from).and_then(|(key, LiveVersion { version, device, value, .. })| {
                let start = key.map(|key| format!(r#"{{"key":{},"versions":["#, serde_json::Value::from(key)));
                let mut text = start.unwrap_or_default().into_bytes();
                let version =
                    ExportedVersion { version, device, value_base64: value.map(|value| STANDARD.encode(value)) };
                serde_json::to_writer(&mut text, &version).map_err(NodeError::from_storage)?;
                text.extend(match versions.peek() {
                    Some(Ok((Some(_), _))) => &b"]},"[..],
                    Some(_) => b",",
                    None => b"]}",
                });
                Ok(text)
            });
        Some(result)
    })
}
