//! The handler by which a client checks that every node has the same backup location.

use std::time::Duration;

use axum::Json;

use super::{Done, MountProbe, ProbeOperation};
use crate::{NodeError, NodeResult, archive::open_responsive_repository, http::JsonBody};

/// The node then deletes the probe of a client that was interrupted.
const PROBE_LIFETIME: Duration = Duration::from_secs(60);

pub async fn probe_mount(
    JsonBody(MountProbe { location, id, operation }): JsonBody<MountProbe>,
) -> NodeResult<Json<Done>> {
    let repository = open_responsive_repository(&location).await?;
    match operation {
        ProbeOperation::Write => {
            let expiring = repository.clone();
            tokio::spawn(async move {
                tokio::time::sleep(PROBE_LIFETIME).await;
                expiring.delete_mount_probe(id).await
            });
            repository.write_mount_probe(id).await?;
        }
        ProbeOperation::Read if repository.has_mount_probe(id).await? => {}
        ProbeOperation::Read => {
            return Err(NodeError::from_invalid_input("it lacks an object that another node has written there"));
        }
        ProbeOperation::Delete => repository.delete_mount_probe(id).await?,
    }
    Ok(Json(Done {}))
}
