# Where the time goes: a million devices

## Question

The only run of 300,000 devices was limited by its one machine ([light-devices.md](light-devices.md)). A million need about
45 cores for the servers, 35 for the runner, 85 GB of memory and 63 GB of disk, so only several machines can answer this:
**do a million devices return within two minutes, across three regions 30 to 80 ms apart, while one region is lost at the
peak and a surviving node then restarts?** The targets are no violation, no online gate wait over 2 s, and held decisions
within 3 s at p99. The machines' descriptor limit and the CPU cost of their network decide how many are needed.

## The machines

AMD EPYC VMs with 4 GiB for each core, whose speeds differ by up to a factor of 2, with up to 47% steal time.

- A process may have 20,000 descriptors, so a server holds 10,780 connections, and a million devices need 216 servers to
  survive a region's loss. Such small servers share few disk syncs and packets among their requests.
- All traffic passes a tunnel with one thread, which saturates at about 28,000 sent packets a second and then queues for
  seconds. With its helper it takes about 60 µs of CPU time for each, which the tables count as "other programs".
- The regions are 30, 55 and 80 ms apart, and devices have the same distance to each. The lost region is the one with the two
  short links. It is cut off without a reset from 60 s to 136 s, and one machine of another region restarts its servers at 90 s.

## The first table

`storm-million.toml` on 0aa1bec9 with this runner (d8fcdc57), once: 1,050,000 devices, 108 two-core machines for the servers
and 56 for the devices. **The answer was no.** The runner lagged by 42 ms at p99, and restarted 34 servers up to 40 s into the run.
It also began to record 40% of the servers only at about 50 s, so this table understates their CPU time and early packets by up to a third.

| Time from the first link's return | s |
|---|---|
| Until the last reconnect had ended | Never: 3% were unfinished at the end, and over 1% after the drain |
| Limit: the last link's return, four round trips and its bytes | 122 |
| Limit: a handshake (0.3 ms), and copies, validation and writes of 13 KB for each device, on 216 cores | 1.75 |
| The servers' measured CPU time on 216 cores | 20.4 |

| Phase | 50% of devices, s | 90%, s | Last, s | One reconnect: p50, ms | p90 | p99 |
|---|---|---|---|---|---|---|
| The link returns | 59.9 | 106 | 120 | | | |
| Failed attempts and backoff | 60.7 | 108 | 239 | 0 | 1,008 | 106,561 |
| TCP | 60.7 | 108 | 239 | 52 | 123 | 206 |
| Admission and TLS | 60.9 | 108 | 239 | 58 | 308 | 2,704 |
| Hello | 61.2 | 109 | never | 118 | 454 | never |
| Upload | 61.4 | 109 | never | 31 | 303 | 5,693 |
| Decisions | 61.6 | 110 | never | 0 | 207 | 3,682 |
| Download | 61.7 | 110 | never | 0 | 34 | 2,997 |
| All | | | | 431 | 4,697 | never |
| The link's minimum | | | | 204 | 526 | 969 |

More than half of the machines had a device that never finished, so their 50%, 90% and last are all "never".

| Until 90%, % of the cores | Computing | Kernel | Tunnel and interrupts | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| Servers' machines, the lost ones included | 12.0 | 7.9 | 27.5 | 0.8 | 8.7 | 43.3 |
| The busiest | 25.8 | 17.3 | 34.2 | 0.1 | 21.1 | 1.4 |
| Devices' machines | 16.9 | 6.5 | 22.2 | 0 | 4.1 | 50.3 |

A reconnect cost the servers 4.4 ms of CPU time, and waited 110 ms for admission before TLS, 169 ms for that of bulk work, and
173 ms for its 1.7 Raft rounds.

| Links that returned from | Reconnect excess p50, p99, ms | Gate excess p50, p99, ms | The servers' packets for each reconnect |
|---|---|---|---|
| 40 to 45 s, no fault | 31, 582 | 40, 165 | 45 |
| 75 to 80 s, region lost | 236, 13,534 | 122, 20,568 | 88 |
| 120 to 125 s | 3,089, never | 222, never | 142 |

The gate's 20 s are the runner's: its light devices did not replace a silent connection. Production devices had 3.6 s at p99.

**Why the last were last: they waited for others.** They had no more bytes than the mean, and no machine had over 10% of them.
The surviving machines saturated at about 115 s, mostly with packets. When the region returned, most shards lost their leaders,
and regained them only 130 s later, after the devices had stopped. The devices made 13.7 million connections.

