# `contested` was wrong in four cases after a restore

**Found by** model developers, as leads. The action tests reproduced each, and failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A copy's write in a reupload was missed | The device ignored such writes, because those that the gate made for it look the same | It finds the gate's actors in its action records | `reuploaded_write_of_a_copy_contests_unlike_those_of_the_store_and_its_actions` |
| A write was missed whose author read the log before a commit's late upload | The commit counted as visible at the store's cursor | The watch moves until its record has a position | `write_whose_author_read_the_log_until_the_late_upload_of_a_commit_contests` |
| After two restores, a write contested a commit that it had seen | The store kept the positions of only the last lost log | It keeps them for each fork | `write_that_is_reported_after_two_restores_contests_only_if_its_author_had_not_seen_the_commit` |
| After two restores to one point, a write was missed | The same | The greater of the two positions counts | The same |

**Cost.** The device document `action/lost-positions` has an entry for each watched commit and lost log.
A remainder is open.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
