# A household's week of live writes

Most of a fleet's cost is small live writes: 10,500 per household and week, each pushed to four devices. With 2 million households
on 84 nodes, a node applies 1,240 entries a second, and one of its 71,000 households is written every 58 s. The gate's cycles
start only at 2,500 a second, so each entry had its own WAL sync and packets on three nodes, and nearly its own file append.
The targets are 6 CPU seconds and 150 MB written per household week, over three replicas.

## Method

`bench/run --benchmarks steady --systems homestate --steady-duration-s 30`: three nodes of two cores, 3,000 households with five
connected devices each, uneven Poisson arrivals, and the checkpoint after the run included. Bytes are the processes' `write_bytes`.

## Options

| Row | Machine | CPU s per week | MB per week | Propagation p50 and p99, ms |
|---|---|---|---|---|
| No cycle (`max_batch_delay_us = 0`), with the storage changes | Idle, one run | 9.3 | 152 | 2.1, 3.8 |
| **The lazy cycle**, with the storage changes | Idle, one run | **4.6** | **59** | 8.1, 14.9 |
| The start, 1,000 households for 15 s | Load average 60, at once with the next | 9.4 | 107 | 6.1, 20.4 |
| The lazy cycle alone | The same | 7.1 | 60 | 12.6, 27.2 |

A loaded machine batches by itself, which is why the start writes less there. The propagation times include up to 1 ms of the load's own timer.

| Change | What it does | Gain alone |
|---|---|---|
| The lazy cycle | From 300 entries a second, rounds with only user writes, pings or a reconnect wait for a cycle of 10.5 ms. Any other request leaves at once and takes them with it. Input behind a deferred round ends its wait | Half of the CPU time and 61% of the bytes |
| Shared event records | A shard's events fill a record of 8 KiB, where each entry had its own on each replica | About 6% of a gate commit, by its profile. It was not timed alone |
| Retained tails | A full write buffer writes only the households with over 32 KiB. A checkpoint waits 5 s per 1,000 changed households for up to 4 minutes, where 30 s was the limit | Computed, at 71,000 households: 290 file appends and syncs a second, from 1,170 appends and 960 syncs |

The benchmark cannot show the last row: the descriptor limit allows 3,000 households, whose checkpoints every 15 s make 200 appends a second before
and after. That is near the fleet's new rate, so its figure stands for the new design, and understates the old one by about 2 s and 100 MB.

Retention costs up to 256 MiB of memory, and a restart replays up to 4 minutes of entries. The checkpoint of 70,000 files holds the writer's lock for an
estimated 10 to 30 s, in which a storm's uploads can fill the buffer and wait. Before, that was 5 to 13 s of every 30. Neither was measured at that size.
A checkpoint of one shard at a time would end it, but the catalog's rewrite needs every shard's durable state, which is not kept in memory.

## The whole week

| Term | CPU s | MB | Source |
|---|---|---|---|
| Live writes with their pushes and checkpoints | 4.6 | 59 | Measured |
| The fleet's further 90 appends a second | 0.2 | 12 | Computed from 0.09 ms and 5 KB each |
| The weekly erase | 1.0 | 55 to 95 | [Storage's benchmark](../docs/storage.md#measurements) |
| Indexing and the scrub | 0.5 | | The same |
| **Total** | **6.3** | **126 to 166** | |

So the targets are about reached, and not clearly met. Of a write's 440 µs, a fifth is the five sends in the kernel, a quarter the household's task, a seventh Raft
and the apply, a tenth the WAL, and a sixteenth `epoll`. A household that was idle for a minute is colder than the benchmark's.

**Two terms are in neither the target's estimate nor the total.** Idle devices ping about as often as a household writes, and a quorum confirms each ping.
`--steady-ping-rate` adds them. And a device in the foreground, which a hub is by default, gets a heartbeat every 2 s: 302,000 a week, or an estimated 5 to 8 s at the cost of a
push. That equals everything above, so it is the next thing to cut, for example with one wakeup for many households' heartbeats.

## Wrong guesses

- **Only writes need to wait.** A ping's barrier was urgent at first, and a node's 400 pings a second would have ended almost every wait. I found that by reading the
  device's liveness rules, because the benchmark had no pings.
- **TCP keepalives cost up to a second.** A device now enables them only towards its peers.
