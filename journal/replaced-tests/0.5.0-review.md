# Review of the tests that 0.5.0 replaces

A model that wrote none of these changes reviewed them by reading, and ran no test. It read the changes from 06cc3c67 to 4ba81c1b;
those up to 824ea83a remove no line of a test. *Within a limit* means looser, but only by a case that the documentation allows.
The last column is the smallest change that restores strictness. None of those has been tried.

## Looser

| Test or check | Listed | Needed | Verdict | Change that restores strictness |
|---|---|---|---|---|
| The simulator's `record_final_states` | **No** | For its new `verify` | **Looser.** It calls `finish_maintenance`, which runs a due erasure pass, before the final states are read and the stores are searched for erased bytes. That can hide a sync that leaves such bytes, and a wrong read during a pass. The `verify` itself is stricter | Move the `finish_maintenance` and `verify` lines to a loop at the end of `Household::check` |
| The simulator's `check_membership` | Yes | Yes | **Looser than its reason.** It accepts the archive from before any gap, for every later request. A removal that a gap lost can be answered by the new cluster without being archived. No test bounds it | Pass the generation that answered (`advance_requests` has a device's, and `Attempt` the operator's), and read only `get_archived_log(household, generation)`, as `check_webhook` does |
| The simulator's `find_originals` | Yes | Yes | **Looser than its reason.** It accepts a copy of every write of the service that a gap lost, also one that no leaf had. No test has a non-empty `lost_service_writes` | In `record_gap`, add the version only if a leaf's item of that key has it. Test one copy inside the set and one outside |
| The script `leads/peer-sends-deleted-value` | Yes | Yes: the guest's own sync cannot end the refusal safely | **Looser,** as its entry says. Nothing about the guest is checked after its last sync. The second refusal is stricter | After that sync, assert that the guest's `get secret` shows no value, run `compact` on it, and restore `list_names(guest)` in the last check |
| The script `storm/pending-webhooks-exceed-memory`, as copied into `tests/known_bugs` | **No** | Not stated | **Workload and limit changed:** 80 households and 8 processes for 420 and 24, and a growth of 80 MiB for a peak of 544 MiB. A fix with a smaller cost per webhook could pass this copy and fail the original | Restore those values, or list the change and require the original before the issue is closed |
| `test_known_bugs.py`: the header `# Not strict` | **No** | For scripts that depend on timing | **A new exemption.** 25 of the 55 expected failures may pass without failing CI, so a script that no longer reaches its bug goes unnoticed. All 25 are new, and the earlier ten stay strict | `strict=True`, with a bounded repetition in each such script. Otherwise list the exemption |
| The simulator's `change_subscription` | **No** | For coverage | **Workload changed.** Every change of a subscription now starts a compaction pass, so none runs without one | Call `begin_compaction` only if `device.revision` is even, which draws no random number |

## As strict, with a gap in a new case

| Test or check | Listed | Needed | Verdict | Change that closes the gap |
|---|---|---|---|---|
| `test_restore_keeps_the_settings_and_the_writes_that_only_a_device_had` | Yes | Yes | It asserts the refusal and the result after `set-auth`. It no longer shows that a restore keeps the JWT settings, which only the record audit now does for a whole cluster | In `test_shard_restore_after_a_cluster_restore_keeps_a_setting_of_the_admin_api`, wait for `{200}` with `home.gisela` after the first restore |
| The audit's recorder and the testers' second checker: `approval-token` | Yes | Yes | No check changed. The named test asserts the 403 of `budget/set` and `action/refund`, but not of `budget/split` or `budget/revoke` | Add those two to its loop |
| `upgrade.py` | Yes | Yes | As strict for 0.1.0 to 0.3.0. With an equal store version, as for 0.4.0, it checks nothing of the earlier program on the upgraded store, although its entry says "a successful sync" | Add an `else`: with the earlier program, `get offline` returns the value |
| `docs/guarantees.md`: a restored guard | **No** | Yes | A narrower limit, so a stronger promise. But it has lost "of both", and can be read as any restore on a file system without birth times | "as can restoring both from before 0.4.0, if that is in place before the upgrade or on a file system without birth times" |
| `was_accepted_by_old_cluster` | Yes | Yes | Stricter than before. It still excuses [an open bug](../bugs/unknown-author-escapes-writers.md) by name, which has no expected failure and no entry in the README | Add both, or remove `is_author_unknown` with a fix |
| The known issues, now in the README | **No** | Yes | The ten entries remain. The note that one simulated history in 4,000 fails is gone, and the open seeds 2800023396 and 2630004895 have no test | Add those seeds to a script of `scripts/simulator` |

## Within a limit, as strict or stricter

