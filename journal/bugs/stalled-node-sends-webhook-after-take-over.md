# A node that stalled before a webhook sent it after `restore --take-over`

- **Found by:** a model review of [the earlier fix](replaced-cluster-sends-webhook.md).
- **How it showed:** A node stalled after the start record, while it read the signing secret. It sent the request after the
  restore had ended.
- **Cause:** The lease only had to be recent when the node asked for it. Nothing checked it after the wait for the renewal,
  the read of the secret, or the scheduling of the connection's task.
- **Fix:** The lease has an expiry, on the monotonic and the wall clock, and the connection checks it in its first write. A
  request that misses it counts as not sent. A renewal also checks the mount after its reads.
- **Test:** `node_that_stalls_after_the_start_record_sends_no_webhook_after_a_take_over` failed before the fix.
- **Cost:** The lease must now outlast its renewal, so it is 3 s, and a cluster restore waits 2 s longer. Webhooks wait while
  two consecutive requests to the store take more than 3 s. [One system call remains](../limits/pause-in-send-call.md).
