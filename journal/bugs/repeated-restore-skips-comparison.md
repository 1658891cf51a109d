# A repeated restore did not notice that the replaced cluster had continued

- **Found by:** a model tester of backups.
- **How it showed:** A restore from a second location failed, and the cluster returned and confirmed writes. The repeated restore
  listed no gap, lacked them, and served beside that cluster.
- **Cause:** The first attempt had taken the ownership, and an owner skipped the pings and the comparison.
- **Fix:** Both are repeated while the restore is unfinished, if the replaced cluster has archived elsewhere.
- **Test:** `repeated_restore_notices_that_the_replaced_cluster_has_continued` failed with the previous program. The tester's script passes.
- **Cost:** Such a repetition takes 3 s more, and needs `--allow-gaps` again if the location is still outdated.