| Test or check | Listed | Needed | Verdict |
|---|---|---|---|
| The checker's `check_refusal` | Yes | Yes | Within a limit: the commit was lost, and the refusal can have preceded the restore. Its test rejects either alone |
| The checker's `add_repair` | Yes | Yes | Within a limit: the gate lost that commit, and the repair reported the write. Its test rejects either alone |
| `list_keyless_scopes` | Yes | Yes | Stricter |
| `has_lost_read` | Yes | Yes | Stricter. Any other read is still merged whole |
| `may_repeat` | Yes | Yes | Stricter |
| `check_webhook` | Yes | Yes | Stricter |
| `WriteAwaited` | Yes | Yes | Stricter |
| The audit's exemption for an empty cluster | Yes | Yes | Stricter: it is gone |
| The audit's restore with a waiver | Yes | Yes | As strict: it adds `set-auth`, and no exemption. Only the HTTP test asserts the 401 |
| `dependent_action_follows_the_outcome_and_ignores_its_writes` | Yes | Yes | As strict: an exact set of records. That they stay for good is a recorded cost |
| `testdata/duplicates` | Yes | Yes | As strict: only the message |
| `peer_refuses_a_new_device_until_the_cloud_has_a_value_that_another_device_deleted` | Yes | Yes | As strict: only the message |
| `listing_is_newest_first_in_pages_and_filters` | Yes | Yes | As strict: only the setup |
| `merged_transactions_keep_each_writes_rights_and_the_value_that_the_model_replaced` | Yes | Yes | As strict: the watch is still new in the case that needs a merge |
| The script `sync/peer-erasure-leaves-concurrent-put-unflagged` | Yes | Yes | As strict: `overwrite` on one put |
| The four scripts of [Overwrites](0.5.0-overwrites.md) | Yes | Yes | As strict: `overwrite` on one call each |
| `an_anonymous_client_replaces_no_value_of_its_daemon_without_a_token_or_overwrite` | Yes | Yes | As strict: the refusal, the unchanged value and the result with `overwrite` |
| `the_daemon_refuses_an_import_that_overwrites_and_the_import_command_does_not` | Yes | Yes | As strict: an exact status, and the same values |
| The two tests with `Homestate-Session` | Yes | Yes | As strict: no assertion changed |
| The four tests whose setup has `overwrite` | Yes | Yes | As strict: no assertion changed |
| The two tests of the protocol's version | Yes | Yes | As strict |
| The removal of a member in `test_sign_in.py` | Yes | Yes | Stricter for the removed member. The new member's wait of 60 s is documented |
| `test_keys_rotate_at_a_url` | Yes | Yes | As strict: the 503 is exact for an unknown key, and the withdrawn key never gets 200 |
| `an_open_store_syncs_three_times_for_a_put_and_five_times_before_an_escrow_effect` | Yes | Yes | As strict: an exact count |
| `downgrade_guards` | Yes | Yes | As strict. A new test has the copied file |
| The two tests of a leaf that returns the service's value | Yes | Yes | Stricter: a loss is no longer expected |
| `cluster_with_its_own_archive_claims_no_other` | Yes | Yes | Stricter: the refusal, and then the same assertions |
| `late_start_of_a_restore_replaces_no_later_archive` | Yes | Yes | As strict: only the setup |
| `repeated_restore_lists_what_the_interrupted_one_skipped` | Yes | Yes | As strict: an exact and more complete answer |
| `test_shard_restore_revives_no_credential_that_the_survivor_has` | Yes | Yes | As strict for each token. The refusal without the flag is now asserted only for the provisioning token |
| `test_shard_restore_does_not_revert_a_setting_of_the_admin_api` | Yes | Yes | As strict in behavior: the removed assertion read a file that no longer exists |
| `upgrade-interrupted.py` | Yes | Yes | As strict: it needs no kill only if the earlier program still opens the store |
| `docs/guarantees.md`: a change of `writers` | **No** | Yes | A stronger promise |
| The simulator's `get_erasure_allowance` and `--contracts` | **No** | For coverage | No check changed. Erasures are always paced with `--max-round-bytes 1`. The scenario is an additional run |
| The `known-bugs` stage follows all other stages, and allots cores by header | **No** | Yes | Less concurrent load. The timeout is still 900 s |
| `test_snippets.py` and the upgrade scripts | **No** | Yes | They add 0.4.0. The snippets upgrade from it, and no longer from 0.3.0 |
| `scripts/measure-growth.py` | **No** | Yes | `overwrite` on its put and delete. It is no test |
| The unit tests of `key_cache.rs` and `shard_restore.rs`, and callers of changed signatures | **No** | Yes | As strict: the same assertions |
| The TypeScript tests of a webhook and of invalid values | **No** | Yes | Stricter |

`workloads` is unchanged. No test was deleted, and no existing test's seed changed.

## After the review

Another model then applied the remedies below. The sections above are unchanged. No stricter check found a bug. None was shown to fail on
a deliberate one.

| Strict again | Change | Checked with |
|---|---|---|
| `record_final_states` | Maintenance and `verify` follow every other read of a store | The simulator's tests, 150 seeds from 7420000 with `--all-features`, and 200 from 7410000 with `--kinds restore-cycle,archive-gap,removal,enrollment,leaves,erasure` |
| `check_membership` | It reads only the archive of the generation that answered | The same |
| `change_subscription` | It starts a compaction pass only at an even revision | The same |
| `find_originals` | f90b3d30 removed `lost_service_writes`, with the fix that needed it | The same |
| `leads/peer-sends-deleted-value` | After its last sync the guest shows no value, and after `compact` none of its files has it | The script, which is outside the repository |
| The JWT settings across a restore | The test waits for 200 after the first restore | That test |
| `approval-token` | The test asserts the 403 of `budget/split` and `budget/revoke`, and their success with the approval token | That test |
| `docs/guarantees.md`: a restored guard | 81db9fa0 says "both" again | Reading |

These stay as the review found them, unless [the audit's list](0.5.0-audit.md) says otherwise:

- **Looser:** the copy of `storm/pending-webhooks-exceed-memory`, and the header `# Not strict`.
- **With a gap:** `upgrade.py`, `was_accepted_by_old_cluster`, and the seeds 2800023396 and 2630004895.

The verdict on the two tests of a leaf that returns the service's value is outdated. Since f90b3d30 one is an expected failure and the other
is weaker, as [Recovery's list](0.5.0-recovery.md) says.
