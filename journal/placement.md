# Placement

## Problem

Rendezvous hashing gave a node of 990 between 11 and 40 replicas and between 1 and 18 leaders, for a mean of 24 and 8. Its
peers grew with its replicas: 126 of 300 at production's shard count. Heartbeats to them were most of a large cluster's idle
CPU time, and 42% of all pairs of failures stalled a shard.

## Designs

| Design | Result |
|---|---|
| Rendezvous hashing (86d276d) | Replaced |
| Cells of six nodes | Not built. One added node cannot take its share from a cell of six without leaving that a seventh under its own |
| A greedy search with a cost for each new pair of nodes | Not built. It gives no bound, and costs nodes times shards |
| Intervals of one line, as a pure function of the nodes | Not built. An added node shifts every interval of its zone by a quarter on average: 80 shares at 1,000 nodes |
| Stored intervals, changed only as far as a tolerance of 10% requires, in several layers | Kept |

The line lists the shards three times, and a zone is an interval no longer than one list, as in wrap-around scheduling. So the
zone constraint holds for any number of zones with no search.

## Layers

`measure_layouts` and `measure_rebuild` in the consensus simulation, with 8 shards for each node. The rebuild is of one of 96
nodes, in simulated seconds, for three nodes in turn. One sender would need 96 s, and a node's share is 24 replicas.

| | Peers at 1,000 nodes | Pairs that share a shard, of 300 nodes | Rebuild, s | Replicas that it moves | Moved by an added node |
|---|---|---|---|---|---|
| Rendezvous hashing | 50 on average | 15% | 6.5, 10.5, 14 | 11, 21, 22 | 22 |
| 1 layer | 2 to 4 | 0.8% | 50, 54, 50 | 63, 66, 64 | 71 |
| 2 layers | 4 to 8 | 1.9% | 38, 38, 34 | 47, 50, 46 | 43 |
| **4 layers** | 10 to 17 | 4.1% | 25, 26, 30 | 31, 37, 40 | 28 |
| 8 layers | 18 to 31 | 7.6% | 17, 18, 22 | 29, 30, 30 | 22 |

Four layers rebuild 2.5 times more slowly than hashing, and a second failure is 3.7 times less likely to stall a shard, or 10
times at production's shard count. Eight would exceed twice the idle cost of six nodes: a peer costs about 0.05% of a core,
on a base of 0.6%. One layer cannot balance the leaders either.

- **Wrong guess: one layer moves least.** Its neighbors can each give up only a tenth of their share, so the shift spreads far.
- **Small clusters got worse at first.** Two of six nodes could meet in every layer and share half of all shards, which stalled
  a majority of an external id's directories in two tests. The layers' salts are now chosen so that new clusters of 6, 9 and
  12 nodes avoid that. A cluster that grew to such a size may still have such a pair.
- Adapting the layout takes about 30 ms at 1,000 nodes on a loaded machine, once for each batch of changes, on the metadata
  leader's executor.

## Gossip and status

Shared shards no longer connect the cluster in few hops, so the two ring successors by id became one by id and one by hash.
Two unrelated rings have a logarithmic diameter, and a new node changes only its neighbors' links.

`cluster status` opened a connection to every node within 1 s, and reported half of 990 as down. The request is now flooded over
the existing connections, and the reports return along its paths.

## 990 processes

The first start of 990 nodes on eight machines collapsed, with 360 to 1,500 sockets for each node. A lookup of a leader doubled
the nodes that it asked every 100 ms for as long as nobody answered, so overload connected every node to every other. Only
replies now widen a lookup. A node then had about 165 sockets, but eight machines were still saturated, their tunnels first, and
peers kept timing out. On 30 machines the cluster settled; `docs/consensus.md` has the figures. Every node of a new cluster still
connects to the metadata leader, which had 1,688 sockets. Of a node's memory, the anonymous part grows from 3.4 MB at six nodes to 19.

## Not built

- Refusing a removal that leaves too few zones. The documented `add-node`, then `remove-node`, does that in a cluster of three.
- A rejoin on the word of one peer after a clean stop, and its model check.

## Small clusters with other ids or histories

The salts suit only the ids 1 to 6 in alternating zones. An audit grew three real clusters from three nodes to six and emptied
the two disks that shared the most shards: 10, 11 and 11 of 24. In the last two, 6 and 5 of 20 creations with an external id failed.

In a cluster of up to eight nodes, a node now gets the one of 32 rank seeds that minimizes the squared overlaps of all pairs. It is
chosen when the node is first placed, so no other node changes its rank. A removal does not repeat the search, so replacing one of six nodes can
still leave such a pair, and with four or five nodes one is unavoidable.

## Bytes and load

The lines balance counts. Shards differ in size after `add-shards`, and in load whenever a household is busy.

| Design | Result |
|---|---|
| Weigh each slot of a line by its shard's size | Not built. Every measurement would shift intervals, and a line cannot balance two resources |
| Move single shards from full to empty nodes | Not built. It undoes the balance of counts, which the next change of the lines restores: flapping by design |
| Swap two shards between two nodes, stored as exceptions to the lines | Kept. It costs the transfer of a second, small shard |

Replicas are swapped only within a zone, so a later constraint on regions needs no change here. Each step lowers the higher of
two pressures by at least 5% of a share, so steady usage ends the steps: in 500 random layouts with sizes and loads from a
sixth power, none needed 30 rounds. Load is the lower of two intervals, because a reconnect storm would otherwise move shards
just after it has passed. Nothing moves below 1 GiB or 200 requests a second for each node.

Wrong guess: that a node without free space fails the capacity check. A shard of 0 bytes passed `size <= 0.8 * free`.

Shard 0 is not balanced, because the metadata group shares its nodes. The check before an automatic repair now has each shard's size, and no
longer estimates it from a node's mean.

## The shard count

The docs had two rules: 8 shards per node, and 200 households per shard. For 2 million households on 84 nodes they give 672 and
10,000. The second was never in the code. A rebuild's cost follows households, not shards, and with 4,200 households in a shard it
takes [14 s](dense-nodes.md). The first is kept, and `add-shards` now defaults to it.

## The request rate of a household

| Question | Choice |
|---|---|
| One limit, or one for devices and one for the service? | Two. With one, a looping service would lock out the household's devices |
| Delay or refuse? | Refuse. A delayed request holds memory, and its client sends more |
| Status | 429. 503 means that a request may have taken effect. A 429 for a request that a leader change had interrupted becomes 503 |
| What counts? | Sessions and requests. Uploads and downloads already take permits, and a storm consists of them |
| The default | 5,000 a second. The busiest household of the fixed workloads sends about 22 |

## Thresholds

In each [placement](../docs/regions.md), a node's replicas and leaders are within 10% of its share by weight, and it shares shards with about 16 others, apart from moved shards.

Every 5 minutes a healthy cluster [swaps](../crates/homestate-consensus/src/placement/balance.rs) the replicas or leaders of up to 16 pairs of shards, to relieve a node that is 20% above its share of bytes or load.
Usage under 1.2 GiB or 240 requests a second is ignored, and a moved shard stays for an hour. A node sends and receives at most 4 snapshots at once.
