//! Contracts, effects and escrow, between real stores and a real authority.

mod cancellation;
mod cloud_restore;
mod contested;
mod contracts;
mod downtime;
mod effects;
mod escrow;
mod expiry;
mod guard_damage;
mod held;
mod ledger;
mod owner_changes;
mod policy;
mod quota;
mod random;
mod recalls;
mod rechecks;
mod removals;
mod repeated_puts;
mod reports;
mod restore_rules;
mod restores;
mod slow_links;
mod summaries;
mod world;
mod write_bases;
