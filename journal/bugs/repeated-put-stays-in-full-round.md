# A repeated put conflicted with itself in a full round, or beside a marker

**Found by.** The model that fixed [retried-put-repeats-after-store-restore](retried-put-repeats-after-store-restore.md), as a
remainder.

**Symptom.** A restored store saved a put again under its `request_id`. The item kept the value twice if the upload filled a round,
if the store was behind a purge, or if `writers` had since forbidden the key.

**Cause.** The authority skipped the retirement in those cases.

**Fix.** Even a full round takes the retirements of one batch. A repetition that replaces nothing, beside another version of its
item, gets no marker. One that needs its marker is still retired beside its live original.

**Test.** The three `repeated_puts` tests for a full round, the purge horizon and a forbidden put failed without the fix.

**Cost and limits.** A round may grow by the keys of one batch. If the original was deleted and that tombstone purged, the
repetition returns flagged with a delete, as any put from below the horizon does.
