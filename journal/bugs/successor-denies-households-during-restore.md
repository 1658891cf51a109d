# On new hosts, households got 404 during a restore

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Status 404 from the nodes' start on.
- **Cause:** A successor formed its cluster by itself, with no announcement of a restore.
- **Fix:** `init --from` writes the marker of an awaited restore.
- **Siblings:** As in [repeated-creation-hides-restored-household](repeated-creation-hides-restored-household.md).
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
