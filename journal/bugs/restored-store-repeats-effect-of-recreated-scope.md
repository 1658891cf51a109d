# A commit that only the guard knew ran again after its scope was created again

**Found by:** a model tester of the gate.

**Symptom:** After a store restore, the retry of an offline commit ran its effect again in a recreated scope.

**Cause:** The guard has the hash of the stored request id, and a submission looked up only the form of its own scope.

**Fix:** A store that may have lost commits also looks up the forms of the other readable scopes and of the deleted shared ones.

**Siblings:** The same request id in another live scope. [A deleted private scope](restored-store-forgets-private-request-ids.md).

**Test:** `request_id_of_a_lost_commit_is_taken_in_every_scope`.

**Cost:** After a restore that lost commits, one lookup per scope, live or deleted, for each new submission.
