# A reopened device conflicted with its own held action

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** After a restart and a read, TypeScript's put got `conflict`, and Python's left one.

**Cause.** A handle's actions were known only in memory.

**Fix.** The store records them, as it does those of a named caller.

**Siblings.** Rust and every binding.

**Test.** `put_supersedes_the_write_of_an_action_that_an_earlier_handle_has_submitted`. The tester's script failed before the fix.
