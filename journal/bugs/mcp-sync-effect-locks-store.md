# An effect that outlasted MCP's `sync` locked the store

**Found by** a model tester of clients.

**Symptom.** The next `recall` failed with "the store is locked".

**Cause.** The effect's task kept the store open after the tool had returned.

**Fix.** That of `submit-abandons-held-effects.md`: the tool waits for its effects.

**Test.** The test of that bug covers the shared code, and the tester's script passes.
