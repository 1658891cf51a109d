# A synchronized copy ran an action that its original had cancelled

**Found by:** a model tester of the gate.

**Symptom:** Two stores of a device on one machine held an action. One cancelled it and answered `refused`. The other then committed it and ran the effect.

**Cause:** Only a restored store looked for cancellations in the related guards.

**Fix:** A store looks there before each request for an action or its permit, and sends a cancellation instead.

**Test:** `synchronized_copy_does_not_run_what_its_original_has_cancelled` failed before the fix.

**Cost:** Each request scans the related guards, if there are any.
