# MCP's error showed another device's action

**Found by** a model tester of clients.

**Symptom.** The error of an invalid action said that it had committed.

**Cause.** The lookup by `request_id` also finds other devices' actions.

**Fix.** The status is added only if it is of this device.

**Test.** `an_error_does_not_show_the_action_of_another_device` failed before the fix.
