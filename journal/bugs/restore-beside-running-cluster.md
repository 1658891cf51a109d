# A restore took a running cluster's second location

- **Found by:** a model tester of backups.
- **How it showed:** A drill restored from there without `--take-over`, and production's next backup was refused.
- **Cause:** The cluster answered pings only at its archive's location.
- **Fix:** The cluster map lists the last 8 backup locations, and the leader of shard 0 answers at each.
- **Test:** `cluster_answers_pings_at_a_second_location` in the `server` tests failed before the fix. The script passes.
- **Cost:** One request a second to each of them.
