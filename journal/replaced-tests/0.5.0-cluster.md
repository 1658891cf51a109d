# Tests that the fixes of the cluster replace

| Test | Why | Now |
|---|---|---|
| `demoted_node_that_returns_replaces_no_lost_voter` | It also asserted that `confirm-disk` leaves the shard stalled, which was the bug | It waits as long without the confirmation, and asserts the same stall and the same recovery. `confirmed_survivors_replace_the_lost_voter_and_lose_nothing` asserts the stall, then the commit after the confirmation, and that nothing is lost |
