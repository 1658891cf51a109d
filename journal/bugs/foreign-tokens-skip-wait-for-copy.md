# `fresh_from` did not await a copy if the reads were another device's

**Found by** a model developer, as a lead from the code.

**Symptom.** A replaced store submitted another device's read tokens in its first sync. The action committed without a rule that its copy had saved.

**Cause.** Only the cursors of the reads showed whether the submitter had downloaded its replacement.

**Fix.** The submission's own cursor must follow the replacement too.

**Test.** `replaced_store_awaits_its_copy_although_its_reads_are_from_another_device` failed before the fix.

**Cost.** None.
