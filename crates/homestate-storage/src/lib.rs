//! The `homestate-storage` crate.
