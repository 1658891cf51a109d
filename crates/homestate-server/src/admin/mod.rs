//! The admin API: its documents, its client and its handlers.

mod archive;
mod backup;
mod backup_routes;
mod backup_schedule;
mod backup_tasks;
mod backup_types;
mod change_tags;
mod client;
mod client_lease;
mod cluster;
mod command;
mod configuration;
mod export;
mod external_id_check;
mod external_ids;
mod household_list;
mod households;
mod life_cycle;
mod mount_probe;
mod nonces;
mod placement;
mod preconditions;
mod provisioning;
mod quota;
mod restore;
mod restore_losses;
mod routes;
mod shard_recovery;
mod types;

use std::sync::Arc;

use axum::Router;
pub use homestate_backup::FULL_LOCATION_CAUSE;
use homestate_core::contract::Policy;
pub use hyper::Method;

use self::routes::{Binary, Routes};
pub(crate) use self::{
    backup_schedule::{
        BACKUP_SCHEDULE_RECORD, SHARD_BACKUP_PATH, handle_shard_backup, run_backup_schedule, sample_schedule_metrics,
    },
    backup_tasks::BackupTasks,
    change_tags::{ChangeTags, check_change_tag},
    client_lease::ClientLease,
    command::parse_command,
    configuration::MAX_TOKEN_COUNT,
    external_id_check::{FIND_EXTERNAL_IDS_PATH, handle_find_external_ids},
    external_ids::{EXTERNAL_ID_COPY_COUNT, replicate_external_ids},
    household_list::{SHARD_HOUSEHOLDS_PATH, handle_shard_households},
    households::issue_invite,
    nonces::{Nonces, SIGNATURE_HEADER, build_signed_message},
    preconditions::{attach_command, check_nonce, needs_command},
    provisioning::{admit_provisioning_request, is_provisioning_token},
};
pub use self::{
    backup_schedule::{BackupRuns, BackupSchedule, SetBackupSchedule},
    backup_tasks::MAX_RUNNING_STEP_COUNT,
    backup_types::*,
    client::{AdminClient, AdminError},
    command::COMMAND_HEADER,
    configuration::{AcceptedTokens, ClusterConfiguration, NewDeviceIssuer, NodeRevoked, RevokeNode, WebhookTargets},
    household_list::{HouseholdPage, ListHouseholds, ListedHousehold},
    placement::{ShardList, ShardSummary, ShardTargets},
    quota::{QuotaUsage, SetQuota},
    types::*,
};
pub use crate::sign_in::{AuthSetting, KeySource, RemoteKeys, SetAuth};
use crate::{Node, config::NodeAddresses, test_controls::TestControls};

