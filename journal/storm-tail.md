# The storm's tail on the devices

One 32-core virtual machine, with nothing else running unless a row says so. Latencies are p99 excess in ms, each from
one run. The same build's CPU time varies by about 20% between runs. Some runs had a temporary trace of every step,
which cost the devices 3%.

The *short storm* is `storm.toml` at scale 0.1 with time compressed 6 times, so its peak rate is 60% of the full one.

| Full `storm.toml` | Reconnect | Held | Online gate before, in the storm | Lag | Device CPU, s |
|---|---|---|---|---|---|
| Start, beside a CI run and with up to 34% steal time, so inflated | 380 | 370 | 38, 51 | 4.5 | 506 |
| The first five protocol changes; traced and profiled | 114 | 107 | 10.3, 15.6 | 0.6 | 472 |
| Also the window's floor, the runner's timer and heap, and the gate's fix in c903b39 | 107 | 101 | 9.1, 13.5 | 0.4 | 424 |

The last row's build met the three criteria of `storm-failover.toml`: 143 ms, a longest gate wait of 807 ms, and 9.3 ms.
The descriptor table was fixed after these runs. An earlier failover run had 35 to 58% steal time and a reconnect p99 of
10 s, which is why the report now notes steal time.

## Protocol

Together the first five took the short storm's reconnect p99 from 250 to 101 and its held p99 from 153 to 92. Compilers
ran beside the first of those runs. For each gain alone, nine storms at scale 0.1 with uniform arrivals ran side by
side. That was a mistake for the tails, which the runs' contention dominated, so only medians and bytes are given.

| Change | What the trace showed | Without it, with it |
|---|---|---|
| A backlog of one actor sends its first batch behind `Hello` | The link idled for a round trip | Reconnect median 32, 13 ms; held median 26, 6 ms |
| Elision from a sixteenth of a run, not a quarter | Large uploads were 1.2 times their required bytes, below the threshold | Upload amplification 1.18, 1.15 |
| Another device's acknowledgement does not grow the window | A phone queued 320 KB while the hub delivered the same writes | 1.18, 1.15 |
| Uploads pack their keys from a 10 ms round trip | The hub sent them uncompressed | 1.18, 1.15 |
| A slow dial postpones the connection's hedge | Watches opened two connections, because their last handshake was on a faster link | Not timed alone |
| Late acknowledgements do not shrink the window below its initial size; a collapsed window is one batch, not three | Under steal time, relayed backlogs took 4 times as long as the others | With 80 ms added to each server sync: reconnect p99 5,326, 2,039; server CPU 18.5, 15.6 s |

The slowest held decisions are now the first device of a busy household with a relayed backlog of 230 KB or more. It
waits for `Welcome`, and sends about 25% more than is required, presumably superseded values.

| Not built | Why |
|---|---|
| An early batch for relayed backlogs | Four of five devices would send it in vain. Estimated upload amplification 1.75, or 0.1 to 0.4 more than today if only large backlogs send one |
| Elision across actors | It needs the whole backlog in one transaction, which no faster device could take over |
| Requests ahead of the backlog, decided once any device has delivered it | Most of the slow samples had no faster device online in time |
| A higher zstd level | Level 6 saves 3% on values like the workloads', at a quarter of the speed |

## Runner

