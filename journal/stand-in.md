# The stand-in and scale on real machines

## Problem

One machine cannot show whether servers scale: its 20,000 devices saturate the cores before the servers do. These runs
use separate virtual machines (AMD EPYC, 4 GiB for each core). Traffic goes through tunnels that use the machines' own
cores, with a round trip of at least 2 ms. The machines' speeds differ by up to a factor of 2, and some lost up to a
third of their time to other guests. The current figures are in `docs/scale.md`.

## Decisions

| Question | Choice | Why |
|---|---|---|
| How do the machines coordinate? | They share only a start time. | It needs no control connection. The price is a margin on the setup time, during which most machines idle. |
| Where does the checker run? | In each worker, on its own households. | A household's history is 3 to 7 MB, 17 GB in all. A worker's result file is at most 114 KB. |
| How is a zone lost? | SIGSTOP for 35 s, then SIGKILL, and a restart 10 s later. | A kill alone resets the connections, which tells every peer at once. A real zone goes silent. The paused machines' kernels still accept connections. |
| What is a one-core server? | One process pinned to one core of a two-core machine. | On one-core machines the tunnel took more CPU than the server (21% + 16% against 32%, and 23% stolen). |
| How is the knee found? | One run with six waves of rising rate, each with its own households. | One setup in place of six. Earlier waves stay connected, as in a real storm. |

## Rehearsals of the stand-in

| Machines | Commit | Households | Setup | Verification | Longest gate wait during the zone loss | Checker |
|---|---|---|---|---|---|---|
| 1, loaded | cf8b423 | 10 | 32 s | 35 s | no sample hit the failover | no finding |
| 3 servers, 9 for devices | cf8b423 | 250 | 134 to 262 s | 96 to 125 s | 1,027 ms | no finding |

The second has the full run's data on each machine: 4.6 GB on a server and 3.4 GB for 28 households' devices, whose
worker took about 1 GB of memory. They led to these changes:

- A host waited out `verify_timeout_s`, so a safe timeout wasted machines. It now stops at SIGTERM.
- A worker whose setup was late exited, and its households went unchecked. The run still fails, but they are checked.
- Each host polled the cluster's status every 50 ms after the cold start, and each poll queries every node. The interval
  now grows with the cluster. This was found by reading and not measured.

## The stand-in

One run at e6f72c8, on 48 two-core servers and 150 one-core machines. Setup took 139 to 363 s for a worker (median
247 s), and verification at most 198 s. A server stored 2.6 to 6.4 GB. The
checker had no finding. One of the 49,691 commits has no recorded effect, which the promise of at most once permits.

**The zone loss missed its 2 s target.** Of 1,862 online gate requests while the zone was gone, 10 took over 2 s: nine
up to 3.8 s, and one 29 s. One reconnect took 42 s. Both long waits ended just after the zone returned at 70 s.

An invite held six random nodes. All six are in one given zone for 1 device in 1,500, so about 13 devices knew no other
node but their leader. Others tried two or more silent nodes in a row, at growing intervals. No smaller run could show
this: with up to six servers, an invite lists them all. The addresses now come from the zones in turn.

The rerun had the same servers, devices and script, but 500 items in each household and six 8-core machines for the
devices, because the full size takes 15 minutes. It ran 8ac2382 with the change (38ad745), so it also has the overload
changes of `retry-overload.md`. The gain of the addresses alone was not measured.

| While the zone was gone | Before | Rerun |
|---|---|---|
| Online gate excess, p99 and longest | 1.5 s, 29 s | 0.9 s, 1.4 s |
| Online gate waits above 2 s | 10 of 1,862 | 0 of 1,850 |
| The storm's reconnect excess, p99 and longest | 1.8 s, 42 s | 0.9 s, 3.6 s |

Devices that are already enrolled keep their addresses until they renew their certificates.

The load generator's lag was 32 ms at p99, so by the runner's rule the full run's latencies meet no criterion. It was
4 ms in the rehearsal. The cause was not investigated; a worker's only core was up to 96% busy at the peak.

While a server is silent, an idle device does not notice. 11% of the propagation samples in that period exceeded 2 s,
and they ended when the processes were killed, after up to 36 s. This is unchanged.

## The knee, and 6 against 24 servers

Reconnect excess p99 in seconds, by the offered reconnects per second and server. The last wave offers 333. The rates
are for all servers, from a wave's start until 90% of it had finished.

