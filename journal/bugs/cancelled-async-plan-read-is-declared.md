# A cancelled `AsyncPlan.list` satisfied `required_reads`

**Found by** a model tester of the clients.

**Symptom.** An action committed with a token of rules that the application had never received.

**Cause.** The worker thread added the read to the plan.

**Fix.** `AsyncPlan` adds it after the await.

**Siblings.** `get` and `search` of the plan.

**Test.** `test_a_cancelled_read_is_no_read`.
