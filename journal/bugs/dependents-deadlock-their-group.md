# A group's dependents took the slots that it needed

**Found by** a model tester of limits.

**Symptom.** A group without a handler and 256 dependents stayed held until their expiry.

**Cause.** The gate held an action whose dependency it did not have.

**Fix.** `find_full_reply` (`contract/hold.rs`) gives such an action no slot. An action at the gate never needs another slot, so every dependency can finish.

**Siblings.** Any dependency that needs a hold, and groups as dependents. [Restore holds and schedules](dependents-in-a-hold-deadlock-their-group.md).

**Test.** `dependents_leave_the_slots_to_a_dependency_that_the_gate_lacks`.

**Cost.** Other replicas see such a dependent only once the gate has its dependencies.
