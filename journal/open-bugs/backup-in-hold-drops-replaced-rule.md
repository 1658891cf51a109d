# A second restore, from a backup made during the restore hold, erases an owner's confirmed rule that a member's forbidden write replaced

Found by a model tester, and open. Its script is `tests/known_bugs/scripts/upgrade/backup-in-hold-drops-replaced-rule.py`.

- Rank: 1
- Regression: no

**Promise.** B1, ACT-15, BAK-6, and docs/restore.md: "the values that they replaced return beside them." It is another input of
`upgrade/restore-bypasses-writers`.

**Trigger.** A restore loses a `writers` policy. During the hold a member uploads a forbidden put and a forbidden delete. An ordinary
`cluster backup` runs, and the cluster is restored again before the owner has reported. After the owner's report one item is
`[<deleted>, member]` and the other is absent with no flag, on the owner's intact store too. It needs two restores within one hold.

**Cause** (from reading). The hold suspends the node's compaction, so that `Recheck::copy_values` finds the replaced values in the log. A
backup still compacts (`IncrementReader::new(_, true)` in `upload_household`, homestate-backup/src/backup.rs). The owner's copies are
skipped as duplicates, as in `withheld-reupload-loses-rule`.

**Repeats.** 3 of 3. The control (two restores with no backup between them) keeps both values.
