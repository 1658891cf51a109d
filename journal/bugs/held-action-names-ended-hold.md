# A held action named a cause that had ended

**Found by** the simulator, in seed 133533 with `--kinds device-damage restore-cycle`, traced on 74af8de8.

**Symptom.** An action stayed held as `cloud_restored` after the hold, or as `fresh_from` after those devices had synchronized.

**Cause.** A restore and damage lost the gate's copy of its content and the submitter's, and its record returned. The gate then waited
for the submitter, and left the earlier cause in the record.

**Fix.** The record gets the reason `needs_gate`, and its detail asks for a resubmission. The simulated application follows that
request after the faults have ended.

**Test.** `held_action_whose_content_is_destroyed_asks_for_its_resubmission`, which failed without the fix.

**Cost.** None.