| Change | Evidence | Result |
|---|---|---|
| A `timerfd` in the runtime, not a timer thread; actions planned on the blocking pool | Futex calls were 14% of device CPU | With a first heap reserve, short storm: device CPU 47 to 36 s, held 92 to 72. A later run took 43 s |
| A heap reserve of 1 MiB blocks | Gate samples had stalls of 9 ms on the device. `perf` showed 8 to 10 ms for each first access to a huge page | No gain: mimalloc did not reuse the blocks for its other page sizes |
| A reserve for each page size, and blocking threads that never exit | | A full-size worker's peak memory grows by 4 to 100 MB after setup. Small workers still stalled, so each thread now adds to the reserve |
| One runtime thread in each of 20 workers | | Device CPU 36 to 31 s, but stalls of 20 to 40 ms. Not kept |
| The descriptor table is grown at the start, in nodes too | In both traced full runs without steal time, a worker stalled for about 140 ms at 27 s. In the last run, 31 of the 85 or so held decisions above 100 ms began in that second. A test program waited 20 to 32 ms at each doubling of its table | Not run at full size; the short storm then met every criterion (89, 68, 8.9 and 8.3), with changes to the server too. That workers pass 8,192 descriptors then is an estimate |

Wrong guess: that the devices' store work saturates their cores. With the machine idle it does not, and the profile is
flat: 14% stores chunks, 8% is peer syncs outside the store, and 4% commits.

## The observers' threads

