# The test of reads during a replica's move could block itself

- **Found by:** a model developer, in 1 of 8 runs of the suite.
- **How it showed:** `reads_are_repeated_at_the_next_leader_when_their_replica_moves` timed out. In a hung run the drain had ended, and the
  node's `raft-snapshot` thread waited in the `open` of the test's FIFO.
- **Cause:** The test replaces a log by a FIFO until the replica is removed. If the drained leader began a snapshot before it handed over,
  that snapshot blocked too, and the removal was queued behind it. The node waited for a read that the test never ended.
- **Fix:** The test waits until a read is blocked, and puts the log back before the drain.
- **Test:** That test: 120 runs passed, ten at a time, against 5 hangs in 80 before. It still fails with status 500 on fd4c218's binary.
- **Cost:** None.
