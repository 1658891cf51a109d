# Two wrong clocks of five move cluster time 9 minutes ahead when one of their nodes restarts

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/operator/minority-clocks-step-at-node-restart.py) shows it.

**Trigger.** The clocks of nodes 4 and 5 are 9 minutes ahead. Node 5 restarts and hears node 4 first. The script forces that order with a partition. Plain restarts in a healthy cluster did it in 3 of 3 runs, after 12, 34 and 40 restarts.

**Result.** Cluster time is 540 s ahead, and a fresh invite of 5 minutes is refused as expired.

**Cause.** A restarted node gets `Source::Median` from its first peer's packet. `follow_median` (homestate-consensus/src/node/clock.rs) then takes the median of the clocks heard so far, with no minimum count, and every node adopts the later time.
