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

## Promises

| Run | Commit | Devices | Writes | Reads | Commits (linearized) | Refusals | Final states | Findings |
|---|---|---|---|---|---|---|---|---|
| 1 | 8f712c1 | 20,000 | 4,396,975 | 1,839,749 | 58,518 (26,254) | 53,763 | 32,000 | 0 |
| 2 | d4c4f3f | 10,000 | 2,200,399 | 906,621 | 29,399 (13,202) | 27,493 | 16,000 | 0 |
| 3 | d4c4f3f | 20,000 | 4,397,276 | 1,839,492 | 58,438 (26,170) | 54,140 | 32,000 | 0 |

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
  overload. Moving one shard at a time, or keeping sessions open across a hand-back, was not tried.

Propagation to idle devices reached 61 s in run 3, probably because an idle device notices a
silently lost server only at its 60 s keepalive.
