# A daemon withheld a group for which the gate had room

**Found by** a model tester of the gate.

**Symptom.** A group of 10 actions with 2 effects waited for 10 free slots.

**Cause.** The device guessed the number of slots from the size of the group.

**Fix.** The gate's answer has the number, and the entry stores it.

**Siblings.** Groups whose actions count against different limits, and a full outbox.

**Test.** `group_is_sent_again_when_its_effects_fit_and_not_before`.
