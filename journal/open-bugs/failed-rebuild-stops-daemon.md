# After a rebuild fails on a full disk, the daemon answers every call with "no such table: state"

**Found by** a model tester. [Its script](../../tests/known_bugs/scripts/leads/failed-rebuild-stops-daemon.py) shows it.

**Trigger.** A daemon's store has one damaged page, the disk has no room for the rebuild, and a session starts.

**Result.** `get` of intact items, `status` and `put` fail with "store failure: no such table: state". They still fail after the disk has room, and so does `sync --peer`. A cloud sync with room does recover it, so a device without the cloud stays unusable while that daemon runs.

**Cause.** `Writer::replace_connection` (crates/homestate/src/store/writer.rs) keeps its empty in-memory connection if `rebuild_database` fails, although the old database is unchanged. It is not known why `sync --peer` fails before it retries the repair.
