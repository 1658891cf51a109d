# A repaired store's report returned a value that an owner had deleted during the hold

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** An owner deleted a reported put, and a member then wrote the key. After a repaired store had reported the policy, the item had the
deleted value in place of a delete. It was a regression of 96be7935.

**Cause.** The store decided on its copy from the item's live versions, which do not show an allowed write that was itself replaced.

**Fix.** [The authority decides](repaired-report-drops-replaced-value.md), and excludes a value that an allowed write supersedes. A check on
the store was rejected, because a download may omit superseded writes.

**Test.** `repaired_reports::value_that_an_owner_has_deleted_during_the_hold_does_not_return` failed without the fix.

**Cost.** None further.
