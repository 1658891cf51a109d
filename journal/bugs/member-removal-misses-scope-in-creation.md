# A member who was removed during a scope's creation stayed in its audience

**Found by** a model tester of sync and scopes.

**Symptom.** A later member of the same name read the scope's private values.

**Cause.** `shrink_audiences` visited only logged records, and a private key waits for the archive before its record.

**Fix.** It visits stored keys too. The creation then fails and says why. A key without another member is deleted with its scope. A
creation in the round that starts an erasure is answered after it.

**Siblings.** A key whose record a restore has lost is shrunk likewise.

**Test.** `member_that_is_removed_during_a_creation_gets_no_key`.
