# The gate's tail when a region is lost or returns

## Problem

In [the million's run](time-table.md), 93 online gate waits exceeded 2 s. The region's loss caused 1,247 elections and its return
about 3,000, where each needs 576. Every election restarts its shard's sessions.

## What that run's logs showed

| Observation | Cause |
|---|---|
| Within 1.5 s of the loss, over 300 shards moved between the two surviving regions, in 100 to 150 ms each, and most moved back. One server went from 8 leaders to 22, against a mean of 12, and its machine had 48% of the slowest 0.1% of the reconnects | These were transfers, not timeouts. A node's round trip was the median over its peers. The run declared its regions as zones, and consecutive ids share a region, so after the loss the median was 2 ms on some nodes and 80 ms on others |
| From 0.3 s after the return, survivors timed out on each other about 700 times a second | Presumably the catch-up: every shard sent 256 KiB at once |
| Hundreds of timeouts between survivors at the loss | Harmless. A spare node's first answer needs a handshake, which takes over 350 ms at 80 ms |
| That server finished 15 to 80 handshakes a second, and shed 100 to 470 | Two thirds of the returning devices hold an action, so an online device's new connection waited behind them, for up to 4 s |

**Wrong guess:** that timeouts caused the elections at the loss. **Wrong model:** the first simulation gave node *n* the region
*n* mod 3, as the other tests do, and showed no needless transfer even with 108 nodes. It needs consecutive ids in one region.

## Changes

The figures are from `tests/simulation/region_loss.rs` and `congestion.rs`, in simulated time. A node's packets share one queue.

| Change | Case | Before | After | Needed |
|---|---|---|---|---|
| A node's round trip is that to its nearest peer in another zone | Terms at the loss, 216 nodes | 1,040 | 589 | 576 |
| Catch-ups share one window for each node, which follows the round trip | Terms at the return, 9 nodes | 197 | 28 | 28 |
| | Longest wait for a commit in it | 8.5 s | 0.6 s | |
| The longer timeout needs stalls of two peers at different times. A node that stalls twice alone regains no shard for a minute | Failover of a node that has just stalled | 1,075 ms | At most 420 ms | |
| | Terms if every node's queue stalls every 5 s | 92 | 96 | |
| A transfer repeats its request at each tick | Until a node with 50% loss leads nothing, worst of 24 seeds | 12 s | 5 s | |

The second row's "before" also lacks the first change.

| An overloaded node's handshakes | Change |
|---|---|
| An online device's new connection shared a queue with the returning devices | A device that was caught up within 20 s and has something to send offers `homestate-urgent` in ALPN. Those handshakes go first, in up to three of four grants, and are shed last |

Both changes could starve work at first:

| Case | Before | Change |
|---|---|---|
| Urgent handshakes and downloads both keep waiting | They took every grant, so no upload, small catch-up or foreground handshake got one | A class that has waited for 64 grants goes first. Foreground handshakes keep an eighth of a full queue |
| A second node fails while the first catches up | The appends in the window's queue stayed there: 33 of 48 shards had committed after 3 s, at a round trip of 100 ms in the simulation | A leader without a live quorum sends them at its next tick |
| One node has a full disk while another catches up | Each append that the first dropped occupied the window for 500 ms, so a catch-up of 0.6 s took 17.6 s in the simulation | The window sends such a node nothing |

A node that no longer needs a peer now says so. Before, that peer reported it as lost.

Two designs of the window failed:

| Design | Terms, of 42 needed | Why |
|---|---|---|
| It grows by a quarter at each tick while the round trip is short | 150 | A queue shows in the round trip only after packets have passed it. By then the window was 11 |
| Each follower records its unanswered append | 37, and some shards never returned | A duplicate probe freed the slot early, and the steady path's replies never did |

A fixed rate was not built: no one rate suits both a LAN and a shared link between regions.

## The workloads

One run each of 7c37291c with a new seed, on an idle 32-core VM. `storm` and `measure_revocation` ran alone, and the others beside each other on their own cores.
`short-sessions` (scale 0.3) and `weeks-offline` (0.03, so three households) ran 75ecb704 on a machine with a load above 100. The checker had no finding. The figures are in `docs/performance.md`, and these need a note:

| Workload | Result |
|---|---|
| `storm` | Reconnect p99 was 505 ms and held p99 564 ms, against 116 and 115 ms on 0.2.0. The medians were 10 and 6 ms, the runner's lag 0.9 ms and online gate p99 13 ms. The probable cause is [the runner's observers](storm-tail.md#the-observers-threads), which are now limited. [Two later runs](storm-tail.md#the-full-size) have that limit. `storm-failover` at a fifth of the size had 112 ms |
| `region-loss` | Every criterion was met: 62, 995, 88, 803, 1,121 and 1,157 ms, in the file's order. The first is the new seed's luck, since a household still has [one round in flight](silent-nodes.md#the-gate-before-the-fault). A second would be evaluated on uncommitted state, and was not built |
| `busy-households`, scale 0.25 | Void: its devices had two cores, and the runner lagged by 3.3 s. The longest held decision was 580 ms and the longest reconnect 710 ms |
| `storm-waves` | 606, 798, 900 and 640 completed a second, at 3.6, 3.6, 3.3 and 4.6 ms of server CPU each. Its devices had three cores, and lagged by 1 s |

**What stands in the way at overload** is that a reconnect costs 1.4 times as much. The run had 19,129 failed dials and 2,747 relayed sessions. In a run beside compilers, the rounds for each
handshake rose from 1.5 to between 2.5 and 4.9, presumably because shedding separates a household's devices, and the profile was flat. Not tried: a longer backoff after a shed handshake, and
admitting a household's devices together, which the `ClientHello` does not identify.

## On real machines

The simulation has no CPU, tunnel or devices, and the first cause needs about 72 servers to show. So the question for several machines is: **at the million's load on
each machine, do a region's loss and return now cause few needless elections, and no online gate wait over 2 s?** A third of that run has 72 servers.

One run of 75ecb704 with seed 20270448, for 25 core-hours: `storm-million.toml` at `--scale 0.3333` with 72 servers on 36 machines, and 21 machines for the devices. The region
was cut off from 64 to 140 s, and the measurement was extended to 165 s to include its return. The runner lagged by 6.6 ms, and the checker had no finding. **The answer is: at the loss
yes, and otherwise no.** The million's run had other machines and older code, so no difference is one change's gain alone.

| | The million | A third |
|---|---|---|
| Elections at the loss, for each needed one | 2.2 | 1.1 (214 for 192) |
| At the return | 5.2 | 4.1 (788) |
| Longest online gate wait in the seconds after the loss | 10.3 s | 1.9 s |
| Online gate waits above 2 s, until 135 s | 93 of 46,832, up to 11.3 s | 10 of 15,401, up to 4.1 s |
| The same during the return | Not measured | 18 of 3,005, up to 5.2 s |
| Online gate p99, until 135 s | 1.1 s | 1.1 s |
| Held decision p99 | 1.5 s | 0.86 s |
| Longest reconnect excess | 25 s | 5.7 s |

**What stands in the way.** Three times, at 77 s, 96 s and from 140 s, 70 or more shards moved by transfers, nearly all of them out of one region in the first two, and most moved back. That region's machines had the most
steal time, up to 68%, and during the return the servers' sync latency rose tenfold. So the suspect is the handover for a slow disk or a lossy link, which is not paced and does not ask whether
the recipient is busier. That build did not log a handover's figures, so this is not confirmed. A node now does. The return also restarts 20,000 to 40,000 sessions a second, since every node gets one shard a second.
Not tried: pacing those handovers, and a limit for the whole cluster on returns.

## The second attempt

**The question for several machines: which rule starts the needless transfers, and where do the slowest gate requests wait?** The
figures that a node now logs at a handover answer the first. One machine has no tunnel and no steal time, and relayed sessions get no delay there.
A third of the million is the smallest size that has shown the waits. After the changes, the question is whether the million meets the targets.

A second run of the million had machines that lost 60% of their time to other guests, and its load generator lagged. So the
question remains for the code with paced restarts, and gets one more run.

### What the logs showed

One machine came first: nine servers and 37,000 devices on six cores, with a region paused. Its return had waits of 3.6 s, and handovers at syncs of 16 to 36 ms.
A third of the million on b45489b7 then had 421 elections at the return, for 192 needed.

| Transfers | Logged figures | Cause | Change |
|---|---|---|---|
| 37, within 0.7 s | Syncs of 0 ms, no losses | The links to the returning region came back at different times, which looked like a cut link | [A regained member does not count for 4.2 s](bugs/returning-links-look-like-a-cut.md) |
| 81, from 3 s on | Syncs of 16 to 42 ms, to nodes 30 to 80 ms away | The rule for a slow disk ignored the distance, and had no pacing | [It subtracts two round trips, and is paced](bugs/slow-syncs-move-every-shard.md) |

So the suspect was right for two thirds of them. **Wrong guess:** that the needed returns' 20,000 to 40,000 sessions a second cause the tail. The million restarted
33,000 a second with an online p99 of 324 ms. The returns stay at one shard a second.

A temporary trace of each light device's timeouts, dials and answers showed where the slow requests waited:

| Wait | Change | Its own gain, on one machine |
|---|---|---|
| A handshake that the runner's own burst had delayed fixed the timeouts | [The estimate follows the shortest exchange](bugs/delayed-handshake-fixes-timeouts.md), and the runner spreads its first connections | A phone's first request to a lost node took 460 to 510 ms, against 670 to 1,140. Most of that is the runner's change |
| A light device kept its 2 s background dial when it got an action | It starts again, as the library does | The runner's fault, not timed alone |
| An action made five hedges overdue | [One starts](bugs/overdue-hedges-replace-each-other.md) | Not timed |
| A slow machine lost all its shards, and sent 40,000 packets a second to restart their sessions | Idle sessions in the background restart at 500 a second for each thread, or at their next input | Below |

For the last row, six one-core servers had 46,000 devices. Two were paused for 0.6 s each, and shared their core with five busy loops. The builds alternated, on a loaded machine.

| Gate waits | All at once | Paced |
|---|---|---|
| Longest, ms | 3,985, 5,120, 5,162 | 499, 529, 527 |
| p99, ms | 702, 1,467, 810 | 214, 216, 260 |
| Longest without the busy loops, one run | 479 | 456 |

Pacing costs a waiting session's next request one more round trip, and delays a push to a background device by up to 10 s. Sessions were not moved without a restart.

### Four runs

`storm-million.toml` now measures for 165 s, to include the return. Its runner has the changes above from the second run on, so the gain is not the product's alone. No run had a finding.
The figures are those of the online light devices. The second run's build had the trace. The runs took 310 core-hours.

| | A third, b45489b7 | The million, 91206271 | a5075b59, paced | The same again | Target |
|---|---|---|---|---|---|
| Stolen from the servers' machines, and from the worst in the outage's first 20 s | 8% | 3%, 31% | 11%, 63% | 11%, 56% | |
| The runner's lag at p99, ms | 3.7 | 2.8 | 17.8 | 11.4 | 10 |
| Longest wait in the outage, s | 2.8 | 2.0 | 18.7 | 4.4 | 2 |
| At the return | 2.5 | 2.7 | 3.6 | 9.2 | 2 |
| Waits above 2 s | 6 of 18,747 | 4 of 56,873 | 144 of 56,664 | 73 of 57,148 | 0 |
| p99 before the loss, ms | 85 | 94 | 140 | 105 | |
| p99 in the outage | 1,066 | 774 | 843 | 798 | 250 |
| Elections at the loss, for each needed one | 1.04 | 1.06 | 1.05 | 1.09 | |
| At the return | 2.2 | 1.05 | 1.27 | 1.70 | 1.2 |
| Longest reconnect excess, s | 4.9 | 13 | 26 | 65 | |
| The runner's verdict | Pass | Pass | Fail | Fail | |

The last run was made because the third lagged, and it lagged too. Both also failed to verify 41 and 27 of 210,000 households, because a node at its HTTP connection limit now closes idle
connections, which the runner's client does not retry. The third's setup ended up to 8 s late.

**The targets are missed.** The elections met theirs only on healthy machines. The last two runs have both worse machines and more changes: the pacing, the memory budgets and the
ordered handshake queue. **So they do not rule out a regression,** and the 65 s may be that queue's.

### What stands in the way

| Obstacle | Measurement | Not tried |
|---|---|---|
| A saturated node keeps its shards | In the last run one machine had 3 to 10% idle time from the loss on, led 28 shards against a mean of 24, and had 110 to 240 households waiting on each server. It had 27% of the slowest 1% of the reconnects, and lost all 28 shards at the return. In the third run one machine caused 346 of the timeouts after the loss; the next caused 11 | A handover when admission has been backlogged for seconds and the successor's has not. The rule for slow disks may have done some of that by accident |
| A device in the background finds a lost node only at its next request | In the second run 12% of the outage's waits exceeded 250 ms, and 98% of the traced ones began on a connection to the lost region. A watch needs 420 ms to notice, 250 for a handshake and 100 for the commit | Dialing at the first timeout would save 170 ms of those, by calculation. Only a second connection for most actions could reach 250 ms |
