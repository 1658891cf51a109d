//! Contracts, effects and escrow, between real stores and a real authority.

mod cloud_restore;
mod contracts;
mod effects;
mod escrow;
mod random;
mod restores;
mod slow_links;
mod world;
