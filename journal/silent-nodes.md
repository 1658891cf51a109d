# Finding a silent node

In `workloads/region-loss.toml` idle devices noticed a paused node only at their next ping, so a write took 23 s to reach them, and each
paid for the failover with its next action. Yet TCP keepalive cost every idle device 480 packets an hour. The targets were 4 s in
the foreground and 15 packets an hour in the background. No one interval meets both, so the application says which it is in.

## Designs for the foreground

`measure_liveness_designs` has 15,000 connections in 3,000 households on three nodes, with an interval of 2 s. Two runs of an
unoptimized build over loopback, where the sender also pays for the receiver's TCP, at a machine load of 130 to 160:

| Design | Cores | For each connection and interval | Scaled to 180,000 connections |
|---|---|---|---|
| Silence | 0.013, 0.013 | | |
| The existing ping, which a quorum confirms | 0.77, 0.82 | 104 µs | 9.3 cores |
| A ping that the leader answers alone, as one frame in each direction | 0.35, 0.39 | 48 µs | 4.3 cores |
| **A heartbeat from the leader** | 0.19, 0.20 | 24 µs | 2.2 cores |
| The same, for one device of each household | 0.12, 0.12 | 73 µs | 1.3 cores |

The last column is linear, and not measured. It probably overstates: much of the cost is the wake-up for a household's timer, of which
a node has at most 1,000 a second. The guess before measuring was 8 µs for each heartbeat, and a cost in proportion to their number.

| Rejected on paper | |
|---|---|
| TCP keepalive every 2 s | The kernel answers for a paused process, and a load balancer for a dead one |
| A second connection, on which another node reports the failure | It doubles the connections, and behind a load balancer both may lead to one zone |
| Heartbeats from the relaying node | They would hide a relay that has lost its leader |
| An interval of 2.5 s | At a round trip of 130 ms, a second silent address would take the total past 4 s |

A heartbeat does not count as an answer, or a node that sends and cannot receive would never be left. It stops after 65 s
without input, so a suspended application does not keep its radio awake, and any input resumes it. The first design pinged the session
then, and ended it 65 s later. That ended a catch-up at 32 kbit/s, in which the device sends nothing and the ping waits behind the download.

| `region-loss.toml`, p99 | 0.3.0 at load 25, 135, 145 | After, at load 80, 150, 140 | Limit |
|---|---|---|---|
| Propagation during the outage | 23.3, 22.1, 23.7 s | 0.84, 0.84, 1.5 s | 4.2 s |
| Gate after the failover | 973, 1,125, 1,089 ms | 104, 91, 182 ms | 160 ms |
| Gate before the fault | 81, 82, 122 ms | 79, 79, 96 ms | 70 ms |
| Reconnect | 1.7, 12, 29 s | 3.3, 13, 24 s | 2.4 s |
| Server CPU time | 28, 31, 31 s | 36, 34, 34 s | |

The first run after the change was unoptimized, and its longest propagation was 3.8 s. The load generator lagged in the last two runs of
0.3.0 and in the last one after the change. Reconnects follow the machine's load, because those devices run at idle priority. A fourth
run, at load 170, timed out in setup.

Waits above 10 s are most likely the runner, whose returning devices starve at idle priority. By reading, the backoff does not grow across failovers, but the order of dials adds a tail. A device tried its last leader and then a random
address, which for one in six was the lost zone's other node. The third dial starts five hedge delays after the first: 2.7 s at a round trip
of 130 ms. The second address is now a neighbor of the first in the cloud's list, whose
zones alternate. The effect on this workload is not measured.

## The background

The device pings once in 21 to 28 minutes, and the node's TCP keepalive starts after 30. An idle daemon's socket had 6 packets in 35
minutes, against 63 a minute in the foreground. They were the daemon's record of its sync time, a write every 15 minutes, which makes 12
an hour and took the place of the ping. That write is also pushed to the household's other devices, which was not measured. A lost connection is replaced at most once in that interval while there is nothing to
send, because a load balancer with a short idle timeout would otherwise cause a handshake every minute.

## Degraded nodes

One run of `workloads/degraded-servers.toml` at load 50, before leaders had a hold-down:

| Fault | Leaders | Sessions | Gate p99 from 8 s on |
|---|---|---|---|
| 400 ms of delay | Left in 1 s, and one returned once | Left within 22 s | 412 ms |
| 20% loss | Left in 1 s, and returned four times | Left within 28 s | 215 ms |
| Cut outbound, or inbound | Left once | Left within 4 s | 22 ms, 46 ms |
| Cut off from devices only | Stayed | Relayed within 4 s | 45 ms |

