# A put during a running export conflicted with the next put

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** Two puts of a lone script left two versions.

**Cause.** A command recorded a write only if a read covered its key. The export's read was recorded later, with an earlier snapshot.

**Fix.** The commands record every transaction, as a range of versions in their file. They keep the last 65,536.

**Siblings.** A slow `list`, and imports.

**Test.** `a_put_between_the_snapshot_and_the_end_of_a_read_is_the_commands_own`. The tester's script failed before the fix.
