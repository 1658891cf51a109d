# A replaced cluster sent its pending webhooks

- **Found by:** a model tester of backups.
- **How it showed:** A webhook that was pending at `restore --take-over` was sent afterwards, although the new cluster
  had changed its rule.
- **Cause:** The fence stops only commits that are not archived yet.
- **Fix:** A shard connects and sends only under a lease of 1 s, which a read of the location's owner and generations
  renews. A cluster restore waits for 1 s after it has taken the location.
- **Test:** `replaced_cluster_does_not_send_a_webhook_that_it_had_archived` in the `server` tests failed before the fix.
  The script passes.
- **Cost:** The first webhook of an idle shard waits for three requests to the store. During an outage archived webhooks
  wait too. [A later fix](stalled-node-sends-webhook-after-take-over.md) covers a node that stalls after the check.
