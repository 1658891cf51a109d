//! The header with which a client makes the copies of one change of the cluster a single command.

use axum::http::{HeaderMap, Method, request::Parts};
use homestate_consensus::{ClusterChange, CommandId};

use crate::{Node, NodeError, NodeResult, archive::ArchivePhase};

/// `MAP_VERSION/ID`, in decimal.
pub const COMMAND_HEADER: &str = "homestate-command";
/// It has no value. It is the subject of the commands that start, stop or move the archive.
const ARCHIVE_COMMAND_RECORD: &str = "archive_command";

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
pub(crate) async fn commit_archive_command(node: &Node, request: &Parts) -> NodeResult<()> {
    let has_header = request.headers.contains_key(COMMAND_HEADER);
    let is_command = match request.uri.path() {
        "/v1/admin/archive" => request.method == Method::DELETE,
        "/v1/admin/backups/start" | "/v1/admin/restores/start" => {
            has_header || node.get_archive_setting().is_none_or(|setting| setting.phase == ArchivePhase::Stopped)
        }
        _ => false,
    };
    if is_command {
        let version = if has_header { node.read_cluster_map().await?.version } else { u64::MAX };
        let change = ClusterChange::SetRecord { key: ARCHIVE_COMMAND_RECORD.to_owned(), value: None };
        let command = parse_command(&request.headers, version)?;
        node.consensus.change_cluster(ClusterChange::Command(command, change.into())).await?;
    }
    Ok(())
}
