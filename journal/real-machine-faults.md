# Faults on real machines

The fleet runner's faults are emulated on one machine. This test uses separate virtual machines, with
faults injected from outside: a power loss that drops the disk's unsynced writes, packet filters,
a disk limit and `date -s`.

## Setup

Six servers of 2 cores in three zones, and four 8-core machines with three `homestate-sim worker`
processes each, on `workloads/storm-external-faults.toml`. The servers ran `homestate server`
directly. Traffic goes through tunnels that use the machines' own cores, with a round trip of at
least 3 ms, so the latencies are not comparable with a single-machine run.

| Time, s | Fault in runs 1 and 3 |
|---|---|
| 19 to 27 | Power loss of one server |
| 39 to 49 | Pause of one server |
| 59 to 69 | One-way partition: what one server sends to the other servers is lost |
| 74 to 84 | One-way partition: one server hears no server and no device |
| 92 to 114 | One zone is cut off, then loses power |
| 124 to 139 | One disk is limited to 20 operations per second |
| 144 to 161 | One clock steps 2 days forward, another 2 days back, and both return |
| 169 to 174 | Power loss of all six servers |
| from 189 | Run 1: one machine is destroyed and replaced. Run 3: one server loses power and returns with an empty disk |

Run 2 had half the households, and two pauses, the slow disk, a zone's power loss and a total one.
Run 4 has its own section below.

## Promises

| Run | Commit | Devices | Writes | Reads | Commits (linearized) | Refusals | Final states | Findings |
|---|---|---|---|---|---|---|---|---|
| 1 | 8f712c1 | 20,000 | 4,396,975 | 1,839,749 | 58,518 (26,254) | 53,763 | 32,000 | 0 |
| 2 | d4c4f3f | 10,000 | 2,200,399 | 906,621 | 29,399 (13,202) | 27,493 | 16,000 | 0 |
| 3 | d4c4f3f | 20,000 | 4,397,276 | 1,839,492 | 58,438 (26,170) | 54,140 | 32,000 | 0 |
| 4 | ffa5a91 | 20,000 | 4,398,675 | 1,833,279 | 58,605 (26,119) | 53,518 | 32,000 | 0 |

Every action was decided, and all replicas converged.

## Waiting time

The longest gate wait of the always-online households, by the time of submission:

| During | Run 1 | Run 2 (half load) | Run 3 |
|---|---|---|---|
| No fault (first 10 s) | 19 ms | 16 ms | 15 ms |
| One server's power loss and restart | 1.5 s | | 0.6 s |
| A pause, before its end | 1.3 s | 1.3 s | 1.1 s |
| The 10 s around the end of a pause | 20 s | 1.7 s | 17 s |
| The slow disk and the 10 s after it | 55 s | 0.4 s | 18 s |
| Power loss of all servers (down for 5 s, 3 s in run 2) | 36 s | 4.5 s | 16 s |

A failure costs about a second. The *return* of the node costs far more, and only at full load.

- The first guess was a leaderless shard after the hand-back. That is wrong: cluster status, sampled
  every second, shows every shard with a leader and all eight leaders back within a second.
- The second guess was a deadlock in the device's standby connection, fixed between runs 1 and 3.
  The waits shrank, but they remain.
- The remaining explanation, not confirmed: all eight shards move at once, so about 3,300 devices
  reconnect to one 2-core node within a second, and their hedged retries and backoff prolong the
  overload. Run 4 moves one shard at a time. Keeping sessions open across a hand-back was not tried.

Propagation to idle devices reached 61 s in run 3, probably because an idle device notices a
silently lost server only at its 60 s keepalive.

## Run 4: leadership returns one shard per second

One run at full load on new machines, with `seed = 914420271` and a new fault order. The checker had
no finding, and no server exited by itself. The waits are the `gate_excess_ms` of the always-online
households, by the time of submission. Load generator lag was 1.75 ms at p99.

| Time, s | Fault | Submitted, s | Longest gate wait | Waits above 2 s |
|---|---|---|---|---|
| | None | 0 to 10 | 18 ms | 0 of 398 |
| 12 to 27 | One disk is limited to 20 operations per second | 10 to 38 | 0.5 s | 0 of 1,433 |
| 40 to 50 | Pause of one server | 38 to 48 | 1.2 s | 0 of 489 |
| | The end of that pause | 48 to 63 | 2.0 s | 0 of 760 |
| 65 to 75 | One-way partition: one server hears no server and no device | 63 to 89 | **33 s** | 96 of 1,325 |
| 90 to 96 | One server loses power and returns with an empty disk; rebuilt at 117 s | 89 to 123 | 10 s; 0.4 s from 100 s | 37 of 1,746 |
| 125 to 137 | One clock steps 2 days back, another 2 days forward, and both return | 123 to 141 | 0.4 s | 0 of 908 |
| 143 to 161 | One zone is cut off, then loses power | 141 to 174 | 1.8 s | 0 of 1,724 |
| 176 to 186 | One-way partition: what one server sends to the other servers is lost | 174 to 197 | **57 s** | 130 of 1,172 |
| 198 to 203 | Power loss of all six servers | 197 to 222 | **66 s** | 863 of 1,295 |
| 223 to 229 | Power loss of one server | 222 to 240 | **36 s** | 399 of 934 |

