# `backup/repeated-restore-from-former-archive-is-refused`

Found by a model tester of recent fixes. Rank 3, regression of c2b067da (2 of 2 runs; e361adef, de0c68ac and the control pass). Promise: BAK-1, docs/backup.md: "Every command here may be interrupted and run again"; "A second location is outdated only if the archive is readable and has later changes".

Trigger: after `move-archive` the former location stays in use as the second location. All disks are lost and the archive is unreadable. The restore from the second location is accepted, but is interrupted after shard 0. Result: the same command is now refused: "cannot be compared with the archive ... accept the loss with --allow-gaps". The restore stays unfinished without that option.

Cause (from the code): `find_copy_gap` recognizes a former second location by `has_only_running_archive`, which is false for every location that has ever had an archive.

No fix was attempted. The change that caused it stays, because it also fixed losses of confirmed data.
