# Promises that 0.4.0's documents dropped or weakened

A model compared the documents of fd4c218 and 06cc3c67, and listed 47 such promises and 18 contradictions. The verdicts are model-labelled.
No product code changed for them.

## Stated again

| Id | Promise | Evidence |
|---|---|---|
| ACT-10 | `fresh_from` needs a sync after the gate received the action | `fresh_from_waits_for_a_sync_that_follows_the_submission` |
| ESC-8 | A transfer applies once for each id | `transfer_id_outlives_a_restore_and_a_copy_of_the_store` |
| WEB-6 | No webhook starts after SIGTERM | By reading `drain_attempts` |
| DEV-3 | `verify` exits 1 for damage | Its `--help` |
| DEV-6 | A store on a full disk opens and reads | `a_full_disk_fails_writes_and_leaves_reads_working`. `get` and `serve` worked on a full tmpfs |
| DEV-7 | `Locked`, and a newer format stays unchanged | `second_process_and_newer_format_are_refused`, `a_newer_format_is_refused_and_left_unchanged` |
| CLI-3, OPS-12, SEC-4, SEC-5 | An unknown field of an action and an invalid `cluster init` are errors. Secrets are random. Only owners set policies and budgets, or remove devices | Each was run once |
| CLI-4 | `conflicts` streams | By reading: it prints pages, as `list` does |
| CLI-20 | A call that is cancelled before its start does not run | By reading `run_tool` |
| CLI-21 | A forked child gets an error | `test_forked_child_gets_an_error_and_can_open_another_store` |
| STO-3 | A lack of descriptors is no damage | The simulator's `cloud.descriptor_limit` |
| BAK-3 | `--keep` deletes only the cluster's objects, and another cluster is refused | `a_prune_deletes_only_what_the_cluster_wrote_in_either_format`, `start_refuses_the_archive_of_another_cluster` |
| BAK-4 | A restore fails on a lost or damaged object | `an_incomplete_or_damaged_backup_is_refused` |
| BAK-5 | A rolled-back location is noticed within seconds | By reading: 3 s and two flushes, so not the former 5 s on a slow store |
| BAK-7 | Deleted households stay deleted | `a_deleted_household_stays_deleted_until_it_is_named` |
| OPS-3 | `cluster status` exits 1 without an answer, or after 2 s without a leader | By reading `show_status` |
| OPS-4 | A rolling restart needs no election | `rolling_restart_hands_over_leadership_and_safe_to_stop_guards_the_quorum` |

## Not stated again

| Ids | Why |
|---|---|
| REP-2, CLI-2, CLI-10, BAK-9, BAK-16, SYN-2, STO-4 | They follow from leaves, bounded transactions, erasure, private scopes and the restore hold. The documents state each rule |
| ESC-10, RAF-4, RAF-5, RAF-6, BAK-8, SEC-7, OPS-10, LIM-6, LIM-7, ACT-11 | The design changed on purpose, and the documents have today's rule |
| ACT-19, SYN-6 | Fixes of this round have narrowed the exceptions, which the documents list |
| WEB-5, DEV-8, RAF-2, BAK-15 | Each has a known issue with an expected failure |
| STO-7 | It has not been measured since 0.2.0 |
| OPS-8 | A leader change keeps the connection, as `docs/sync.md` says. An overloaded node refuses some |
| UPG-1, UPG-4 | A release speaks [one protocol version](one-protocol-version.md), so no upgrade is rolling |

## Contradictions

| Ids | Result |
|---|---|
| CON-1, CON-3 to CON-10, CON-12, CON-13, CON-17, CON-18, and CON-2 in `docs/escrow.md` | The broader sentence now names its condition, or links to it. CON-9 was a wrong scheme |
| CON-14 | That page no longer exists |
| CON-2, CON-15 | They are in the README's summary |
| CON-11, CON-16 | They are in the changelog of 0.4.0. The other documents are right |
