# Any write contested a watched local commit that had become a summary

**Found by:** a model tester's record of clients' requests.

**Symptom:** After 110 days a writer that had received the commit on the first day was proven to contest it.

**Cause:** A record without an item had no position, which means that nobody has seen it.

**Fix:** As in `compaction-contests-local-commit`.

**Test:** `compaction_does_not_change_who_had_seen_a_local_commit`.
