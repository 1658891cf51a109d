# A minority of wrong clocks moved cluster time up to 10 minutes ahead

**Found by:** a model tester of clocks.

**Symptom:** With two of five clocks 9 minutes ahead, a restart of one of their nodes moved cluster time, and a new invite was expired.

**Cause:** A node followed the median of the peers that it had heard, however few, and every node adopts a later time. The same
happened with no restart where the wrong clocks were most of one node's peers, and after a short stop of all nodes.

**Fix:** A step ahead of over 1 s goes only as far as the clocks of half of all members. A node samples further members for that.

**Tests:** `minority_that_is_minutes_ahead_does_not_move_the_time_when_it_hears_only_itself` and
`minority_that_is_minutes_ahead_and_starts_first_does_not_move_the_time`. Both failed before the fix.

**Cost:** While most of a node's peers are ahead, it queries each other member once, and the metadata leader repeatedly. A node that has
heard fewer than half of the members continues with its monotonic clock. A minority can still hold the time 1 s ahead.
