//! A cluster of [`Node`](crate::node::Node)s under a seeded network, clocks and disks, for tests.
//!
//! It checks Raft's safety properties on every output, and panics on a violation or a wait that times out.

mod checker;
mod client;
mod faults;
mod world;

pub use checker::Checker;
pub use faults::{degrade_network, end_faults, generate_world, inject_fault};
pub use world::{Disk, Machine, Network, World, build_node_info};
