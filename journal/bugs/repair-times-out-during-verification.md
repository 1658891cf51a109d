# A part whose verification took over 30 s was never repaired

**Found by** a model tester, by reading the code.

**How it showed.** In the simulation, with a verification of 100 s, the part was still damaged after 10 minutes. It was not run on real processes.

**Cause.** Both nodes abandoned a transfer after 30 s without a chunk, and the sender verifies the whole part before the first.

**Fix.** A transfer does not expire while the node's own task runs, and the wait for the first chunk doubles with each expiry, up to 32 minutes.

**Test.** In the consensus simulation, `part_whose_verification_takes_minutes_is_repaired`, which failed without the fix.
