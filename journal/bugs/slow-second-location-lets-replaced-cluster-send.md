# A replaced cluster served while its second location was slow

- **Found by:** a model tester of backups.
- **How it showed:** The cluster started while the store took 2 to 4 s for a read, and sent a webhook that the restored cluster
  had sent.
- **Cause:** A location counted as silent after 3 s without a complete read of the marker, which takes two requests.
- **Fix:** The first request's answer fences the node. After a start or a pause, a node waits 10 s for it, which is more than a
  restore allows its own first request.
- **Test:** `slow_location_is_read_after_a_start_and_after_a_pause`, of the new timer. The tester's script failed before the fix,
  and passes.
- **Cost:** A silent second location delays webhooks, segments and the service's writes by up to 13 s, not 3 s, after each start
  or pause of a node. A write that waits for 5 s gets 503.
- **Limits:** A slower first answer cannot be told from an outage.
