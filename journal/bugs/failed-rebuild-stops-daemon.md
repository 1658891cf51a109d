# After a failed rebuild, every call failed with "no such table: state"

- **Found by:** a model tester of clients.
- **Symptom:** a daemon whose disk had no room for a rebuild answered no call, also once the disk had room.
- **Cause:** the writer kept the empty connection that it holds during a rebuild.
- **Fix:** a failed rebuild reopens the database.
- **Test:** `a_failed_rebuild_leaves_intact_items_readable`.
- **Cost:** none.
- **Not covered:** if the damage also prevents the reopen, calls fail until a rebuild succeeds.
