//! Creates and deletes households, and keeps their external ids.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use homestate_consensus::Priority;
use homestate_core::{
    DeviceId, Error, HouseholdId,
    membership::{self, directory::get_directory_id},
};
use tokio::time::timeout;

use super::Done;
use crate::{Node, NodeError, NodeResult, state_machine::Entry};

/// Below the timeout of a client's attempt, so that the client learns the cause and repeats the request.
const DELETION_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    /// Reports whether `household` exists. Fails if its shard is unavailable.
    pub(super) async fn probe_household(self: &Arc<Self>, household: HouseholdId) -> NodeResult<bool> {
        match self
            .submit_membership_request(household, membership::Request::CheckRenewal { device: DeviceId::CLOUD })
            .await
        {
            Err(NodeError::Core(Error::NotFound(_))) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Submits `request`, which creates a household, to the one that `external_id` names or else to `candidate`.
    pub(super) async fn place_household(
        self: &Arc<Self>,
        candidate: HouseholdId,
        external_id: Option<String>,
        request: membership::Request,
    ) -> NodeResult<HouseholdId> {
        // The directories are incomplete until a restore has finished.
        super::backup::check_not_restoring(self.get_archive_setting().as_ref())?;
        let Some(external_id) = external_id else {
            return self.submit_membership_request(candidate, request).await.map(|_| candidate);
        };
        loop {
            let household = self.reserve_external_id(external_id.clone(), candidate).await?;
            match self.submit_membership_request(household, request.clone()).await {
                // It was deleted, and a restore lost the release.
                Err(NodeError::Core(Error::NotFound(_)))
                    if household != candidate && !self.probe_household(household).await? =>
                {
                    self.release_external_id(external_id.clone(), household).await?;
                }
                result => return result.map(|_| household),
            }
        }
    }

    /// Returns the household that `external_id` names, which is `candidate` if it named none.
    pub(super) async fn reserve_external_id(
        self: &Arc<Self>,
        external_id: String,
        candidate: HouseholdId,
    ) -> NodeResult<HouseholdId> {
        let directory = self.find_directory(&external_id);
        match self
            .submit_membership_request(directory, membership::Request::ReserveExternalId { external_id, candidate })
            .await?
        {
            membership::Response::HouseholdId(reserved) => Ok(reserved),
            other => Err(NodeError::from_unexpected(other)),
        }
    }

    async fn release_external_id(self: &Arc<Self>, external_id: String, household: HouseholdId) -> NodeResult<()> {
        let directory = self.find_directory(&external_id);
        let request = membership::Request::ReleaseExternalId { external_id, household };
        self.submit_membership_request(directory, request).await.map(drop)
    }

    /// Only the initial shards hold directories, so adding shards moves no external id.
    fn find_directory(&self, external_id: &str) -> HouseholdId {
        get_directory_id(crc32fast::hash(external_id.as_bytes()) % self.config.cluster.initial_shard_count)
    }
}

/// The deletion applies at once, and the request succeeds once it is archived. It may be repeated.
pub async fn delete_household(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
) -> NodeResult<Json<Done>> {
    let term = node.require_led_term(household.shard)?;
    node.consensus.read_barrier(household.shard, term).await?;
    if !node.storage.is_deleted(household) {
        // The external id is released first, so a retry after a failure still finds the household.
        let record = node.read_household(household, |log| membership::get_household(log)).await;
        // A damaged household can be deleted too. The next creation with its external id releases that.
        let is_damaged = node.storage.list_damaged_households().contains(&household);
        let record = record.or_else(|error| if is_damaged { Ok(None) } else { Err(error) })?;
        if let Some(external_id) = record.and_then(|record| record.external_id) {
            node.release_external_id(external_id, household).await?;
        }
        // A task of its own closes the sessions even if the client disconnects meanwhile.
        let (entry, node) = (Entry::DeleteHousehold { household }.encode(), node.clone());
        let deletion = tokio::spawn(async move {
            let result = node.consensus.propose(household.shard, term, entry, Priority::Interactive).await;
            node.households.stop_driver(household);
            result
        });
        deletion.await.map_err(NodeError::from_unavailable)??;
        tracing::info!(%household, "deleted a household");
    }
    timeout(DELETION_ARCHIVE_TIMEOUT, node.wait_until_archived(household, 0)).await.map(|()| Json(Done {})).map_err(|_| {
        NodeError::Unavailable(format!(
            "household {household} is deleted, but the archive lacks that, so a restore would bring it back; repeat the \
             request when the archive's store is reachable"
        ))
    })
}
