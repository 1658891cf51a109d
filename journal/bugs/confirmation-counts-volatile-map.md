# A command's confirmation counted maps that were not durable

**Found by** a model reviewer of the fixes of the operator's commands, in the code.

**How it showed.** In the consensus simulation, a shard counted as having a change while two of its three voters had not synced it. After a power loss they could have elected a leader without it.

**Cause.** A node reported the version of the map in its memory.

**Fix.** It reports the durable one. A node whose syncs take 500 ms or more is awaited only as part of a quorum, so one hung disk fails no command.

**Tests.** `map_counts_for_a_shard_only_once_its_quorum_keeps_it_through_a_power_loss` and `command_succeeds_beside_a_node_whose_disk_hangs`.

**Cost.** A command waits for one more WAL sync. A node of the previous release still reports the map in its memory.
