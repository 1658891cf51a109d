# The gate opened after a stop although no right clock had been heard

**Found by** a model review of the fix for [staged-restart-sends-expired-webhook](staged-restart-sends-expired-webhook.md).

**How it showed.** In the consensus simulation the time lacked the downtime and was not marked as behind, so expired webhooks could be sent, if every clock was in 1970 or an hour before the stored time; if only a minority had started, with clocks that stood still; or if all clocks stood still and were corrected after the start. `cluster status` exited 0 and printed "healthy" even while the gate did wait.

**Cause.** Only a clock that was ahead closed the gate, and a clock up to a day behind counted as agreeing.

**Fix.** The gate waits until the clocks of half of all members are within 10 minutes of the time. It closes again if every clock steps ahead within 10 minutes after that. `cluster status` prints "NOT HEALTHY" with the cause, has `waiting_for_clocks`, and exits 1. Its JSON field `healthy` still describes replication, because programs wait for it after a start. `confirm-clock` also ends a downtime when the clocks are behind.

**Test.** The three `time_may_be_behind_*` tests and `confirmation_ends_a_downtime_after_which_the_time_is_ahead_of_every_clock` failed without the fix. `status_fails_while_the_gate_waits_for_clocks_that_precede_the_stored_time` runs real processes; it needs the new field, so it was not run without the fix.

**Cost.** After a stop of all nodes, however short, the gate waits until half of the members have started. If cluster time is more than 10 minutes ahead of the clocks, such a stop needs `confirm-clock`. One more flag in Raft protocol 3. The limits have what remains.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
