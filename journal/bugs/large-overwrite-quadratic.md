# Overwriting the keys of a large transaction took quadratic time

- **Found by:** a model tester of the cloud node.
- **How it showed:** Overwriting 45,000 keys of one transaction took 44 s, and 360,000 blocked the household for
  minutes.
- **Cause:** Each lookup scanned the record's key column and decompressed its values. In a deferred segment it scanned
  the keys once more.
- **Fix:** A reader decodes a large record at its 16th visit and keeps it until it ends. After 128 lookups it folds the
  deferred keys.
- **Test:** `reading_every_key_of_a_large_record_reads_the_record_a_few_times` in the storage tests counts file reads,
  and failed before the fix. The script's overwrite takes 2.3 s.
- **Cost:** About 128 MiB at most for such a reader. One that alternates between more records than that holds, about 2
  million small writes, decodes them repeatedly and is still slow.
