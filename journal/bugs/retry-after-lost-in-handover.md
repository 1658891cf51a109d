# A leader change during a webhook lost its `Retry-After`

**Found by** a model tester of the gate: 27 early retries under node faults, and none without.

**Cause.** Only the leader could store the delay, and a new leader repeated a started request at once.

**Fix.** A former leader forwards the delay, as it does an outcome. The successor first waits 4 s, as for a target that is not
idempotent. The start of an attempt checks the delay again, and a late one shortens no other.

**Test.** `new_leader_waits_for_a_retry_after_that_its_predecessor_has_yet_to_store` and
`late_retry_after_stops_a_checked_attempt_and_shortens_no_other` failed before the fix. The tester's run was not repeated.
`former_leader_forwards_a_retry_after_to_its_successor` runs real nodes. Without the forwarding it failed with a retry after 5 of 20 s.

**Cost.** A retry after a leader change is 4 s later. A short retry window has [a shorter wait](cut-off-node-loses-retry-after.md).

**Limit.** If the node that got the response dies or stays cut off before the delay commits, no other node
[can know the delay](../limits/unstored-retry-after.md).
