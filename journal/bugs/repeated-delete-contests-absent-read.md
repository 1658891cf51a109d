# A repeated delete contested the read of an absent key

**Found by** a model tester of recent fixes, with separate processes. It was a regression from [another fix](deleted-put-misses-contested.md).

**Symptom.** A device deleted an item, compacted, and committed an action that read it as absent. Another device's delete of the same version arrived
in a catch-up, and set `contested`.

**Cause.** A delete counted as a put whenever the log lacked what it superseded, even if the store had received that version and compacted it itself.

**Fix.** A catch-up records the sequences that the store had before it. A delete counts as a put only for a version that neither those sequences nor
the checked writes of the changed keys cover.

**Test.** `repeated_delete_contests_the_read_of_an_absent_key_only_after_a_concurrent_put` failed without the fix.

**Cost.** The local document `catch-up-start`, with one sequence for each known actor that the last catch-up changed. A repair starts without
sequences, so there a delete of a version that was superseded twice can still contest. From the code, and not run.

This is the state at 0.3.0. The manual and the [known issues](../../README.md#known-issues) have the limits that remain.