| Commit | Servers | 60 | 80 | 100 | 120 | 140 | Highest rate | Rate in the last wave |
|---|---|---|---|---|---|---|---|---|
| cf8b423, other waves | 6 | 0.5 | 0.6 | 2.6 | | | 502 | 238 |
| ba2e2a7 | 6 | 0.6 | 0.7 | 4.7 | 10.7 | 13.1 | 527 | 338 |
| c138aaa | 6 | 0.5 | 0.5 | 4.2 | 7.1 | 10.5 | 523 | 349 |
| c138aaa | 24 | 1.2 | 1.7 | 7.6 | 13.2 | 18.6 | 1,947 | 940 |
| 8ac2382 with 38ad745 | 6 | 0.5 | 1.0 | 1.5 | 4.3 | 5.0 | 603 | 441 |
| 8ac2382 with 38ad745 | 24 | 0.7 | 1.2 | 4.3 | 6.9 | 9.4 | 1,932 | 1,227 |

The checker had no finding in any of them. A first attempt on one-core machines was abandoned in setup.

- Throughput fell under overload. At ba2e2a7 the last wave's 6,000 devices caused 14,000 handshakes, 21,900 failed ones
  and 7,500 relayed sessions, and no node sent a retry delay.
- With 24 servers the tail is worse at the same rate per server. The machines were 47% to 78% busy in the same wave, and
  hold 14 to 31 replicas each, so the slowest saturates first.
- The ratio of the highest rates was 0.93 of linear at c138aaa and 0.80 in the last pair, on other machines. In the last
  wave it was 0.67 and 0.70. The overload changes raised the highest rate of 6 servers, but not that of 24.
- Two runs failed because a server was not idle 20 s after the drain: 24 servers at c138aaa, and 6 in the last pair. In
  each, one or two machines were then three times as busy as the least busy ones, with 12% of their time stolen. Idle
  means under a tenth of a core, which a slow machine with 4,000 connections may exceed. This is not confirmed.
- The run at ba2e2a7 failed: the final sync of 35 households exceeded 10 s. Other machines of the same network were
  removed at that time, and it did not recur in runs without that. The cause is not confirmed. The error now names the
  device and its state.
- Wrong guess: a download amplification of 2.8 looked like retries. The bytes per reconnect are the same in every wave.
  A household's devices return within 0.2 s, so their siblings' uploads reach them but are not required bytes.

## The knee and real faults after the new data path

Six two-core servers, and six 8-core machines with three workers each and their stores in `/dev/shm`. The columns are as
above. The checker had no finding in any run, and the load generator's lag was at most 2.2 ms at p99.

| Build | Last wave offers | 60 | 80 | 100 | 120 | 140 | Rate at 140 | Rate in the last wave | Its online gate p99 | CPU per reconnect |
|---|---|---|---|---|---|---|---|---|---|---|
| A rehearsal, about 20 minutes before 1230cf7 | 333 | 0.4 | 0.4 | 0.8 | 2.8 | 3.9 | 662 | 686 | 86 ms | 7.8 ms |
| 1230cf7 | 333 | 0.3 | 0.5 | 0.5 | 2.3 | 2.7 | 729 | 804 | 70 ms | 7.3 ms |
| 1230cf7 | 667 | 0.4 | 0.5 | 0.8 | 2.3 | 3.3 | 702 | 785 | 59 ms | 7.2 ms |

- The knee rose from 80 to 100, against a target of 240. Release 0.1.0 was not run on these machines, so part of the gain
  may be their speed.
- Throughput no longer falls under overload. The workload's last wave is only 2.5 times the new peak, so the third run
  shortened it to 1.5 s.
- In the second run's last wave the machines were 13% to 21% idle, with 5% to 13% stolen. The server's main thread took
  53% to 69% of a core, and the tunnel and the machine's other programs about 60% together. Only the server is pinned, so
  those may have used its core too. No profile was taken.
- Thirty other machines of the same network were removed during the second run.

`storm-external-faults.toml` ran at 1230cf7 at full size, with `homestate server` started directly. The checker had no
finding in 4,397,437 writes, 1,758,816 reads, 58,360 commits (26,107 linearized, each with its effect), 54,363 refusals and
32,000 final states. No server exited by itself or logged an error. Each partition hit both the lowest and the highest
node id, because the lower id of a pair opens their shared connection. The waits are the `gate_excess_ms` of the
always-online households, for submissions from 1 s before a fault until the next.

| Time, s | Fault | Longest gate wait | Waits above 2 s |
|---|---|---|---|
| 0 to 24 | None | 22 ms | 0 of 1,106 |
| 25 to 35 | Node 1 receives nothing | 1.1 s | 0 of 1,529 |
| 55 to 65 | What node 6 sends to the other servers is lost | 1.0 s | 0 of 1,570 |
| 85 to 95 | Node 3 is paused | 0.9 s | 0 of 1,527 |
| 115 to 121 | Node 4 loses power | 0.6 s | 0 of 1,388 |
| 143 to 149 | All servers lose power, and restart after 5.4 s | 7.5 s | 226 of 2,058 |
| 183 to 193 | Node 6 receives nothing | 1.2 s | 0 of 1,512 |
| 213 to 223 | What node 1 sends to the other servers is lost | 1.9 s | 0 of 1,353 |

