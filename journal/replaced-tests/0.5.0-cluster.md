# Tests that the fixes of the cluster replace

| Test | Why | Now |
|---|---|---|
| `demoted_node_that_returns_replaces_no_lost_voter` | It also asserted that `confirm-disk` leaves the shard stalled, which was the bug | It waits as long without the confirmation, and asserts the same stall and the same recovery. `confirmed_survivors_replace_the_lost_voter_and_lose_nothing` asserts the stall, then the commit after the confirmation, and that nothing is lost |
| `slow_links_and_hung_or_full_disks_lose_nothing_and_heal`, which is new | Seed 308, outside its default range, was healthy only 170 s after `end_faults`. Installations that were queued with a delay of 70 s each kept it | The same timeout counts from the end of the tasks that were queued during the fault |
