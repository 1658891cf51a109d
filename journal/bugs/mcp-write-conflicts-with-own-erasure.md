# An MCP session conflicted with its own erasure

**Found by** a model tester of [the new basis](../write-basis.md).

**Symptom.** After `recall` and `erase`, each remembered key had a delete beside it.

**Cause.** `remember` passed a token from before the erasure. [The rule for listings](list-token-revives-erased-item.md) extended that to new keys.

**Fix.** The session uses no such token for a write under the erased prefix. An action that declares it is stale, as before.

**Siblings.** `forget`, and a read of a wider prefix.

**Test.** `a_write_of_a_model_does_not_conflict_with_its_own_erasure`. The tester's script did not pass before the fix.
