# After one restore, the next accepted a token that 0.4.0 had revoked

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The second restore, from an outdated directory, exited 0, and the revoked token read a household.
- **Cause:** A stored state had the accepted tokens only if the cluster map had them, and [a restored map did not](restored-node-accepts-revoked-token.md).
- **Fix:** Every stored state has the accepted tokens.
- **Siblings:** A cluster that 0.4.0 has restored, and `recover-directory`, which reads the same record.
- **Test:** `restored_cluster_overrides_outdated_node_files_and_archives_its_tokens`.
