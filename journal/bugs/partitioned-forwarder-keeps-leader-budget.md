# A partition of a forwarding node leaked the leader's memory budget

- **Found by:** a model tester of the cluster.
- **Symptom:** After a partition of 8 s with pages in flight, the household's forwarded pages got 503 for over 10 minutes.
- **Cause:** The fix of [`forwarded-requests-exhaust-descriptors`](forwarded-requests-exhaust-descriptors.md). A response that waits for its HTTP/2 window has no data in the socket, so `TCP_USER_TIMEOUT` did not apply. The leader noticed the lost connection only by TCP keepalive, after 30 minutes.
- **Fix:** Both ends send an HTTP/2 ping after 10 s of silence, and close the connection if it has no answer within 50 s. That also covers a paused node. The script gets 200 after 10 s.
- **Siblings:** The connection of relayed sessions had the same 30 minutes, by the code. Both ends now send TCP keepalive probes after 15 s. A paused node's kernel answers those, so its sessions are not ended by them.
- **Test:** `node_closes_the_connection_of_a_silent_forwarder`, which takes 60 s, and `idle_connection_of_relayed_sessions_has_a_short_keepalive_timer`, which checks only the timer.
- **Cost:** A few packets every 10 to 15 s on an idle connection between nodes. A partition of over 60 s ends idle relayed sessions.
