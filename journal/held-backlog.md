# A backlog of large held actions

## Problem

A laptop returns with hundreds of held actions of hundreds of reads each. A read took about 55 bytes on the link, a live
request waited behind up to 256 of those actions, and every `wait_for_decision` queried the store after each commit.

## Changes

The reads of a large action are compressed, a window of 512 KiB bounds the backlog in flight, and a waiter wakes only for its
own action. They were not timed one by one. Only the reads are compressed, because the rest of a request differs between
sessions and would prevent its resumption.

One busy household of `busy-households.toml` on an 8-core VM, with five cores for its 18 devices. One run each:

| Variant | Longest held decision, excess ms: before | After | Upload amplification: before | After |
|---|---|---|---|---|
| No conflicts, a third of the actions, no retries | 304 | -32 | 1.17 | 0.52 |
| No conflicts, two thirds of the actions, no change to the waiters yet | 12,411, beside other runs | 6,300 | 1.35 | 0.53 |
| The workload's seed | 270 | 364 | 1.30 | 1.29 |
| Seed 4712 | 37,504 | 49,259 | 1.38 | 0.52 |

With the workload's own seed nearly every large action reads a conflict, so its device refuses it and the backlog is small.

The table's window was fixed, which probably made the last row worse: a device whose steps are slow needs one step for each
window. So the window now doubles whenever it is answered entirely between two steps. In that row the gate p99 of the hubs
and phones fell from 22 s to 10 s.

**The doubling did not bring the longest decision back.** With it, the same VM gave 60 s and a gate p99 of 42 s. Then release
0.1.0 and f3fb2e0 ran seed 4712 at scale 0.25 side by side, on 16 cores each, once:

| | Longest held decision | Gate p99 of the busy household | Device CPU | Load generator lag p99 |
|---|---|---|---|---|
| 0.1.0 | 39.5 s | 22.9 s | 229 s | 4.5 s |
| f3fb2e0 | 49.3 s | 20.1 s | 215 s | 2.6 s |

Both pass the checker. Three runs with a window took 49 to 60 s and two without took 38 and 40 s, so the window probably
costs this seed a quarter. Remove the cost of `get` below first, and then time the window again.

## What bounds it

**The criteria are missed whenever many large actions are refused.** The application plans each again, which is about 830
calls of `get`. Those were 71% of the devices' CPU time, two thirds of it in decompressing a 64 KiB frame for one value.
They take the store's one lock, and the runner starts them on the blocking pool that the sessions' steps use too. With
seed 4712, 2,500 refusals cost 190 s of CPU time, and the load generator lagged by 1.1 s.

Not tried: smaller frames or a cache of them on the device, priority for a step on the store's lock, and a thread for steps
outside the application's pool.

**Wrong guess:** the gate's scans or the device's pass over its held actions would dominate. The pass was 2% of the
devices' CPU time.

A rule still reaches a slow device after an import that precedes it in the log: up to 5.5 s on a watch. Its writer may have
read the import, so sending it first would break causal order.

## The stall's causes

Seed 4712 at scale 0.25 on the 8-core VM, whose devices share two cores. One run for each row, with `--worker-count 2` unless it
says otherwise. The server's CPU time shows the VM's speed, because the servers' work is about the same in every run.

| Build | Longest held decision | Gate p99 of the busy hubs and phones | Device CPU, s | Server CPU, s |
|---|---|---|---|---|
| Before, one worker | 64 s | 33 s | 161 | 22 |
| Before | 76 s | 36 s | 181 | 28 |
| Hot records are split, a waiting write goes before the next read, listings have their own connection (4a6a827) | 19 s | 7.7 s | 90 | 25 |
| The runner plans outside the stores' pool, one plan for each device (1cd4342) | 1.5 s | 104 ms | 96 | 27 |
| Only retries queue (720de59) | 0.98 s | 78 ms | 83 | 23 |
| The same, on the slowed VM | 4.2 s | 661 ms | 113 | 35 |
| A growing item cache and a smaller page cache (0b0349d), twice on the slowed VM | 2.1, 3.1 s | 162, 105 ms | 95, 94 | 37, 33 |

**The last factor of ten is the runner's.** It gave the plans of all devices and the steps of all sessions one queue with two
threads, so a step waited behind a thousand plans. An application that fills its runtime's blocking pool would see the same.
Tokio's default is 512 threads. A pool of the library's own was not built: the runner would need an option to set its priority,
and a forked process would inherit a pool without threads.

The ordinary households gain from the second worker, and not from these changes. With it, the old build's gate p99 and
propagation p99 were both 13 ms. With one worker they shared the busy household's queue, and were 30 and 24 s.

**Wrong guess:** the backlog window. It is unchanged in every row.

| Seed | VM | Ordinary gate p99 | Busy gate p99 | Held | Reconnect | Propagation p99 | Lag p99, all in ms |
|---|---|---|---|---|---|---|---|
| 4712, before the cache | usual | 9.4 | 78 | 984 | 911 | 9.9 | 13,400 |
| Its own, before the cache | usual | 9.8 | 366 | 687 | 609 | 10.2 | 197 |
| Its own | slowed | 15.5 | 441 | 1,096 | 1,001 | 14.9 | 5.8 |
| 9001 | slowed | 15.5 | 482 | 1,126 | 1,102 | 14.9 | 1.3 |

With seed 4712 the runner marks every criterion as missed, because of its lag: over 2,000 retries of 830 gets do not fit two cores
in their 2 to 12 s of planning. The busy gate's p99 is the slowest of about 25 samples. In three runs that was a hub's action during
the import, probably the importing hub's, which follows that upload. A hub also waited 370 ms in two runs as the laptops
returned, which was not traced.

## Ten times the held actions

Each step moved every entry, with its submission and its record, into a new list, and each ended effect was such a step. Now an entry boxes both, the list is
changed in place, and an outcome advances only its own entry. CPU time of one `homestate sync` with actions of two reads and a spend, one run each on a loaded machine:

| Held actions | 1,000 | 9,999 | Ratio |
|---|---|---|---|
| Before, µs each | 211 | 281 | 13.3 |
| After | 171 | 176 | 10.3 |

A session's step still visits every entry, so a handler that takes one effect at a time makes that quadratic. With `--exec` the larger cost was `fork`, which follows the
process's memory: 26 ms for each of 300 actions, and 42 ms for each of 3,000, under a profiler and before this change.