/// A route with a `{household}` or `{shard}` parameter runs at that shard's leader.
#[rustfmt::skip]
fn build_routes() -> Routes {
    use cluster::*;
    use configuration::*;
    use households::*;
    use life_cycle::*;
    use quota::{get_quota, set_quota};
    backup_routes::build_backup_routes()
        .add::<(), ClusterStatus, _>(Method::GET, "/cluster", get_cluster_status,
            "Report the cluster's health, its stalled shards, unfinished restores, and which nodes are safe to stop.")
        .add::<(), ClusterConfiguration, _>(Method::GET, "/cluster/configuration", get_configuration,
            "Report the nodes, the revoked ids and the tokens' hashes, as the metadata group confirms them.")
        .add::<(), WebhookTargets, _>(Method::GET, "/cluster/webhooks", get_webhook_targets,
            "Report the webhook targets that a new node needs. A node that has other ones answers 503.")
        .add::<AcceptedTokens, Done, _>(Method::PUT, "/cluster/tokens/{api}", set_tokens,
            "Replace the tokens that every node accepts for the API `admin`, `service` or `provisioning`.")
        .add::<SetAuth, Done, _>(Method::PUT, "/cluster/auth", crate::sign_in::set_auth,
            "Replace the issuer, the audience and the keys of the JWTs that the service API accepts from members.")
        .add::<NewDeviceIssuer, Done, _>(Method::PUT, "/cluster/device-issuer", set_device_issuer,
            "Replace the key that signs device certificates. Each device renews when it next connects.")
        .add::<NodeAddresses, Done, _>(Method::POST, "/cluster/nodes", add_node,
            "Add a node, or update and reactivate the one with the same id and peer address.")
        .add::<(), Done, _>(Method::POST, "/cluster/nodes/{node}/drain", drain_node,
            "Move a node's replicas to the other nodes.")
        .add::<(), Done, _>(Method::DELETE, "/cluster/nodes/{node}", remove_node,
            "Forget and revoke a drained node.")
        .add::<RevokeNode, NodeRevoked, _>(Method::POST, "/cluster/nodes/{node}/revoke", revoke_node,
            "Make every node refuse this one now, before its replicas have moved.")
        .add::<ShardCount, Done, _>(Method::PUT, "/cluster/shards", set_shard_count,
            "Raise the shard count, optionally with a placement for the new shards. Refused while an active node is down.")
        .add::<(), ShardList, _>(Method::GET, "/cluster/shards", placement::list_shards,
            "Report each shard's nodes and size.")
        .add::<ShardTargets, Done, _>(Method::PUT, "/cluster/shards/{number}/targets", placement::move_shard,
            "Move a shard to the given nodes and pin it there, or end its pin.")
        .add::<LeaderZones, Done, _>(Method::PUT, "/cluster/leader-zones", set_leader_zones,
            "Prefer zones for the shards' leaders.")
        .add::<EscrowSetting, Done, _>(Method::PUT, "/cluster/escrow", set_escrow,
            "Revoke or resume escrow in every household.")
        .add::<OutboxSetting, Done, _>(Method::PUT, "/cluster/outbox", set_outbox,
            "Pause or resume webhooks.")
        .add::<(), NodeStatus, _>(Method::GET, "/node", get_node_status,
            "Report the state of the node that receives the request.")
        .add::<(), Done, _>(Method::POST, "/node/bootstrap", crate::bootstrap::allow_bootstrap,
            "Let this node form a new cluster with the other initial nodes, if all their disks are empty.")
        .add::<(), Done, _>(Method::POST, "/node/announce-restore", crate::archive::announce_restore,
            "Before a bootstrap: answer requests about households with 503, until a restore brings them.")
        .add::<(), Done, _>(Method::DELETE, "/cluster/awaited-restore", crate::archive::cancel_awaited_restore,
            "Let a cluster that awaits its restore serve without the households of its backups.")
        .add::<(), DiskConfirmed, _>(Method::POST, "/node/confirm-disk", confirm_disk,
            "Assert that this node's disk is neither old nor empty. A wrong assertion can lose confirmed data.")
        .add::<ConfirmClock, Done, _>(Method::POST, "/node/confirm-clock", confirm_clock,
            "Let cluster time jump ahead to the given time. It cannot be undone.")
        .add::<TestControls, Done, _>(Method::PUT, "/node/test-controls", set_test_controls,
            "Replace this node's injected faults. Refused unless its configuration enables them.")
        .add::<ReplicaQuery, Binary, _>(Method::POST, "/node/replicas/{replica}", get_replica_digest,
            "List the keys, versions and value checksums in this node's own copy of the household `replica`.")
        .add::<CreateHousehold, HouseholdCreated, _>(Method::POST, "/households", create_household,
            "Create a household with its first policy and budgets. Idempotent by `external_id`.")
        .add::<ListHouseholds, HouseholdPage, _>(Method::GET, "/households", household_list::list_households,
            "List the households in the order of their ids, one page at a time.")
        .add::<(), HouseholdCreated, _>(Method::POST, "/household-ids", choose_household_id,
            "Choose an id for a new household, on a serving shard of the query's `placement`. It creates nothing.")
        .add::<CreateHousehold, HouseholdCreated, _>(Method::PUT, "/households/{household}", create_household_with_id,
            "Create a household that has no `external_id`, with a chosen id. Idempotent.")
        .add::<(), HouseholdReport, _>(Method::GET, "/households/{household}", inspect_household,
            "Report a household's devices, budgets and size, without its items.")
        .add::<(), Done, _>(Method::DELETE, "/households/{household}", delete_household,
            "Delete a household from every node. It succeeds once the deletion is archived.")
        .add::<ExportHousehold, HouseholdExport, _>(Method::POST, "/households/{household}/export", export::export_household,
            "Read a household's items as of a past time from the backups and the archive. Repeat until `done`.")
        .add::<CreateInvite, InviteCreated, _>(Method::POST, "/households/{household}/invites", create_invite,
            "Create a single-use invite.")
        .add::<(), Done, _>(Method::DELETE, "/households/{household}/devices/{device}", remove_device,
            "Remove a device.")
        .add::<(), Policy, _>(Method::GET, "/households/{household}/policy", get_policy,
            "Report a household's policy.")
        .add::<Policy, Done, _>(Method::PUT, "/households/{household}/policy", set_policy,
            "Replace a household's policy.")
        .add::<(), QuotaUsage, _>(Method::GET, "/households/{household}/quota", get_quota,
            "Report a household's storage quota, and how much of it is used.")
        .add::<SetQuota, QuotaUsage, _>(Method::PUT, "/households/{household}/quota", set_quota,
            "Set a household's storage quota. Its devices learn it at their next sync.")
        .add::<(), Done, _>(Method::DELETE, "/households/{household}/restore-hold", override_restore_hold,
            "Reopen the gate after a restore without waiting for every device.")
}

pub(crate) fn build_router() -> Router<Arc<Node>> {
    build_routes().into_router()
}

/// Returns the OpenAPI 3.1 description, which a node serves at `/v1/admin/openapi.json`.
pub fn build_openapi_document() -> serde_json::Value {
    build_routes().into_document()
}
