# What the fixes of 0.5.0 cost

`bench/run --systems homestate --benchmarks reconnect,gate --scale 0.5 --repeats 1`, alternately on 06cc3c67 and
41e12375, three times each, on an otherwise idle machine with 32 cores. 41e12375 has the first fixes of every area.

| | 0.4.0 | 41e12375 |
|---|---|---|
| Server CPU per reconnect, ms | 5.42, 5.94, 5.76 | 5.90, 5.88, 5.64 |
| Gate commits per server CPU second | 3,734, 3,504, 3,367 | 3,803, 3,575, 3,679 |
| Gate commits per second | 9,098, 8,934, 8,834 | 9,207, 9,038, 9,123 |
| Gate p99, ms | 10.35, 11.06, 11.59 | 10.35, 10.72, 10.49 |
| Device CPU per gate commit, ms | 1.49, 1.55, 1.58 | 1.47, 1.54, 1.50 |

Every median is inside the range of 0.4.0, or within 0.3% of it. These runs have no escrow effect, command, erasure or
archive. The files in `bugs/` and `write-basis.md` have the costs on those paths.

## The later fixes

The same benchmarks without the CRDT peers, on an EPYC VM. **d3110339 is slower in every pair.** That is not traced, and the fixes were not timed one by one.

| | 0.4.0 | d3110339 | Median |
|---|---|---|---|
| Server CPU per reconnect, ms | 5.40, 5.39, 5.67 | 5.57, 5.91, 5.99 | +9% |
| Gate commits per server CPU second | 4,112, 3,712, 3,698 | 3,547, 3,459, 3,534 | −5% |
| Gate commits per second | 9,269, 9,164, 9,109 | 9,037, 8,943, 9,031 | −1.5% |
| Gate p99, ms | 10.10, 10.11, 10.57 | 10.72, 11.17, 10.95 | +8% |
| Device CPU per gate commit, ms | 1.42, 1.48, 1.49 | 1.55, 1.57, 1.53 | +5% |

## The CPU targets

**3 ms for a reconnect and 8,000 commits per CPU second are both missed, and neither figure has moved.** The same command, without the CRDT peers in the build:

| | 0.4.0 | 88980977 |
|---|---|---|
| Server CPU per reconnect, ms | 5.01, 5.47, 5.25 | 5.46, 5.69, 5.31 |
| Gate commits per server CPU second | 3,557, 3,829, 3,601 | 3,937, 3,125, 3,811 |
| Gate commits per second | 8,978, 9,136, 9,013 | 9,241, 8,422, 9,231 |
| Gate p99, ms | 10.85, 10.19, 10.90 | 10.10, 12.83, 10.25 |

A reconnect took 1 to 9% more in each pair, with overlapping ranges. That was not traced. The archive and the weekly erase were not measured again.

### Where the time goes

Shares of the servers' samples at b45489b7, built with frame pointers, on a loaded Xeon VM. The gate had thin clients and one core for each server.

| % | `storm-capacity` at scale 0.5 | Gate |
|---|---|---|
| The households' tasks | 29 | 29 |
| of which the gate's evaluation | 5.5 | 9 |
| of which the validation of uploads | 6 | |
| `send` and `recv` | 12.5 | 13 |
| Raft's task, the apply and the peers' frames | 13.5 | 17 |
| Handshakes | 10 | 1 |
| The WAL's thread | 8 | 8 |
| Household files and checkpoints | 8 | 6 |
| Indexing and compaction | 0 | 9 |
| The rest: the allocator, `epoll` and the runner's requests | 19 | 17 |

The second half of the storm's 20 s has no reconnect, and has 16% of its samples. So idle time is about 30% at this scale, mostly Raft's ticks and the heartbeats.

| Feature that the household does not use | Share | |
|---|---|---|
| Watches of the cloud service: a scan of every upload | 1.3% of a reconnect | Removed. Too small to time |
| Events: deriving and storing them | 1% of a reconnect, 4% of a commit | Stays: a reader may start later, at an old cursor |
| The audit trail | 1% of a commit, and [its bytes](gate-time.md#each-change) | Stays: it is promised for every action |
| The lookup of write-offs in `Settle` | 0.6% of a small reconnect | Not changed |

### Memory layout

A flat profile suggests misses of the caches and the TLB, so these were preloaded into 68cabfaf. Four clusters ran at once on eight cores each of an idle EPYC VM, with thin clients
and 100 items for 8 s. Each had every set of cores three times.

| Option | Commits per CPU second, mean of 12 | Gain |
|---|---|---|
| glibc | 4,541 | |
| glibc with huge pages, one arena and 16 MiB of padding | 4,657 | 2.5% |
| mimalloc 3 without huge pages | 4,699 | 3.5%. In `storm-waves` 1 to 2%, for 17 to 22% more memory |
| mimalloc 3 with huge pages, and the program's code in huge pages | 4,914 | 8%. Huge pages have [lost in reconnects](reconnect-accounting.md#each-change-alone) |

None is kept. **Wrong guess:** four alternating runs on the loaded machine had shown gains of 15 and 20% for the second and third options.

**What stands in the way.** The targets need 45 and 52% less time. The unused features and the best memory layout together are about an eighth of a commit, and
less of a reconnect. The rest needs [a second implementation of the common commit](gate-time.md#what-stands-in-the-way) and
[a WAL that keeps the values](reconnect-accounting.md#what-stands-in-the-way). Neither was attempted, and nor was profile-guided optimization.
