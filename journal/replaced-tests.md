# Tests and checks that were replaced or relaxed since fd4c218

Each verdict is model-labelled, from a reading of the change by a model that did not write it. "Undeclared" means that
the author had not listed the change.

## Tests

| Test | Change and reason | Verdict |
|---|---|---|
| `a_key_that_was_not_read_or_is_forgotten_is_overwritten` | Its second half asserted the bug, and became `a_write_that_arrives_after_a_forgotten_read_is_kept` | Accepted: stricter |
| `a_deleted_household_stays_deleted_until_it_is_named` | It expected the last writes before a deletion to be lost, and expects them | Accepted: stricter |
| `an_incomplete_or_damaged_backup_is_refused`, `flush_logs` | The setup takes ownership, and applies a deletion's progress as the writer does | Accepted: same assertions |
| `a_write_that_supersedes_a_lost_relayed_one_leaves_all_replicas_equal` | It required an upload without a dependency that the author still had. The write waits, unless the author lost it too | Accepted: the second case has the old assertions |
| `store_that_is_damaged_during_its_upload_to_a_restored_cloud_syncs_again` | It tolerates two `Damaged` errors: one starts the reupload, and one follows a reupload that passed a damaged write | Same assertions, but only one error was declared |
| `leader_with_an_older_map_does_not_move_its_shard_back_to_a_drained_node` | It required the announcement of a leader with an outdated map, which kept old tokens valid | Accepted: asserts the holders twice |
| `reported_action_does_not_wait_for_a_device_that_was_removed_meanwhile` | It expects a refusal, because a removal does not satisfy `fresh_from` | Accepted: state and reason are exact |
| `run_step` in the replication harness | The next preview starts at 0 after a prefix that yields none, as in the product | Accepted. The rare failure was not reproduced |
| `restore_hold_and_rewind_continue_after_the_upgrade` | The store gets a guard, because a copy must not end a hold | Accepted: another test has the copy |
| `what_a_failed_or_panicking_transaction_read_of_its_own_writes_is_forgotten` | It asserted the reuse of a rolled-back version, and asserts a new actor | Accepted: the value is exact |
| `held_actions_that_become_due_together_may_exceed_an_entry` | A `Settle` releases the 5 actions, because a removal refuses them | Accepted: same sizes and assertions |
| `concurrent_revocations_leave_every_shard_its_quorum` | It required exactly one revocation, but both were safe in 9 of 120 runs. It asserts the quorums | Accepted |
| `written_off_holder_that_returns_is_not_charged_twice` | It expects 100 and not 400, because the report replaces the write-off | Accepted: the docs already said so |
| `put_that_the_service_repeats_during_the_hold_is_stored_once`, and its counterpart in `summaries.rs` | Undeclared at first. They override the hold, because the repeated put gets 503 during it | Partly restored: both run in the hold again, and have an override variant. `put_that_the_service_has_repeated_is_stored_once_if_the_original_is_reported_during_a_hold` has every assertion of fd4c218, in a second hold. Still not as strict: a put whose id the restore may have lost gets 503 in the first hold, where fd4c218 gave it a second version. `docs/restore.md` states that exception. The test now requires that the 503 writes nothing, and that a put without an id is stored |
| `the_wait_ends_when_the_author_has_lost_the_dependency_too` | The wait also lasts while a third store has the dependency, so the test damages that store too | Accepted: one more assertion, same final state |
| `snapshot_replaces_an_outdated_copy_that_leaves_no_room_for_it` | It asserted the deletion of a live household. Two tests require the refusal, and that only deleted households are freed | Accepted: every item must survive, also a power loss. The import needs free space |
| The script `lost-rotation-blocks-token-rotation` | `forced_rotation_revokes_both_tokens_of_a_lost_directory` replaces it, because the cluster cannot tell a lost directory from a live one | Stricter on the result: both tokens get 401. Restored: `tokens_of_all_started_rotations_work_until_the_newest_is_finished` needs no `--force` |
| `stop_archive` in the backup model | Undeclared. It moved to `Node` | Accepted: same steps and random draws |
| `a_caller_that_the_daemon_has_forgotten_supersedes_only_its_own_writes` | Undeclared. It also covers the writes of actions and reports | Accepted: stricter |

## Simulator and checker

