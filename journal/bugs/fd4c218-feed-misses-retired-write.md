# The change feed of fd4c218 missed the retirement of an action's write

**Found by** a model tester of the gate. It was a regression of c7ac43c2.

**Symptom.** A caller deleted the write of its own action before the download. A hub that ran fd4c218 had both versions. The cloud
retired the action's, and the hub's feed had neither the key nor a reset. A mirror kept the deleted value.

**Cause.** No feed lists a retirement, and fd4c218 does not know the system item that resets later releases.

**Fix.** c7ac43c2 is undone. Each way to notify fd4c218 that was considered
is incomplete, or causes another wrong answer.

**Test.** `feed_lists_each_change_of_a_key_that_was_written_before_the_download_of_its_callers_commit` failed before.

**Cost.** [A false conflict](../write-before-the-download.md) is open again.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
