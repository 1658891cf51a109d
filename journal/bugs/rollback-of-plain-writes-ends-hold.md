# A store whose rollback undid only plain writes ended the restore hold

**Found by.** The model that fixed [restored-store-ends-restore-hold](restored-store-ends-restore-hold.md), as a remainder.

**Symptom.** A cloud restore lost a confirmed put, and the only store that had it was replaced by its backup. Its sync
ended the hold, and the gate decided without the put, with no override.

**Cause.** The rollback guard counted only actions and changes of shares.

**Fix.** The store counts each sync step in which the cloud delivers or acknowledges writes, in that step's transaction,
and then mirrors the count in the guard. A store that opens behind that count has lost data. A backup by an earlier release
has no count, and so is behind too. Raising the guard's sequence was considered and not built: it needs a second store
transaction in each step, and sync would fail with the guard.

**Test.** `store_whose_rollback_undid_only_a_confirmed_put_stays_awaited` and
`second_rollback_to_one_backup_is_noticed_after_a_sync_has_made_up_for_the_first` failed without the fix.
`store_whose_rollback_undid_nothing_from_the_cloud_ends_the_hold` is their control.

**Cost.** One more disk sync in each such step. The guard file has 24 more bytes after its slots, which earlier releases
ignore. A guard of the application's own stores the count as a second holder. A rolled-back store needs the override even if
the archive had all that it lost.
