//! Records what homestate's clients sent and got back, and checks it against the promises.
//!
//! This crate shares no code with the store.

pub mod history;
