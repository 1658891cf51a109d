# After the upgrade from 0.1.0, the identical retry of an action was "other content"

**Found by.** A model tester of backups and upgrades, on real processes.

**Symptom.** An action whose write had the value `[]` was committed by 0.1.0. Its retry after the upgrade was rejected. The retry
of such a report applied its writes again.

**Cause.** 0.1.0 took a JSON array for the value's bytes. Later releases store its text, so the content hash differs.

**Fix.** If a value is an array of bytes and the request id is known, the hash of 0.1.0's reading is compared too. No format changes.

**Test.** `action_with_an_array_value_is_its_own_duplicate` and `report_with_an_array_value_is_applied_once`, which failed without
the fix. The tester's script passes.

**Cost.** A hash does not name its release. So under one request id, `[104, 105]` also passes as the retry of a later `"hi"`.
