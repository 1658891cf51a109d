//! Test harnesses that run the production code under generated load and faults.

pub mod fleet;
pub mod simulate;