| Check | Change and reason | Verdict | Correction |
|---|---|---|---|
| Override of a hold | The operator ends a hold that awaits only `incomplete_reports`, which does not end by itself | Not as strict: it trusted the product's list | Each listed device needs a simulated loss or a copy |
| Detail of a `policy` refusal | Ignored, because a summary drops it (seeds 6088 and 6356) | Not as strict | Any two details must be equal |
| `is_lost_by_gate` | Undeclared. A damaged store may have had the only copy of a gate's write | Too broad: one unknown version waived every versionless write | The repair must name the version, which the simulator takes from the lost log |
| Unlisted losses | Undeclared. An incomplete report may omit what the cloud lacks | Too broad: an intact store may have it | A write that an intact store had at the damage must be in every final state |
| `Damaged` in a session | Undeclared. A repair ends its sessions to start a reupload | Too broad: any number and cause | Two restarts for each repair and restore, and the sessions that were open then |
| `Unavailable` for the operator or the service | Undeclared at first. Retried, because a hold answers with it | Not conditional on a hold | Retried only in a hold |
| `record_sync_times` | Undeclared. Other devices write until a waiting repair ends, as the command line does after a sync | Not as strict: an idle library device makes no such write | Restored: it is removed, and [the repair asks for the write](bugs/repair-awaits-idle-device.md) |
| Tokens after a repair | The workload also drops them after an incomplete report that counts no write, because the store may refuse them (seed 101210) | Accepted: the refusal is documented | |
| `record_repair_loss` | Undeclared. A repair that reports a loss waives its store's report | Accepted: that fault combination is new | |
| `has_foreign_disk` in the consensus simulation | Undeclared. Exempts a node with another cluster's disk | Accepted: opt-in, and it panics if that node names a leader | |

A model that did not write the corrections read them:

| Correction | Verdict |
|---|---|
| Override of a hold | Accepted: stricter. Any recorded loss of the device justifies its entry, whatever its time |
| Detail of a `policy` refusal | Accepted: only an absent detail is tolerated, and a test of the checker shows that a changed one fails |
| `is_lost_by_gate` | Accepted: stricter. A write without a version is not waived |
| Unlisted losses | Accepted: stricter, with a test of both cases. A store that is repaired at any time does not count as intact |
| `Damaged` in a session | Accepted: it limits the cause and the count. The count was raised later, see below |
| `Unavailable` for the operator or the service | Accepted: it needs a hold at the request or at the response. Within a hold, any cause is retried |
| Tokens after a repair | It narrowed the workload. Restored: the tokens stay, and a transaction whose token names a lost write must be refused |

The tests' seeds pass with the corrections. These other seeds failed with the change of e1171e8, before its rebase:

| Seed | Violation |
|---|---|
| 486 | An action expires 488 ms early after a wrong clock. It also fails without the corrections |
| 1069 | A device's own put is missing after a restore and a repair with an incomplete report |
| 100708* | The cloud retires a write that the repair did not report. It is [fixed](bugs/repair-omits-value-under-lost-overwrites.md) |
| 101075* | `incomplete_reports` lists a store whose repairs reported no loss |
| 101139* | A store with an incomplete report no longer shows a lost write of the gate |
| 100061*, 100263*, 100273* | An action's write is missing after a repair lost the action. The model that fixed the repairs attributes them to the checker |

\* With `--kinds device-damage restore-cycle`.

## Tests that depended on scheduling

| Test | Change and reason | Verdict |
|---|---|---|
| `household_that_fills_the_disks_affects_only_itself_and_can_be_deleted` | A subprocess writes its script. Another thread's fork could inherit the open file, and `exec` failed once with `ETXTBSY` | Accepted: same script and assertions |
| `item_with_many_versions_is_read_whole_and_within_the_memory_budget` | The reads may raise the peak by the budget of 256 MiB, and one must succeed. The limit of 640 MiB included the setup. Three runs rose by 75 to 77 MiB, from about 100 | Stricter on the reads, with a limit of about 356 MiB. Not as strict on the puts, whose peak has no limit |
| `a_silent_store_is_another_location` | It counts connections in place of a limit of 55 s | Accepted: it failed in a run with a timeout of 900 s in place of 100 ms. A timeout below one attempt of the client passes |
| `submit_runs_only_its_own_effect_and_sync_finishes_the_others_after_its_timeout`, `sync_leaves_no_effect_unknown_that_it_has_not_run` | They could pass without an effect. They double the timeout until the effect runs, and assert exact outcomes | Accepted: stricter. A failed assertion is not retried, and they fail if no attempt reaches the case |
| `commands_fail_while_the_daemon_is_stopped` | It waits until each thread has stopped, which is later than `kill` returns | Accepted: same assertions |
| `test_close_ends_a_watch_and_releases_the_store` | `pytest.raises` ran in a thread, where it could not fail the test | Accepted: stricter |
| `backup_refuses_the_empty_mount_point_of_its_archive_under_any_name`, and the other users of `unmount` | It once found an entry in the mount point. From reading, a write in progress at the unmount creates one, and is not confirmed. The tests clear the mount point, and require that their commands then leave it empty | It hid [a bug](bugs/write-races-with-unmount.md). Restored: no test clears the mount point, and `mount` asserts that it is empty |
| `add_node_takes_its_id_from_the_cluster_and_may_be_repeated_beside_a_dead_node` | Its random port once equalled that of a member that had not started. It excludes the members' ports | Accepted: same assertion, and only the id can cause the refusal |
| `terminated_leader_records_the_outcome_of_its_running_webhook` | It [terminated the wrong node](bugs/drain-test-terminates-wrong-node.md) after a leader change. It terminates the node that has the webhook's connection, with the same assertions | As strict: every attempt has all assertions, a failed one is not retried, and a pass needs a leader |
| `reads_are_repeated_at_the_next_leader_when_their_replica_moves` | Its wait for the move once panicked at the 503 of a digest that overlapped the replica's removal. It polls again after an error, with the same timeout and assertion | As strict on the reads: only a 404 ends the wait, and a lasting error fails at the same timeout. It tolerates any passing error of the digest, not only 503 |

