//! The `homestate` crate.
