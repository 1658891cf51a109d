//! The `homestate-server` crate.
