//! Closes a cluster until its restore is complete, because it cannot tell what exists.
//!
//! Nodes that are about to form a cluster for a restore have a marker file, from which the cluster map gets a record. A
//! restore starts by creating the archive's setting, whose phase decides from then on.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use axum::{
    Extension, Json,
    extract::{MatchedPath, Request, State},
    http::{Method, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};
use homestate_consensus::{ClusterChange, ClusterMap, CommandId};
use homestate_core::system;

use super::{
    cluster_state::has_inherited_settings,
    setting::{decode_archive_setting, decode_record},
};
use crate::{Node, NodeError, NodeResult, admin::Done};

/// True from the formation of a cluster for a restore until that is complete or given up.
const AWAITS_RESTORE_RECORD: &str = "awaits_restore";
const RECORD_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const AWAITED_RESTORE_CAUSE: &str =
    "the cluster awaits its restore; run `cluster restore`, or start empty by `cluster bootstrap --without-restore`";

pub(crate) fn get_restore_marker_path(data_directory: &Path) -> PathBuf {
    data_directory.join("awaits-restore")
}

/// How much of the API a cluster serves before its restore is complete.
#[derive(Debug, PartialEq)]
enum RouteAccess {
    Open,
    /// Open once the household's shard is restored, which [`Node::check_serving`] decides at its leader.
    PerShard,
    Closed,
}

fn classify_route(method: &Method, route: &str) -> RouteAccess {
    const OPEN_ADMIN_GROUPS: [&str; 6] = ["cluster", "node", "archive", "backups", "restores", "shards"];
    let admin_group = route.strip_prefix("/v1/admin/").and_then(|rest| rest.split('/').next());
    match route {
        _ if admin_group.is_some_and(|group| OPEN_ADMIN_GROUPS.contains(&group)) => RouteAccess::Open,
        "/v1/admin/households/{household}/export" => RouteAccess::Open,
        "/v1/admin/households/{household}" if method == Method::PUT => RouteAccess::Closed,
        _ if route.contains("/households/{household}") => RouteAccess::PerShard,
        _ => RouteAccess::Closed,
    }
}

impl Node {
    fn get_restore_marker(&self) -> &AtomicBool {
        let read_marker = || get_restore_marker_path(&self.config.data_directory).exists().into();
        self.archive.restore_marker.get_or_init(read_marker)
    }

    fn is_formed_for_restore(&self, map: &ClusterMap) -> bool {
        let has_marker = || self.get_restore_marker().load(SeqCst) && !map.is_recreated();
        decode_record(&map.records, AWAITS_RESTORE_RECORD).unwrap_or_else(has_marker)
    }

    /// Reports whether the cluster was formed for a restore that has not started.
    pub(crate) fn awaits_restore(&self) -> bool {
        self.consensus.with_cluster_map(|map| self.is_formed_for_restore(map) && decode_archive_setting(map).is_none())
    }

    /// As [`Self::awaits_restore`], for a command that the operator must not repeat unchanged.
    pub(crate) fn check_no_awaited_restore(&self) -> NodeResult<()> {
        if self.awaits_restore() { Err(NodeError::Conflict(AWAITED_RESTORE_CAUSE.to_owned())) } else { Ok(()) }
    }

    /// Fails while the cluster awaits its restore, or that has started and is not complete.
    pub(crate) fn check_restore_complete(&self) -> NodeResult<()> {
        self.consensus.with_cluster_map(|map| match decode_archive_setting(map) {
            Some(setting) if setting.phase.is_restoring() => Err(NodeError::from_unavailable(
                "a restore of the cluster has not finished; if it was interrupted, run `cluster restore` again",
            )),
            None if self.is_formed_for_restore(map) => Err(NodeError::from_unavailable(AWAITED_RESTORE_CAUSE)),
            _ => Ok(()),
        })
    }

    /// Fails while this node's map lacks the settings that the cluster's restore takes from the backup.
    pub(super) fn check_restored_shard_open(&self) -> NodeResult<()> {
        let lacks_settings = self.consensus.with_cluster_map(|map| match decode_archive_setting(map) {
            Some(setting) => setting.phase.is_restoring() && !has_inherited_settings(map, &setting),
            None => self.is_formed_for_restore(map),
        });
        match lacks_settings {
            true => {
                Err(NodeError::from_unavailable("this node does not have the settings of the restored cluster yet"))
            }
            false => Ok(()),
        }
    }

