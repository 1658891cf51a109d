# A long sequence stalled although its next step was ready

**Found by** a model tester of limits.

**Symptom.** A chain of 2,500 webhooks stopped near step 900, with later steps in all 256 slots.

**Cause.** A step without a slot waited only for a slot, which it no longer needed. Later steps took each free one.

**Fix.** The gate's answer says that the action waits for dependencies, and the device sends it again when they have ended. [Later steps get no slot](dependents-deadlock-their-group.md) ahead of it.

**Siblings.** An action without a slot also ignored its expiry and a new policy until the next session.

**Test.** `dependent_without_a_slot_commits_when_its_dependency_succeeds`, `action_without_a_slot_follows_its_expiry_and_a_new_policy`.
