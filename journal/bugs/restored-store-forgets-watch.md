# A restored store did not watch a commit that was not resubmitted

**Found by** a model developer, as the remainder of [restored-store-misses-contested](restored-store-misses-contested.md).

**Symptom.** A store was restored from before a commit. A concurrent write under its reads did not set `contested`.

**Cause.** Only a local document had the reads. The record has a hash of the content.

**Fix.** The gate and a local commit store the reads in a system item. Each confirmed sync looks for such items of its device that have
no watch, so a repair and a rollback of the whole machine take the same path. A replaced store's writes do not contest a rebuilt watch.
The summary pass retires the items, which leaves no tombstone.

**Rejected.** Deleting an item after 7 days: its tombstone is about as large, and stays as long.

**Test.** `restored_store_watches_a_commit_that_is_not_resubmitted`, `concurrent_write_of_a_copy_contests_a_recovered_watch` and
`recovered_watch_is_not_contested_by_an_author_that_saw_its_commit` failed without the recovery.

**Cost.** One more write in each commit that has reads, which every device downloads and the quota counts for about 90 days. Its time was not
measured. Over 16 KiB of keys are stored as their common prefix. Two cases [remain](../open-bugs/cloud-and-store-restore-forget-watch.md).
