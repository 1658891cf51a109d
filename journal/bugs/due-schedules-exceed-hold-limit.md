# Due schedules bypassed the limit of held actions

**Found by** a model tester of limits.

**Symptom.** With a webhook target down, the gate held 5,500 actions.

**Cause.** A due schedule that had to wait further joined the household's count without a check, and freed its member's slot.

**Fix.** No schedule is dropped. The household's excess counts against the limits of each member who has that many held actions, so its new schedules and approvals wait or are refused.

**Siblings.** Approved actions, and unclaimed effects of either. The index does not say which entries are the excess, so another member with held actions may lose as many slots meanwhile.

**Test.** `due_schedules_without_a_household_slot_keep_those_of_their_member`.
