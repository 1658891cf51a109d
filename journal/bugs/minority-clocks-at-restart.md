# Two wrong clocks of five moved cluster time 30 days ahead

**Found by** a model tester of the nodes.

**How it showed.** After a staggered restart, timestamps were 30 days ahead and a fresh invite had expired.

**Cause.** The first leader ended the downtime with the median of the clocks that it had heard so far.

**Fix.** A step of more than 10 minutes needs clocks from a majority of all members, and goes only to the earliest of them. Clocks more than a day behind the stored time do not count. A further step needs every member, or `confirm-clock`. In a large cluster the metadata leader queries the members that are not its peers.

**Test.** In the consensus simulation, `minority_of_wrong_clocks_that_starts_first_does_not_move_the_time` and `downtime_ends_at_a_slow_clock_and_the_rest_follows_once_every_member_agrees` failed without the fix. `downtime_ends_beside_a_dead_node_and_a_clock_in_1970` checks that a real downtime still ends.

**Cost and limits.** The cluster serves with a time that is behind until a majority has started, and for as long as one clock is slow by less than the downtime plus a day. `cluster status` reports the difference.
