# In a once-restored cluster, a shard restore brought back a disabled JWT issuer

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The JWT got 200.
- **Cause:** An inherited setting had no version, and a command stored the old state again under a new one.
- **Fix:** As in [scheduled-backup-undoes-archived-settings](scheduled-backup-undoes-archived-settings.md).
- **Siblings:** See there.
- **Test:** `restored_cluster_keeps_the_archived_settings_through_a_refused_and_a_repeated_shard_restore`.
