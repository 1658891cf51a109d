# A confirmed `revoke-escrow` recalled nothing

**Found by** a model tester of the operator's commands.

**How it showed.** The request went to a node whose clock was 5 minutes behind and that had missed `resume-escrow`. A device kept its share.

**Cause.** The directive's generation came from that node's clock and map, and was below the household's.

**Fix.** The node reads the metadata group's map first, and the change is [conditional](paused-node-undoes-pause-outbox.md) on it. So each generation exceeds the last.

**Test.** `revocation_through_a_node_with_a_slow_clock_and_an_old_map_recalls_the_shares` failed with that read and the condition removed.

**Cost and limits.** None beyond that fix.
