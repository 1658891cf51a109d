# After a missed `move-archive`, a shard restore uses an old copy, loses a write and repeats a webhook

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/backup/shard-restore-uses-older-copy.py) shows it.

**Trigger.** The archive is at A and an older copy at B. A shard loses its three disks, `move-archive --location B` misses it (exit 1), and the operator runs `restore --stalled-shards` with no options.

**Result.** Exit 0 with no `gaps`. A put that A has archived and backed up is lost, and a resubmitted action sends its webhook again. The only sign is `snapshot_count` above 0. X-15 excepts a second location, but the operator named none.

**Cause.** `read_base` (homestate-backup/src/history.rs) accepts B's manifest without a session, so `MissingShard` is not raised, and its `known_session` check applies only to an open session.