The other changes to tests between e1171e8 and 4034252 add tests or their support, and remove no assertion.

The script of `staged-restart-expires-new-invite` needs an invite to be created while cluster time lags, which the fix refuses.
`escrow_spends_and_new_invites_do_not_use_a_cluster_time_that_is_behind` replaces it. A second model accepted that: an invite that
is never issued cannot expire early. The test lags by one slow clock of three, where the script started three nodes of six.

## Changes from 315b835 to f665926

These verdicts come from the diff alone. Changes that only add tests or move their support are omitted.

| Test or check | Change and reason | Verdict |
|---|---|---|
| `write_off_is_reverted_only_within_the_escrow_cap` | It asserted the bug, and expects `spent` 0 | As strict: exact, with the same cap and share |
| `forks_of_any_length_add_up_in_either_order` | Forks of 31 or more histories also get `add_overlap`, as in the product | Not as strict: the test's ranges alone give the expected overdraft, so for those forks it catches only a merge that counts too much. The merge now promises only a lower bound. Restored: `rollbacks_of_store_and_guard_add_up_for_forks_of_any_length` supplies no ranges, and requires the exact `spent` and `overdraft` of real stores. It has 7 combinations of lengths, where the unit test has 343 in both orders |
| `one_of_two_concurrent_rotations_is_refused` | Undeclared. It became `concurrent_rotations_write_only_accepted_tokens`, because both may succeed | As strict on the promise: each written token is accepted, and the count is exact. It requires no refusal |
| `forced_rotation_revokes_both_tokens_of_a_lost_directory` | Undeclared. The refusal without `--force` was the bug | As strict: it adds a 401 before `--finish`, and another test has the refusal at 8 tokens |
| `store_that_lost_a_commit_leaves_its_cancellation_to_the_gate` | Undeclared. The reply is lost, because the guard now lists a received commit | Same assertion, but not as strict: it no longer cancels a commit whose reply had arrived. Restored: `store_that_lost_a_received_commit_does_not_cancel_it` has that case, and requires the commit and no second effect |
| `repeated_shard_restore_refuses_a_node_that_missed_only_the_end_of_a_rotation` | Undeclared. A third run uses a copy of the directory | Stricter |
| `superseded_values_stay_until_a_restore_hold_ends`, `record_last_request`, the outbox's `Link` | Undeclared. Shared setup, a shared proxy, and a term and pause that default to the old behavior | As strict |
| The users of `unmount`, the service's repeated puts, `record_sync_times`, tokens after a repair | Undeclared. See their rows above | Stricter |
| `record_repair_restart` | Undeclared. The limit of 2 became 2 for each store that reuploads | Not as strict: a limit that seeds 930015934 and 930043005 exceeded was raised, whether or not another store brought anything back. Restored: the limit is 2, and both seeds pass. Three others exceed it, which is a known issue |
| Unlisted losses: `destroyed_versions`, `check_surviving_writes` | Undeclared. An intact row is not waived, and a live one must return | Stricter. It trusts the product's `list_salvaged_versions` for what is intact |
| Unlisted losses: `iter_replaced_logs` | Undeclared. It also reads a replaced cluster that still runs | The same rule on complete input, which waives more writes |
| Unlisted losses: `destroyed_actions` | Undeclared. The missing writes of an action that lost a document are waived | Not as strict: any reported loss suffices, and the report need not name the action. It also applies if only the progress is destroyed, where the writes may have to return. Restored: the report must name the action or its content, or be incomplete while the content is destroyed |
| `has_copy`, `resolve_copies` | Undeclared. A destroyed write that returns as a copy counts as lost without a report, and the copy is read as the original | Not as strict: a new waiver, though only if the current log has the copy's version. Restored: the waiver is removed, and a copy gets the checks of its original |
| The scripts `combined-losses-drop-put`, `lost-action-commits-again`, `two-repairs-lose-replaced-value`, `two-repairs-need-override` | Undeclared. Removed with their fixes, which have Rust tests | Not as strict: seeds 1275, 920004740, 930027959 and 930002537 are not in `failed-seeds.txt`. Restored: they are listed now |
| The script `python-handler-timeout` | Undeclared. `foreign_handler_that_runs_for_a_year_keeps_its_outcome` replaces it | Not as strict: it covers the cause, and not Python's `close` after 300 s. Restored: the script is back with the same check, and must pass |
| The other removed scripts | Their bugs are fixed, and each file in `bugs/` names a Rust test | Not compared assertion by assertion |
| The scripts `upgrade-refuses-exact-export`, `lost-local-commit-cannot-be-settled` | Undeclared. Renamed and changed to show what their fixes left | Accepted: still expected failures, and Rust tests have the fixed cases |
| `RACE_SCRIPT_NAMES` | Undeclared. The new script `commands-fail-beside-silent-zone` may pass or fail | As strict for every earlier script. That one detects no fix. Both are removed now |

