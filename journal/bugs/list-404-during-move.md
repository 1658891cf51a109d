# A cloud list answered 404 or 500 while its replica moved

- **Found by:** a model tester of the cloud node.
- **How it showed:** During `cluster drain-node`, running lists of an intact household answered "not found: household",
  or 500.
- **Cause:** A read that found no local replica after its barrier reported that as the state of the household.
- **Fix:** A read that fails on a node that has lost the leadership, or whose replica was removed or replaced, is
  unavailable. The receiving node repeats it at the next leader.
- **Test:** `reads_are_repeated_at_the_next_leader_when_their_replica_moves` in the `server` tests blocks reads on a
  FIFO during a move. Its first form did not wait for the move, and so failed with the fix too. The script passes.
- **Cost:** None.
- **Also run:** The final test fails with status 500 on the previous release's binary.
