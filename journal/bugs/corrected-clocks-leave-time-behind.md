# Two slow clocks of six kept cluster time behind after their correction

**Found by** a model tester of the consensus fixes.

**How it showed.** After a stop of 2 hours, three nodes started first, two with clocks that had stood still. With six right clocks, the time stayed 2 hours behind.

**Cause.** A plausible median of the first nodes ended the downtime.

**Fix.** It ends only when the clocks of half of all members, or `confirm-clock`, agree with the time. Nodes learn that from their peers too.

**Test.** `minority_of_slow_clocks_that_starts_first_does_not_end_the_downtime` failed without the fix. `step_of_every_clock_after_a_completed_restart_needs_confirmation` checks that a downtime still ends, also among 60 nodes.

**Cost and limits.** The metadata leader queries every member after each stop of all nodes.
