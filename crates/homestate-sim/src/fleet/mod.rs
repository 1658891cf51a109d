//! The fleet runner.

pub mod plan;
pub mod random;
pub mod timer;
pub mod values;
pub mod workload;
