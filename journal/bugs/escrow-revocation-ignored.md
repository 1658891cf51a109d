# A confirmed `revoke-escrow` recalled nothing

**Found by** a model tester of the operator's commands.

**How it showed.** The request went to a node whose clock was 5 minutes behind and that had missed `resume-escrow`. A device kept its share.

**Cause.** The directive's generation came from that node's clock and map, and was below the household's.

**Fix.** The node reads the metadata group's map first, and the change is [conditional](paused-node-undoes-pause-outbox.md) on it. So each generation exceeds the last.

**Test.** The reproduction script, which needs `faketime`, passes. No Rust test has the slow clock; `late_copy_of_a_command_undoes_no_later_command` covers the condition.

**Cost and limits.** None beyond that fix.
