# A compaction hid another device's change from a dependent

**Found by:** a model tester of the gate.

**Symptom:** A dependency overwrote an unseen `cancelled`. After a compaction its dependent committed on the read from before
both.

**Cause:** The scan skips the dependency's write, and the superseded one was the only evidence.

**Fix:** An action's record, and the receipt of its `writes_on_success`, name the newest 64 versions that its writes have
superseded, with their positions. `find_hidden_changes` follows them from the live version. Without them a read is stale if
the log has been compacted since.

**Siblings:** Key and prefix reads, local commits, chains of dependencies, `writes_on_success`, and uploads that omit a
superseded value. The header of the live write was not enough: it has no positions, and a chain loses its inner links.

**Test:** `change_that_a_dependency_has_overwritten_makes_the_read_stale_and_nothing_else_does`. The simulator has it with
`--contracts`.

**Cost:** A commit looks up each key that it overwrites once more. Its record grows by about 15 bytes if it has writes, and
by as many for each overwritten version. The time was not measured.
