# A transient `EIO` discarded intact catalogs, and then the last copies of a shard

- **Found by:** a model tester of the cluster fixes. It was an unreleased regression of the [fix for damaged catalogs](k140-damaged-catalog-and-failed-sync.md).
- **Symptom:** Reads and syncs failed for 15 s on a shard's three replicas. The shard stalled for good, and with six nodes all its files were deleted.
- **Cause:** The node restarted during the fault, and took two failed reads of the catalog for damage. The first snapshot of any shard then deleted the old files of all shards.
- **Fix:** Only wrong or missing bytes are damage. An I/O error fails the start and changes nothing. The old files of a shard stay until that shard is rebuilt, offered in a snapshot, or removed.
- **Siblings:** An erasure waits only for the old files of its own shard. If the WAL is lost too, the files count as an orphan, which is removed once a leader does not need it; that has no test.
- **Test:** `catalog_that_is_unreadable_for_a_while_is_kept` and `files_of_a_damaged_catalog_stay_until_their_own_shard_is_rebuilt_or_removed`.
- **Cost:** A catalog on a bad sector needs an operator, as in 0.4.0. A node that restarts while its disk still fails exits.
