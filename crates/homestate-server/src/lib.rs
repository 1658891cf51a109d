//! The homestate cloud node, the client of its admin API, and the cluster launcher.
//!
//! ```text
//! device --TLS--> listener --> household driver --> consensus --> state_machine --> storage
//!                    |          (the shard's leader)
//!                    +--> forward --TLS--> the leader's listener
//! ```
//!
//! [`run_server`] runs one node. [`Node`] is what its HTTP handlers use.

pub mod admin;
mod admission;
mod allocator;
mod announcements;
mod archive;
mod authentication;
mod bootstrap;
mod budgeted_frames;
pub mod config;
mod connection;
mod connection_table;
pub mod credentials;
mod descriptors;
mod disk_reserve;
mod enrollment;
mod erasure;
mod error;
pub mod events;
mod files;
mod forward;
mod health;
pub mod household;
mod http;
mod http_connections;
mod join_secret;
pub mod launcher;
mod listener;
mod metrics;
mod node;
mod outbox;
mod proxy_protocol;
mod public_addresses;
mod rate_limit;
mod restart;
mod server;
mod service_api;
mod settings;
mod sign_in;
mod simulation;
mod spool;
pub mod state_machine;
mod supervisor;
pub mod test_controls;
mod trust;

pub use homestate_consensus::NodeId;

pub use self::{
    descriptors::raise_descriptor_limit,
    error::{NodeError, NodeResult},
    join_secret::{JoinOptions, load_join_secret},
    metrics::COUNT_DROPPED_LOG_LINES,
    node::Node,
    server::{check_config, run_server},
};
