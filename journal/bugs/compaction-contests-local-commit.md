# After a compaction, a writer that had seen a local commit contested it

**Found by:** a model tester's record of clients' requests.

**Symptom:** `contested` had the cause `write` although the writer had received the commit.

**Cause:** A local commit's position was that of its record's oldest version in the log. A report supersedes the first, and a
compaction drops it.

**Fix:** Before a compaction the store saves that version and its position for each local watch. Without either, a write from
after the commit's base is only `unverifiable`.

**Siblings:** `summary-contests-old-local-commit`, and acknowledgements that name the dropped version.

**Test:** `compaction_does_not_change_who_had_seen_a_local_commit`.

**Cost:** The start of a compaction reads the watches. A commit costs nothing more.
