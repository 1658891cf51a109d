//! The `homestate-core` crate.
