# A TypeScript action overtook its queued dependency

**Found by** a model tester of the fixes of writes.

**Symptom.** An action waited behind a put of its key. Its dependent was sent first, and failed with `invalid_input`.

**Cause.** The write queue ordered calls only by their written keys.

**Fix.** It also tracks the unfinished submissions by request id, and a dependent waits until the store has each of its dependencies.

**Siblings.** Groups take the same path. An action that only reads a key is still not ordered after an unawaited put of it (`typescript-reading-action-overtakes-write`): a read token is opaque to the client, so the action would have to await every earlier write.

**Test.** "the write queue sends an action after its queued dependency" failed without the fix.
