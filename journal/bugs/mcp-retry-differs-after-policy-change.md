# An identical MCP retry was an error after a change of the policy

**Found by** a model tester of the gate.

**Symptom.** The retry of a committed action was "other content", and the error both asked for a new `request_id` and forbade one.

**Cause.** Each call chose the executor, which is hashed, from the current policy. It also checked the writes against that.

**Fix.** The session keeps the executor with the attached reads, and does not check an identical retry again. The error has one instruction.

**Test.** `an_identical_retry_gets_its_decision_after_a_change_of_the_policy` failed before the fix.

**Cost.** None. After a restart of the server such a retry is still an error that contains the status.