The run counted 90,785 violations, nearly all without a recorded kind. Of the 50 recorded findings, 49 were undecided actions
and stale devices, and one was a decision that no device had yet downloaded. The rest is unexplained. The suspect is the
history checker on the production households whose final sync timed out. The report now counts every kind, and the later runs had none.

## Two attempts before it

Both had the same servers on 24 eight-core machines.

1. **Status requests stalled half of the shards, with no device connected.** 112 workers asked for the cluster's status, which is
   flooded from peer to peer. A node forgot a request after 1 s, so a copy that arrived later was flooded again, and delayed further
   copies. A node now remembers it for 10 minutes.
2. **Congestion collapse.** The tunnels saturated at 25 s, with 44% of the cores idle. Without any fault, the failure detector's 350 ms
   caused 3,487 elections in a minute. Each restarted its shard's sessions, up to 22,000 a second, and a third of all sessions
   became relayed. 25 s after the region's loss 7 of 1,728 shards had a leader. The most connections were 25,000 on a machine.

## Timeouts on a congested network

Every timeout between nodes was a multiple of `peer_timeout_ms`. Once round trips exceeded it, voters campaigned at once, appends
and snapshot chunks were sent again, transfers were aborted, and shards returned to a region that could not yet serve them.
`tests/simulation/congestion.rs` reproduces this with one queue for each of 12 nodes, and 48 shards. A cell has the Raft terms in 70 s,
of which a lost or returning zone needs 16, and the share of proposals that committed.

| Network | Before | After |
|---|---|---|
| Each queue stalls for 400 to 900 ms every 5 s | 861, 84% | 102, 98% |
| A zone is lost, with delays up to 200 ms | 78, 98% | 16, 99% |
| Up to 500 ms | 200, 91% | 33, 97% |
| Up to 2 s | 135, 87% | 56, 82% |
| Up to 4 s | 455, 21% | 66, 61% |
| A zone returns, with delays up to 500 ms | 322, 91% | 82, 99% |
| Up to 4 s | 523, 14% | 81, 82% |
| No fault, with delays up to 4 s | 19, 99% | 10, 97% |

The first row is the gain of one change: a peer that has answered after a timeout gets three times as long for a minute. Its price
is a failover of 1.05 s, not 350 ms, if that peer then fails. The other rows are the gain of adding the measured round trip to those
timeouts, and of returning no shard while it exceeds `peer_timeout_ms`. A bulk packet's outdated header also no longer marks its sender
as unreachable, as it did in the logs of the run.

- With delays of 2 s an election now takes longer, so fewer proposals committed.
- Wrong guess: the longer timeout alone. The check for a cut link then took the other voters' silence about a paused node for a
  sign that they still reached it, and moved the leader. An existing test found that.
- Not kept: `TCP_QUICKACK` off on the listener saved 1 of the 13 segments of a connection with three exchanges.

## The second dial

With those timeouts and three cores for each server machine (b8df3741, applied to cc4e5dd6), the cluster survived the region's loss and return, and no
promise was violated. But reconnect excess was 15 s at p99, and the time in failed attempts had a second peak at 8 to 12 s, with 3.5% of the reconnects.

A device's six addresses were random nodes, and its rule "dial the leader's neighbour in the list next" applied only if the leader was among
them. So a third dialed the lost region twice, and waited four times as long for the third dial. Those that got through were relayed. No cluster of up
to six nodes shows this. The list now starts with the shard's replicas, in the order in which they campaign, and a device dials the one after its leader.

| From 75 to 80 s | Before | After |
|---|---|---|
| Sessions that the servers relayed, a second | 3,705 | 498 |
| The servers' packets for each reconnect | 95 | 73 |
| Reconnect excess p99 | 18.5 s | 2.3 s |

The second run's machines also had less steal time, and its runner more cores, so the last row is not this change's gain alone.

That run also counted 17,706 stale light devices. In the background, a device on a connection that died silently notices at its keepalive, after 25
minutes. The drain now makes the devices of an unsettled household send a ping.

## The second table

Once, with a new seed, on d280ea9c with the address change. That precedes TCP Fast Open, and has a later-reported regression in the CPU time of stale
refusals. 108 machines for the servers and 56 for the devices, with three cores each. The runner lagged by 13 ms at p99, above its limit of 10, and setup ended 24 s
late, though before the start. So the report says FAIL, and the latencies formally meet no criterion.

