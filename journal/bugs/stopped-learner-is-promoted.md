# A learner was safe to stop although its promotion stalled the shard

**Found by** simulator seed 980001446, traced on 74af8de8.

**How it showed.** Node 1 was dead, and node 7 was the learner that replaced it among the voters 1, 2 and 3. The status called node 7 safe
to stop. After its stop the shard had no leader.

**Cause.** The leader promoted the learner before it had noticed the stop, so two of four voters were down. The status counted only the
current and the previous voters.

**Fix.** A running learner is safe to stop only if the ready voters are also a quorum of the voters with it.

**Test.** `learner_is_safe_to_stop_only_if_its_promotion_leaves_a_quorum` failed before the fix. Later commits had shifted the seed.

**Cost.** Beside a voter that is not ready, `safe-to-stop` refuses a running learner, and `revoke-node` needs `--force` for it.

**Limit.** The answer holds for the time of the status. A node that is not yet a learner may be a voter by the time of a late stop.
