//! Creates and deletes households.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State},
};
use homestate_consensus::Priority;
use homestate_core::{DeviceId, Error, HouseholdId, membership};
use tokio::time::timeout;

use super::Done;
use crate::{Node, NodeError, NodeResult, state_machine::Entry};

/// Below the timeout of a client's attempt, so that the client learns the cause and repeats the request.
const DELETION_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    pub(super) fn get_placement_name(&self, household: HouseholdId) -> Option<String> {
        self.consensus.get_cluster_map().get_placements().get_rule(household.shard).get_name().map(str::to_owned)
    }

    /// Fails if `household`, which an external id names, is neither deleted nor in the placement of `candidate`.
    async fn check_same_placement(self: &Arc<Self>, household: HouseholdId, candidate: HouseholdId) -> NodeResult<()> {
        if !self.consensus.get_cluster_map().contains_shard(household.shard) {
            self.settings.read_cluster_map().await?;
        }
        let placement = self.get_placement_name(household);
        if placement == self.get_placement_name(candidate)
            || self.find_absence_error(household).await? == Some(membership::build_deletion_error(household))
        {
            return Ok(());
        }
        let placement = placement.map_or("no placement".to_owned(), |name| format!("the placement {name:?}"));
        Err(NodeError::Conflict(format!("the `external_id` belongs to household {household}, which has {placement}")))
    }

    /// Reports whether `household` exists. Fails if its shard is unavailable.
    pub(super) async fn probe_household(self: &Arc<Self>, household: HouseholdId) -> NodeResult<bool> {
        Ok(self.find_absence_error(household).await?.is_none())
    }

    /// As [`Self::probe_household`], but also true if this cluster has deleted `household`.
    pub(super) async fn is_known_household(self: &Arc<Self>, household: HouseholdId) -> NodeResult<bool> {
        Ok(self
            .find_absence_error(household)
            .await?
            .is_none_or(|error| error == membership::build_deletion_error(household)))
    }

    async fn find_absence_error(self: &Arc<Self>, household: HouseholdId) -> NodeResult<Option<Error>> {
        let request = membership::Request::CheckRenewal { device: DeviceId::CLOUD };
        match self.submit_membership_request(household, request).await {
            Err(NodeError::Core(error @ Error::NotFound(_))) => Ok(Some(error)),
            result => result.map(|_| None),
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
        self.check_restore_complete()?;
        self.check_no_archive_outage()?;
        let Some(external_id) = external_id else {
            return self.submit_membership_request(candidate, request).await.map(|_| candidate);
        };
        loop {
            let household = self.reserve_external_id(&external_id, candidate).await?;
            self.check_same_placement(household, candidate).await?;
            match self.submit_membership_request(household, request.clone()).await {
                // It was deleted, and the release failed or a restore lost it.
                Err(NodeError::Core(Error::NotFound(_)))
                    if household != candidate && !self.probe_household(household).await? =>
                {
                    self.release_external_id(&external_id, household).await?;
                }
                // Only a concurrent request can have adopted `candidate`, and the household was deleted after that.
                Err(NodeError::Core(Error::NotFound(_))) if household == candidate => return Ok(household),
                result => return result.map(|_| household),
            }
        }
    }
}

/// The deletion applies at once, and the request succeeds once it is archived. It may be repeated.
pub async fn delete_household(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
) -> NodeResult<Json<Done>> {
    let term = node.require_led_term(household.shard)?;
    super::restore::cancel_household_restores(&node, household).await;
    node.consensus.read_barrier(household.shard, term).await?;
    let is_partial = node.storage.has_partial_restore(household) && node.check_serving(household.shard).is_ok();
    let mut is_unknown = false;
    if !node.storage.is_deleted(household) || is_partial {
        let record = node.read_household(household, |log| membership::get_household(log)).await;
        // A damaged household can be deleted too. The next creation with its external id releases that.
        let is_damaged = node.storage.list_damaged_households().contains(&household);
        // Version 0.1.0 left no tombstone, and only a tombstone stops the household's devices.
        is_unknown = !is_damaged
            && !is_partial
            && matches!(record, Err(NodeError::Core(Error::NotFound(_))))
            && !node.storage.is_deleted(household);
        // A concurrent request may have deleted it since the check.
        let has_no_record = is_damaged || is_partial || is_unknown || node.storage.is_deleted(household);
        let record = record.or_else(|error| if has_no_record { Ok(None) } else { Err(error) })?;
        // A task of its own closes the sessions even if the client disconnects meanwhile.
        let (entry, node) = (Entry::DeleteHousehold { household }.encode(), node.clone());
        let deletion = tokio::spawn(async move {
            let result = node.consensus.propose(household.shard, term, entry, Priority::Interactive).await;
            node.households.stop_driver(household);
            node.cancel_exports(household).await;
            // A release before the deletion could give the external id a second household.
            let external_id = record.and_then(|record| record.external_id).filter(|_| result.is_ok());
            if let Some(external_id) = external_id
                && let Err(error) = node.release_external_id(&external_id, household).await
            {
                tracing::warn!(%household, %error, "cannot release the external id; its next creation does that");
            }
            result
        });
        deletion.await.map_err(NodeError::from_unavailable)??;
        tracing::info!(%household, "deleted a household");
    }
    timeout(DELETION_ARCHIVE_TIMEOUT, node.wait_until_archived(household, 0)).await.map_err(|_| {
        NodeError::Unavailable(format!(
            "household {household} is deleted, but the archive lacks that, so a restore would bring it back; repeat the \
             request when the archive's store is reachable"
        ))
    })?;
    if is_unknown {
        let detail = format!("household {household}; its id is recorded as deleted, which stops any device of it");
        return Err(Error::NotFound(detail).into());
    }
    Ok(Json(Done {}))
}
