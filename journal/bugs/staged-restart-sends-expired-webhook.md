# A webhook that had expired during a stop of all nodes was sent

**Found by** a model tester of the consensus fixes.

**How it showed.** Six nodes stopped for 2 hours, and one shard's three started first. A webhook was sent an hour after its expiry. Three nodes of which one clock had stood still did the same.

**Cause.** Since [minority-clocks-at-restart](minority-clocks-at-restart.md), the time waits for enough clocks, but the authority checked expiry against it meanwhile.

**Fix.** `ClusterClock::may_be_behind` is set while a downtime has not ended and a clock is ahead. The authority then answers submissions, effect checks and enrollments with a retryable error, and resumes no held action. The error is `LeaderChanged`, which released devices decode.

**Test.** `nothing_that_expired_during_a_downtime_runs_while_cluster_time_is_behind` has the slow clock, and failed without the fix. The tester's script has the staged start.

**Cost and limits.** After a stop of all nodes, gated actions, webhooks and invites wait until a majority has started and a slow clock is corrected, or until `confirm-clock`. `cluster status` shows the clock difference, and can be healthy meanwhile. If every clock that has started stood still, nothing shows the downtime until a right one starts.
