# A region's return moves leaders between the other regions

**Found by:** a model developer, from the logs of a run with 350,000 devices

**Symptom:** Within 0.7 s of the return, 37 shards moved between the two surviving regions, and then moved back.

**Cause:** The links to a returning node come back up to 3.5 s apart. A voter that had reconnected first looked like one
that reaches both ends of a cut link.

**Fix:** A member that the other voter has regained within the longest reconnection delay counts as lost to it too.

**Siblings:** A restarted node and a healed partition take the same path. A link that stays cut still moves the leader,
4.2 s later.

**Test:** `links_that_return_at_different_times_move_no_leader_between_the_other_regions`.
