# The server CPU of a gate commit

The target is 4 times PostgreSQL's commits per server CPU second, about 7,700 on this VM, or 130 µs per commit over
three nodes. The first measurement was 1,840, the same as PostgreSQL's.

## Roofline

| Work per commit | µs |
|---|---|
| Receive the request and send the reply: two system calls and TLS | 20 |
| Evaluate it (80,000 instructions under callgrind) | 25 |
| Raft, the WAL's index and the apply on three replicas | 20 |
| Write, index and compact the record on three replicas (`storage.md`) | 40 |
| Total with free syncs, packets and wakeups | 105 |

A WAL sync costs 150 to 400 µs of CPU on these VMs, whatever its size, and a thread that wakes on a cold core takes tens
of microseconds more. With about one entry per sync, those were two thirds of the profile. So the target needs at least
20 commits per sync, and little else to spare.

## Options

Commit 815f931 has each option behind an environment variable, and `bench/variants` there runs them. An idle 32-core VM,
64 clients for 4 s, three runs. All rows after the first have fat link-time optimization. The clients limited the rate to
about 5,400 commits a second.

| Option | Commits per CPU second | Kept |
|---|---|---|
| Start | 1,873, 1,804, 1,841 | |
| Fat link-time optimization | 1,962, 1,920, 1,985 | no |
| The Raft thread works in cycles of 1 ms | 2,881, 2,906, 2,968 | |
| Cycles of 2 ms | 3,399, 3,348, 3,652 | yes |
| Cycles of 2 ms, with an extra wakeup when the sync ends | 3,336, 3,136, 3,398 | no: no gain |
| Appends to the second follower wait for a tick | 2,179, 2,303, 2,300 | no: the gate loses the faster of two disks |
| Cycles of 2 ms and jemalloc | 3,298, 3,812, 3,527 | no: within the noise |
| Cycles of 2 ms and one worker thread instead of two | 3,643, 3,772, 3,691 | no: it halves the peak rate of requests |
| Cycles, `O_DIRECT`, the late follower, one worker and jemalloc | 3,996, 4,162, 3,859 | |

The clients' p99 did not rise with the cycles (20 to 21 ms against 23 to 27 ms), because the clients' own CPU time
dominated it. A cycle starts only above 2,000 entries a second on a node, so a quiet node adds no delay.

## Two thirds of the clients were proxied

The profile showed HTTP/2 symbols, which only a relayed session uses. A new device connected to a random node, and a
session moved to the leader only when it was idle, which a closed-loop client never is. So every row above pays for a
relay on two thirds of its commits. The enrollment reply now names the leader.

## Without the relay

4,670 commits per CPU second in a 10 s run, at 9,000 commits a second. That is 214 µs:

