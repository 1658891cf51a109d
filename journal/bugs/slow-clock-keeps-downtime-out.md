# One slow clock hid a downtime of under 10 minutes

**Found by:** a model tester of the fix of [minority-clocks-step-at-node-restart](minority-clocks-step-at-node-restart.md), which had caused it.

**Symptom:** Three of five nodes started, one with a slow clock. Cluster time lacked the downtime, and a webhook that had expired was sent.

**Cause:** The slow clock limited the step, and still counted as agreeing, so the downtime ended.

**Fix:** The downtime stays open while a clock is over 1 s ahead and the unheard members could give it half of the clocks.

**Test:** `short_downtime_stays_open_while_a_slow_clock_may_hide_it`. It failed before the fix. The tester's script awaits an outcome,
so it now also starts the other two nodes, and passes.

**Cost:** After a stop of all nodes, clocks that differ by over 1 s make the gate wait for further members, a correction or `confirm-clock`.
