# A backup of the previous release took the WAL of an older backup

**Found by** a model tester of the repair's fixes.

**Symptom.** Restored beside such a WAL, a backup with 20 unsent writes was rebuilt without them.

**Cause.** Its witness names no WAL, and the [check of the commit counts](restore-beside-leftover-wal.md) had only an upper bound.

**Fix.** The check has a lower bound too. A WAL that `store.commit` names is also foreign if the lock file is of the previous
release and the database file alone satisfies it, whatever the counts.

**Test.** `a_backup_of_the_previous_release_ignores_the_wal_of_an_older_one`. It failed before the fix.
