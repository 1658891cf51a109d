# A device's report replaced the outcome `failed`

**Found by:** a model tester of the gate.

**Symptom:** A webhook failed, and a second action took its money. The submitter, which had not downloaded the outcome,
reported `succeeded`, and both were charged.

**Cause:** The device checked the report against its own copy, and the merge silently took the greater outcome.

**Fix:** `action report` synchronizes first, after fixing what the report's writes supersede. Versions of a record merge
in the order of the log, and a later report never replaces an outcome of the executor or the gate. Of two concurrent
reports `succeeded` still wins, so that the money stays charged. Either contradiction shows as the reason `conflict`.

**Test:** `offline_report_does_not_replace_the_outcome_of_an_executor`,
`concurrent_reports_that_contradict_each_other_are_flagged` in `crates/homestate/tests/actions`. Each failed before the
fix. `online_report_contradicts_no_outcome_and_overwrites_no_write_that_its_device_lacked` covers the new sync.

**Cost:** With the cloud unreachable, `action report` waits up to 2.5 s before it saves.
