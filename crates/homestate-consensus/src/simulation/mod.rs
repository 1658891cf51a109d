//! A cluster of [`Node`](crate::node::Node)s under a seeded network, clocks and file systems, for tests.
//! Each node runs the production WAL.
//!
//! It checks Raft's safety properties on every output, and panics on a violation or a wait that times out.

mod checker;
mod client;
mod disk;
mod faults;
mod world;

pub use checker::Checker;
pub use disk::{Disk, OpenStateMachine, Setup, SimulatedStateMachine};
pub use faults::{degrade_network, end_faults, generate_world, generate_world_with, inject_fault};
pub use world::{Machine, Network, World, build_node_info};
