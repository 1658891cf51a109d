# One household that is damaged on every replica stops its whole shard's backup and webhooks

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/backup/damaged-household-blocks-shard-backup.py) shows it.

**Trigger.** One household's log has a flipped bit on all three replicas. The operator runs `move-archive`.

**Result.** The command exits 1 and calls the serving shard "unavailable". The shard has no archive at either location from then on, and an intact household's committed webhook is not sent (40 s). By the code, joins and grants wait too, and `backup --full` or the expiry of the reused objects fails in the same way.

**Cause.** `upload_households` (homestate-backup/src/backup.rs) fails the shard at the first damaged household, so it never gets a session, and `get_archive_progress` is `Through(0)` for all its households.
