# `backup/reused-second-location-does-not-fence`

Found by a model tester of recent fixes. Rank 1, no regression (e361adef and de0c68ac fail too; 2 of 2 runs). Promise: BAK-8, docs/backup.md: a cluster "that was down stops in the same way when it starts, if it can read that location".

Trigger: as dismissed-marker-voids-later-restore, but the first standby is discarded without `stop-archive`. The second restore (--allow-gaps, current `archive.json`) reads the original's archive and names it in its gap. Result: the original starts, can read every location, and confirms writes beside the standby. Webhooks were not tried.

Cause (from the code): the location has the first standby's running archive, so `OtherLocations::open` returns nothing and no record is written. The marker is written only for the last owner, not for the original, which has dismissed that owner's restore.

No fix was attempted.
