# The service's held action conflicted with its earlier commit after 16 refusals

**Found by** a model tester of load and faults.

**Symptom.** Of 18 held actions that wrote one key, the first and last committed, and both versions stayed.

**Cause.** A list of predecessors has 16 for each key, and the lists of refused actions name the rest. The gate deleted those that it had made at the refusal.

**Fix.** It retains them as a device does, and deletes them once no action of that submitter that may still write has a long list.

**Siblings.** A signed-in member's lists counted as a device's, so nobody deleted them. The service got 400 for a full gate, and now gets 503.

**Test.** `a_held_action_of_the_service_supersedes_a_commit_before_any_number_of_refusals`, `the_gate_deletes_the_predecessors_of_the_services_refused_actions`. None has a signed-in member.
