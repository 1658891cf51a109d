# The service's action overwrote a concurrent put (K17)

**Found by** a model review of the known bugs.

**Symptom.** 18 to 107 of 300 races lost the put.

**Cause.** The check read a view, and the gate later took the current version as the basis.

**Fix.** The gate computes both, and by default supersedes only the submitter's own versions.

**Siblings.** Groups, reports and signed-in members.

**Test.** `service_supersedes_the_writes_of_its_earlier_actions_and_no_write_of_a_device`.
