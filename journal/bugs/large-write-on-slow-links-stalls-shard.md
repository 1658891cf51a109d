# One large write on slow links stalled its shard without end

- **Found by:** a model tester of nodes.
- **Symptom:** On 4 Mbit/s links an 8 MB write never committed, and the shard served nobody.
- **Cause:** A frame had 10 s however it progressed. The leader sent the entry again after a fixed time, stepped down after 5 s, and its successor had no timeout.
- **Fix:** A write times out only without progress. Headers number the background lane's messages (`node/transit.rs`), and neither the follower's nor the leader's timeout runs while the link holds the append. A leader that is not ready steps down after 60 s without progress.
- **Siblings:** A packet of under 1 MiB delayed the heartbeats behind it, so its arriving bytes now count as one. Snapshots and repairs use the same numbers.
- **Test:** `large_entry_crosses_each_slow_link_once`, `a_packet_that_takes_longer_than_the_timeout_arrives_and_its_progress_is_reported`. The 60 s rule has none.
- **Cost:** Peer protocol 5, with three or more bytes in each header. The shard's later entries wait for the large one.
