# Forwarded requests used up a node's descriptors

- **Found by:** a model tester of reconnect storms.
- **Symptom:** Twelve nodes with 1,024 descriptors each failed to write their logs with `EMFILE`.
- **Cause:** Each concurrent forwarded request had a connection, which stayed in a pool and counted against no limit at the leader.
- **Fix:** The requests for one node are HTTP/2 streams of one connection (now [one per traffic class](forwarded-pages-delay-other-households-actions.md)). The script's peak is 119 descriptors.
- **Siblings:** Change streams, admin requests and the internal paths share it.
- **Test:** `forwarded_requests_take_no_descriptor_each`.
- **Cost:** The protocol between nodes changes, within the unreleased version. Data that stays unacknowledged for 3 s ends every request on the connection. A smaller pool was rejected on paper: the connections that are in use at one leader still grow with the nodes.
