# One of two simultaneous rotations wrote a refused token

**Found by** a model tester of the operator's commands.

**How it showed.** Both commands exited 0, and one new token got 401.

**Cause.** The command read the hashes and replaced them unconditionally.

**Fix.** The change is [conditional](paused-node-undoes-pause-outbox.md) on the map from which the hashes were read.

**Test.** In `concurrent_rotations_write_only_accepted_tokens`, both succeeded with one new token accepted with the previous release's binary.

**Cost and limits.** None beyond that fix.
