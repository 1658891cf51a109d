# An outdated leaf's value stayed in conflict with a later one

**Found by** a model tester of restores, before the release. Commit 8bffc86b caused it.

**Symptom.** After an override, two leaves reported the first and the third value of a key of the cloud service. Both stayed.

**Cause.** The first was stored under a copy's version, which the second leaf's list of superseded writes lacked.

**Fix.** That commit was [undone](leaf-report-revives-erased-value.md). [Its replacement](leaf-drops-received-writes.md) treats a copy and its original as one write.

**Test.** `leaf_does_not_return_a_value_of_the_cloud_service_that_another_store_has_seen_replaced`, with two leaves and an override.
