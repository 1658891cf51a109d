# A slow S3 store blocked every cluster restore

- **Found by:** a model tester of backups.
- **How it showed:** At 0.4 s or more per S3 request, `cluster restore` always ended with "no response in 10s".
- **Cause:** The start of a restore had to fit in one attempt of 10 s, and each retry started over. So did the start of a
  backup or move, the list of backups, the list of losses and the owner check.
- **Fix:** For these requests the timeout doubles after each attempt that times out at a node that still answers. The
  first attempt keeps 10 s, so a node that alone cannot reach the location is left as soon as before. The ping, the
  comparison of two names and the read of another location's lineage get more time in proportion to the location's latency.
  Otherwise a restore that now finishes would take a running cluster for a stopped one.
- **Test:** `adaptive_timeout_grows_only_for_a_responsive_node`, `a_ping_waits_longer_at_a_slow_store`. The longer
  comparison of names and read of the lineage have no test of their own.
- **Cost:** The interrupted attempts take up to twice as long as the successful one. A paused node costs 3 s more. If the
  location is silent for every node, a command waits for the location's own error, which can take minutes.
- **Limit:** Another location whose first request takes over 5 s counts as silent, as documented.
