# `restore --household` silently returns an old copy after `move-archive`

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/backup/household-restore-uses-older-copy.py) shows it.

**Trigger.** No fault. The archive is at A and a copy at B. `remove-device`, a put, `household delete`, `move-archive --location B`, then `restore --household` with no `--location`.

**Result.** Exit 0 with no `gaps`. The confirmed put is lost and the removed device syncs again, although A has both. `snapshot_count` is 1 for every household restore, so it gives no warning. The documents say that a second location ends where its data ends, but here the operator uses the running archive.

**Cause.** `replay_household` (homestate-backup/src/replay.rs) walks back from a manifest that lists the deletion to a manifest without a session, and accepts that although no segment connects it to the deletion.
