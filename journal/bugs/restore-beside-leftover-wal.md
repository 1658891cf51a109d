# A restored store took the WAL of the store that it replaced

**Found by** a model tester of device stores.

**Symptom.** A backup without a WAL was copied over a killed daemon's directory. The device then showed an old rule after
every sync, and the gate committed an action on that read.

**Cause.** Nothing tied a WAL to a database. SQLite applied the later state page, with its cursor, to the older log.

**Fix.** The restored [witness](failed-commits-replace-saved-write.md) says that the database needs no WAL, so the open empties
it, and the store works offline. A WAL whose last commit count exceeds the database file's by more than its own commits
extends another state. That covers a backup of the previous release, and makes a restore of `store.sqlite` alone damage. A
later format's WAL beside a database of format 1 is emptied too.

**Test.** `a_wal_is_not_applied_to_an_older_database`. It failed before the fix.
