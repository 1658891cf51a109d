# An interrupted restore raised no alert

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `homestate_restoring_shards` was 0.
- **Cause:** A shard whose step had not started counted as serving.
- **Fix:** The gauge counts what `check_serving` refuses, and is at least 1 until the restore is complete.
- **Siblings:** A cluster that awaits its restore raises the alert too.
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