## Changes since f968406

These verdicts come from the diff alone. Changes that only add tests, pass a new argument or move support code are omitted.

| Test or script | Change and reason | Verdict |
|---|---|---|
| `cursor_covers_exactly_its_prefix_unless_its_run_was_dropped` | It asserted the bug, and became `cursor_covers_exactly_its_prefix_in_every_segment` | Stricter: every position, and three refusals. It compares the covered versions, and no longer the translated cursor |
| `lost_commit_accepts_a_report` | It asserted the bug, and expects `spent` 0 | As strict: exact |
| `put_that_the_service_repeats_during_the_hold_is_stored_once`, `refusal_of_the_device_survives_a_restore_of_its_store` | More assertions | Stricter |
| `shard_restore_continues_at_the_location_whose_move_the_survivor_missed` | It expects a new refusal, and then removes the directory's record | Stricter: every old assertion follows |
| `an_interrupted_restore_serves_nothing_and_can_be_repeated` | Both counts rose by one, for the entry `ReserveGeneration` | Accepted: still exact. The empty shard serves until the second entry, and no longer until the first |
| `each_seeded_bug_overspends` | It asserts a flag that the property sets, because `stateright` panics when it replays the discovery | Accepted: same seed, limits and condition. It no longer replays or prints the trace. Restored, and stricter: the model records the trace, and the test prints and replays it. It must overspend with the bug, and not without it |
| `a_write_that_supersedes_a_lost_relayed_one_leaves_all_replicas_equal` | The setup enrolls its devices, which the repair now awaits | Accepted: same assertions, and real devices are enrolled |
| `write_of_a_held_action_conflicts_everywhere_with_one_that_its_submitter_lost` | It relied on a fixed bug. The phone, rolled back beside its guard, now ends the repair's wait | Accepted: same assertions |
| `a_sync_of_the_awaited_device_ends_the_wait_although_its_application_writes_nothing`, `damage_text`, and the test of the lost relayed write again | A restored or damaged store keeps its guard, because a copy [must not end the wait](bugs/peer-copy-ends-repair-wait.md). The last also syncs the damaged store first | Same assertions, but not as strict: the old setups required the wait to end if the guard is lost too, or if the author syncs first. It no longer does, which is that fix's cost |
| `an_export_before_a_restore_fails_only_if_a_reupload_returned_a_user_write` | Undeclared. Added and removed with a fix that was [undone](limits/hold-write-refuses-earlier-export.md) | Accepted: an expected failure has the case |
| `a_deletion_leaves_no_gap_in_an_increment_that_spans_segments` | Undeclared. This new test's 12 writes of 1 MiB became 120 of 100 kB, because they exceeded the harness's segment limit | The first workload failed with the fix too. Its author saw the second fail with "positions 5 to 108 are missing" when the mark was decided per section again |
| The script `device_read_error_is_never_repaired` | `a_sync_repairs_an_unreadable_page_and_uploads_the_unsent_write` replaces it | Stricter on the result: exact values, one sync and no loss. Not as strict in scope: a test hook fails the read, so no passing test runs the commands on a device's real `EIO`. Restored, and stricter: the script is back and must pass, with exact values after one sync. It fails on fd4c218 |
| The script `wrong-clocks-at-restart-reset-the-budget` | Its setup failed, because `cluster status` exits 1 while the gate waits for the clocks. It reads `healthy` whatever the exit code | As strict on the promise: same faults and check, and the full health check precedes the second payment. A run on fd4c218 shows the bug |
| `interrupted_backups_and_archive_commands_leave_a_restorable_location_beside_a_dead_node` | It expected `verify-backup` to accept the location [before a move](bugs/restore-accepts-location-before-move.md). It expects the same counts, with exit 1 and that gap | Stricter: the counts and the gap are exact |
| The script `restore-from-old-copy-repeats-webhook` | It deletes the original location, to show what its fix left | Accepted: still an expected failure, and a Rust test has the fixed case |
| The other removed scripts | Their bugs are fixed, and each file in `bugs/` names a Rust test | Not compared assertion by assertion. The rebuild that fixed `snapshot-fills-disk` is now tested only in the consensus simulation |
| The scripts in `simulator/` | New expected failures, one seed each | They have no control, and a shifted random stream makes one pass without a fix |

