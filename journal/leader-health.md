# Leadership and network health

A leader in a zone whose packets were delayed by 200 ms kept its shards, because the failure detector saw only silence.
So did a leader that had lost one of its two followers to a cut link, although devices at that follower could not be
relayed to it. Everything here was tried in the consensus simulation only: six nodes, three zones, 24 shards.

Each header now echoes the peer's clock, which gives a round trip per peer at no extra packet. A node published the lower
median over its peers ([now the minimum over other zones](gate-tail.md)), so one slow zone raises only its own nodes' figures, and a bit per peer that it has lost.

| Option | Result |
|---|---|
| Hand over as soon as the own round trip is four times a voter's | Failed: when all links slow down at once, a node knows its own figure before the others' delayed reports arrive, and leaders moved for nothing |
| **The own figure must have held for six ticks** | Chosen. The slow zone leads nothing within 3 s, and no leader changes in the next 30 s |
| Compare counts of unreachable peers | Rejected on paper: a dead node that only one voter monitors would move leaders, or keep them from returning |
| **Compare only the shard's own voters, after three peer timeouts** | Chosen. By then every voter reports a dead node, so only a cut link differs |

A node that relayed to a paused leader kept its hint for good unless it shared a shard with it. Monitoring every hinted
leader would make each node behind a load balancer the peer of all. Expiring hints would restart relayed sessions. The
flood of `LeaderReplaced` costs one message per pair of peers and failure; with 60 nodes no hint is stale after 0.8 s.

## Thresholds

| Failure | Response |
|---|---|
| A slow disk: 8 syncs in a row over 15 ms, or one over 500 ms | The node hands over its leaderships, if it is 4 times worse than a peer after two round trips to that peer are subtracted. It hands over one a second at 15 ms, more as the syncs take longer, and all at once from 150 ms. |
| A round trip to the nearest other zone above 50 ms for 1.4 s | All at once. One to another [region](../docs/regions.md) counts 116 ms less. |
| 7 packet losses to most peers in 10 s, an unreachable device port, or a [full disk](../docs/operations.md#quotas-and-full-disks) | The same. A full node accepts no entries. |
| The link to one voter is cut for 1 s | Leadership moves to a voter that reaches both, unless that voter has regained it within the 4.2 s that a reconnection may take. |

## Heartbeats and the return of leadership

Each node sends one heartbeat per peer every 100 ms. Idle groups write nothing.

Leadership returns to the preferred node once that is healthy and has caught up, one shard per second, because each return restarts the shard's sessions. None returns while a round trip exceeds 350 ms, and the timeouts of elections and replication grow with it.
