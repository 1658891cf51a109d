# A waiting submission got 401, and its action committed

**Found by** a model tester of the fixes of the operator's commands.

**How it showed.** The token was revoked while `action/submit` waited for a held action, and then the leader stopped.

**Cause.** The node repeated the request at the next leader, and passed on its 401, which promises that nothing changed.

**Fix.** A 401 for a repeated request, or for the status request of a large action, becomes 503.

**Test.** `waiting_submission_gets_503_when_the_next_leader_refuses_its_token` failed without the fix. The large action has no test of its own.

**Cost and limits.** None.
