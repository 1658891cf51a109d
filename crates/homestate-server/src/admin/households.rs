//! The handlers for households.

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, Query, State},
    http::{HeaderMap, Uri},
};
use homestate_core::{
    DeviceId, Error, HouseholdId, Principal, Role, Version,
    contract::{self, Policy},
    escrow::{self, BudgetDefinition, Period, PeriodLength},
    item::Item,
    log::LogSource,
    membership, recovery,
    request::{Request, Response},
    restore,
    view::ItemView,
};
use homestate_net::{Invite, InviteSecret};
use tokio::time::timeout;

use super::types::*;
use crate::{Node, NodeError, NodeResult, http::JsonBody, node::build_not_found};

const DEFAULT_INVITE_LIFETIME_S: u32 = 7 * 86_400;
/// The 16 probes of one choice take at most 5.6 s together, which is within a client's timeout.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT_INCREMENT: Duration = Duration::from_millis(20);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const DIGEST_PAGE_ITEMS: usize = 25_000;
/// One read of a digest decompresses most of the log, so reads are large. The first read's values
/// give the number of items that later reads can hold in `DIGEST_READ_BYTES`.
const DIGEST_FIRST_READ_ITEMS: usize = 200;
const DIGEST_READ_BYTES: usize = 32 << 20;

pub async fn create_household(
    State(node): State<Arc<Node>>,
    JsonBody(body): JsonBody<CreateHousehold>,
) -> NodeResult<Json<HouseholdCreated>> {
    let (household, refusal) = draw_household_id(&node, body.placement.as_deref()).await?;
    // A reservation would bind the id to a full shard. One that exists is that of a retry.
    if let Some((refusal, external_id)) = refusal.zip(body.external_id.as_ref())
        && !node.has_reservation(external_id).await?
    {
        return Err(refusal);
    }
    let (external_id, created) = (body.external_id.clone(), submit_creation(&node, household, body).await?);
    tokio::try_join!(
        crate::forward::wait_for_archive(&node, created.household),
        node.wait_for_archived_directories(external_id.as_deref())
    )?;
    Ok(created)
}

pub async fn create_household_with_id(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    JsonBody(body): JsonBody<CreateHousehold>,
) -> NodeResult<Json<HouseholdCreated>> {
    if body.external_id.is_some() {
        return Err(NodeError::from_invalid_input("a household with an `external_id` is created by POST"));
    }
    if node.get_placement_name(household) != body.placement {
        return Err(NodeError::from_invalid_input(format!("the id {household} was not chosen for this `placement`")));
    }
    submit_creation(&node, household, body).await
}

pub async fn choose_household_id(State(node): State<Arc<Node>>, uri: Uri) -> NodeResult<Json<HouseholdCreated>> {
    let Query(ChooseHouseholdId { placement }) = Query::try_from_uri(&uri).map_err(NodeError::from_invalid_input)?;
    Ok(Json(HouseholdCreated { household: draw_household_id(&node, placement.as_deref()).await?.0 }))
}

/// Draws shards until one answers that it has room. A known leader is not enough: it may be dead, or restoring its
/// shard. If none answers in time, the creation waits for the last one. If all are full, the result
/// has a shard's refusal too.
async fn draw_household_id(node: &Arc<Node>, placement: Option<&str>) -> NodeResult<(HouseholdId, Option<NodeError>)> {
    let mut map = node.consensus.get_cluster_map();
    if map.get_placements().count_shards(placement, map.shard_count) == 0 {
        map = node.settings.read_cluster_map().await?;
    }
    let mut shards = map.get_placements().list_shards(placement, map.shard_count);
    if shards.is_empty() {
        let name = placement.unwrap_or_default();
        let cause = format!("there is no placement {name:?}; `cluster add-shards` creates one");
        return Err(NodeError::from_invalid_input(cause));
    }
    let (suffix, mut probe_timeout) = (rand::random_range(1..=u64::MAX), FIRST_PROBE_TIMEOUT);
    loop {
        let index = rand::random_range(0..shards.len());
        let household = HouseholdId { shard: shards[index], suffix };
        if probe_timeout > MAX_PROBE_TIMEOUT {
            return Ok((household, None));
        }
        let probe = node.submit_membership_request(household, membership::Request::CheckCreation);
        match timeout(probe_timeout, probe).await {
            Ok(Ok(_)) => return Ok((household, None)),
            Ok(Err(refusal @ NodeError::Core(Error::QuotaExceeded(_)))) => {
                shards.swap_remove(index);
                if shards.is_empty() {
                    return Ok((household, Some(refusal)));
                }
            }
            Ok(Err(_)) | Err(_) => probe_timeout += PROBE_TIMEOUT_INCREMENT,
        }
    }
}

