# A repaired store's report returned a value that the store had deleted

**Found by** a model tester of recent fixes, with separate processes.

**Symptom.** A laptop deleted an item offline, and a restore lost its put and a policy. A member overwrote the put. After the laptop's repair
and report, the deleted value was live again. It was a regression of 96be7935.

**Cause.** The store copied each put of its former index, which keeps a write that only an unsent one supersedes. The authority also took
the forbidden write for one that the store had seen, and so returned whatever it named.

**Fix.** [The authority decides](repaired-report-drops-replaced-value.md) from what was live before the download. That excludes a put which an
intact unsent transaction supersedes. If damage hides which puts were live, the report lists the writes that an intact one has superseded.

**Test.** `repaired_reports::value_that_the_reporting_store_has_deleted_does_not_return` failed without the fix.

**Cost.** None further.
