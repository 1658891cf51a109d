# `backup/drill-fences-cluster-in-later-outage`

Found by a model tester of recent fixes. Rank 2, regression against e361adef, which passes: a remainder of c2b067da's fix of drill-fences-running-cluster. 2 of 2 runs. Promise: docs/backup.md: a drill from a copy, without `archive.json`, leaves the running cluster alone.

Trigger: the drill of that find (copy at the original's path; it reaches a third location but not the archive). Before its next backup to the third location, production restarts while its second location is unmounted. Result: it refuses backups and answers the service's writes with 503, "a restore has replaced this cluster", also right after the location is back without a marker. Without the restart it happened in 1 of 2 runs.

Cause (from the code): `invalid_keys` is only in one node's memory, and the contradicted record stays at the third location. A failed `resolve_record_key` then stores the replacement in the cluster map, where nothing checks it again.

No fix was attempted. The change that caused it stays, because it also fixed losses of confirmed data.
