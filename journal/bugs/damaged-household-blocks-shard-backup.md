# One damaged household stopped its shard's backup and webhooks

- **Found by:** a model tester of the operator's tools.
- **How it showed:** After `move-archive` the shard had no archive, so the webhooks, joins and grants of its intact
  households waited for good.
- **Cause:** `upload_households` failed the shard at the first damaged household.
- **Fix:** The manifest gets a placeholder that names a missing object, so every release fails on that household unless gaps
  are allowed. The command lists it and exits 1. The archive adds the household once it is repaired, a household restore
  looks in earlier backups, and a prune keeps those.
- **Test:** the three tests in `damaged_households.rs`.
- **Cost:** A shard is not pruned while a kept backup has a placeholder.
- **Limits:** A household that the running archive already has is [copied from there](damaged-household-blocks-full-backup.md).
