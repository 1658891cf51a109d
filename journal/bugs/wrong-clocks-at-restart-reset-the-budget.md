# Two wrong clocks of three during one restart renewed a budget

**Found by** a model review of the documented limits.

**How it showed.** Two clocks were 20 days ahead during one restart. A second payment of 900 then committed within a weekly limit of 1,000.

**Cause.** After a stop of all nodes, cluster time followed the median by up to 35 days.

**Fix.** That of [minority-clocks-at-restart](minority-clocks-at-restart.md): one right clock among those heard prevents the step.

**Test.** In the consensus simulation, `one_right_clock_prevents_a_step_at_a_restart_and_after_its_node_has_stopped`, which failed without the fix.

**Cost and limits.** If every clock heard is ahead, that cannot be told from a downtime. A new cluster still takes the median as it is.
