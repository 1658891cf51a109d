# One `list` made every later import slow and large

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** 150,000 lines took 9.1 s for 2.0 s, and the store 44 MiB for 34.

**Cause.** Each line under a read stored an authorship entry.

**Fix.** [One range for each transaction](put-during-export-conflicts-with-itself.md).

**Siblings.** A named caller's or a session's import still stores an entry for each key.

**Test.** The tester's script, which failed before the fix. `an_import_command_keeps_the_unshown_versions_among_many_pages` checks the result, and not the size.
