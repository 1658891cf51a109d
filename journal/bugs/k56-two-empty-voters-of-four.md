# Two empty disks in a second zone stalled shards for good (K56, K138)

- **Found by:** a model tester of region loss, and a sweep of the consensus simulation.
- **Symptom:** During a zone's outage a second zone lost the disks of a full replica and a witness. The shard needed `restore --stalled-shards`, even after the first zone had returned.
- **Cause:** Two of four voters are no quorum, although together they hold every committed entry. And the demotion preceded the second witness's promotion, so for one commit a zone had two of three voters.
- **Fix:** The empty half abstains, as one of two voters did, and is rebuilt under its ids ([design](../even-quorums.md)). Both witnesses are promoted before the demotion. No voter is added without a ready majority.
- **Siblings:** The leader's zone, an entry that only the witness holds, a pending promotion of the returning node, a crash at each millisecond of the response to the outage, three empty disks, and an old disk beside emptied former witnesses.
- **Test:** `empty_voters.rs`, of which all but the test of three empty disks failed before, and `empty_zone_during_an_outage_loses_nothing_and_heals`.
- **Real processes:** With six nodes and 48 shards, every shard stalled before and none after, and all 24 households had their last write. One run each.
- **Cost:** One more entry for each shard that gets two witnesses, so a restart is tolerated one round trip later.
- **Limit:** If the second witness's node is down too, the demotion leaves three voters. The loss of two of their disks may destroy committed entries, so the shard stalls. That happened in 10 of 1,500 seeds with crashes and cut links, without a wrong answer. The test therefore empties the zone once every survivor knows that the change to four voters is complete. Then 1 of 1,500 seeds stalls (2118), in which the other zone's witness was being removed at that moment.
