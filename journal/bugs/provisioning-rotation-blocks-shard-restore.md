# An unfinished rotation of the provisioning token blocked a shard restore

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The restore asked for `--reset-credentials`.
- **Cause:** A rotation was recognized by the nodes' files, which never have that token.
- **Fix:** The archive decides by its version whether the rotation has finished.
- **Siblings:** Without an archive only the directory's token stays.
- **Test:** `shard_restore_with_an_archive_keeps_an_unfinished_rotation_of_the_provisioning_token`.
