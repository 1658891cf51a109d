# A `has_more` cursor grew with each process that had written offline

**Found by** a model that read the code.

**Symptom.** The cursor listed every actor with unsynced writes, so after thousands of offline commands it exceeds the limit of a URL or of `Last-Event-ID`.

**Cause.** Only the cursor of a last page used the store's journal in place of that list.

**Fix.** Above 64 actors the cursor keeps the token at which the unsynced writes began, and adds the number of writes passed
since and a hash of the resulting knowledge. If a sync has changed the order, the hash differs and the feed resumes at the token.

**Test.** `a_cursor_between_pages_is_short_after_offline_writes_of_many_processes` failed before the fix.

**Cost.** Such a page scans the earlier pages' writes again, and a sync between two of them repeats changes.
