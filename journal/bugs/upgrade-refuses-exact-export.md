# After the upgrade, `household export --at` refused a time between an old backup and the next write

- **Found by:** a model tester of the backup fixes. It was a regression of [this fix](export-misdates-released-segments.md).
- **How it showed:** An fd4c218 cluster took a backup, archived one write and was upgraded. The export failed as inexact.
- **Cause:** The stream of the shard's first leader was known only while the session had no other.
- **Fix:** It is also the stream that registered first, if one of its segments was read before the next one registered. The
  store's modification times give that order. A copy with new times fails the condition, and the export is refused as before.
- **Test:** `a_later_stream_does_not_hide_which_leader_followed_the_backup` fails without the fix. The script passed, and is removed.
- **Failed attempt:** A later stream's registration names the earlier ones, but only if their progress was replicated. The
  script stops the cluster before that.
- **Limit:** [A write that follows an earlier leader change](../limits/export-after-old-leader-change.md).
