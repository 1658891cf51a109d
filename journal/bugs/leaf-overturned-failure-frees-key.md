# A leaf's report freed the idempotency key of a successful action

**Found by** a model tester of known limits (K3).

**Symptom.** A leaf first saw its commit as `failed`, a report overturned that, and a restore lost the commit. A second action with the key committed.

**Cause.** `restore_decision` wrote the key only for a commit that had not failed, and a leaf has no other version of it.

**Fix.** It writes the key for every commit, as the gate does. Whether the key is free follows from the outcome at each lookup.

**Siblings.** A full replica that has only the gate's reply, and each action of a group, use the same function.

**Test.** `a_leaf_saves_again_the_idempotency_key_of_a_commit_that_it_first_saw_as_failed`.
