# Growth left two voters of a shard in one zone

**Found by** a model tester of the operator's procedures.

**How it showed.** While only one of three added nodes ran, 5 of 24 shards had two voters in its zone, and stalled when that failed.

**Cause.** After a promotion the leader removed any voter that was no target, whatever its zone.

**Fix.** It removes one from the zone with the most voters. If that is the leader itself, it hands leadership to another voter first.

**Test.** In the consensus simulation, `growth_keeps_each_shard_in_three_zones_while_only_one_new_node_runs`, which failed without the fix.

**Cost and limits.** Between the promotion and the removal a shard has four voters, two of them in one zone. The loss of that zone stalled it until 0.5.0, which has [swaps](k57-zone-loss-stalls-move.md).
