//! The header with which a client makes the copies of one change of the cluster a single command.

use axum::http::HeaderMap;
use homestate_consensus::CommandId;

use crate::{Node, NodeError, NodeResult};

/// `MAP_VERSION/ID`, in decimal.
pub const COMMAND_HEADER: &str = "homestate-command";

/// Returns a value of [`COMMAND_HEADER`] with a new id.
pub(super) fn generate_command_header(map_version: u64) -> String {
    format!("{map_version}/{}", rand::random::<u64>())
}

/// A request without the header is a command of its own, which begins at `current_version`.
pub(crate) fn parse_command(headers: &HeaderMap, current_version: u64) -> NodeResult<CommandId> {
    let Some(value) = headers.get(COMMAND_HEADER) else {
        return Ok(CommandId { id: rand::random(), map_version: current_version });
    };
    let parse = || {
        let (map_version, id) = value.to_str().ok()?.split_once('/')?;
        Some(CommandId { id: id.parse().ok()?, map_version: map_version.parse().ok()? })
    };
    parse().filter(|command| command.map_version <= current_version).ok_or_else(|| {
        NodeError::from_invalid_input(format!(
            "the header {COMMAND_HEADER} is {value:?}; expected MAP_VERSION/ID, with a map version of at most \
             {current_version} and an unsigned 64-bit id"
        ))
    })
}

/// A change of the archive has several steps, and the first is at its location. So its command is committed before them.
/// A backup to a running archive is no command, and needs no metadata group.
pub(super) async fn begin_archive_command(node: &Node, headers: &HeaderMap) -> NodeResult<CommandId> {
    let version =
        if headers.contains_key(COMMAND_HEADER) { node.settings.read_cluster_map().await?.version } else { u64::MAX };
    let command = parse_command(headers, version)?;
    node.commit_archive_command(command).await.map(|()| command)
}
