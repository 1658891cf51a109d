//! The homestate cloud node, the client of its admin API, and the cluster launcher.

pub mod admin;
pub mod config;
pub mod credentials;
mod files;
pub mod launcher;
pub mod test_controls;

/// A node's number, unique in its cluster and never 0.
pub type NodeId = u64;
