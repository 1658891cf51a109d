# A second brief read error rebuilt an intact store

**Found by** a model tester of the read error fixes. It is a regression of [one of them](one-read-error-empties-store.md).

**Symptom.** A few reads failed with EIO in two opens between syncs. Every later call failed as damaged until a sync.

**Cause.** The first error set the damage flag. The second open then trusted one scan, and the rebuild had no failed read of its own
to confirm.

**Fix.** The scan confirms its failed reads. If it finds damage, the open is repeated before a rebuild, as it may not need that page.

**Tests.** `transient_read_errors_in_two_opens_cause_no_rebuild` and
`a_transient_read_error_causes_no_rebuild_for_a_page_that_the_open_does_not_need`. Both failed before the fix.

**Cost.** An open whose scan has a failed read takes 2 s longer for each such file.
