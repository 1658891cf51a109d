# The service's report overwrote a concurrent put

**Found by** a model tester of the gate.

**Symptom.** 69 to 101 of 200 races lost the put.

**Cause.** The check read a view, and the gate later took the current version as the basis.

**Fix.** The gate computes the basis and the refusal in the report's own step.

**Siblings.** Reports on a device, and of signed-in members.

**Test.** `service_supersedes_the_writes_of_its_earlier_actions_and_no_write_of_a_device` has the gate's default for actions, which reports share. The script has the race.
