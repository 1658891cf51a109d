//! The erasures of the cloud service and of signed-in members. Neither removes a member.

use std::time::Duration;

use homestate_api::{DeleteScope, Erase, Erased, Error, ErrorCode, Result, get_erasure_timeout};
use homestate_core::{
    erasure::{Request, Response, get_horizon},
    request,
};
use tokio::time::{Instant, sleep};

use super::backend::HouseholdBackend;
use crate::{NodeError, forward::ARRIVAL};

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl HouseholdBackend {
    pub(super) async fn erase_prefix(&self, Erase { prefix, scope, wait, timeout_s }: Erase) -> Result<Erased> {
        let timeout = get_erasure_timeout(wait, timeout_s)?;
        let prefix = self.open_scope(scope.as_deref()).await?.encode_prefix(&prefix)?;
        self.run_erasure(Request::Erase { id: ARRIVAL.get().id, prefix }, timeout).await
    }

    pub(super) async fn delete_scope(&self, DeleteScope { name, wait, timeout_s }: DeleteScope) -> Result<Erased> {
        let timeout = get_erasure_timeout(wait, timeout_s)?;
        // An earlier attempt may have deleted the scope, which only the authority can tell.
        let (scope, lookup_error) = match self.open_scope(Some(&name)).await {
            Ok(scope) => (scope.get_id(), None),
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::PermissionDenied) => {
                (None, Some(error))
            }
            Err(error) => return Err(error),
        };
        let result = self.run_erasure(Request::DeleteNamedScope { id: ARRIVAL.get().id, name, scope }, timeout).await;
        result.map_err(|error| lookup_error.filter(|_| error.code == ErrorCode::NotFound).unwrap_or(error))
    }

    async fn submit_erasure_request(&self, request: Request) -> Result<Response> {
        self.node.check_archive_available(self.household).await?;
        match self
            .node
            .submit_request(self.household, self.principal.clone(), request::Request::Erasure(request))
            .await?
        {
            request::Response::Erasure(response) => Ok(response),
            other => Err(NodeError::from_unexpected(other).into()),
        }
    }

    async fn run_erasure(&self, request: Request, timeout: Option<Duration>) -> Result<Erased> {
        while self.submit_erasure_request(request.clone()).await? != Response::Erased {}
        let Some(timeout) = timeout else { return Ok(Erased { cloud_files_cleared: false }) };
        let deadline = ARRIVAL.get().time + timeout;
        // The service's requests run at the leader.
        let horizon = self.read_view(|view| Ok(get_horizon(view)?)).await?;
        while let Some(cause) = self.node.poll_erased_files(self.household, horizon) {
            if Instant::now() >= deadline {
                let message = format!("the erasure from the cloud's files timed out after {timeout:?}: {cause}");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            sleep(CHECK_INTERVAL).await;
            // The client's node continues the wait at the next leader.
            self.node.require_led_term(self.household.shard)?;
        }
        Ok(Erased { cloud_files_cleared: true })
    }
}
