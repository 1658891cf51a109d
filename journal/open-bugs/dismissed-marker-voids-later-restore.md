# `backup/dismissed-marker-voids-later-restore`

Found by a model tester of recent fixes. Rank 1. A regression of c2b067da against de0c68ac, which passes; e361adef fails too (it writes no record). 2 of 2 runs. Promise: BAK-8, docs/backup.md: a cluster "that was down stops in the same way when it starts, if it can read that location, or another that the restore has reached".

Trigger: a standby is restored from the second location and retired with `stop-archive`; the original continues by `move-archive`. In its next outage an empty standby is restored from the same location with --allow-gaps. Result: the original starts, reads the new record at its archive, and still confirms the service's writes and backups beside the standby. Webhooks were not tried.

Cause (from the code): the second restore writes its marker for the location's owner, the first standby. `resolve_record_key` finds the original's old, dismissed marker there, takes it for "the restore's last attempt", and invalidates the new record.

No fix was attempted. The change that caused it stays, because it also fixed losses of confirmed data.
