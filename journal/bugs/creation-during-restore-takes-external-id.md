# A creation during a restore gave an external id a second household

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The external id led to an empty household for good.
- **Cause:** Creations were refused only from the restore's claim on.
- **Fix:** As in [repeated-creation-hides-restored-household](repeated-creation-hides-restored-household.md).
- **Siblings:** See there.
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
