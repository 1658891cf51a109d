//! Mutation fuzzing of every parser of outside bytes, under a cap on the process's heap.
//!
//! `PROPTEST_CASES=1000000` runs more than the default.

mod cloud;
mod device;
mod mutation;
mod raft;
mod server;
