# After any erasure, a large write at the authority was quadratic

**Found by:** a model tester of limits.

**Symptom:** 150,000 puts took 29 s, and the household decided nothing meanwhile.

**Cause:** Each put read the erasure horizon, and each read scanned the round's pending writes.

**Fix:** `KeyIndex` finds the pending writes of a key or a prefix. A read builds it once over 128 writes are unindexed,
so a typical round builds none. The script takes 2.0 s on an unoptimized build.

**Siblings:** Every read of an `Overlay`. The uploaded batches of a round are still scanned for each read, and
`scan_changes` visits every pending write.

**Test:** `lookups_equal_a_scan_across_rollbacks_and_read_a_bounded_number_of_keys` counts the keys that a lookup reads.