/// An `external_id` that is already reserved replaces `household`.
async fn submit_creation(
    node: &Arc<Node>,
    household: HouseholdId,
    body: CreateHousehold,
) -> NodeResult<Json<HouseholdCreated>> {
    let CreateHousehold { name, external_id, time_zone, policy, budgets, placement: _ } = body;
    let time_zone = time_zone.unwrap_or_else(|| "UTC".to_owned());
    Period::find_containing(0, PeriodLength::Day, &time_zone)?;
    let mut setup = Vec::new();
    for InitialBudget { name, limit, currency, period, escrow } in budgets {
        let definition = BudgetDefinition { limit, currency, period: period.parse()?, escrow };
        setup.push(contract::Request::SetBudget { name, definition });
    }
    if let Some(policy) = policy {
        let policy =
            homestate_api::parse_json(policy.as_str().as_bytes()).map_err(|error| format!("invalid policy: {error}"));
        setup.push(contract::Request::SetPolicy(policy.map_err(NodeError::from_invalid_input)?));
    }

    let request = membership::Request::CreateHousehold { name, external_id: external_id.clone(), time_zone, setup };
    Ok(Json(HouseholdCreated { household: node.place_household(household, external_id, request).await? }))
}

pub async fn create_invite(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    headers: HeaderMap,
    JsonBody(body): JsonBody<CreateInvite>,
) -> NodeResult<Json<InviteCreated>> {
    // Without cluster time, no retry gets the same secret.
    let now_ms = node.consensus.get_cluster_time_ms().unwrap_or_else(rand::random);
    let lifetime_s = body.expires_in_s.unwrap_or(DEFAULT_INVITE_LIFETIME_S);
    let choice = super::provisioning::choose_invite_secret(&headers, household, lifetime_s, now_ms);
    issue_invite(&node, household, Principal::for_cloud(Role::Owner), body, Some(choice)).await.map(Json)
}

pub(crate) struct InviteChoice {
    pub secret: InviteSecret,
    /// The request may create only the household's first invite.
    pub is_first: bool,
}

/// Without `choice`, the secret is random.
pub(crate) async fn issue_invite(
    node: &Arc<Node>,
    household: HouseholdId,
    principal: Principal,
    CreateInvite { member, role, expires_in_s }: CreateInvite,
    choice: Option<InviteChoice>,
) -> NodeResult<InviteCreated> {
    homestate_net::validate_member(&member).map_err(NodeError::from_invalid_input)?;
    let lifetime_s = expires_in_s.unwrap_or(DEFAULT_INVITE_LIFETIME_S);
    if principal.is_signed_in() && lifetime_s > DEFAULT_INVITE_LIFETIME_S {
        return Err(NodeError::from_invalid_input(format!("expires_in_s must be at most {DEFAULT_INVITE_LIFETIME_S}")));
    }
    let InviteChoice { secret, is_first } =
        choice.unwrap_or_else(|| InviteChoice { secret: InviteSecret::generate(), is_first: false });
    let (secret_hash, lifetime_ms) = (secret.compute_hash(), i64::from(lifetime_s) * 1000);
    let request = match is_first {
        true => membership::Request::CreateFirstInvite { secret_hash, member, role, lifetime_ms },
        false => membership::Request::CreateInvite { secret_hash, member, role, lifetime_ms },
    };
    let expires_at_ms = match node.submit_request(household, principal, Request::Membership(request)).await? {
        Response::Membership(membership::Response::Invite(record)) => record.expires_at_ms,
        other => return Err(NodeError::from_unexpected(other)),
    };
    let mut trust_root = node.trust.get_device_trust().issuer.trust_root().clone();
    trust_root.revoked_nodes = node.consensus.get_cluster_map().list_revoked_nodes();
    let invite = Invite {
        addresses: node.public_addresses.get_address_list(household).addresses,
        trust_root,
        household,
        secret,
    };
    Ok(InviteCreated { invite: invite.to_string(), expires_at_ms })
}

pub async fn remove_device(
    State(node): State<Arc<Node>>,
    Path((household, device)): Path<(HouseholdId, DeviceId)>,
) -> NodeResult<Json<Done>> {
    node.submit_membership_request(household, membership::Request::RemoveDevice { device }).await?;
    tracing::info!(%household, %device, "removed a device");
    Ok(Json(Done {}))
}

pub async fn get_policy(State(node): State<Arc<Node>>, Path(household): Path<HouseholdId>) -> NodeResult<Json<Policy>> {
    node.read_household(household, |log| contract::get_policy(log)).await.map(Json)
}

pub async fn set_policy(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    JsonBody(policy): JsonBody<Policy>,
) -> NodeResult<Json<Done>> {
    submit_as_operator(&node, household, contract::Request::SetPolicy(policy)).await
}

pub async fn override_restore_hold(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
) -> NodeResult<Json<Done>> {
    tracing::warn!(%household, "the operator overrides the restore hold");
    let request = Request::Restore(restore::Request::OverrideHold);
    node.submit_at_leader(household, Principal::for_cloud(Role::Owner), request).await?;
    Ok(Json(Done {}))
}

