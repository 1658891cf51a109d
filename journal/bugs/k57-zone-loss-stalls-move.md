# The loss of a zone stalled a shard that was being moved (K57)

- **Found by:** a model tester of the operator's procedures, from reading; then the consensus simulation.
- **Symptom:** Between the promotion of the new replica and the removal of the old one, their zone had two of four voters.
- **Cause:** In three zones, one zone has half of any four voters, and two voters need each other. So no order of single changes with majorities avoids it.
- **Fix:** The promotion names the leaving voter, and a quorum is then a majority of the old voters and one of the new ones ([design](../even-quorums.md)).
- **Siblings:** Five replicas, each zone at each step, a leaving leader, a restart of all nodes, an old or empty disk, and the demotion of a third voter, which first ends the swap.
- **Test:** `moves.rs`, whose four tests failed before, `zone_faults_during_moves_lose_nothing_and_heal` and `quorums_of_a_swap_intersect_those_of_each_successor`.
- **Real processes:** A zone was killed while its added node received 48 shards' share. 4 shards stalled before and none after. One run each.
- **Cost:** One byte in a membership, in WAL format 4 and peer protocol 5. `cluster status` counts majorities, so it calls such a shard stalled until the demotion, for about a second. A move beside a voting witness has no swap.
