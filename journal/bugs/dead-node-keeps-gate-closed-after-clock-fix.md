# A dead node kept the gate closed after a slow clock was corrected

**Found by** a model tester of the operator's procedures. It was a regression.

**How it showed.** Six nodes stopped for 2 hours, and five returned, one with a clock that had stood still. After its correction, gated actions still got 503.

**Cause.** After the time had followed the earliest clock, a further step needed every member. That rule keeps a node that never heard the limiting clock from overruling it.

**Fix.** A node that has heard the limiting clock remembers its last offset, so for that node a majority suffices. A clock more than 10 minutes behind the stored time is wrong whatever the downtime, and no longer limits the step.

**Test.** `downtime_ends_beside_a_dead_node_once_a_slow_clock_is_corrected` and `clock_that_is_behind_the_stored_time_does_not_delay_the_end_of_a_downtime` failed without the fix. The tester's script passes.

**Limits.** A slow clock that is never corrected still needs `confirm-clock`: see the limits.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
