# A retried report overwrote a later edit

**Found by:** a model tester of the clients.

**Symptom:** After a second report of an action, a retry of the first applied its writes again.

**Cause:** The record has only the hash of the last report.

**Fix:** A report with writes or a result gets a receipt, keyed by its action and its hash. A report also writes the
receipt of the hash that it replaces, for reports of earlier releases.

**Test:** `retry_of_a_report_changes_nothing_after_a_later_or_concurrent_one`,
`retry_of_a_report_does_not_bring_back_its_result` in `crates/homestate/tests/actions`. Each failed before the fix.

**Cost:** One receipt per such report, in the existing format.
