# A moved node's former host reverted its address

**Found by** a model tester of the operator's procedures.

**How it showed.** After the former host had run for 15 s, the map kept its address. Some households answered 503 while the status was healthy.

**Cause.** The former process announced its own addresses, and the peers accepted it.

**Fix.** The generations of [moved-node-old-process-split-brain](moved-node-old-process-split-brain.md). The transport checks them before it adopts an address or replaces a connection.

**Test.** `former_host_of_a_moved_node_exits_and_changes_nothing`, which failed without the fix.
