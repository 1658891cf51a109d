# A node that led again recorded a running webhook as `unknown`

**Found by:** a model tester of the gate. Its script was lost, and only the test below reproduces the bug.

**Symptom:** After leader changes, a webhook that was still running, and then succeeded, was recorded as `unknown`.

**Cause:** An effect's task waited for another leader's attempt only when it was spawned. A task that slept through another
node's term took that node's start record for an abandoned one at once.

**Fix:** A task reads the start record again in each term that its node leads, and a change of term restarts the wait. A
former leader also renews the record while it waits for the answer to its start or its outcome. That part has no test.

**Test:** `task_of_an_earlier_term_waits_for_the_attempt_of_an_interim_leader` failed without the comparison of terms.

**Cost:** One read of the outbox per task and term. A sender that is paused or cut off for 4 s still counts as crashed.
