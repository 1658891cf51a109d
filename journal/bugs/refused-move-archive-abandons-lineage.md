# A refused `move-archive --new-lineage` blocked the lossless restore

- **Found by:** a model tester of the fixes of restores.
- **Symptom:** The advised restore then needed a waiver too.
- **Cause:** A cluster that awaited its restore refused only the backup, after the waiver.
- **Fix:** It refuses the waiver.
- **Siblings:** `stop-archive --new-lineage`.
- **Test:** `bootstrapped_cluster_and_successor_serve_no_client_before_their_restore`.
