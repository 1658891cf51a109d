# Second check of the last changes to tests in 0.4.0

Each verdict is model-labelled, by a model that did not write the change. It read the code and ran no test.

| Test or check | Verdict | What it could hide |
|---|---|---|
| `remove_awaited_device`, seed 1100091826 | **Looser**, and wider than the [documented remedy](../../docs/integrity.md#writes-that-wait), which is for a store that has lost both its guard and the write. It checks only the guard | A repair that wrongly awaits a device whose guard was ever restored as a file. The removal also exempts that device from the checks that call `may_have_forgotten` |
| `check_outcomes`, seeds 2000001422 and 2000001707 | **Looser**, and wider than the [limit](../../docs/contracts.md#contested-commits): any data loss or removal of the device counts, even one before the commit | A missed `contested` that was due before the commit became a summary, or a summary that drops the flag, on such a device. Other devices and unsummarized commits are still checked |
| `Registers::is_offline_action_write` | **Looser**, by the rule for `writes` in [contracts](../../docs/contracts.md). A test rejects a token and another store | An action that supersedes the unread write of another caller's action in its store. Blind writes had that gap already |
| `fd4c218-write-off-cancels-reported-refund.py` | As strict, after a documented refusal. The old bug also gave 310, but from 600. Now `spent` must go from 900 to 310, and that bug would give 610 | A needless refusal without undated amounts, because the control passes `--count-undated` too |
| `lost_zone_needs_no_command_and_only_a_restart_before_its_demotion_needs_confirm_disk` | Stricter: it keeps the old assertions and adds a restart after the demotions. The first outage waits for them, and the second stops three nodes with consecutive signals | It can still flake, rarely: if load demotes the restarted node, or nodes 3 and 6, in all their shared shards between `wait_until_healthy` and the last `SIGSTOP`. That takes a pause of about 1 s |
| `heartbeats_go_only_to_sessions_that_ask…` | Follows a [change of design](../silent-nodes.md). Its counts are exact, and it adds the resumption | It no longer requires a silent session to end. That is left to TCP keepalive, displacement and eviction |
| `a_new_session_displaces_the_dead_ones…` | As strict: the same connection counts | In a run with an election, the restart closes the dead sessions, so displacement is untested. A host unit test covers it |
| `a_device_in_the_background_gets_writes…` | **Slightly looser:** it retries after any disconnection, without checking for an election. A write must still arrive without a later `sync` | A background connection that sometimes closes instead of delivering a write |
| `flag-outlasts-late-relaxation.py` | As strict: only its setup changed, by a [documented upgrade step](../../docs/backup.md#recover-without-the-archive). It is still an expected failure | Nothing that it covered, except the same bug in a restore that keeps the lineage |

## Narrowed since

A second model has [read these](backup.md). The first three narrow the looser rows above, and the others [older waivers](../replaced-tests.md#narrowed-waivers).

| Check | Now | Test | What it could still hide |
|---|---|---|---|
| `check_outcomes` | The store lost the commit's watch, by damage or by a backup from before the decision. At its next sync outside a hold, it found only a summary that was not contested | `commit_is_unwatched_only_if_…` | A flag that was due before that loss, on such a commit |
| `remove_awaited_device` | The awaited store also lacks a write that the waiting store has lost | Only seeds, and `destroyed_writes_exclude_…` for the lost writes | A wrong wait, if that store lacks another lost write or is itself under repair |
| `Registers::is_offline_action_write` | It excludes an action that the gate decided | `local_action_that_reads_its_key_…` | Nothing for one caller per store, which is all that a history describes |
| `RepairRestarts` | The delivered write was destroyed in this store, since its last completed repair | `destroyed_writes_exclude_…` | A needless third restart after such a delivery |
| `record_lost_write_versions` | A version that only the lost log shows counts only if a store had it when it was damaged | `version_that_only_a_lost_log_shows_…` | A report that names it, from another damaged store |
| `Losses::is_key_affected` | It excludes an unsent write that its store claims under the same version at the end of the repair | `key_of_an_unsent_write_that_has_kept_its_version_…` | A superseded value on the key of a lost or rewritten write, or of an action's write with no known version |
