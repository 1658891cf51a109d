# An MCP model replaced a rule within the submission that added it

**Found by:** a model tester of the clients.

**Symptom:** A new rule key in both `writes` and `writes_on_success` ended in conflict. In a group, the second write replaced the first.

**Cause:** Each write was compared only with the store and with earlier submissions.

**Fix:** One set of protected keys covers the whole submission.

**Siblings:** Actions, groups and `explain_action`.

**Test:** `one_submission_writes_a_required_read_only_once`.
