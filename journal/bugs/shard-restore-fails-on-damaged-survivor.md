# A damaged household on the survivor failed the shard restore

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Every attempt ended with a checksum mismatch, although the archive was intact.
- **Cause:** The restore kept a replica's log without reading it, so the damage showed only in the backup that follows.
- **Fix:** It reads a log in full before it keeps it, and replaces a damaged one from the archive.
- **Test:** `a_damaged_copy_of_a_surviving_replica_is_replaced_from_the_archive` in the tests of `homestate-backup`
  failed before the fix. The script passes.
- **Cost:** A shard restore reads the survivor's logs once.
