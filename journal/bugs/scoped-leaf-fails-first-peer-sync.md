# The first peer sync of a leaf with scopes failed

**Found by** a model tester of sync and scopes.

**Symptom.** Exit code 1 with a protocol violation.

**Cause.** Learning a scope's id ends the session, and a one-time sync did not connect again.

**Fix.** It connects again within its timeout, whichever end is the leaf.

**Siblings.** A sync over the application's own stream cannot, and returns the transient error.

**Test.** `first_peer_sync_of_a_leaf_brings_its_scopes`.
