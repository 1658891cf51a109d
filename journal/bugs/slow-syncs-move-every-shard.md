# A short burst of slow syncs moves every shard of a node

**Found by:** a model developer, from the logs of a run with 350,000 devices

**Symptom:** Nodes whose syncs took 16 to 42 ms for a moment handed 81 shards to nodes 30 to 80 ms away, a dozen within
one tick. The restarted sessions slowed further nodes, and the longest gate wait was 2.5 s.

**Cause:** The rule compared only the two disks, although a leader syncs while its append travels, and it had no pacing.

**Fix:** Two round trips to the successor are subtracted from the leader's latency. The pause between two such handovers
is 1 s at `slow_sync_ms`, falls in proportion to the latency, and is 0 from ten times that. A node also gives up at most
two returning shards a second.

**Siblings:** The rules for a slow or lossy network already need 0.6 s and 10 s of evidence, and fired in no run. Full
disks, resignations and closed ports stay unpaced.

**Test:** `disk_that_is_faster_than_the_way_to_another_region_keeps_its_leaders` and
`short_burst_of_slow_syncs_moves_few_shards`.

**Cost:** A node with eight shards whose disk stays at 40 ms leads the last one 2.6 s longer.
