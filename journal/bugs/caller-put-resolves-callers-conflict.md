# A caller's put removed both sides of a conflict between two other callers

**Found by** a model tester of clients.

**Symptom.** Two callers of one daemon made a conflict. A third put the key without a read, and only its value remained.

**Cause.** With no remembered read, a write to a conflict superseded every version of the device.

**Fix.** A `Caller` supersedes only its own versions there.

**Test.** `a_caller_that_read_nothing_keeps_the_conflict_of_other_callers` failed before the fix. Its first draft passed without
it, because a second put by each caller restored the count.

**Cost.** None.
