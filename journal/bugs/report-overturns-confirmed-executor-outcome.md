# An agreeing report let an offline report replace the executor's outcome

**Found by:** a model tester of the fix of `report-contradicts-outcome`.

**Symptom:** A report added a result to an executor's `failed`, and a second action took the freed money. An offline
report of `succeeded` then won, and 200 of a limit of 100 were spent.

**Cause:** Only a missing `report_hash` showed that the executor had recorded an outcome, and any report set it.

**Fix:** The hash of a report that agrees with such a `failed` or `not_run` gets a tag, which survives merges and
summaries. The record's format is unchanged, and earlier releases compare only the 6 bytes before the tag.

**Test:** `offline_report_does_not_replace_an_executors_outcome_that_a_report_has_confirmed` failed before the fix.

**Limit:** An agreeing report that an earlier release applies has no tag.
