# A jump of one node's monotonic clock moved cluster time

**Found by** a model review of the clock rules.

**How it showed.** In the consensus simulation, a node whose monotonic clock jumped by 20 days used that time, and every node adopts any later time.

**Cause.** Cluster time trusted the monotonic clock without bound.

**Fix.** A gap of more than 5 minutes between two observations counts as a restart: the node continues from the time before the gap, forgets its peers' offsets, and follows the rules of a downtime. Packets that were sent before the peer heard it again give no clock reading, or a suspension of all nodes would end with the old time. Other threads read a time that stops at the limit.

**Test.** `jump_of_one_monotonic_clock_does_not_move_the_time` failed without the fix. `time_follows_a_suspension_of_every_node` guards the valid case.

**Cost and limits.** A smaller jump still moves the time, by up to 5 minutes, as a step of the median may. The lead then decays.
