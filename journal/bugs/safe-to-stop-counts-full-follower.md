# safe-to-stop counted a follower whose disk was full

**Found by** a model tester of the operator's procedures.

**How it showed.** The status was healthy and the stop of a second node was approved. No put succeeded after it.

**Cause.** A follower that drops entries still answers probes, so the leader kept marking it live.

**Fix.** A voter is reported as ready only if its disk is not full, no append to it has timed out at its current index, and its WAL write is not 5 s old. The first attempt lacked the last condition, and missed a full WAL: the timeout of an append grows with the age of the stalled write.

**Test.** In the consensus simulation, `follower_that_cannot_append_is_not_counted_for_a_safe_stop`, which failed without the fix.
