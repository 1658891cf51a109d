# A snapshot with a damaged household replaced the only repaired copy

**Found by** a model tester of the cluster's fixes, in the code. It came from [an earlier fix](damaged-household-blocks-move.md), and no
release had it.

**How it showed.** In a simulation a part was damaged on every replica. A follower was cut off, got an intact copy, and fell behind the
truncated log. On its return the leader's snapshot replaced that copy with the damaged one.

**Cause.** The leader never forgot that a member had called its copy damaged.

**Fix.** That answer counts only until the member restarts, is unreachable or is asked again. The leader checks it only at the start of
a transfer, so a voter also refuses a snapshot that declares damage in a household which it may have intact. That refusal precedes the one for
lack of space, which would delete the copy.

**Test.** `snapshot_with_damage_does_not_replace_a_copy_that_was_repaired_during_a_partition` and
`snapshot_with_damage_does_not_replace_a_copy_that_was_repaired_during_its_transfer` failed before the fix.

**Cost.** A move also waits for a voter that went silent after its answer. A follower that has the only intact copy and is behind the
truncated log keeps that copy, and does not catch up until the household is repaired, restored or deleted. The copy cannot repair the
others, because the truncated entries may have changed the household.