The longest reconnect took 7.9 s and the longest propagation 19 s, both across the total power loss. The 1.9 s is above
the 1.0 to 1.4 s of [runs 5 to 7](real-machine-faults.md) for that fault. One sample cannot show whether the shared
connection causes it.

## Adding and draining a node

`steady.toml` on six two-core servers. A seventh is added at 40 s, receives 15 replicas (1 GB), and is drained at 85 s.

| Commit | Gate p99, quiet | Adding (duration) | Quiet | Draining (duration) | Longest wait |
|---|---|---|---|---|---|
| cf8b423 | 24 ms | 38 ms (16 s) | 26 ms | 37 ms (8 s) | 420 ms |
| e6f72c8 | 24 ms | 34 ms (14 s) | 23 ms | 38 ms (10 s) | 213 ms |

In the first run's worst 5 s, at the start of the add, p99 was 82 ms. An earlier attempt had the storm's weekly budget,
and its p99 rose from 35 to 200 ms before the add and stayed there: households ran out of budget, and presumably
recalled escrow from a watch. That hid the effect to be measured, so the workload's budget is now 100 times larger.

## Beyond memory

`storm-cold.toml` on three one-core machines. From 28 s before the start, a ballast process left about 450 MiB available,
beside the restarted server. Each server stored 7.1 GB.

| Commit | Reconnect p50, p99 | Online gate p99, before and in the storm | Busy households' gate p99 | Result |
|---|---|---|---|---|
| cf8b423 | 58, 314 ms | 20, 22 ms | 39 ms | Failed: one final sync exceeded 10 s |
| e6f72c8 | 72, 855 ms | 20, 92 ms | 118 ms | Failed: setup ended up to 19 s late |

The checker had no finding in either. In the second, setup was 40% slower and overlapped the servers' restart. Whether
slower machines or the code explain its latencies is unknown.

In the first, up to 32 replica digests ran at once on one core and took 500 MB. A node now runs one for each worker
thread, and no final sync timed out in the second run. Other machines were also removed during the first run's
verification, so the digests may not have been the cause.

## Household size and count

Server CPU per reconnect in ms, for `storm-capacity.toml` with 40 households, one-core servers and 10 s, on one 8-core
machine. The sizes have 5,300 and 133,000 items. "Many" adds 4,000 households of 1,000 items with one online device.

| Commit | Machine | 2 MB, before and after | 50 MB | 2 MB and many |
|---|---|---|---|---|
| cf8b423 | 1 | 16.5, 11.7 | 7.7 | failed |
| cf8b423 | 2 | 15.6, 12.7 | 8.6 | failed |
| c138aaa | 3 | 16.8, 12.8 | 9.8 | 12.1 |
| c138aaa | 4 | 12.7, 8.4 | 5.6 | 8.6 |

The small households cost more, presumably because the storm's overwrites are enough to make them due for compaction.
In the failed runs the drain never ended. The runner had put all 4,000 online devices in one worker, presumably beyond
its descriptor limit. It now counts the devices of each worker.

## The stand-in on 0.4.0

It last ran on 0.1.0, and the data path, witnesses and the device's dial policy have changed since. Its 400 GB of device stores and 240 GB of
replicas fit no single machine: 20 households took 3.3 GB and 234 CPU s. So the question for several machines is: **do 20,000 production devices in
households of 20 to 50 MB still pass the checker, and does a zone's loss now stay under 2 s at full size?**

One run of c86106ad with seed 20270447, on 48 two-core servers and 100 two-core machines for the devices, for 90 core-hours. Setup took 113 to 321 s for a worker,
and verification up to 189 s. **The answer is yes.** The checker had no finding in 334 million writes and 50,000 commits. A server stored 4.0 to 5.6 GB, or 19 MB
for each replica, and used at most 146 MB of memory. The runner lagged by 10.8 ms at p99, above its limit of 10, so the latencies formally meet no criterion.

| Excess over the link's minimum | 0.1.0 | 0.4.0 | Without the slowest device machines | Criterion |
|---|---|---|---|---|
| Longest online gate wait while the zone was gone | 29 s | 1.5 s | 0.9 s | 2 s |
| After its return | | 0.6 s | 0.6 s | 2 s |
| Online gate p99 before the storm | | 320 ms | 55 ms | 25 ms |
| The storm's reconnects, p99 and longest | 1.8 s, 42 s | 2.8 s, 15 s | 1.5 s, 6.9 s | 1 s |
| The partitioned devices' reconnects, p99 | | 313 ms | | 1 s |
| Escrow update p99 | | 63 ms | | 500 ms |

The zone led 128 shards. Its loss caused 137 elections, and its return 156. [The time table](time-table.md#the-stand-in) names the omitted machines.
