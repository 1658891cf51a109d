# The cloud applied a forbidden `writes_on_success` without a flag

**Found by:** a model tester of the gate.

**Symptom:** A member's offline commit put a grant through another party's report of `succeeded`.

**Cause:** The authority wrote in the submitter's name without the check that an upload gets.

**Fix:** It calls the gate's `find_write_violation`. A forbidden write supersedes nothing, and gets a delete marker if it
would replace no value.

**Siblings:** `removed-submitter-flags-success-writes`, and the rights of MCP, which have no test of their own. A later report of a relaxed rule
after a restore does not remove this flag.

**Test:** `forbidden_success_write_that_the_cloud_applies_is_a_conflict`.