| Threads | µs | Of which |
|---|---|---|
| Request workers | 104 | System calls and wakeups 37 (the reply's `writev` alone 20), evaluation about 28 |
| Raft | 56 | Sockets 11, apply about 5 |
| WAL | 30 | `fdatasync` 16, at about 18 commits per sync |
| Household files | 24 | |

`malloc` and `free` are about 24 µs of these. Otherwise the profile is flat, with no function of ours above 2%.

The VM's host then got busier: the same server later gave 4,050 and 4,170, and `gate_cost` switches between two speeds
that differ by a factor of 1.7. So each row has its own baseline, run just before it, and a difference under 10% means
little. Runs are of 4 s, with nothing else on the VM, and stay below the indexing threshold.

| Option | Baseline | With it | Kept |
|---|---|---|---|
| No deadline computation after a round of decisions (`gate_cost`, 8 keys, best of six) | 22.3 µs | 19.8 µs | yes |
| The tail's sorted map stores its keys inline (the lookups' share of the profile, which also lost the deadline's) | 3.1% | 2.1% | yes; no gain in `gate_cost`, whose cache is warm |
| Both, in the whole benchmark | 4,054, 4,174 | 3,886, 3,914 | |
| Aligned batches every 4 ms instead of cycles (bff25f6) | 4,807 | 4,598; 4,284 with twice the write delay | no |
| The same every 6 ms | 4,807 | 4,867; 4,800 with two thirds of the write delay | no: p99 16 ms against 12 ms |
| Preloaded mimalloc, jemalloc and tcmalloc, on the aligned batches | 4,598 | 4,812, 4,903 and 4,110 | no |
| mimalloc as the global allocator, without huge pages | 3,588, 4,107 | 3,493, 3,641 | no |
| Fat link-time optimization with one codegen unit | 4,991, 3,937 | 4,673, 4,579 | no: within the noise |
| A worker sleeps 1 ms before it polls the sockets (a preloaded `epoll_wait`) | 3,871 | 3,509 | no |

The two kept changes are too small for the whole benchmark to show. In that row the clients were a newer build too, and
ran 4 to 7% slower while the servers used the same CPU time per second.

One 10 s run beside PostgreSQL gave 3,749 against 2,175, a ratio of 1.7. **The target of 4 is missed.** It allows about
115 µs, and the workers alone take nearly that. The likely cause, which this VM has no counters to confirm, is cache misses:
the servers use a third of their six cores, and the roofline above assumes warm caches.

With cycles, a commit takes about three and a half of them, so 64 closed-loop clients put about 18 commits into a sync
whatever the cycle's length. Aligned batches were meant to reach 50: only requests wait, a peer's append starts a node's
own batch, and the WAL write waits an eighth of the interval for the other peers' appends. A trace showed the nodes
aligned most of the time, but one that missed a batch started another for all three. A node made about 780 syncs a second
instead of 480, and acknowledgements no longer shared packets with appends. A stricter alignment was not tried.

## The authority's share of a reconnect

In a profile of `storm-capacity.toml` at scale 0.3, scaled to 6 ms per reconnect, evaluation takes 0.64 ms: 0.30 ms to
validate the upload, 0.22 ms for the three held actions with their scans, and 0.04 ms for `Hello`. Loading the cold
household adds 0.03 ms. A trace of the WAL over 20 reconnects showed one entry for the upload and its decisions together,
and for 6 of them a second, small entry with one action record. So there was no round to save but that one.

With escrow, each read of an uploaded system item decompressed the whole upload again, 0.25 ms per reconnect in a storm's
profile. The round now keeps those values from the validation. That was not timed again.

## Wrong guesses

- The workers made one context switch per commit, so I expected their wakeups to be the cost. The 1 ms sleep removed 40%
  of the switches and none of the CPU time.
- With `malloc` at a ninth of the profile, another allocator should have gained most of that. None gained more than the noise.
- I planned to hold proposals while a round is in flight, as Nagle's algorithm does. That batches a leader's own
  entries, but each node also follows two others, so its WAL would still sync continuously.
- Callgrind on the whole server first showed 73% of the instructions in TLS handshakes. The slowed servers had made the
  clients hedge, which was the retry overload of `retry-overload.md` and not the gate.

## The logic's share after the move to one thread

Profiles with DWARF call graphs on an 8-core VM, as shares of the servers' samples.

| Work | Gate benchmark | `storm-capacity.toml` at scale 0.2 |
|---|---|---|
| Evaluating the messages of a round | 9% | 9% |
| of which decompressing uploads to validate them | | 3.8% |
| of which the gate, without the shared scan | 8% | 2.2% |
| of which item lookups | 3% | 0.6% |
| `Household::load` | | 0.5% |
| Building downloads | 1% | 1.2% |
| The storage scrub | | 7% |

So even free logic would gain about a tenth in either. The validation stays: one undecodable batch in the log would stop
every other device of the household.

| Option | Before | After | Kept |
|---|---|---|---|
| Keep the ledger, the policy and the other single system items between rounds (`gate_cost`, 1 prefix, 8 items, six runs) | 22 to 32 µs, median 30 | 18 to 26 µs, median 23 | yes; about 1% of a commit |
| The scrub slows to an eighth during a burst of writes | 397 samples, 7% | 106 samples, 1.7% | yes |
| The shared scan covers the round's upload, and values are encoded without reallocation | 166 samples in the gate and its scan | 139, with the first row's cache | yes |

**Wrong guess:** activations, held records and the archive's hooks had made a reconnect dearer than in 0.1.0. The largest
item was the scrub, which starts with the node and so runs through a storm after a cold start. Batches under 1 KiB
were never compressed, so there was nothing to save there.

With these, two alternating runs of that workload gave 8.6 and 8.3 ms per reconnect, against 8.1 and 7.4 ms for 0.1.0. At
200 reconnects in 7 s the idle cost is a large part of both. The remaining difference was not found in the authority.

## Aligned cycles and the steady state

**The target of 4 times PostgreSQL is still missed.** Alternating runs of 10 s with 2,000 items, before the last three rows of
the options below. PostgreSQL is version 15, with its usual clients, which do not wait.

| | Before (8a49f9c) | After (5bcd865) | PostgreSQL |
|---|---|---|---|
| Commits per server CPU second | 3,063, failed, 3,628 | 3,964, 4,415, 4,348 | 1,677, 1,700, 1,647 |
| Commits a second | 4,648, 4,939 | 8,020, 8,717, 8,555 | 3,460, 3,480, 3,461 |
| p99, ms | 25.7, 25.7 | 12.6, 10.7, 11.0 | 43.9, 42.6, 39.5 |

That is 2.4 to 2.6 times, from 1.8 to 2.2. At the higher rate the households reach the indexing threshold within the run, which
takes an eighth of its CPU time. With every kept option, three later runs gave 5,092, 4,679 and 4,595 commits per CPU second against
PostgreSQL's 1,845, 1,963 and 1,695, which is 2.4 to 2.8 times, at 8,633 to 9,000 commits a second and a p99 of 9.8 to 10.9 ms.
Two other runs shared a client core with a compiler. They reached only 4,400 commits a second, where
the cycle has half its length, and 2,500 to 2,600 per CPU second, against 1,425 for PostgreSQL.

All figures are from one 8-core VM. Real devices cost 1.7 ms of CPU per commit there and reach 1,200 commits a second, so the
runs use the benchmark's thin clients, which wait 2 to 3 ms before each action (`--thin-clients 2`).

**The same binary varied from 5,400 to 9,300 commits per CPU second within a minute.** So each option ran beside its baseline
at the same time, on four cores each (one per server), with the sides swapped at each repeat. Those ratios mostly repeat within
5%. The runs take 4 s with 100 items, and stay below the indexing threshold. Instructions are counted by callgrind over the
three servers, which needed `rustix`'s `use-libc-auxv` to start under it.

### The closed loop's regression

Thin clients that wait 1 to 2 ms reproduced it: 6,550 to 6,800 commits a second at a median of 9.1 to 9.9 ms. The executor slept
for the whole 2 ms cycle, so a commit waited for a cycle's end at the request, at the follower, after the follower's sync and
at the acknowledgement. The other suspects were not changed, and with thin clients the regression is gone without them. With real
devices it is smaller but remains: 7% fewer commits a second than 0.1.0, and a p99 43% higher (peers.md). The benchmark's devices have their guard in memory.

Now only proposals and the WAL write wait, cycles start together on all nodes, and the executor sleeps only with nothing in
flight. A trace of system calls shows 1.06 syncs per node and cycle. The earlier aligned batches failed because a peer's append
started a batch, so one late node started another for all. Here the system clock starts it.

| Cycle | Commits a second | p50 and p99, ms | Commits per CPU second |
|---|---|---|---|
| The old one, 2 ms | 5,038 | 12.4, 21.0 | 4,334 |
| 3 ms | 8,661 | 7.2, 11.7 | 4,817 |
| **3.5 ms**, three runs | 8,714 to 9,141 | 7.0 to 7.1, 9.8 to 10.5 | 4,973 to 6,030 |
| 4 ms | 8,010 | 8.0, 11.6 | 4,867 |
| 5 ms | 6,698 | 9.9, 12.0 | 4,382 |

These are single runs on their own, so the last column is noise. A closed loop takes a whole number of cycles. At 5 ms, clients
that wait 1 ms made 10,500 commits a second in one cycle, and those that wait 2 ms fell to two cycles. 3.5 ms leaves room in two.

### Options

| Option | Instructions and allocations per commit | Commits per CPU second against the row before | Kept |
|---|---|---|---|
| Start | not counted | | |
| Aligned cycles | | 1.14, 1.20, 1.12, 1.15 | yes |
| The adapter appends and acknowledges by itself in the steady state and uses no `Ready`; sorted vectors for the dirty shards; no boxed future and no third step per proposal; the alarm stays enabled on a busy node | 219,000; 171. The event loop fell from about 57,000 to 39,000 | 1.19, 1.03, 1.10, 1.07 | yes |
| mimalloc, preloaded | | 1.02, 0.94, 1.13, 0.97 | no |
| The same with huge pages | | 0.96, 0.95, 0.99, 1.03, and a p99 of 17 to 21 ms against 15 to 16 | no |
| Inline actors, runs and read versions; cached items read in place; a WAL append without the replica's record; no scan for a read at the head | | 1.01, 1.06, 1.06, 1.08 | yes |
| No lookup of a lost commit; ids formatted directly; short fields encoded without `memcpy`; and the frames' and the storage writer's changes of the same hour | | 1.06, 1.01; two more runs were not recorded | yes |
| A set of hashes in place of the sorted tail for new system keys; one connection per pair of nodes; and the quota's and the summaries' new checks | 163,000; 85 | not timed alone. All rows so far against the start: 1.32, 1.32, 1.32, 1.33 | yes |
| Room for one message or record, not four | | 1.00, 1.03, 1.07, 1.08 | yes |
| Compaction counts a small record's live writes by lookups | | not timed. The ranks were 18% of the maintenance thread, or 2% of a 10 s run | yes |
| Fat link-time optimization with one codegen unit | | not timed | no: its last step was stopped after 10 minutes |

### Wrong guesses

- **Batches would halve the cost.** With cycles of 10 ms, and so 64 commits per sync, a commit cost about a tenth less than with
  the old cycle. With 400 clients and saturated servers it still cost 180 µs. Most of the cost is per commit.
- **Time follows instructions.** A quarter fewer gave about a tenth. In the trace, evaluating one request takes 65 µs for about
  55,000 instructions, and its reply 35 µs, which suggests cache misses on each household's state. The VM has no counters to show it.
- **The allocator's 10% would go with another allocator.** Probably it is only the first to touch cold memory.
- **Keeping the stall alarm enabled after one short wait is free.** On a quiet node it then expired after most bursts, which cost
  216 µs per reconnect in a storm. It now stays enabled after 64.

A run failed twice with "closed by the remote endpoint". The thin clients had connected together, and read their stores on one
task meanwhile, which exceeded the handshake timeout. Another failed at once with a malformed frame, because the benchmark was
built from an older protocol.

### Cores

One node without replication, with thin clients that do not wait. The VM has too few cores for three such nodes, or for eight per node.

| Cores | Commits a second, 300 clients, two runs | Commits per CPU second |
|---|---|---|
| 1 | 10,305, 12,800 | 10,619, 13,080 |
| 2 | 24,061, 18,463 | 12,708, 10,343 |
| 4 | 30,428, 31,996 | 10,477, 11,012 |

With four the node used 2.9 cores, and a commit took 9 ms. Whether the closed loop, the clients' four cores or the node was the limit is not known.

Raft and the apply are one task per node, and about a fifth of the instructions of three nodes. So a node cannot use more than
about five cores for the gate.

### The remaining gap

Shares of a profile at 8,700 commits a second, before the last four rows of the options, scaled to that run's 200 µs. In the
same hour the prototype needed 79 to 89 µs at 9,000 commits a second with cycles of 1 ms, 43 to 59 µs with 64 clients that do
not wait, and 25 to 28 µs with 1,024. It was not profiled, so the last column is by reading it.

| Work | µs per commit | In the prototype |
|---|---|---|
| Sending and receiving, in the kernel: one request, one reply, and four packets per node and cycle | 32 | The same |
| The WAL's write, at about 30 commits per sync | 20 | The same, through io_uring |
| Sleeps, `epoll` and the handoff to the WAL thread | 21 | In part. It has no WAL thread |
| TLS and frames | 6 | The same |
| The authority and the household's task | 20 | None |
| Raft, and the WAL's encoding and index | 19 | None |
| Storage on three replicas | 10, and 6 in its writer | None |
| The allocator, and page faults | 19 | None |
| serde, `memmove`, collections and other library code | 32 | Little |
| Tokio and the executor | 9 | None |
| The rest | 6 | |
| Indexing and compaction on three replicas, in runs long enough to reach them | about 30 more | None |

Not built: followers that store an entry without decoding it, indexing on one replica only, a ledger that is not rewritten
whole, the WAL's index without a decode, and an acknowledgement from only one follower at a time. The cycles were not run on machines whose clocks differ.
