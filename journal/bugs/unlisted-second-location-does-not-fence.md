# A restore from a location that the cluster did not list left it unfenced

- **Found by:** a model tester of backups.
- **How it showed:** The last backup to a second location was that of fd4c218. The upgraded cluster was down during a restore from
  there, and both clusters then sent the webhook of one action.
- **Cause:** Nodes poll only the listed locations. fd4c218 kept no list, and the list holds eight.
- **Fix:** A node that finds the restore's record at its archive is [fenced by it](unreadable-second-location-does-not-fence.md). It looks before its first segment,
  in each lease renewal and backup, and with each poll for a ping.
- **Test:** `restore_from_a_location_that_the_cluster_does_not_list_fences_it` failed with the previous program. The tester's script passes.
- **Cost:** One more request at each of those points.
