# An upgraded node kept a deleted log for good

- **Found by:** a model tester of the backup fixes.
- **How it showed:** A node of the previous release received a deleted log in a snapshot. The files outlived the
  deletion and the node's upgrade.
- **Cause:** A regression of [the fix that keeps such logs](delete-drops-unarchived-writes.md): only the entry that
  archives the deletion discarded it, and that node had already applied the entry.
- **Fix:** Opening the storage and installing a snapshot discard every deleted log whose deletion is archived.
- **Test:** `opening_discards_a_deleted_log_whose_deletion_is_archived` failed before the fix. The script passes.
