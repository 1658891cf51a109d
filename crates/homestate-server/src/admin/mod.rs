//! The admin API: its documents, its client and its handlers.

mod client;
mod cluster;
mod households;
mod types;

use std::sync::Arc;

use axum::{
    Router,
    routing::{delete, get, post, put},
};

pub use hyper::Method;

pub use self::{
    client::{AdminClient, AdminError},
    types::*,
};
use crate::Node;

/// A route with a `{household}` parameter runs at that household's leader.
pub(crate) fn build_router() -> Router<Arc<Node>> {
    let routes = Router::new()
        .route("/cluster", get(cluster::get_cluster_status))
        .route("/cluster/nodes", post(cluster::add_node))
        .route("/cluster/nodes/{node}", delete(cluster::remove_node))
        .route("/cluster/nodes/{node}/drain", post(cluster::drain_node))
        .route("/cluster/shards", put(cluster::set_shard_count))
        .route("/cluster/escrow", put(cluster::set_escrow))
        .route("/cluster/outbox", put(cluster::set_outbox))
        .route("/node", get(cluster::get_node_status))
        .route("/node/confirm-disk", post(cluster::confirm_disk))
        .route("/node/test-controls", put(cluster::set_test_controls))
        .route("/node/replicas/{replica}", post(households::get_replica_digest))
        .route("/households", post(households::create_household))
        .route("/households/{household}", get(households::inspect_household).delete(households::delete_household))
        .route("/households/{household}/invites", post(households::create_invite))
        .route("/households/{household}/devices/{device}", delete(households::remove_device))
        .route("/households/{household}/policy", put(households::set_policy))
        .route("/households/{household}/restore-hold", delete(households::override_restore_hold));
    Router::new().nest("/v1/admin", routes)
}
