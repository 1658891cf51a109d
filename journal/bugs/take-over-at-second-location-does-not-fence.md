# `--take-over` at a second location did not stop the running cluster

- **Found by:** a model tester of backups.
- **How it showed:** The restore exited 0, and both clusters sent one action's webhook.
- **Cause:** A cluster answers pings at all its locations, but looks for a fence only at its archive.
- **Fix:** At a location without a running archive, a restore is refused while the owner answers, also with `--take-over`.
  Fencing at every location would let a drill from an old one stop the cluster.
- **Test:** `take_over_is_refused_at_a_second_location_until_its_cluster_has_stopped`.
- **Cost:** Such a restore always waits 3 s for the ping.
- **Limits:** A cluster that is down during the ping and starts later needed [another fix](cluster-down-during-restore-is-not-fenced.md).
