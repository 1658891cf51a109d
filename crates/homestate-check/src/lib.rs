//! The `homestate-check` crate.