The 870 devices opened 1,862 connections in five faults. Leaving and returning once takes about 1,450. A session leaves a node that still
answers only by the ordinary move to its leader, so the first two rows miss the workload's 100 ms. Behind one shared address it stays.

A second run, with witnesses and the hold-down, at load 130 to 150 and with a lagging load generator, had the same first two rows. The slow
node and the lossy one each still led again for about a second. Two writes took 5.1 and 7.7 s to reach a watch during the inbound cut; the cause is unknown.

## The gate before the fault

`region-loss.toml` allows a p99 of 70 ms before the fault, and the best runs give 79. The criterion is missed, and the round trips alone do not force that.

A decision costs one replication round trip of 44 ms, and about 3 ms of syncs and scheduling. A household has one round in flight, so an action that arrives
during another round first waits for the rest of it: evenly 0 to 47 ms. If that happens to a share *p* of the actions, p99 is 47 + 47 (1 - 0.01 / *p*) ms.

| Rounds of a household | Per minute | *p* | p99 |
|---|---|---|---|
| Needed for the limit | 17 | 2% | 70 ms |
| Its 9 actions and 5 writes | 14 | 1.6% | 64 ms |
| The same with one more round for each action, such as its outcome or a duplicate | 23 | 2.6% | 76 ms |
| What 79 ms implies | 28 | 3.1% | 79 ms |

*p* is the rate times 47 ms times 1.43, because `rate_sigma = 0.6` puts more actions into the busier households. The rounds were not counted. As a check, the
workload ran without its storm and its fault on 0aa1bec9, alternately as it is and with the same total load on three times the households, at a load average of 50 to 100:

| Households | p50 | p99 |
|---|---|---|
| 290 | 53, 56 ms | 97, 99 ms |
| 870 | 52, 53 ms | 67, 79 ms |

So the tail follows a household's own rate. Meeting the limit takes a second round in flight per household, evaluated on uncommitted state. The window of 17 s has about 700 samples, so its p99 is the seventh slowest.

## The dial policy of 0.4.0

| Situation | Behavior |
|---|---|
| Connecting | The last known leader first. The next replica, in another zone, is tried on failure, or after 150 ms and three round trips. An overloaded node holds new connections before TLS, and first serves devices that were caught up within 20 s and have work. Devices redial a busy leader. |
| Every node fails | The delay starts at 25 ms and grows 1.5 times to 15 s, with jitter. An overloaded node's `retry_after` is added. A new action gets an attempt at once. |
| The leader changes | The node restarts the session on the same connection and relays it. The device moves to the leader within 20 s. |
| An answer takes 100 ms and 1.25 round trips, or a heartbeat is late by 250 ms and half a round trip | A ping, and then a second connection, which takes over only if it is welcomed first. False alarms and slow transfers extend the delays. |
| Nothing arrives for 20 s while an answer is due | The connection is closed and retried. |

A name's addresses are raced 250 ms apart (RFC 8305). During a slow transfer a device stores its progress every 250 ms, and the cloud every 2 s.

## What an idle device costs

Servers had been seen to need a core for 17,000 idle foreground devices, or 118 µs for a heartbeat, and the target was a fifth. **That figure does not
reproduce on one machine, and the cost there is not reduced.** The runs have 10,000 devices in 2,000 households on three one-core servers, without writes or actions: `storm-waves.toml` with
only its online cohort. Each is 30 s, alternately, on a loaded 32-core Xeon VM.

| | CPU ms a second, all servers | µs for a heartbeat |
|---|---|---|
| `foreground_share = 0` | 20, 23, 23 | |
| `foreground_share = 1` | 95, 103, 97 | 15 |
| The same, and a wakeup by the timer alone polls no socket and no authority | 89, 91, 93 | 14 |
| A C loop that only sends 27 bytes on 10,000 sockets, 80 for each wakeup | | 8.2, 9.5, 9.1 |
| That loop with 5 and with 400 for each wakeup, once | | 16.3 and 8.3 |

The third row was not kept: it gains a tenth, for a second way through a household's task. 2,500 production devices had the same profile.

**What stands in the way** is the packet. `send` is 59% of the profile, so a fifth of 15 µs is below the kernel's cost. Fewer packets would break the
promised detection in 4 s, since a device learns of a silent link only by a missing packet. The 118 µs were probably measured across machines whose
network is a tunnel on the servers' own cores. That was not checked.
