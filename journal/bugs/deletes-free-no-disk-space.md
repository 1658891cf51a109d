# Deleting large values freed no disk space

- **Found by:** a model tester of nodes.
- **Symptom:** A full cluster still refused puts 330 s after all large values were deleted.
- **Cause:** The policy counts a delete as one average item, so indexing never became due, and a shortage started nothing.
- **Fix:** Below the reserve, a node compacts each household of 32 KiB or more that has changed since its last such compaction (`maintenance/shortage.rs`), also after a start.
- **Siblings:** Overwrites by small values and deferred indexes take the same path. A small household without an index is compacted only if its tail has superseded 32 KiB, because an index costs files.
- **Test:** `shortage_frees_large_values_that_were_deleted_among_small_items`.
- **Cost:** Compaction I/O during a shortage. A pass is followed by a pause of three times its length, up to 4 minutes.
