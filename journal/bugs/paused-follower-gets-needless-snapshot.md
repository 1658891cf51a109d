# A paused follower that was short of space got a needless snapshot

**Found by** a model that reproduced a lead in the simulation.

**How it showed.** After a pause of 15 s, a follower that lacked one small entry was sent its whole shard.

**Cause.** The 10 s after which a leader offers a snapshot included the time in which the follower was unreachable.

**Fix.** The offer also needs 10 s of reachability. A follower behind the truncated log does not wait.

**Test.** `paused_follower_that_is_short_of_space_catches_up_from_the_log` failed before the fix.

**Cost.** A returning follower that has no room for the log gets its first offer up to 10 s later.
