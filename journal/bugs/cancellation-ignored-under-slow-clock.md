# A cancellation that arrived while cluster time lagged was dropped

**Found by** a model tester of the operator's tools. It was a regression.

**How it showed.** A phone cancelled an action that was held for `fresh_from`, and synchronized. The clock was corrected, and the gate
committed the action and sent its webhook.

**Cause.** A device takes the answer to a cancellation for a clock reading, so the gate refused the whole request. Held actions resumed
before the device repeated it.

**Fix.** The gate applies the cancellation, and withholds only the answer. The device gets the refusal with the log.

**Test.** `cancellation_of_a_held_action_applies_although_its_answer_waits` failed without the fix. The script passes.

**Cost.** None.