    /// Fails if a shard that no restore has reached is empty only because the cluster's restore is not complete.
    pub(super) fn check_unrestored_shard_open(&self) -> NodeResult<()> {
        match self.consensus.with_cluster_map(|map| self.is_formed_for_restore(map)) {
            true => self.check_restore_complete(),
            false => Ok(()),
        }
    }
}

/// Middleware of both APIs. Until a restore is complete, it serves only the routes that [`classify_route`] lists.
pub(crate) async fn check_route_open(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let Err(error) = node.check_restore_complete() else { return next.run(request).await };
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    match classify_route(request.method(), route) {
        RouteAccess::Open => next.run(request).await,
        RouteAccess::PerShard if !node.awaits_restore() => {
            let response = next.run(request).await;
            // The restore may still add the household's shard, or the household to a shard that was serving before.
            if response.status() == StatusCode::NOT_FOUND { error.into_response() } else { response }
        }
        _ => error.into_response(),
    }
}

/// Records that the cluster which this node is about to form will be restored.
pub(crate) async fn announce_restore(State(node): State<Arc<Node>>) -> NodeResult<Json<Done>> {
    if node.consensus.get_cluster_map().version == 0 {
        let path = get_restore_marker_path(&node.config.data_directory);
        crate::files::write_private_file(&path, "").map_err(NodeError::from_unavailable)?;
        node.get_restore_marker().store(true, SeqCst);
    }
    Ok(Json(Done {}))
}

/// Lets a cluster that awaits its restore serve as an empty one.
pub(crate) async fn cancel_awaited_restore(
    State(node): State<Arc<Node>>,
    Extension(command): Extension<CommandId>,
) -> NodeResult<Json<Done>> {
    if node.get_archive_setting().is_some() {
        return node.check_restore_complete().map(|()| Json(Done {})).map_err(|_| {
            NodeError::Conflict("a restore has started; run `cluster restore` again, or empty every disk".to_owned())
        });
    }
    node.settings.enforce_setting(command, AWAITS_RESTORE_RECORD, &false).await.map(|()| Json(Done {}))
}

/// Call it once a restore is complete, so that a later one closes no shard that serves.
pub(crate) async fn clear_awaited_restore(node: &Node) -> NodeResult<()> {
    let is_set = node.settings.get_setting(AWAITS_RESTORE_RECORD) == Some(true);
    if is_set && node.check_restore_complete().is_ok() {
        node.settings.set_setting(AWAITS_RESTORE_RECORD, &false).await?;
    }
    Ok(())
}

/// Moves this node's marker into the cluster map, for the nodes that have none.
pub(super) async fn replicate_restore_marker(node: Arc<Node>) {
    if node.consensus.watch_cluster_map().wait_for(|map| map.version > 0).await.is_err() {
        return;
    }
    while node.get_restore_marker().load(SeqCst) {
        let replication = async {
            let map = node.settings.read_cluster_map().await?;
            let is_complete = decode_archive_setting(&map).is_some_and(|setting| !setting.phase.is_restoring());
            if !is_complete && node.is_formed_for_restore(&map) {
                let (key, value) = (AWAITS_RESTORE_RECORD.to_owned(), system::encode_value(&true)?.into());
                node.consensus.change_cluster(ClusterChange::InsertRecord { key, value }).await?;
            }
            NodeResult::Ok(())
        };
        match replication.await {
            // The file stays, because a restart may find an earlier map. Each later map overrides it.
            Ok(()) => return,
            Err(_) => tokio::time::sleep(RECORD_RETRY_INTERVAL).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{RouteAccess::*, *};

    #[test]
    fn route_is_closed_unless_it_is_listed() {
        for (method, route, expected) in [
            (Method::PUT, "/v1/admin/cluster/outbox", Open),
            (Method::POST, "/v1/admin/households/{household}/export", Open),
            (Method::POST, "/v1/households/{household}/{*operation}", PerShard),
            (Method::DELETE, "/v1/admin/households/{household}", PerShard),
            (Method::PUT, "/v1/admin/households/{household}", Closed),
            (Method::POST, "/v1/admin/households", Closed),
            (Method::POST, "/v1/admin/household-ids", Closed),
            (Method::POST, homestate_api::EVENTS_PATH, Closed),
            (Method::GET, "/v1/admin/cluster-report", Closed),
        ] {
            assert_eq!(classify_route(&method, route), expected, "{method} {route}");
        }
    }
}