The rows are not independent. The first partition's backlog lasted until 101 s, so it overlaps the
empty disk. From 176 s the cluster did not recover between faults: the 57 s includes the total power
loss, before which the longest completed wait was 22 s, and the last long wait ended at 267 s, in the
drain. So this run does not isolate the cost of either of the last two power losses.

**The 17 s wait at the end of a pause is gone**, and the slow disk and the zone's return cost under
2 s. **Long waits are not gone.** After the one-way partitions and the total power loss they exceed
those of run 3 (at most 18 s). One run with another fault order cannot show whether that is a regression.

- Leadership does not explain them. Every shard had a leader at 204 s, a second after the restart,
  and the waits continued for another minute.
- The servers were overloaded. They used over 90% of their cores in the half minute before 248 s, and
  by then had logged 477,486 connections refused with "the handshake queue is full". The refusals
  coincide with the long waits. Debug logging, one line per refusal, added to that load.
- The first partition's waits began at its start, so the return of leadership did not trigger them.
  Six of that server's eight shards failed over to a single node, which refused most of the
  handshakes until the shards had returned.
- The likely cause, not confirmed, is that hedged retries sustain the overload once a handshake queue
  is full. Spreading a node's shards over more successors, and a longer backoff after a refused
  handshake, were not tried.

Other observations:

- Propagation to online devices reached 114 s, and a reconnect 74 s.
- 8 of the 58,605 committed actions have no recorded effect (2 in run 3). The checker permits this,
  because an effect runs at most once. [The gate's journal](gate.md) lists the paths that lead there.
- During a leadership return, one node logged three errors "storage failure: the log ends at ...". This is
  `Authority::finish_round` detecting the next leader's entry and closing the sessions, as designed.
  The disk had not failed, so the level and the text mislead an operator.

## Run 5: after the changes against retry overload

One run at 8ac2382 with 38ad745, on new machines of the same sizes, with the workload's own seed and without debug
logging. It repeats the four faults that cost most in run 4, about a minute apart, so each starts from a recovered
cluster. The checker had no finding in 4,397,366 writes, 1,758,758 reads and 58,355 commits (26,122 linearized), and
every commit has its effect. Load generator lag was 0.8 ms at p99.

| Time, s | Fault | Longest gate wait | In run 4 |
|---|---|---|---|
| 29 to 39 | One-way partition: one server hears no server and no device | 1.3 s | 33 s |
| 79 to 89 | One-way partition: what one server sends to the other servers is lost | 1.4 s | 57 s |
| 129 to 134 | Power loss of all six servers | 7.0 s, of which 5 s without a server | 66 s |
| 199 to 205 | Power loss of one server | 0.5 s | 36 s |

Run 4's faults were closer together and it logged every refusal, so not all of the difference is the changes' gain.
The longest reconnect took 9.7 s and the longest propagation 16 s.

## Runs 6 and 7: the release audit

The same machine sizes, with the measured phase extended to 300 s, new seeds, and a different fault order in each run.
Faults began 14 to 33 s apart. The checker had no finding, and no server exited by itself.

| Run | Commit | Seed | Writes | Reads | Commits (linearized) | Refusals | Load generator lag, p99 |
|---|---|---|---|---|---|---|---|
| 6 | 8f4d4ad | 603118457 | 4,410,748 | 1,777,620 | 64,029 (29,260) | 55,084 | 1.6 ms |
| 7 | fb4c4fd | 771903266 | 4,412,234 | 1,781,395 | 63,633 (28,785) | 56,057 | 0.6 ms |

Every commit has its effect. The longest `gate_excess_ms` of the always-online households, for submissions from 1 s
before a fault until the next:

| Fault | Start in run 6, s | Longest wait | Start in run 7, s | Longest wait |
|---|---|---|---|---|
| None | 0 | 0.2 s | 0 | 0.2 s |
| Pause of one server, 10 s | 90 | 0.9 s | 35 | 0.9 s |
| Power loss of one server, 6 s | 46 | 0.6 s | 167 | 0.8 s |
| One-way partition, 10 s: what one server sends to the others is lost | 22 | 1.0 s | 189 | 1.1 s |
| One-way partition, 10 s: one server hears nobody | 172 | 1.9 s | 120 | 1.3 s |
| One zone is cut off, then loses power, 18 s | 196 | 2.2 s | 60 | 1.2 s |
| One disk at 20 operations per second, 15 s | 145 | 0.6 s | 93 | 0.4 s |
| Two clocks step 3 days in opposite directions, 14 s | 66 | 0.2 s | 145 | 0.2 s |
| One machine is destroyed and replaced, 40 s | 242 | 0.9 s | 247 | 1.3 s |
| Power loss of all six servers, 5 s | 116 | 7.5 s | 215 | 7.8 s |
| Pause of one server, 3 s | 228 | 2.5 s | | |

The cluster was healthy 20 and 28 s after the empty server started. The longest reconnect took 10 s, and the longest
propagation 21 s. The 3 s pause cost more than the 10 s ones, which was not investigated.

A first attempt at run 7 is void, because its start time was set too early. Setup ended up to 90 s late, the faults
shifted, and verification failed on the machine that was then being replaced. No history was checked.
