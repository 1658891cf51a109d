# An action without a slot ignored the removal of its `fresh_from` device

**Found by** a model tester of the gate.

**Symptom.** It stayed `queue_full` until a slot was free. The fix of [resent actions](held-schedules-starve-short-syncs.md) had caused this.

**Cause.** Of the gate's rules, only a new policy made the device repeat the request.

**Fix.** So does the removal of any device (`find_last_rule_position`).

**Siblings.** A policy's `fresh_from` member who loses the last device.

**Test.** `action_without_a_slot_is_refused_when_its_awaited_device_is_removed`.
