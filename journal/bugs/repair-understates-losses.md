# Two repairs understated their losses

- **Found by:** a model that read the repair's code.
- **Symptom:** `sync` exited 0 after it lost a held action. A second rebuild that lost `repair/salvage` reported no lost write, and was not incomplete.
- **Cause:** the exit code ignored records. Only that document listed the first rebuild's losses.
- **Fix:** a lost record of an action exits 1. Such a rebuild is incomplete.
- **Tests:** `a_sync_that_loses_only_a_held_action_fails`, `a_second_rebuild_that_loses_the_record_of_the_first_is_incomplete`.
- **Cost:** none.
