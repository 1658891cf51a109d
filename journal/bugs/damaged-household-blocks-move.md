# A household that was damaged on every replica kept its shard from moving

**Found by** a model that reproduced a lead.

**How it showed.** `drain-node` never moved the shard, and a lost replica of it was never rebuilt.

**Cause.** A leader with a damaged household sent no snapshot.

**Fix.** A member that refuses a repair says whether its own copy is damaged. Once every voter has said so, has no replica or is given up,
the snapshot carries that household's files as they are, and declares them damaged. A missing page becomes zeros.

**Rejected.** A placeholder without the files would destroy the household's intact records once every replica had moved.

**Test.** `shard_moves_with_a_household_that_is_damaged_on_every_replica` failed before the fix.
`snapshot_includes_a_damaged_part_only_once_no_voter_may_have_it_intact` and
`declared_damage_is_copied_with_the_shard_and_is_repaired_later` cover the conditions and each kind of file.

**Cost.** One message in Raft protocol 3, and a list after such a snapshot's header. A node of fd4c218 gets no such snapshot.

**Limits.** The move waits while a copy may be intact: one that has had only read errors, or that of a silent voter. A voter is given
up when it is revoked, or drained and silent for `repair_delay_ms`.
