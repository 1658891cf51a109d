# One of two simultaneous rotations wrote a refused token

**Found by** a model tester of the operator's commands.

**How it showed.** Both commands exited 0, and one new token got 401.

**Cause.** The command read the hashes and replaced them unconditionally.

**Fix.** The change is [conditional](paused-node-undoes-pause-outbox.md) on the map from which the hashes were read.

**Test.** In `concurrent_rotations_write_only_accepted_tokens`, both succeeded with one new token accepted with the previous release's binary.

**Cost and limits.** None beyond that fix.

**The tester's script** exits 2, also as its control, since [both rotations may succeed](lost-rotation-blocks-token-rotation.md). Its check
passes, and its cleanup then runs `--finish` with the first token, although only the newest can finish. A copy that tries `--finish` in both
directories passes its 8 rounds, and exits 1 on fd4c218.
