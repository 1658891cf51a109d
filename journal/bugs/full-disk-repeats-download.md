# A daemon with a full disk downloaded the same data for ever

**Found by** a model tester of regressions.

**Symptom.** Every 15 s it downloaded a window of the log, failed to store it, and closed the session.

**Cause.** `DiskFull` had the delay of any permanent error.

**Fix.** After it the device dials again only once the disk has 256 KiB more or a free inode, a write or an action is new, the application asks
for a sync, the network changes, or 15 minutes have passed.

**Remains.** Connections to peers keep their delay.

**Test.** `only_freed_space_or_a_new_write_allows_a_retry` covers the rule, and the script, which needs a mount, covers the daemon.

**Cost.** Space that a compaction frees inside the database is noticed after at most 15 minutes.
