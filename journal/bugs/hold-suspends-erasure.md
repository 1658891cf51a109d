# A restore hold suspended compaction and erasure

**Found by.** A model's review of the fix for [restore-bypasses-writers](restore-bypasses-writers.md).

**Symptom.** A value that was deleted before a restore stayed in the nodes' files for as long as the hold lasted, and so did
every uploaded report.

**Cause.** The node compacted no held household, although a report can bring back only what the hold's own writes replace.

**Fix.** A compaction during a hold keeps exactly the writes that a backup during a hold keeps, and counts them as live when
it selects segments. They still count as superseded in the manifest, so the first erase after the hold removes them. That list
now has the system items too, because the recheck reads replaced policies, declarations and action records.

**Test.** `restore_hold_erases_what_was_deleted_before_it_and_keeps_what_its_writes_replace` in the storage crate, which failed
without the fix.

**Cost.** A compaction of a held household first scans its log. [What a hold must still delay](../limits/restore-hold.md).
