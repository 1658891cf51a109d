# A moved node's former host voted under the same id

**Found by** a model tester of the operator's procedures.

**How it showed.** The former host started again after a move. In a partition both sides confirmed writes, 4 of 9 were lost, and idempotency keys committed twice.

**Cause.** `reissue-node` left the earlier credentials valid, and peers took the two processes for restarts of one.

**Fix.** `reissue-node` writes a higher generation into the credentials. A peer refuses a lower generation than one that it has heard, and the node commits its own to the map. A replica votes only after the other voters have heard it, so the refusal precedes its first vote. The former process exits with the reason.

Refusing at the time of the command was rejected: `reissue-node` without `--host` is run beside a running node, and would stop it.

**Test.** `former_host_of_a_moved_node_exits_and_changes_nothing`, on real processes, timed out without the fix. In the consensus simulation, `former_host_stops_also_after_its_peers_have_restarted` covers the time before and after the map has the generation.

**Cost and limits.** A new file, `credentials/generation.json`. Moving back needs another reissue. A move under the previous release is covered only after another `reissue-node`.
