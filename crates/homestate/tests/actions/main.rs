//! Contracts, effects and escrow, between real stores and a real authority.

mod approvals;
mod audits;
mod cancellation;
mod cloud_restore;
mod contested;
mod contracts;
mod debits;
mod disk_syncs;
mod downtime;
mod effect_queue;
mod effects;
mod escrow;
mod expiry;
mod full_gate;
mod groups;
mod guard_damage;
mod guard_failures;
mod held;
mod hidden_changes;
mod inherited_actions;
mod ledger;
mod missing_guards;
mod owner_changes;
mod policy;
mod quota;
mod random;
mod recalls;
mod rechecks;
mod removals;
mod repeated_puts;
mod reports;
mod request_ids;
mod restore_rules;
mod restores;
mod schedules;
mod scopes;
mod sequences;
mod sign_ins;
mod slow_links;
mod summaries;
mod version_1_retries;
mod world;
mod write_bases;

fn overwrite_bytes(mut file: &std::fs::File, bytes: &[u8], offset: u64) {
    use std::io::{Seek, SeekFrom, Write};
    file.seek(SeekFrom::Start(offset)).unwrap();
    file.write_all(bytes).unwrap();
}