| Check | Change and reason | Verdict |
|---|---|---|
| `add_earlier_actions` | An action's blind write may supersede that of an earlier action of its device, which is the new rule | Not as strict as fd4c218, and wider than the rule: it admits any caller and any copy of the store, and never requires the supersession. A test rejects another device and the reverse order. Restored, and stricter than 74af8de8: the earlier action must be in the store, and must not have the later version. If it has the earlier version, the supersession is required for the last 16 actions, which found [a bug](bugs/reapplied-writes-ignore-predecessors.md). The waiver also no longer covers other devices' earlier commits. `held_action_supersedes_exactly_the_earlier_actions_in_its_store_that_commit_first` and `held_actions_keep_another_devices_commit_that_precedes_both` fail with the old check. A history has one caller for each store, and does not order the versions of two actors |
| `build_commit` | The search for a serial order skips a write that a repair reported as lost | Not as strict as fd4c218. Accepted: it is the rule of the other checks, and has a test |
| `check_surviving_writes` | It accepts the new version that the repaired store showed, because an upload omits an overwritten value | Not as strict: that version need only be in the log. The check requires neither its value nor an overwrite, and only a seed tests it. Restored, and stricter than 74af8de8: the log must have its value or an overwrite, as `new_version_of_a_surviving_write_needs_its_value_or_an_overwrite` shows |
| `Losses::build` | It runs again after the versions are resolved | Accepted: it waives more writes, but only those that a repair listed |
| `WritesReapplied` | It replaces `DecisionWaived` for a commit whose writes the gate applied again | Stricter for such a commit, and seed 1469049 now fails. It applies to more commits, because it reads every later log |
| `record_copies` | A copy gets its original's version, also a relayed one or one with the same key, author, value and timestamp | Stricter than the waiver, and not as strict as fd4c218, which had no copies. It maps a copy whether or not a repair needed one, and the reading found no check that rejects a copy beside its original. Partly restored, and stricter than 74af8de8: a log must list the original as skipped, or it was pending in a damaged store, and no item may show both. `copy_needs_a_cause_and_never_appears_beside_its_original` shows that. It does not require that such a pending write lacked a predecessor |
| `record_final_state` | Undeclared. It omits keys under `protected/` | Accepted: only the new kind `policy` writes them, and has its own check |
| Budgets and idempotency keys | A waived commit counts in its own cluster | Stricter: the last period is the old check |
| The ledger's total | It is compared in every seed | Stricter: still exact where it was compared, and a range elsewhere |
| Activations, grants, pending effects, lost actions | New or narrower checks | Stricter |
| `failed-seeds.txt` | It gains the seeds that failed | Not judged: four of them pass without a [confirmed cause](bugs/simulator-seeds-of-restores-and-damage.md) |

## Tests since 74af8de8

The verdicts from here on come from the diff up to 72a7d44c, without a run. Changes that only add tests or cases, pass a new argument
or move support code are omitted.

