# `recover-directory` and `init --from` lost `provisioning.token`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The file was missing.
- **Cause:** Neither list of files had it.
- **Fix:** Both copy it. A revoked one is omitted, with a warning.
- **Siblings:** None.
- **Test:** `copy_of_a_directory_with_1000_nodes_is_small_and_whole`, `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
