# The request ids of a scope that 0.4.0 had deleted were free

**Found by:** a model tester of the gate.

**Symptom:** After the upgrade, retries in the recreated scope ran their effects again.

**Cause:** Only a submission or a deletion fills the index of request ids.

**Fix:** If the index has no entry, the lookup tries the forms of the deleted shared scopes.

**Siblings:** A private scope [needs another rule](private-scope-deleted-before-upgrade-repeats-effects.md), because its key is gone.

**Test:** Only the tester's script, which needs the binary of 0.4.0.

**Cost:** One record lookup per deleted shared scope for each submission.