| Target | Result | |
|---|---|---|
| A million devices return within two minutes | The links returned in 120 s, and the last reconnect ended at 123 s | met |
| No violation | None in 82 million writes, 2.8 million decisions and every replica | met |
| Held decisions within 3 s at p99 | 1.5 s; 1.8 s for production devices | met |
| No online gate wait over 2 s | 93 of 46,832 were longer, up to 11.3 s. Before the loss the longest was 224 ms | missed |
| Online gate p99 of 50 ms | 118 ms before the loss, with 30 to 55 ms to the nearest other region, and 1.1 s after it | missed |

| Time from the first link's return | s |
|---|---|
| Until the last reconnect had ended | 123 |
| Limit: the last link's return, four round trips and its bytes | 123 |
| Limit: a handshake (0.3 ms), and copies, validation and writes of 14 KB for each device, on 324 cores | 1.17 |
| The servers' measured CPU time on 324 cores | 20.9 |

| Phase | 50% of devices, s | 90% | Last | 50% of machines, s | 90% | One reconnect: p50, ms | p99 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|---|---|
| The link returns | 60.1 | 106 | 120 | 120 | 120 | | | |
| Failed attempts and backoff | 60.4 | 106 | 122 | 121 | 122 | 0 | 2,042 | 2,563 |
| TCP | 60.5 | 106 | 122 | 121 | 122 | 53 | 147 | 68 |
| Admission and TLS | 60.6 | 106 | 122 | 121 | 122 | 56 | 369 | 623 |
| Hello | 60.7 | 106 | 122 | 122 | 122 | 66 | 386 | 345 |
| Upload | 60.8 | 106 | 122 | 122 | 122 | 35 | 678 | 620 |
| Decisions | 60.9 | 106 | 122 | 122 | 122 | 0 | 321 | 171 |
| Download | 60.9 | 106 | 123 | 122 | 122 | 0 | 214 | 514 |
| All | | | | | | 332 | 2,647 | 4,905 |
| The link's minimum | | | | | | 203 | 952 | 246 |

| Until 90%, % of the cores | Computing | Kernel | Tunnel and interrupts | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| Servers' machines, the lost ones included | 10.8 | 6.9 | 21.0 | 1.7 | 6.6 | 53.1 |
| The busiest | 15.3 | 11.3 | 15.9 | 2.3 | 40.0 | 15.3 |
| Devices' machines | 15.1 | 6.8 | 15.1 | 0 | 14.4 | 48.6 |

A reconnect cost the servers 6.8 ms of CPU time, the online load included. It waited 28 ms for admission before TLS, 16 ms for that of bulk work, and
141 ms for its 1.9 Raft rounds. So the machines mostly waited for arrivals, and a request for round trips between regions.

| Links that returned from | Reconnect excess p50, p99, ms | Gate excess p50, p99, ms | The servers' packets for each reconnect |
|---|---|---|---|
| 40 to 45 s, no fault | 43, 309 | 49, 124 | 65 |
| 60 to 65 s, the loss | 321, 9,915 | 148, 4,551 | 97 |
| 75 to 80 s | 167, 2,318 | 95, 676 | 73 |
| 90 to 95 s, the restart | 182, 2,273 | 98, 831 | |

**Why the last were last: the fault, and one machine.** Of the slowest 1%, 75% had a failed attempt, most often the 2 s for which a device in the
background waits for its silent leader. 48% of the slowest 0.1% were on one machine, which led 28 shards and was 90% busy, and they had fewer bytes than the mean.

## What stands in the way

| Obstacle | Measurement | Not tried |
|---|---|---|
| A region's loss triples the sessions for seconds | 27,900 sessions a second began from 60 to 65 s, 16,700 of them restarts, and 1,247 elections replaced 576 leaders. Online gate p99 was 2.8 s | A priority for sessions with a gate request over idle ones that only move |
| Survivors are loaded unevenly, and do not shed load | They led up to 18 shards against a mean of 12. Reconnect excess p99 was 8.1 s on machines with over 25% steal time, and 2.4 s under 10% | Balancing leaders during an outage |
| A region's return congests the network | About 3,000 elections in the following 25 s, of which 576 were needed. The log's catch-up has no rate limit, which is the suspect | A limit like that of snapshots |
| The CPU time is 18 times its limit | The profile is flat: allocation and page faults have about a sixth, and cryptography less. Packets cost as much again outside the server | Larger servers, which batch. The descriptor limit prevented them |

