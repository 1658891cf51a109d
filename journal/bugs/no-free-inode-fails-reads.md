# A store did not open on a disk without a free inode

- **Found by:** a model tester of the clients.
- **Symptom:** `get` and `serve` failed with "unable to open database file".
- **Cause:** each open creates the WAL.
- **Fix:** such an open removes `store.commit` for its inode, and the close writes it again.
- **Test:** `a_store_opens_repeatedly_without_a_free_inode` failed without the fix.
- **Cost:** `store.lock` has no copy meanwhile.
