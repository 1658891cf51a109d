# A restored store, or a copy's write, left a commit uncontested

**Found by:** a model tester of the core.

**Symptom:** A concurrent write did not set `contested` after the submitter's store was restored, even if the action was resubmitted. Nor did the write of a coexisting copy.

**Cause:** The watch is a local document that only the decision added. Every write of the submitter's device counted as its own.

**Fix:** A resubmission adds a missing watch, and compares it with the log at once. A store records its actors while it watches anything, so the write of another actor of a device that has had copies counts as another store's.
[A later fix](restored-store-forgets-watch.md) needs no resubmission.

**Test:** `resubmission_after_a_restore_watches_the_reads_again`, `concurrent_write_of_a_copy_contests_and_a_later_one_of_the_submitter_does_not`.

**Cost:** One small document for each process that writes while a commit is watched. A resubmission reads the watches that share its first read.
