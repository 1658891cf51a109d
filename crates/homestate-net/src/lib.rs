//! The `homestate-net` crate.
