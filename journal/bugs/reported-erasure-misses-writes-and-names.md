# A damaged store's report of an erasure missed writes and key names (K32)

**Found by** a model reviewer of the code.

**Symptom.** After a restore had lost an erasure, a value returned if 256 other processes had written later, and action records kept the
keys.

**Cause.** The record listed only the last 256 actors, and a report ran no job, because it has only the hash of the prefix.

**Fix.** The record also lists every actor that has a write under the prefix in the log. After a report, a job clears the action
records that precede each erasure which this log has not run, by its hash.

**Siblings.** [An actor whose writes were compacted](reported-erasure-misses-compacted-write.md).
Held actions and watches keep a name until they end.

**Test.** `erased_value_does_not_return_after_hundreds_of_later_actors`,
`reported_erasure_removes_its_keys_from_the_records_of_earlier_actions`.

**Cost.** About 10 bytes of the record for each such actor.
