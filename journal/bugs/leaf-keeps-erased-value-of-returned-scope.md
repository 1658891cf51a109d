# A leaf kept an erased value after its lost scope had returned

**Found by** a model tester of the fixes of repairs. [A fix](lost-scope-hides-leaf-puts.md) had caused it.

**Symptom.** A restore lost a private scope, and a laptop returned it after an override. After the scope's deletion a leaf still exported its value.

**Cause.** The leaf copies its values of a lost scope to its kept writes, which no erasure reaches.

**Fix.** Such copies are marked, and leave the files once the log has the scope or its deletion. The leaf has uploaded the same values, so the returned scope has them.

**Cost.** One more range query for each step that moves the log; not timed. If the scope returns already deleted, the leaf's unsent values of it go too.

**Test.** `leaf_drops_its_copies_of_a_lost_scope_that_returns` failed without the fix. The tester's script passes.
