//! The fleet runner.

pub mod arguments;
pub mod coordinator;
pub mod host;
pub mod link;
pub mod measure;
pub mod os;
pub mod plan;
pub mod random;
pub mod report;
pub mod results;
pub mod schedule;
pub mod servers;
pub mod timer;
pub mod values;
pub mod workload;
