# A failed stop marked the running archive as stopped

- **Found by:** a model tester of backups.
- **How it showed:** After a `stop-archive` without a quorum, every later restore awaited every device.
- **Cause:** The mark was written before the metadata group was asked, and later backups kept the archive.
- **Fix:** The stop first reads the map through the metadata group. The mark still precedes the change, so that no
  restore takes a stopped archive for complete. If the change fails nevertheless, the next backup finds the mark and
  starts a new archive.
- **Test:** `stop_without_a_quorum_leaves_no_mark` in the `server` tests failed before the fix. The script passes.
