//! A request of the operator, the cloud service or the server itself, repeated until an authority answers it.

use anyhow::Result;
use homestate_consensus::NodeId;
use homestate_core::{
    HouseholdId, Principal, Role,
    request::{Request, Response},
};
use homestate_server::NodeError;

use super::{cloud::Cloud, host::Caller};

const RESPONSE_TIMEOUT_MS: u64 = 3_000;

struct Attempt {
    node: NodeId,
    generation: u64,
    caller: Caller,
    start_ms: u64,
}

pub struct OperatorRequest {
    household: HouseholdId,
    role: Role,
    request: Request,
    attempt: Option<Attempt>,
}

impl OperatorRequest {
    /// Sends the first attempt, if a node serves the household.
    pub fn send(household: HouseholdId, request: Request, cloud: &mut Cloud) -> Result<Self> {
        Self::send_as(Role::Owner, household, request, cloud)
    }

    pub fn send_as(role: Role, household: HouseholdId, request: Request, cloud: &mut Cloud) -> Result<Self> {
        let mut request = Self { household, role, request, attempt: None };
        request.repeat(cloud)?;
        Ok(request)
    }

    /// The previous attempt may still be evaluated, even after this one.
    pub fn repeat(&mut self, cloud: &mut Cloud) -> Result<()> {
        let call = cloud.submit_call(self.household, Principal::for_cloud(self.role), self.request.clone());
        let (generation, start_ms) = (cloud.cluster.generation, cloud.now_ms);
        self.attempt = call.map(|(node, caller)| Attempt { node, generation, caller, start_ms });
        Ok(())
    }

    /// Returns the node of the current attempt.
    pub fn get_node(&self) -> Option<NodeId> {
        self.attempt.as_ref().map(|attempt| attempt.node)
    }

    /// Returns the answer of the current cluster's authority, which may be an error.
    pub fn poll_result(&mut self, cloud: &mut Cloud) -> Result<Option<homestate_core::Result<Response>>> {
        if let Some(attempt) = self.attempt.as_ref().filter(|attempt| attempt.generation == cloud.cluster.generation) {
            match attempt.caller.take() {
                Some(Ok(response)) => return Ok(Some(Ok(response))),
                Some(Err(NodeError::Core(error))) => return Ok(Some(Err(error))),
                None if cloud.now_ms - attempt.start_ms < RESPONSE_TIMEOUT_MS => return Ok(None),
                _ => {}
            }
        }
        self.repeat(cloud).map(|()| None)
    }

    /// As [`Self::poll_result`], and an error fails the seed.
    pub fn poll_response(&mut self, cloud: &mut Cloud) -> Result<Option<Response>> {
        Ok(self.poll_result(cloud)?.transpose()?)
    }
}
