# One damaged entry stopped the reclamation of a node's WAL

**Found by** a model tester of open leads.

**How it showed.** One bit was flipped in an entry that was retained for a stopped node. After 300 MiB of writes to another shard, the idle WAL still had 300 MiB.

**Cause.** Segments are freed oldest first, and the relocation of that entry failed every time. The WAL thread only logged it, so the node never truncated past it.

**Fix.** The WAL reports every entry of the segment that it cannot read, EIO included, and the node truncates past those that its state machine holds durably. The stopped node later gets a snapshot.

**Test.** In the consensus simulation, `damaged_entry_that_is_retained_for_a_stopped_node_does_not_block_reclamation`, which left 154 files without the fix.
