# Restarts during an outage

A restarted replica waits for every other voter, because a silent one may hold a promise that a rollback has erased ([consensus](consensus.md#a-quorum-of-answers-is-not-enough)). So one restart beside a dead node stalled their shards until that node returned: 19 s in `outage-restart.toml`, with four of five nodes running.

## Options

Costs are calculated, from an abstract model of one group.

| Layout in three zones | Restarts cause no stall | Storage | Log writes |
|---|---|---|---|
| A quorum of answers instead of all | Unsafe: two leaders in one term | 3 | 3 |
| Boot ids in every acknowledgement | Needs a running quorum, which a power loss does not leave | 3 | 3 |
| Two permanent witnesses | After the demotions | 3 | 5 |
| Five full replicas | After the demotions | 5 | 5 |
| Nine full replicas | At once | 9 | 9 |
| **Demotion, and witnesses on demand** | After about 1.5 s | 3 | 3, and 4 meanwhile |

## Two gaps in the old rule

Both came from the model, and both lost a committed entry in a scripted simulation (`rollbacks.rs`). No random seed had.

- Half of an even voter set completed a recovery. The leader still counted the first disk's acknowledgement, and a second rollback removed the other copy.
- The log floor ignored replicas that cannot campaign. A leader that commits its own removal is one, and may be the only replica that knows of that commit. Its tombstone therefore stores the commit position, which took WAL format 3.

## What the model left out

| Omission | Decision |
|---|---|
| An empty disk gets a new replica id | Removing the old id needs a quorum, which two voters lack. There the empty node abstains, the other voter wins alone, and rebuilds it under the same id. |
| A joint commit for three voters to two | `raft`'s commit groups require both remaining voters. Its joint consensus would have to be undone when the entry is replaced. |
| Snapshots | A witness starts from one message, and takes none of the four transfer slots. |
| Retention | The leader refuses proposals. A witness that dropped entries would also drop the membership entries that end the outage. |
| A repair onto a witness's node | The witness leaves first. Its removal does not wait for two full copies: the remaining voters commit it, and with both other full replicas dead that wait would never end. |

## What the simulation found

| Symptom | Cause |
|---|---|
| Two leaders in one term, in 1 of 1,800 outage seeds | An old disk from a time of two voters accepted the abstention of a former witness, whose disk had been emptied since. Such a node is never rebuilt, so the two faults did not count as overlapping. The replica now waits for the targets. |
| Two empty disks of three were rebuilt without a restore | The removal of one made the other the second of two voters. The leaving voter must now hold that change. |
| A change to two voters never committed | Resetting a follower's progress erased its commit group. |
| A witness behind the truncated log stalled its group | Its start needed two full voters, and the second needed its vote to be rebuilt. |
| A damaged, demoted replica refused every snapshot | It still listed itself as a voter. |
| A snapshot replaced the only intact copy of a part | That check protected voters only. |

**Wrong guess: unreachable from the leader means silent.** With one link cut in one direction, the demotion left two voters where the other two could still have formed a quorum. A voter now stays while another full voter reaches it.

**The price of two voters.** If the demoted node returns and the second voter is down, the group stalls, where it used to continue. So the returning node is promoted at its first answer, before it has caught up. On three real processes, with six households writing:

| Sequence | 0.3.0 | 0.4.0 |
|---|---|---|
| Node 1 dies, and node 2 restarts 4 s later | Stalls until node 1 returns | Serves once node 2 is up |
| Node 1 dies, node 2 dies, and node 1 restarts | Stalls until node 2 returns, or `confirm-disk` | Stalls until node 2 returns |
| Node 1 is paused for 4 s, node 2 dies, and node 1 resumes | Serves | Stalls until node 2 returns |
| A rolling restart with `safe-to-stop` | Serves | Serves |

No rule serves in both the first and the third. If nodes 1 and 2 may commit without node 3, then node 2 may have done so and lost it in a rollback, which node 3 cannot tell from the first sequence. The first was chosen because every crash or upgrade during an outage is that case. In the third, node 2 with an empty disk ended the stall in 1.2 s. Since 0.5.0 [`confirm-disk` ends it too](limits/demoted-node-as-second-voter.md).

## Costs

Simulated, on 6 nodes with a round trip of 44 ms.

| Case | Cost |
|---|---|
| 2,000 shards lose a zone | All have two witnesses within 2 s. 10,665 entries, 5.3 MB of packets, 305 WAL syncs, and 1.4 to 1.8 s of one busy core for the four survivors and the simulator together. |
| A node pauses for 600 ms, ten times | No entry. The longest commit took 50 ms. |
| A node pauses for 2 s, ten times | 8 entries per pause and shard, no election and no snapshot. The longest commit took 100 ms. So there is no hold-down. |

## Real processes

Release builds at a quarter of the households, on a 32-core VM at a load average of 140 to 230. The figure is the longest gate wait of a connected device, beyond its own round trip.

| Workload | Wait |
|---|---|
| `outage-restart.toml` | 180 ms |
| `region-loss.toml` | 1,380 ms |
| The same, with one node killed instead | 121 ms |
| The same, with the four survivors restarted from 2 s after the loss, two of them with empty disks | 1,786 and 820 ms |

The last showed what no simulated test had asserted: a restarted node reports no lost peer for 700 ms, so every leader took it for better connected and handed it all shards. A cut link now counts only for a peer that has been up for a second. That cut the run's Raft terms from 366 to 130, and two runs of a development build then had waits of 927 and 1,319 ms.

Devices that were reconnecting with a backlog waited up to 17 s in these runs, while connected ones committed. The main cause found is the runner, which runs the stores of returning households at idle priority, and the machine had no idle core. With the restarts 4 s apart, one binary gave a longest wait of 26 s in one run and 2.5 s in the next. Two simultaneous runs at a load average of 215 differed only in those threads' priority:

| Priority | Their CPU time | Their time in the run queue | Reconnect p90, p99 and maximum |
|---|---|---|---|
| Idle | 12.6 s | 1,139 s | 1,767, 3,802 and 5,528 ms |
| Normal | 12.8 s | 126 s | 530, 1,943 and 2,743 ms |

**Two empty disks in one zone.** At a load average of 310 the first restart preceded the demotions, in both runs of another pair. Those shards stalled, so they had not caught up when their full replica and their witness in one zone were emptied. Two of four voters were then gone, and the zone's return did not help. That is beyond the bound of one disk, but 0.3.0 had one replica in that zone and survived it. `restore --stalled-shards` ended such a stall in 9 s with every confirmed write. A sweep of the first crash from 0.9 to 2.1 s after the loss, on 3 to 6 simulated nodes, stalled for good in 15 of 140 runs with two empty disks, and in none of 4,725 with one old or empty disk. Since 0.5.0 [two empty voters of four abstain](bugs/k56-two-empty-voters-of-four.md).

## Repair

Five minutes into a zone outage, every node of the zone was marked down, and the other two zones grew by half. Refusing every repair that loses a zone was rejected: in a cluster of four, one node is a zone. So only several nodes that are most of a zone wait, for the 6 hours that the log is kept. The capacity check uses each node's mean shard size, since reports have no size per shard.

## Lossy nodes

The round trip is a minimum over 800 ms, so it hid a node that lost a fifth of its packets, and leadership returned to it four times in 30 s. Each peer now counts missing or late packets over 10 s, and a node's score is the median of those counts. Counting silent ticks instead was rejected, because an overloaded receiver would blame its peers.
