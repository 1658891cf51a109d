//! The erasures of the cloud service and of signed-in members. Neither removes a member.

use std::time::Duration;

use homestate_api::{DeleteScope, Erase, Erased, Error, ErrorCode, Result, get_erasure_timeout};
use homestate_core::{
    erasure::{Request, Response, get_horizon},
    request,
};
use tokio::time::{Instant, sleep};

use super::backend::HouseholdBackend;
use crate::NodeError;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);

impl HouseholdBackend {
    pub(super) async fn erase_prefix(&self, Erase { prefix, scope, wait, timeout_s }: Erase) -> Result<Erased> {
        let timeout = get_erasure_timeout(wait, timeout_s)?;
        let prefix = self.open_scope(scope.as_deref()).await?.encode_prefix(&prefix)?;
        self.run_erasure(Request::Erase { id: rand::random(), prefix }, timeout).await
    }

    pub(super) async fn delete_scope(&self, DeleteScope { name, wait, timeout_s }: DeleteScope) -> Result<Erased> {
        let timeout = get_erasure_timeout(wait, timeout_s)?;
        let id = self.open_scope(Some(&name)).await?.get_id().expect("the scope has a name");
        self.run_erasure(Request::DeleteScope(id), timeout).await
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
        let deadline = Instant::now() + timeout;
        // The service's requests run at the leader.
        let horizon = self.read_view(|view| Ok(get_horizon(view)?)).await?;
        while let Some(cause) = self.node.poll_erased_files(self.household, horizon) {
            if Instant::now() >= deadline {
                let message = format!("the erasure from the cloud's files timed out after {timeout:?}: {cause}");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            sleep(CHECK_INTERVAL).await;
        }
        Ok(Erased { cloud_files_cleared: true })
    }
}
