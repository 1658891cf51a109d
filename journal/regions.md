# Regions and placements

Nodes had only a zone, so a shard could have all its replicas in one region, and nothing kept a household in a jurisdiction.

| Question | Options | Choice |
|---|---|---|
| Where is a node's region? | A new field; or the part of its zone before `/` | The latter. The stored map, `node.toml` and the admin API keep their formats, and equal zone names in two regions differ |
| The layout | Filter each shard's targets after one common layout; or one set of [lines](placement.md) per placement | The latter. A filter breaks the balance and the bound on peers. The price: placements are balanced one by one, and only the balancer of bytes sees their sum |
| Spreading | A search; or a third level of intervals | The third level. A region is an interval of the line, as a zone was. Without regions the layout is the same as before |
| May a placement change? | Yes, with moves; or never | Never. Leaders add witnesses from a map of any age, which is safe only if every map that has the shard has the same regions |

## Distance is not slowness

A leader hands over when its median round trip exceeds 50 ms and is four times a peer's. A node of a small region has mostly distant peers, so by that
rule it could never lead.

| Option | Result |
|---|---|
| Ignore the medians between two nodes of one region | Rejected on paper. The comparison is then not transitive: X leaves for a remote Z, Z returns to Y in X's region, and Y returns to X, for ever |
| The median over the peers of the node's own region | Rejected. With one replica per region a node may have none |
| A higher threshold for placed shards | Rejected. It hides a slow node within one region |
| Subtract a third of the peer timeout from each round trip to another region | Kept. It is one number per node, as before |

A node with mostly remote peers can now be about 116 ms slower before it hands over. In the simulation, with regions 80 ms apart, the leaders stay in a region of 2
nodes out of 10, leave it when it is lost or delayed by 200 ms, and return with one election each.

## Ways out of a placement that were closed

Witnesses, the balancer, `move-shard`, a pinned shard's replacement node, the recreation of a stalled shard on any node that answers, the spool of `verify-backup`, a whole restore
that added the shards without their placement, and an external id that another placement had reserved. The consensus simulation asserts on every packet that no entry, snapshot or witness
goes to an excluded node.

Not built: a backup location per placement, moving a household, and changing the leader region.
