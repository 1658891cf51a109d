# A repair waited forever for a corrupt device id

**Found by** simulator seed 930033174. The cause came with the fix of [repair-breaks-causal-order](repair-breaks-causal-order.md).

**Symptom.** A damaged store answered `Damaged`, and named a device to sync or remove that was never in the household.

**Cause.** If nothing else names the author of a lost pending write, the salvage reads it from the damaged row. The damage had
changed that id.

**Fix.** The salvage lists the ids that only damaged rows name, and the repair waits for one only if the household has it.

**Test.** `a_repair_does_not_wait_for_a_corrupt_device_id` fails without the fix.

**Later.** [A real author is awaited](repair-skips-author-with-lost-enrollment.md) if a restore may have lost its enrollment.

**Cost.** The document `repair/arrivals`, which no release has written, has one more field.
