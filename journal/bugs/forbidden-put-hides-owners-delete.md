# A forbidden put hid an owner's delete

**Found by** a model tester of clients, as a lead from 2 of 197 random runs.

**Symptom.** Offline, a model put a key that the cloud's policy forbade it, the owner deleted the key, and the model put it again. The
conflict had the old value and the model's, and no delete.

**Cause.** Only the first forbidden write of a key in a batch could get a marker without a value.

**Fix.** A later one gets it too, if it supersedes an authorized write that is no put and the key has no such marker yet.

**Test.** `an_owners_delete_between_two_forbidden_writes_stays_in_the_conflict` failed without the fix.

**Cost.** None.