| Test | Change and reason | Verdict |
|---|---|---|
| `effect_whose_permit_expires_after_its_start_record_runs_only_with_a_new_one` | It expected `not_run`. The permit is now [renewed](bugs/slow-guard-sync-drops-effects.md), so it expects `succeeded`, and still fails if the handler runs under the expired permit | As strict: the outcome is exact, and a run under the first permit panics |
| `simultaneous_actions_that_must_not_be_held_each_wait_for_capacity` | It asserted that a refusal takes 3 s. It runs the library on a paused clock, in place of the daemon, and requires that five actions wait and all six succeed. `an_action_without_capacity_is_refused_if_it_must_not_be_held_and_is_otherwise_unsent` has the refusal | Stricter on the result. **Weaker in scope:** it bypasses the daemon, and neither test requires that a refusal waits until its deadline. Partly restored: the second test requires that again, for one action |
| `write_that_precedes_the_download_of_its_callers_commit_replaces_that_commits_write`, `forbidden_write_that_precedes_the_download_keeps_its_callers_commit` | Removed when [their fix was undone](bugs/fd4c218-feed-misses-retired-write.md). `gate/report-conflicts-with-own-action-write` is an expected failure again | **Weaker:** eight passing cases became one expected failure. Accepted: they assert the undone fix, and the README lists the bug. The second test guarded a retirement that no longer exists |
| `write_supersedes_its_callers_commit_that_is_not_downloaded` | Removed with [its fix](bugs/peer-shows-superseded-action-write.md). The expected failure `gate/report-conflicts-with-own-action-write` shows the bug | **Weaker:** a passing test became an expected failure. 74af8de8 had neither the test nor the fix. Restored with a new fix: `write_that_precedes_the_download_of_its_callers_commit_replaces_that_commits_write` |
| `new_shards_whose_initial_voter_died_are_started_by_a_shard_restore` | It asserted the stall. As `new_shards_start_although_an_initial_voter_died` it requires leaders without a restore, and keeps its other steps | Stricter. It no longer restores a shard that never started |
| `former_members_that_return_with_their_disks_rejoin_the_recreated_group` | The restarted sole voter gets `ConfirmDisk`, because leading without it [was a bug](bugs/old-disk-of-sole-voter.md). Same assertions | Same assertions, but **weaker on availability:** the voter no longer has to lead by itself, which is that fix's cost |
| `create_killed_store` | Undeclared. It clears [the previous case's read fault](bugs/read-fault-test-hits-reused-inode.md) | As strict: same faults and assertions |
| `MemoryStateMachine::open_snapshot` | Undeclared. The test double sends the parts that the leader declares damaged | Accepted: it follows the product, and refuses any other damage |
| The script `repair-reuploads-twice` | Undeclared. Its seed 133357 became 134777, and then 4903 | As strict: same violation, and the limit is still 2. Seed 4903 was not traced |
| The scripts `restored-store-leaves-effect-unclaimed`, `relay-after-large-backlog-refuses` | Undeclared. Replaced by scripts for what their fixes left | Accepted: still expected failures, and Rust tests have the fixed cases |
| `restored_store_watches_a_commit_that_is_not_resubmitted`, two tests of recovered watches, `summary_pass_retires_the_reads_of_commits` | Undeclared. Removed with a fix that was undone | **Weaker:** the case is an expected failure again, with the script of 74af8de8. Restored with a new fix, for a store that keeps its guard |
| `FleetDevice::destroy`, the S3 test double | Undeclared. The first waits until the store is closed. The second gains deletes and an optional delay | As strict: no assertion changed |
| Four scripts in `simulator/` | Undeclared. Seeds 132655, 134963, 133533 and 1469049 must now pass in the Rust suite | Stricter for the first two. The last two depend on the weaker checks below |
| The other removed scripts | Their bugs are fixed, and each has a file in `bugs/` that names a Rust test | Not compared assertion by assertion |

## Simulator and checker since 74af8de8

| Check | Change and reason | Verdict |
|---|---|---|
| `is_write_waived` | The search for a serial order lets a commit miss a [reapplied write that an override waived](bugs/checker-orders-waived-write.md) | **Weaker:** a new exemption, which makes seed 1469049 pass with no change of the product. Accepted: the guarantees already waived that case, and a test requires the finding in three similar histories |
| `resubmit_destroyed_actions` | After the faults the application resubmits a held action [whose status asks for it](bugs/held-action-names-ended-hold.md) | **Weaker:** the workload changed, and such an action need no longer be decided without a resubmission. It applies only to an action that the store has forgotten, and trusts the status that the gate lacks the content too. Narrowed, see [below](#narrowed-waivers) |
| `list_unrecovered` | A repair with an incomplete report may also lack a destroyed write that a restore had lost, if another store brought it back and this one has yet to download it | **Weaker:** it waives writes that the current log has, and so seed 133403 passes. Undeclared: it also does so for the writes of an action that a complete report names. No test bounds it. Narrowed, see [below](#narrowed-waivers) |
| `check_pending_effects` | It reads the log that the household's last restore kept, not that of a later restore of another shard | As strict: it differs only after another shard's restore, where it read the wrong log. No test shows the difference |
| `History::check` | A repair's report of a write's [earlier version](bugs/checker-misses-loss-of-reapplied-write.md) counts for the reapplied one, if the final log has that | **Weaker:** the waiver now covers a version that the log has and that no repair listed. Only seed 201885 tests it, and no test bounds it. Narrowed, see [below](#narrowed-waivers) |
| `check_protected_writes` | It checks accepted writes also in the seeds that change a policy during a hold | Stricter: it restores the check that b4c29d54 had skipped in those seeds. The other seeds still change no policy in a hold |

## Second locations

These tests restored from a second location beside a readable, later archive, which [was a bug](bugs/restore-from-second-location-has-no-gap.md).

| Test | Change | Verdict |
|---|---|---|
| `restore_refuses_a_stopped_archive_that_has_a_successor_and_accepts_a_second_location` | It requires the gap, and then the same restore with the archive unmounted | Stricter: one more refusal, and the old assertion follows |
| `failed_restore_from_a_second_location_neither_outdates_nor_hides_the_archive`, `household_that_an_earlier_restore_left_behind_the_archive_is_a_gap` | The archive is unmounted during that restore. Same assertions | As strict: `restores_refuse_a_second_location_that_is_behind_a_readable_archive` has the mounted case |

## Tests since 52c745d8

The verdicts come from the diff up to b71e12ab. Changes that only add tests or cases, pass a new argument or move support code are omitted.

| Test or script | Change and reason | Verdict |
|---|---|---|
| `reads_are_repeated_at_the_next_leader_when_their_replica_moves` | Its FIFO [no longer blocks a snapshot](bugs/replica-move-test-blocks-snapshot.md), and it waits until a read is blocked | As strict: same assertion, and one read is now certain to span the move. The other three may pass the FIFO |
| `check_convergence` in `replication/properties.rs` | Its stores have only placeholders, which a restore [now awaits](bugs/placeholder-device-is-not-awaited.md). They send their due reports after the last step. The seeds, steps and assertions are the same | Same assertions. Accepted: without the reports, nine runs of a seed fail, all on `unsynced_writes`, which a hold keeps above 0. **Weaker in scope:** those runs now reupload during a hold, and no longer without one |
| `read_response` in `service_reads.rs` | Undeclared. It joins a chunked body | Stricter: it requires the last chunk |
| `held_submission_is_not_answered_with_the_reported_commit_of_other_content` | Undeclared. Its action gained a write of one byte, to share the setup with a test of large actions | As strict: same status. It no longer has an action without writes |
| `DeviceTest.kt` | Undeclared. It also stalls a callback beyond its permit | Stricter |
| The script `restored-store-forgets-watch` | It deletes the guard, to show what its fix left | Accepted: still an expected failure. `restored_store_watches_a_commit_that_is_not_resubmitted` has the fixed case |
| The script `two-restores-miss-contested` | Its phone runs fd4c218, to show what its fix left. The former case is its control | Accepted: same check, and still an expected failure. CI runs no control, but a Rust test has the fixed case among 32 with exact flags |
| The script `copied-peer-contests-received-commit` | It became `fd4c218-peer-contests-received-commit` | Accepted: still an expected failure. A Rust test has the fixed case, with the exact flags of 20 commits |
| The script `positioned-relay-after-backlog-refuses` | Undeclared. As `large-backlog-refuses-fd4c218-device`, its new device runs fd4c218 | Accepted: same workload and check, and still an expected failure |
| The scripts `export-misses-unarchived-removal`, `unmounted-interim-location-is-no-gap` | Undeclared. Removed with their fixes | As strict: Rust tests run the commands on real nodes, and require the refusal. The second does not go on to restore from the remounted location |
| The script `large-conflict-exceeds-http-memory` | Undeclared. Removed with its fix | Stricter: a Rust test has 300 versions and not 200, on real nodes. It takes its baseline without a restart |
| `uploads_of_online_devices_to_a_slow_disk_stay_within_the_bulk_limit`, `stalled_frame_is_counted_and_gives_way_to_another_household`, the tests in `upload_budget.rs` | Removed with the [reverted fix](bugs/slow-uploads-refuse-other-households-action.md). The script `uploads-exceed-bulk-limit` is an expected failure again, unchanged | **Weaker:** passing tests became an expected failure. Accepted: 52c745d8 had neither them nor the fix, and has the identical script |
| The scripts `restarts-leave-shard-without-leader`, `shard-stays-stalled` | Undeclared. Removed, and their seeds did not join the suite | Restored: seeds 990058052 and 994006787 must pass. The second has no confirmed cause, so a shifted random stream may be why it passes |
| The scripts `refuse-action-held-after-link-slows`, `refuse-action-held-behind-large-action`, `report-conflicts-with-own-action-write`, `submitters-lock-out-http-handler` | Undeclared. Removed with their fixes | Stricter on the results, which are exact. **Weaker in scope:** the Rust tests run in one process, without a slow proxy or a real descriptor limit |
| The scripts `final-state-lacks-put`, `repair-reuploads-twice`, `repairs-keep-superseded-put` | Undeclared. Removed, and only seed 990026763 joined the suite | Restored: seeds 134777 and 7791 must pass too. The first two scripts' seeds pass because the checks below changed, not the product |

## Simulator and checker since 52c745d8

| Check | Change and reason | Verdict |
|---|---|---|
| `History::check`, `record_rewritten_writes` | A repair's report counts for a write under [any of its versions](bugs/simulator-misreads-versions-of-a-report.md) | **Weaker.** Accepted: the report must name the same write, and `report_of_another_version_excuses_only_its_own_write` rejects three neighbours. A reported rewritten delete excuses each lost pending delete of its key and author |
| `record_lost_write_versions` | The versions of a lost commit count as earlier ones also if only the lost log shows them | **Weaker:** seed 406362 passes with no change of the product. Accepted: its trace shows that the repair named that version. The narrowed rule below applies, so it excuses no final state |
| `RepairRestarts` | A download counts for the restore of its reupload. A [third restart](bugs/repair-reuploads-twice.md) is allowed if it retires a version of an item whose write the first plan lacked | **Weaker:** it raises a limit that seeds 134777 and 327698 exceeded. Two tests bound it, but it is wider than its reason: any later write of the item suffices, destroyed or not. Narrowed, see below |
| `Registers::add_earlier_actions` | An action need not supersede one whose [local record is destroyed](limits/destroyed-copies.md), reported and not resubmitted | **Weaker.** Accepted: it admits only a conflict, and no lost value. `lost_submitter_excuses_a_conflict_only_until_the_resubmission` rejects four neighbours. Seeds 8515 and 8538 are now in the suite |
| `max_batch_bytes`, `max_entry_bytes` | Undeclared. New options, and a check of an entry's size | Stricter: the defaults set no limit |
| `LoggedWrites::read_log` | A repair's [copy of a replaced value](bugs/simulator-misreads-copy-of-replaced-value.md) never gets its original's version. Seed 1000077869 passes with no change of the product. The copy is still a finding unless a removed device wrote its key | **Weaker.** Accepted: it exempts only a copy whose version is derived from the one write that it supersedes, and the rule for markers then applies. A test rejects another predecessor, and a writer that is not removed |

## Changes since b71e12ab

The verdicts come from the diff up to c63783db. All of these were undeclared. Changes that only add tests, assertions or seeds are omitted.

| Test, script or check | Change and reason | Verdict |
|---|---|---|
| `export_takes_less_memory_than_its_values`, two tests in `restore_rules/settings.rs` | Their steps moved to shared functions | As strict: same limits and values. The first also requires exit 0 |
| `begin_restore_hold` in the compaction tests | Its device gets a key hash, because a record without one is now a [placeholder](bugs/lost-enrollment-stays-unlisted.md), which begins no hold | As strict: same assertions, and an enrolled device has a key |
| `World::send_packet` | A node of Raft protocol 2 also receives no later message | As strict: it follows the product, and no assertion changed |
| `MemoryStateMachine`, the setup in `added_shards.rs` | The test double follows two new methods of the product, and steps moved to shared functions | As strict: no assertion changed |
| `RACE_SCRIPT_NAMES` | Removed. `added-shard-stalls-rolling-upgrade` and `fd4c218-relay-drops-replaced-value` must pass, with unchanged steps | Stricter: every expected failure is strict |
| The script `lost-enrollment-stays-unlisted` | Removed with its fix | As strict on the record, on real nodes. The Rust test reads the device's list, and not that of `household inspect` |
| The script `two-restores-contest-seen-commit` | Removed with its fix | **Weaker in scope:** its Rust tests run in one process |
| The scripts that were added and removed since b71e12ab | Their bugs are fixed, and the tests that `bugs/` names exist | Not compared assertion by assertion. Most of those tests run in one process |

## Changes since c63783db

The verdicts come from the diff up to 4d2b973e. Changes that only add tests or seeds, or that have a row elsewhere, are omitted.

| Test, script or check | Change and reason | Verdict |
|---|---|---|
| `restore_is_recorded_at_an_archive_that_returns`, `reported_month_does_not_add_the_previous_week_to_the_current_one` | Undeclared. Each gained a second case | Stricter: the first case has the former steps and assertions |
| `Network::try_sync` | Undeclared. Its loop moved to a shared function | As strict: same limit of steps |
| `scripts/simulator/common.py` | Undeclared. Removed | Accepted: no script used it |
| `added_node_gets_the_targets_and_one_without_them_leads_nothing`, `node_that_is_added_after_a_restore_ignores_a_replaced_issuer_in_its_files` | They [reserve their added nodes' ports](bugs/added-node-ports-are-unreserved.md), and the first fails if a node exits. Same zones, limits and workload | No second model has checked it |

## Narrowed waivers

The model that gave the verdicts since 52c745d8 wrote these. A second model read them and ran their tests: each only adds a condition,
so each is stricter than its waiver, and still weaker than no waiver. The fourth accepts a write that was pending in any damaged store, even
an intact one. The tests of the first and the last two supply the conditions themselves, so only seeds cover how the simulator derives those.

| Waiver | Now | Test |
|---|---|---|
| `list_unrecovered` | A write that the log had at the repair, and has at the end, may be absent from a store only until that claims its version. Every final state must show or supersede it | `returned_write_may_be_missing_only_until_its_download` |
| `History::check`, for a reapplied write | The same rule, unless the report names the last version | `report_of_an_earlier_version_excuses_a_read_and_no_final_state` |
| `resubmit_destroyed_actions` | The detail must be exact, and the reference log must lack the content. The request is a violation without both a restore and a reported destroyed document | `request_for_a_resubmission_needs_the_loss_of_both_copies` |
| `RepairRestarts` | The delivered write must have been destroyed in this store, or pending in a damaged one | `third_restart_needs_a_write_that_the_first_reupload_lacked` |

The fourth, `record_lost_write_versions` and the keys after a reported loss were [narrowed again](replaced-tests/late-changes.md#narrowed-since).
The first two still suspend the check for superseded values of the write's key. Seed 133533 no longer reaches the third.

Of seeds 400000 to 400599 and 401000 to 406999 with `--kinds device-damage restore-cycle`, none reaches the third. Only 406362 failed,
as it did before: its repair named a version of an action's write that no status had shown. That run preceded the fourth row.

## The memory of an export

| Test | Change | Strictness |
|---|---|---|
| `export_takes_less_memory_than_its_keys` | It also [measured a backlog of indexing](bugs/export-keeps-keys-in-memory.md). It now has one node, waits for the index while it writes, and restarts with SIGTERM | The keys, the limit and the check of the output are unchanged. It no longer measures two followers. **Weaker in scope:** the workload changed after a failure, and no longer has replication, a kill or a backlog. Accepted for the export, whose node is measured. The memory of a backlog is not fixed, and is [a lead](open-bugs/leads.md) |

## The actions of a copied store

A second model has [read these](replaced-tests/backup.md). The [causes](copied-store-seeds.md) have their own page.

| Test or check | Change |
|---|---|
| `action_expires_on_the_copy` | It asserted the bug, and became `only_the_original_sends_an_expired_action` |
| An effect runs once | A waived commit may run once on each copy that has its action |
| A gated commit needs its store's link and follows its writes | The link of a copy counts, with the writes before the copy, if the store counted as restored at the submission |

## An undone fix

`take_over_without_a_later_write_outdates_an_abandoned_location` was removed with [its fix](archive-register.md),
and the tester's script is an expected failure. No second model has checked that.
