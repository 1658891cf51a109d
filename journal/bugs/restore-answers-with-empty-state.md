# During a restore the list was empty, and the provisioning token got 401

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Wrong answers for about 6 s.
- **Cause:** Only status 404 was deferred.
- **Fix:** As in [repeated-creation-hides-restored-household](repeated-creation-hides-restored-household.md). A refused service or provisioning token gets 503 until the restore is complete.
- **Siblings:** See there.
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
