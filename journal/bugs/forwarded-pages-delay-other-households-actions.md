# A forwarded action waited behind another household's pages

- **Found by:** a model tester of the cluster.
- **Symptom:** On a saturated link of 20 Mbit/s between nodes, the median latency of a forwarded action rose from 0.05 s to 1.5 s.
- **Cause:** The fix of [`forwarded-requests-exhaust-descriptors`](forwarded-requests-exhaust-descriptors.md) put all requests on one TCP connection, where a small response waits behind the socket's send buffer.
- **Fix:** Each of four traffic classes has its own connection: small requests, item reads and admin requests, change streams, and pages with large bodies. The script's median is 0.05 s.
- **Siblings:** Internal requests are small, except event pages and household lists. Exports and request bodies above 64 KiB are bulk.
- **Test:** `forwarded_actions_share_no_connection_with_large_transfers`.
- **Cost:** Up to four connections to each node instead of one, each opened at its first use. Within a class, households still share a queue: a `get` can wait behind large items, and a change stream behind one that catches up.