## Overload

`storm-waves.toml` on the second table's build, twice on each of three eight-core machines. No run had a finding.

| Offered, a second | 600 | 900 | 5,000 |
|---|---|---|---|
| Completed, a second | 439 to 553 | 350 to 474 | 316 to 384 |

The last wave completed at 60% to 87% of the first one's rate, against a target of 90%, with an online gate p99 of 46 to 58 ms. But a reconnect cost 5.0 to 6.4 ms,
against 3.8 in [earlier runs](handshake-backpressure.md), so the first wave already exceeded the capacity, and the waves overlapped. Some devices of the
earlier waves waited for a minute, presumably because the handshake queue serves the newest first.

## The stand-in

[One run](stand-in.md#the-stand-in-on-040) of `stand-in.toml`: 15,200 reconnects of production devices in households of 20 to 50 MB, and a zone's loss at the peak.

| Time from the first link's return | s |
|---|---|
| Until the last reconnect had ended | 125 |
| Limit: the last link's return, four round trips and its bytes | 125 |
| Limit: a handshake, and copies, validation and writes of 38 KB for each device, on 96 cores | 0.08 |
| The servers' measured CPU time on 96 cores | 5.9 |

A production device reports no time before its `Welcome`, so the second row includes failed attempts, TCP and TLS.

| Phase | 50% of devices, s | 90% | Last | 50% of machines, s | 90% | One reconnect: p50, ms | p99 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|---|---|
| The link returns | 14.7 | 116 | 125 | 125 | 125 | | | |
| Connection and hello | 15.1 | 116 | 125 | 125 | 125 | 209 | 1,345 | 3,170 |
| Upload | 15.2 | 116 | 125 | 125 | 125 | 12 | 933 | 1,776 |
| Decisions | 15.3 | 116 | 125 | 125 | 125 | 0 | 733 | 1,023 |
| Download | 15.4 | 116 | 125 | 125 | 125 | 0 | 661 | 151 |
| All | | | | | | 398 | 2,786 | 6,121 |
| The link's minimum | | | | | | 204 | 1,918 | 293 |

| Until 90%, % of the cores | Computing | Kernel | Tunnel and interrupts | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| Servers' machines | 2.5 | 2.0 | 8.4 | 0.8 | 11.4 | 74.9 |
| The busiest | 3.2 | 4.2 | 6.0 | 1.8 | 52.4 | 32.4 |
| Devices' machines | 4.3 | 4.5 | 3.9 | 2.1 | 10.1 | 75.1 |

So the machines waited for arrivals. A reconnect waited 1.7 ms for admission. The servers used 1.6 cores before the storm, and 8.7 ms more for each reconnect at
450 a second. With the zone gone it was 14 ms at 410 a second, the failover included.

**Why the last were last: a slower machine, on the devices' side.** All 15 of the slowest 0.1%, and 111 of the slowest 1%, were on one of the 80 machines with returning
devices. In the storm it had 47% steal time, 32% disk wait and 3% idle time. Before the storm, all 19 online gate waits above 100 ms were on the two device machines with
the most steal time, 52% and 38%. The stand-in's table omits the former from the reconnects, and the latter from the gate's waits.

## A third of the million

[One run](gate-tail.md#on-real-machines) with 350,000 devices and 72 servers, at the million's load on each machine.

| Time from the first link's return | s |
|---|---|
| Until the last reconnect had ended | 123 |
| Limit: the last link's return, four round trips and its bytes | 122 |
| Limit: a handshake, and copies, validation and writes of 14 KB for each device, on 108 cores | 1.17 |
| The servers' measured CPU time on 108 cores | 16.7 |

| Phase | 50% of devices, s | 90% | Last | 50% of machines, s | 90% | One reconnect: p50, ms | p99 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|---|---|
| The link returns | 59.7 | 106 | 120 | 120 | 120 | | | |
| Failed attempts and backoff | 60.0 | 106 | 122 | 121 | 122 | 0 | 2,034 | 1,959 |
| TCP | 60.0 | 106 | 122 | 121 | 122 | 53 | 140 | 70 |
| Admission and TLS | 60.1 | 106 | 122 | 121 | 122 | 53 | 159 | 101 |
| Hello | 60.2 | 106 | 123 | 121 | 122 | 58 | 378 | 276 |
| Upload | 60.3 | 106 | 123 | 121 | 122 | 34 | 501 | 102 |
| Decisions | 60.3 | 106 | 123 | 121 | 122 | 0 | 298 | 16 |
| Download | 60.3 | 106 | 123 | 121 | 122 | 0 | 145 | 12 |
| All | | | | | | 311 | 2,528 | 2,537 |
| The link's minimum | | | | | | 203 | 930 | 214 |

| Until 90%, % of the cores | Computing | Kernel | Tunnel and interrupts | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| Servers' machines, the lost ones included | 8.5 | 5.6 | 15.2 | 1.6 | 9.5 | 59.6 |
| The busiest | 8.9 | 7.9 | 11.5 | 2.0 | 36.0 | 33.6 |
| Devices' machines | 13.2 | 6.3 | 11.2 | 0.3 | 9.6 | 59.4 |

A reconnect cost the servers 5.4 ms of CPU time, and waited 9 ms for admission before TLS, 1 ms for that of bulk work, and 143 ms for its 2.1 Raft rounds.

**Why the last were last: the fault, and one slower machine.** 96% of the slowest 1% had a failed attempt, most often the 2 s for which a device in the background waits for its silent leader.
70% of the slowest 0.01% were on the machine with the most steal time.

## The million after the handover fixes

[The second of four runs](gate-tail.md#four-runs), on 91206271. The last columns are from the fourth, on a5075b59, whose machines lost four times as much time to other guests.

| Time from the first link's return, s | Second run | Fourth |
|---|---|---|
| Until the last reconnect had ended | 122 | 139 |
| Limit: the last link's return, four round trips and its bytes | 123 | 124 |
| Limit: a handshake, and copies, validation and writes of 14 KB for each device, on 324 cores | 1.17 | 1.17 |
| The servers' measured CPU time on 324 cores | 17.4 | 17.9 |

| Phase | 50% of devices, s | 90% | Last | 50% of machines, s | 90% | One reconnect: p50, ms | p99 | Mean of the slowest 1% | The same in the fourth |
|---|---|---|---|---|---|---|---|---|---|
| The link returns | 59.8 | 106 | 120 | 120 | 120 | | | | |
| Failed attempts and backoff | 60.1 | 106 | 122 | 121 | 122 | 0 | 2,056 | 2,056 | 9,200 |
| TCP | 60.1 | 106 | 122 | 121 | 122 | 53 | 129 | 42 | 70 |
| Admission and TLS | 60.2 | 106 | 122 | 121 | 122 | 54 | 138 | 61 | 2,251 |
| Hello | 60.3 | 106 | 122 | 121 | 122 | 56 | 268 | 114 | 396 |
| Upload | 60.3 | 106 | 122 | 121 | 122 | 35 | 448 | 60 | 1,943 |
| Decisions | 60.4 | 106 | 122 | 121 | 122 | 0 | 274 | 4 | 524 |
| Download | 60.4 | 106 | 122 | 121 | 122 | 0 | 145 | 9 | 593 |
| All | | | | | | 293 | 2,518 | 2,347 | 14,977 |
| The link's minimum | | | | | | 203 | 934 | 156 | 254 |

| Until 90%, % of the cores | Computing | Kernel | Tunnel and interrupts | Disk wait | Stolen | Idle |
|---|---|---|---|---|---|---|
| Servers' machines, the lost ones included | 8.7 | 5.9 | 20.4 | 1.6 | 2.7 | 60.6 |
| The busiest | 16.1 | 10.3 | 37.0 | 1.3 | 4.6 | 30.7 |
| Devices' machines | 15.4 | 7.2 | 15.9 | 0.4 | 2.9 | 58.2 |
| Servers' machines in the fourth | 9.3 | 5.8 | 16.2 | 1.8 | 10.6 | 56.3 |
| The busiest | 12.9 | 10.7 | 10.5 | 2.2 | 49.0 | 14.8 |

A reconnect cost the servers 5.6 ms of CPU time until 90%. It waited 7 ms for admission before TLS, 1 ms for that of bulk work, and 114 ms for its 1.8 Raft rounds.

**Why the last were last: the fault, and one slower machine.** 99% of the slowest 1% had a failed attempt, most often the 2 s for which a device in the background waits for its silent
leader. 45% of the slowest 0.01% were on a machine that needed twice the CPU time for the same work. In the fourth run 27% of the slowest 1% were on one saturated machine.
