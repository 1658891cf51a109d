# A scheduled backup during a shard restore erased the archive's settings

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A paused webhook was sent, and a disabled issuer accepted.
- **Cause:** Four writers stored a survivor's old map under a higher version. Three lists of records had four merge rules.
- **Fix:** Each setting has a version and one merge rule (`archive/setting_versions.rs`). `encode_cluster_state`, the only source of a stored state, first merges the archive into a recreated or restoring map. Tokens and the issuer are not merged: the state lists the retired ones, and a restore refuses a node that accepts one. Webhooks wait for the merge.
- **Siblings:** Manual and passive backups, setting commands, the background writer, whole restores, and outdated cluster directories.
- **Test:** `restored_cluster_keeps_the_archived_settings_through_a_refused_and_a_repeated_shard_restore`, and the property test `no_order_of_changes_outages_backups_and_restores_reverts_a_confirmed_setting`.
- **Cost:** About 75 bytes of the map for each replaced credential. The directory's `sign-in.json` is no longer used.
