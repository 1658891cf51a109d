# A failed restore blocked backups to its location

- **Found by:** a model tester of backups.
- **How it showed:** After a fallback to another location, backups to the first were refused as another cluster's. The restore that
  the error advises exited 0 and changed nothing.
- **Cause:** The failed restore took the ownership, so `start_restore` counted it as finished.
- **Fix:** At a location other than the cluster's archive, the restore runs again, with all its checks, while any shard's last
  manifest is another cluster's.
- **Test:** `restore_that_failed_runs_again_after_a_fallback_to_another_location` failed with the previous program. The script passes.
- **Cost:** A restore from the cluster's own location reads each shard's last manifest.
- **Rejected:** Letting a backup supersede those manifests, because they may have writes that the fallback lacked.
