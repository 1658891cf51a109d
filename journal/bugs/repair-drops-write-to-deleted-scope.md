# A repair dropped a saved write to a deleted scope

**Found by** a model tester of repairs.

**Symptom.** The write was neither in `kept_writes` nor reported as lost.

**Cause.** Only a catch-up kept such writes, for the scopes from before it. A rebuilt store has no scope, and its writes are still salvaged rows.

**Fix.** The end of a repair keeps them from the salvaged rows, with the scope's record from the former log or beside its key.

**Siblings.** Private and shared scopes, and writes from before and during the repair.

**Remains.** A shared scope whose record the damage has destroyed too.

**Test.** `repair_keeps_the_unsent_writes_to_a_deleted_scope`.
