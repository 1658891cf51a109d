//! A request of the operator, the cloud service or the server itself, repeated until an authority answers it.

use anyhow::Result;
use homestate_consensus::NodeId;
use homestate_core::{
    HouseholdId, Principal, Role,
    request::{Request, Response},
    restore,
};
use homestate_server::NodeError;

use super::{cloud::Cloud, host::Caller};

/// Part of each error that a restore hold causes.
const HOLD_CAUSE: &str = "waiting for these devices to synchronize";
const RESPONSE_TIMEOUT_MS: u64 = 3_000;

struct Attempt {
    node: NodeId,
    generation: u64,
    caller: Caller,
    start_ms: u64,
    /// The household was in a restore hold at `start_ms`.
    was_held: bool,
}

pub struct OperatorRequest {
    household: HouseholdId,
    role: Role,
    request: Request,
    /// Of the only cluster that may answer. `None` follows each restore.
    generation: Option<u64>,
    attempt: Option<Attempt>,
}

impl OperatorRequest {
    /// Sends the first attempt, if a node serves the household.
    pub fn send(household: HouseholdId, request: Request, cloud: &mut Cloud) -> Self {
        Self::send_to(None, Role::Owner, household, request, cloud)
    }

    pub fn send_to(
        generation: Option<u64>,
        role: Role,
        household: HouseholdId,
        request: Request,
        cloud: &mut Cloud,
    ) -> Self {
        let mut request = Self { household, role, request, generation, attempt: None };
        request.repeat(cloud);
        request
    }

    /// The previous attempt may still be evaluated, even after this one.
    pub fn repeat(&mut self, cloud: &mut Cloud) {
        let (generation, start_ms) = (self.generation.unwrap_or(cloud.cluster.generation), cloud.now_ms);
        let call = cloud.submit_call(generation, self.household, Principal::for_cloud(self.role), self.request.clone());
        let was_held = self.is_held(cloud, generation);
        self.attempt = call.map(|(node, caller)| Attempt { node, generation, caller, start_ms, was_held });
    }

    fn is_held(&self, cloud: &mut Cloud, generation: u64) -> bool {
        let cluster = cloud.iter_clusters().find(|cluster| cluster.generation == generation);
        let household = cluster.and_then(|cluster| cluster.reference.households.get_mut(&self.household));
        household.is_some_and(|household| matches!(restore::get_awaited_devices(&mut household.log), Ok(Some(_))))
    }

    /// Returns the node of the current attempt.
    pub fn get_node(&self) -> Option<NodeId> {
        self.attempt.as_ref().map(|attempt| attempt.node)
    }

    /// Returns the authority's answer, which may be an error. Only a restore hold justifies `Unavailable`.
    pub fn poll_result(&mut self, cloud: &mut Cloud) -> Option<homestate_core::Result<Response>> {
        let generation = self.generation.unwrap_or(cloud.cluster.generation);
        if let Some(attempt) = self.attempt.as_ref().filter(|attempt| attempt.generation == generation) {
            match attempt.caller.take() {
                Some(Ok(response)) => return Some(Ok(response)),
                Some(Err(NodeError::Core(homestate_core::Error::Unavailable(cause))))
                    if cause.contains(HOLD_CAUSE) && (attempt.was_held || self.is_held(cloud, generation)) => {}
                // Nothing was saved, and the caller tries again until the shortage has ended.
                Some(Err(NodeError::Core(homestate_core::Error::QuotaExceeded(cause))))
                    if cloud.settings.has_had_disk_shortage && cause.contains("the cloud is short of disk space") => {}
                Some(Err(NodeError::Core(error))) => return Some(Err(error)),
                None if cloud.now_ms - attempt.start_ms < RESPONSE_TIMEOUT_MS => return None,
                _ => {}
            }
        }
        self.repeat(cloud);
        None
    }

    /// As [`Self::poll_result`], and an error fails the seed.
    pub fn poll_response(&mut self, cloud: &mut Cloud) -> Result<Option<Response>> {
        Ok(self.poll_result(cloud).transpose()?)
    }
}
