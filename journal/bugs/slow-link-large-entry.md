# One 8 MB transaction made all shards of its nodes elect again

**Found by** a model tester of the nodes.

**How it showed.** On links of 100 Mbit/s, three such transactions caused 26 elections.

**Cause.** The entry went to a live follower as one frame, ahead of the heartbeats.

**Fix.** An append above 1 MiB takes the background connection, and so do the later appends to that replica until it is acknowledged. Its retransmission timeout grows by the time that it takes at 2 MB/s.

**Test.** In the consensus simulation, `large_entry_on_a_slow_link_is_sent_once_and_delays_no_other_shard`, which failed without the fix.

**Cost and limits.** A lost append of 8 MB is sent again after 4.7 s instead of 0.7 s.
