//! The `homestate-consensus` crate.
