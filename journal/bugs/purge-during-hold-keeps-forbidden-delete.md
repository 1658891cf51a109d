# A purge during a restore hold made a forbidden delete final

**Found by** a model developer, in the trace of seed 1000077869 (`rule/8`). The checker does not detect it. It was reproduced in the
action tests, and not with separate processes.

**Symptom.** A restore lost a removal or a `writers` rule. A delete that it forbids arrived during the hold, and its tombstone was purged
before a store reported the rule. The deleted value never returned. With the default retention this needs a million later
tombstones, or a hold of over 90 days.

**Cause.** The recheck flags only live writes, and the purge had retired the delete.

**Fix.** The authority purges no tombstone during a hold.

**Test.** `reported_rule_flags_a_delete_that_exceeds_the_tombstone_limit` failed without the fix.

**Cost.** Surplus tombstones stay, and count against the quota, until the hold ends. The fix shifts the random stream of seeds with a restore.