[A full storm on 0.4.0](gate-tail.md#the-workloads) had a reconnect p99 of 505 ms, against 116 on 0.2.0. That run's traces were not kept.

The runner observes a device after each commit. [Since 0.2.0](light-devices.md#the-runners-lag-beside-busy-households) it does so on the applications' pool, which starts a
thread whenever all others are busy, up to 256. A thread that waits for a core counts as busy. So near saturation the pool reached its limit, and a
worker's six store threads competed with it at the same idle priority. The load generator has a higher priority, and its lag stayed valid.

The runs are `storm.toml` at scale 0.1 with the window and the spreads compressed 2.5 times, on three servers of one core. That is the full storm's rate for each
server core, and five device cores are its share too. One run a row, at a load average of 40 to 150 and with a raised scheduling weight, so the latencies are inflated.

| Observers | Device cores | Measured, s | Threads of the storm's worker | Reconnect p50 and p99, ms | Held p99 | Device CPU, s | Lag p99 |
|---|---|---|---|---|---|---|---|
| Up to 256 | 5 | 24 | Not counted | -2, 133 | 109 | 37.3 | 2.4 |
| | 4 | 24 | 271 | 78, 623 | 679 | 38.3 | 4.8 |
| | 4 | 15 | 271 | 405, 1,445 | 1,502 | 31.3 | 7.0 |
| | 4 | 15 | 271 | 216, 919 | 936 | 32.1 | 7.7 |
| On the runtime's threads, as in 0.2.0 | 4 | 15 | 20 | 18, 213 | 214 | 27.0 | 4.8 |
| Four at once | 4 | 15 | 73 | 8, 217 | 199 | 27.4 | 3.3 |
| **Six at once, one for each store thread (kept)** | 4 | 15 | 87 | 12, 239 | 227 | 27.2 | 3.9 |
| The same, at a load average of about 50, not 100 | 4 | 15 | 62 | -2, 119 | 104 | 27.4 | 3.5 |

Steal time was 0.8, 2.8, 1.3, under 0.25, 0.4 and under 0.25 cores in the last six rows. The limit hides no wait, because a snapshot has the time at which it is read.
The report now notes a second in which the devices used over 80% of their cores.

In the second row the slowest 1% began at the peak of the arrivals, when the devices used 86 to 91% of their cores, and spent a mean of 536 ms in the upload phase.
With the same servers and load, a fifth device core removed that tail.

| Other suspect | Evidence against it at this size |
|---|---|
| Handshake holding and admission | The mean waits were under 1 ms in every row. The first two rows had no failed or shed handshake |
| The lazy cycle and a follower's deferred sync | The mean wait for a quorum's disks was 8 to 19 ms for all rounds of a reconnect, and 15 ms with a p99 of both 1,445 and 213 ms |
| Paused uploads, dial rules and lost SYNs | They were the same in the fast rows. Not measured directly |

**Not established:** that this is the whole cause at full size. The tail needed a fifth less device CPU than the full storm's share, and its median rose too, where
the full storm's was 10 ms. Three servers relay no session. The library's own CPU time was not compared with 0.2.0's.

### The full size

Two runs of 6871c830, which limits the observers, with new seeds on an otherwise idle VM: `homestate-sim run workloads/storm.toml --out DIR`.
Gate and propagation are those of the online cohort, unless noted.

| Measure | Seed 20289484 | Seed 20284244 | The file's criterion |
|---|---|---|---|
| Result, promise violations | Pass, 0 | Pass, 0 | |
| Reconnect p50 and p99 | -2.2, 199 | 13.8, 355 | 250: met, missed |
| Held p50 and p99 | -4.7, 204 | 10.2, 369 | 100: missed |
| Gate p99 before the storm | 8.9 | 8.6 | 10: met |
| Gate p99 in the storm | 10.1 | 19.4 | 10: missed |
| Gate p99 of all cohorts, whole run | 30 | 173 | |
| Propagation p99 | 15.6 | 17.6 | 25: met |
| Propagation p99 of all cohorts | 16.8 | 47.8 | |
| Upload and download amplification | 1.01, 1.04 | 1.02, 1.04 | 1.5: met |
| Runner's lag p99 | 0.59 | 1.22 | |
| Device and server CPU, s | 561, 145 | 584, 155 | |
| Note: the devices' use of their 20 cores | 83% at 28 s | 80% at 31 s | |
| Note: mean steal time | No note | 0.3 cores | |

`memory_gib_each` was not enforced, so the page cache was unlimited. The servers' peak RSS was 213 and 228 MB.

Reconnect and held p99 are below the 505 and 564 ms of the one run before the limit, but 1.7 to 3.2 times those of 0.2.0. The second run's gate p99
in the storm is worse than that run's 13 ms. So the observers were probably only a part of the cause. The devices used a third more CPU time than the
424 s in this file's first table, which was not profiled. Other commits and the seeds differ too, so these runs do not isolate the limit's gain.

## What bounds the gate

The median excess is 5.1 ms: 0.6 until the request leaves, 3.7 on the link and in the servers, and 0.9 until the
decision is stored and seen.

A gated spend that needs escrowed money waits for a recall from every connected holder, and then for its own retry. With
a watch online that is 150 to 170 ms. Such spends are about 0.7% of the online samples in the storm, so the criterion
there needs the 99.7th percentile of the others under 10 ms.

They are also why `weeks-offline.toml` misses 25 ms. In a variant with 100 households, a twentieth of the items, a
fifteenth of the history's writes and time compressed 3 times, 21 of 1,017 samples were recalls. The p99 was 153 ms with
them and 14.6 ms without, beside compilers. Not built: releasing the requester's own share first, recalling from the
nearest holder, and deciding in the round that receives the release. By an estimate, the own share covers a third of
those spends, and a recall from the hub alone still takes about 25 ms.

## Catch-up

`device_benchmark catch-up`, in thousands of writes a second.

| | Bootstrap | 4,000 writes | 60,000 writes | Highest memory, MiB |
|---|---|---|---|---|
| Start, 4 runs | 218 to 230 | 110 to 133 | 114 to 146 | 21.3 |
| An inbox of 384 KiB, not 1 MiB | 147 | 100 | 93 | 18.2 |
| A step takes the log chunks that arrive while it runs | 285 | 91 | 171 | 23.0 |
| Also no WAL truncation until the end (not kept) | 266 | 84 | 166 | 20.4 |
| An inbox of 192 KiB; the checkpoint on the step's thread; 3 runs | 211 to 261 | 75 to 136 | 132 to 195 | 18.6 |
| A step takes any message but a response; 5 runs | 221 to 313 | 123 to 136 | 184 to 271 | 18.8 |

Half of the memory is mapped code. A page cache of 512 KiB saved under 1 MiB in the fifth row, and one malloc arena saved
3 MiB in the fourth. The short catch-up makes one pass over the whole index for its 4,000 writes.
