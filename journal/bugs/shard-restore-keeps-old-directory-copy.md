# A shard restore put a replaced issuer back into the directory's copy

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `recover-directory` returned the replaced issuer.
- **Cause:** The archive's copy was taken only if the map had none.
- **Fix:** As in [scheduled-backup-undoes-archived-settings](scheduled-backup-undoes-archived-settings.md). `recover-directory` also replaces an issuer that the state lists as retired.
- **Siblings:** See there.
- **Test:** `restored_cluster_keeps_the_archived_settings_through_a_refused_and_a_repeated_shard_restore`.
