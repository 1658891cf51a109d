# Dependents that arrived during a restore hold took the slots of their group

**Found by** a model's reading of [an earlier fix](dependents-deadlock-their-group.md). The test reproduced it.

**Symptom.** A group without a handler never committed after the hold, because 256 dependents had every slot.

**Cause.** Only an action that was held for its dependencies was checked for a missing one. A restore hold and a schedule precede that check, and their entries outlast them.

**Fix.** `find_full_cause` checks every new hold, whatever its condition.

**Siblings.** Scheduled dependents. The groups themselves were bounded during a hold already: `groups_that_arrive_during_a_restore_hold_stay_within_the_slots` passes without the fix.
Dependents that 0.4.0 has admitted keep their slots until they end.

**Test.** `dependents_that_arrive_during_a_restore_hold_or_with_a_schedule_leave_the_slots_too`.

**Cost.** Such a dependent shows the reason `dependency` in place of `cloud_restored` or `scheduled`, until the gate has its dependencies.
