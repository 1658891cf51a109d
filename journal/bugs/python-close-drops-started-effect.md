# `close` after a short `sync_for` left an effect `unknown` that never ran

**Found by** a model tester of clients.

**Symptom.** The spend stayed charged.

**Cause.** A sync step wrote a start record after the last effects were taken.

**Fix.** That of `library-action-after-close-hangs.md`.

**Test.** The test of that bug covers the shared code, and the tester's script, a race, passes.
