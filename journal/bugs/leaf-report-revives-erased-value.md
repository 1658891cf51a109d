# A leaf's report brought back an erased value

**Found by** a model tester of restores, before the release. Commit 8bffc86b caused it.

**Symptom.** After a restore without the archive and an override, an outdated leaf reported a value of the cloud service that another leaf had
erased. The value stayed, unflagged.

**Cause.** [A leaf reported the values of authors without a store](leaf-drops-received-writes.md), but not what had removed them. Its report is
not causally closed, and the merge compensated for that only among the reports that it had at that time.

**Fix.** That part of the commit is undone: a leaf reports only its own writes and device records. The merge's copies, `find_passed_copies` and
the simulator's exemption for those copies are deleted.

**Rejected.** Erasure records in the report, and a link from each copy to its original's successors. Each of the four bugs needed its own case.

**Siblings.** The same change removes [late-report-revives-deleted-copy](late-report-revives-deleted-copy.md),
[stale-leaf-value-returns-as-conflict](stale-leaf-value-returns-as-conflict.md) and
[leaf-report-duplicates-conflict-markers](leaf-report-duplicates-conflict-markers.md).

**Test.** `outdated_leaf_does_not_return_a_value_of_the_cloud_service_that_another_leaf_has_seen_erased`.

**Later.** [A second attempt](leaf-drops-received-writes.md) returns those values, with the erasures and the links that were rejected here.