async fn submit_as_operator(
    node: &Arc<Node>,
    household: HouseholdId,
    request: contract::Request,
) -> NodeResult<Json<Done>> {
    node.submit_at_leader(household, Principal::for_cloud(Role::Owner), Request::Contract(request)).await?;
    Ok(Json(Done {}))
}

pub async fn inspect_household(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
) -> NodeResult<Json<HouseholdReport>> {
    let now_ms = node.get_time_ms(household.shard)?;
    let stored_bytes = node.storage.get_household(household).map_or(0, |handle| handle.get_stored_bytes());
    let report = node.read_household(household, |log| {
        let Some(record) = membership::get_household(log)? else { return Ok(None) };
        let summarize = |record: membership::DeviceRecord| DeviceSummary {
            removed: record.is_removed(),
            device: record.device,
            name: record.name,
            member: record.member,
            role: record.role,
        };
        let invites = membership::list_invites(log)?;
        let is_open =
            |invite: &&membership::InviteRecord| invite.redeemed_by.is_none() && invite.expires_at_ms > now_ms;
        Ok(Some(HouseholdReport {
            household,
            name: record.name,
            external_id: record.external_id,
            time_zone: record.time_zone,
            created_at_ms: record.created_at_ms,
            placement: node.get_placement_name(household),
            leader: node.get_id(),
            head: log.get_head()?.position,
            stored_bytes,
            devices: membership::list_devices(log)?.into_iter().map(summarize).collect(),
            open_invite_count: invites.iter().filter(is_open).count(),
            budgets: escrow::list_budget_statuses(log, None)?,
            pending_effect_count: contract::get_outbox(log)?.len(),
            active_devices: restore::list_active_devices(log)?,
            restore_hold: recovery::inspect_hold(log)?,
            incomplete_reports: restore::list_incomplete_reports(log)?,
        }))
    });
    report.await?.map(Json).ok_or_else(|| build_not_found(household))
}

/// Answers with a [`ReplicaDigest`] in `postcard`, because it can have a hundred thousand items.
pub async fn get_replica_digest(
    State(node): State<Arc<Node>>,
    Path(household): Path<HouseholdId>,
    JsonBody(query): JsonBody<ReplicaQuery>,
) -> NodeResult<Vec<u8>> {
    // A node without a replica answers at once.
    let _permit = match node.storage.get_household(household) {
        Some(_) => node.digest_permits.acquire().await.ok(),
        None => None,
    };
    node.query_replica(household, |log| {
        let mut digest = ReplicaDigest { head: log.get_head()?, items: Vec::new(), truncated: true };
        let mut limit = DIGEST_FIRST_READ_ITEMS;
        while digest.truncated && digest.items.len() < DIGEST_PAGE_ITEMS {
            let after_key = digest.items.last().map(|item| item.key.as_str()).or(query.after_key.as_deref());
            // A page without values has no read-ahead, so only one with a large conflict is read that way.
            log.set_max_item_bytes(DIGEST_READ_BYTES, false);
            let mut result = log.list_items("", after_key, limit);
            if result.is_err() && log.get_oversized_item_bytes().is_some() {
                log.set_max_item_bytes(DIGEST_READ_BYTES, true);
                result = log.list_items("", after_key, limit);
            }
            let (items, mut omitted_digests) = (result?, HashMap::new());
            for omitted in log.list_omitted_values() {
                let value = log.read_omitted_value(omitted)?;
                let build_error =
                    || Error::Storage(format!("version {} was compacted during the digest", omitted.version));
                omitted_digests.insert(omitted.version, compute_value_digest(&value.ok_or_else(build_error)?));
            }
            digest.truncated = items.len() == limit;
            let value_bytes: usize = items.iter().flat_map(Item::iter_values).map(|value| value.len()).sum();
            limit = (DIGEST_READ_BYTES / (value_bytes / limit + 1)).clamp(1, DIGEST_PAGE_ITEMS);
            digest.items.extend(items.into_iter().map(|item| build_item_digest(item, &mut omitted_digests)));
        }
        Ok(postcard::to_stdvec(&digest)?)
    })
}

fn compute_value_digest(value: &[u8]) -> ValueDigest {
    ValueDigest { byte_count: value.len() as u32, crc32: crc32fast::hash(value) }
}

/// `omitted_digests` has those of the values that are empty in `item`, because it is too large to load.
fn build_item_digest(item: Item, omitted_digests: &mut HashMap<Version, ValueDigest>) -> ItemDigest {
    let versions = item.versions.into_iter().map(|live| VersionDigest {
        version: live.version,
        device: live.device,
        value: live
            .value
            .map(|value| omitted_digests.remove(&live.version).unwrap_or_else(|| compute_value_digest(&value))),
    });
    ItemDigest { key: item.key, versions: versions.collect() }
}
