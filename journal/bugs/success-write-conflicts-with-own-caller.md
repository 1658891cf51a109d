# A caller's put conflicted with its own `writes_on_success`

**Found by** a model tester of the gate.

**Symptom.** Two versions stayed. The test also showed a loss: the caller that reported another's action became the author of its success writes, and superseded them unread.

**Cause.** Authorship covered only `writes`, and the success writes belonged to the transaction that applied them.

**Fix.** They belong to the action's submitter. Predecessors cover them in both directions.

**Siblings.** Held actions, local commits, and the cloud service, for which the gate now lists the predecessors.

**Test.** `put_supersedes_the_success_write_of_its_callers_action_and_of_no_other`, `success_write_supersedes_the_writes_of_its_callers_earlier_actions`, `service_supersedes_the_writes_of_its_earlier_actions_and_no_write_of_a_device`.

**Cost.** A submission with `writes_on_success` reads up to 64 pending ones. With more, a conflict may stay.
