# An action on a closed `Device` was charged and never ran

**Found by** a model tester of clients.

**Symptom.** `run_action` hung, and the next open recorded `unknown`.

**Cause.** The handler stayed registered after the task that runs effects had ended.

**Fix.** That task stops the start of effects before it takes the last ones, and also when it is dropped with its runtime. Later
actions are held with `no_handler`.

**Test.** `a_device_that_is_closed_or_has_lost_its_runtime_starts_no_effect` failed before the fix.
