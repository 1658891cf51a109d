# A scheduled action above 64 KiB waited for its whole timeout on a node

**Found by:** a model tester of the clients, as a lead.

**Symptom:** A small one returns `scheduled` at once.

**Cause:** A large action is polled while it is held, whatever the reason.

**Fix:** The polling ends at `scheduled`.

**Siblings:** Groups are not polled.

**Test:** `a_large_scheduled_action_does_not_wait_for_its_timeout`.
