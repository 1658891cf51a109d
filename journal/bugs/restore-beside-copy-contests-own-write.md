# A restored store took its own lost write for its copy's

**Found by** a model developer, as the remainder of the fix for a restored backup's own write.

**Symptom.** A store with a coexisting copy was restored from between a local commit and its own later write. That write set `contested`.

**Cause.** The restore lost the local document that named the write's actor as this store's.

**Fix.** On a device with several stores, each new actor first acknowledges the device's pending commits in the log, as in
`peer-write-after-commit-contests.md`. Its writes are exempt, and those of the copy still count.

**Test.** `restored_store_tells_its_own_lost_write_from_that_of_its_copy` failed before the fix.

**Cost.** On such a device, while it watches a commit, a process's first write scans the pending writes and adds up to 16 tombstones. They
cover the commits of the last 16 processes.
