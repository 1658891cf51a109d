# Where a gate commit's time goes

The targets for three nodes and 64 real devices are 15,000 commits a second, 11,000 per server CPU second, and a median of 4 ms.
**All three are missed, and a commit still costs the servers more than in 0.3.0.** The machines are idle 32-core AMD EPYC VMs, whose
[cores are hardware threads](cores.md#a-second-measurement). Runs are of `bench/run --systems homestate --benchmarks gate`, for 10 s.

| | VM | Per server CPU second | Commits a second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 0.3.0 | 1 | 5,148, 4,635 | 6,906, 6,694 | 8.8, 9.0 | 18.2, 19.0 |
| 24eae4a2, with the switchable changes below off | 1 | 4,405, 3,665 | 8,844, 8,220 | 7.1, 7.5 | 12.2, 13.7 |
| 24eae4a2, with the kept server changes and the thread cache | 1 | 4,458, 4,397 | 8,680, 8,564 | 7.1, 7.2 | 13.9, 14.4 |
| **0662844f**, with a runtime for each device | 2 | 3,734, 4,044, 3,864 | 9,113, 9,247, 9,235 | 7.0, 6.9, 6.9 | 10.4, 10.1, 10.2 |

The two VMs are not comparable, and one build varies by up to a fifth. So **no gain in server CPU time is shown end to end.** The last row's
rate and latency also include a change of the benchmark. Both variant commits were rebased or dropped after the runs: da30d417 has their variables.

## Each change

| Change | Its own effect | Method | Kept |
|---|---|---|---|
| No action records in index runs (0286187d) | Compaction -20%, which is 1.7% of a commit | Samples by thread, one run each | yes |
| A trail omits repeated key prefixes and actors (bc210bf1) | About 33 bytes for a read instead of 47 | Calculated, not timed | yes |
| Followers decode and apply 24 entries of a shard at once (9fcdcd17) | 4,258 and 4,011 per CPU second, against 4,458 and 4,397 | VM 1 | no |
| A cache of freed blocks in each executor thread (ab8c654f) | 4,258 and 4,011, against 4,160 and 3,910 | VM 1 | no: unsafe code for less than the noise |
| `glibc.malloc.tcache_count=512`; mimalloc | The allocator's share fell from 9.6% to 7.8%; to 7.6% | Profiles under load | no |
| No second thread for a backlog | 4,242 and 4,230, against 4,258 and 4,011 | VM 1 | no |
| One poll of the sockets in a pause instead of two | 4,090 and 3,805, against the same | VM 1 | no |
| Overwriting the WAL instead of extending it | 2.7 waits for each write against 2.6: ext4 without a journal probably writes the inode for its timestamp | `getrusage` over 100 direct writes | no |
| A device stores a reply and its log in one commit (fac7bbdf) | 8 disk syncs instead of 11. Device CPU 1.47 to 1.51 ms against 1.55 | A test's count; VM 2 | yes |
| A device caches small documents and absent kinds of system items (b617fa13) | Those lookups were about 8% of a device's samples | Not timed alone | yes |
| Short steps in `block_in_place` (fac7bbdf) | 8,387 and 8,380 a second, against 8,468 and 8,564 | VM 1, cycles of 2.6 ms | no |
| Short steps directly in the link's task | 11,216 and 10,879 a second, p50 5.5 and 5.6 ms | The same | no: a disk sync would block the application's runtime |
| A runtime for each device of the benchmark (0bffd567) | 10,495, 10,740 and 10,885 a second, p50 5.9, 5.7 and 5.7 ms | VM 2, cycles of 2.6 ms | yes |

**The two slow handoffs came from the benchmark.** Its 64 devices shared one Tokio blocking pool, and stopped at about 8,500 actions a second
with every cycle from 2 to 3.5 ms. `block_in_place` uses that pool too. With no pool, or one each, a shorter cycle gains. The pool's lock is the likely cause, and was not traced.

| Cycle, ms, on VM 2 | Per server CPU second | Commits a second | p50, ms |
|---|---|---|---|
| **3.5**, the median of three | 3,864 | 9,235 | 6.9 |
| 3 | 3,514 | 9,972 | 6.2 |
| 2.6, the median of three | 3,619 | 10,740 | 5.7 |
| 2.3 | 3,572 | 11,015 | 5.7 |
| 2 | 3,342 | 10,744 | 5.8 |

The default stays at 3.5 ms, because the CPU cost is the figure that is worse than in 0.3.0. `consensus.max_batch_delay_us = 2600` trades 6% of it for 1.2 ms.

**The audit trail costs 10 to 15% of a commit, against a target of 3%,** even in its shorter form. Without it VM 1 gave 4,935 and 4,838 per CPU second against 4,258 and 4,011,
which is 0.3.0's level. On VM 2 half of the difference was in the executor, and the rest in compaction and the household files. Its encoding is only 0.4%, so the cost is that of its bytes.

## The servers' 250 µs

Before those changes. Shares of 68,000 samples with call stacks, at 0aa1bec9 with thin clients on a loaded machine, scaled to the idle machine's 250 µs. The limit is from a prototype of the I/O alone, and an estimate of the logic.

| Work | Nodes | µs | Limit |
|---|---|---|---|
| Kernel: sends, with loopback's receive path | All | 26 | |
| Kernel: receives | All | 5 | |
| Kernel: wakeups and `epoll` | All | 17 | |
| Kernel: the WAL's write. A quarter is the inode, which ext4 without a journal also writes | All | 21 | |
| TLS and frames: the device's 11, the peers' 8 | All | 19 | 33 to 41 for these five |
| Evaluation: the duplicate lookup 7, the ledger 6, the reads 5 | Leader | 31 | |
| The reply and its log chunk | Leader | 13 | |
| The household's task and the entry's encoding | Leader | 16 | |
| Deriving the event | Leader | 6 | 20 to 25 for these four |
| Raft and its event loop | All | 21 | |
| The WAL's encoding and index | All | 9 | |
| The apply, and the event's record (4) | All | 12 | |
| Deferred: household files 12, indexing 7, the scrub 2 | All | 21 | 5 to 20 for these four |
| The allocator, for 175 allocations | All | 22 | |
| The executor and the rest | All | 10 | |
| **Total** | | **250** | **60 to 85** |

Under callgrind the leader's household task takes 117,000 instructions, of which the gate itself 33,000, and the three applies take 30,000.

A run that reaches the indexing threshold adds more than that table shows. On VM 2 the executor had 79% of the samples, the WAL 9%, compaction 7% and the household files 5%.

## The closed loop's 7.6 ms

Before those changes. Means of timestamps in a temporary build, at 8,396 commits a second.

| Step | Where | ms |
|---|---|---|
| Eight reads | Device | 0.15 |
| `submit_action`, with its commit and any checkpoint | Device | 0.43 |
| Until the request is queued: two wakeups, and a step on the blocking pool | Device | 0.80 |
| Until the request is evaluated, and from the commit until the reply is read | Both, mostly the server's pause between polls | 1.64 |
| The wait for the cycle | Server | 1.37 |
| The commit: the wait for the peers, a write of 0.73, and the acknowledgement | Server | 1.57 |
| Until the step with the reply starts on the blocking pool | Device | 0.63 |
| That step, with two commits | Device | 0.82 |
| Until the caller returns | Device | 0.18 |

A device uses 1.8 ms of CPU for an action: three SQLite commits of 26 pages together, 96 statements and 1,640 allocations. Its profile is flat too: the commits take 13%,
wakeups 13%, item lookups 11%, the allocator about 10%, checkpoints 4%, and the index of watched reads 3% and about ten of the pages. The devices' cores are 45% idle.

## Earlier options

All with one runtime for the 64 devices.

| Option | Commits a second | Per CPU second | p50, ms | Kept |
|---|---|---|---|---|
| Cycles of 3.5 ms, with mimalloc preloaded in the devices | 8,806 | 4,955 | 7.1 | The cycle |
| The same with 1.75 ms | 8,996 | 3,935 | 6.6 | no |
| The same with 1 ms | 8,367 | 3,172 | 7.1 | no |
| Cycles of 3 ms, against 8,396 and 3,813 | 8,609, 8,206 | 3,773, 3,478 | 7.0, 7.4 | no |
| Cycles of 2.6 ms | 8,550 | 3,609 | 7.0 | no |
| mimalloc in the servers too, against the first row | 8,931 | 5,393 | 7.0 | no: 0% with thin clients, and -1 to +10% in five paired runs |
| Thin link-time optimization, with thin clients, against 5,841 | | 5,331 | | no |

## What stands in the way

- **The trail is what 0.4.0 added.** Its keys are random here, so it shrinks no further unless an audit loses the reads, or an action opts in.
- **The cycle trades the targets against each other.** A commit costs about 155 µs, and 170 µs divided by the cycle's length in ms. So free syncs and wakeups would give 6,500 per CPU second.
- **The loop takes 5.7 ms with any short cycle.** A device computes for 1.5 ms, and the commit takes 1.6 ms, of which the WAL's write is three waits for the disk. 15,000 actions a second would
  take 22 of the devices' 26 hardware threads.
- **No part of the 155 µs exceeds an eighth.** In a profile of 94,000 samples under load, deriving the event takes 2.4%, the duplicate lookup 1.8%, decoding the ledger 0.8%, and decoding entries on all replicas about 1.1%.
  The followers' indexing takes 1.5%, and their merge of tiny records, which they would still need, 3.5%. So these were not built: indexing on one replica, entries that stay undecoded in storage, a decoded ledger between rounds,
  and events from the gate's decision. Neither was a change that removes allocations. The target needs a second implementation of the common commit, from the request's bytes to the entry's, beside the general gate.

## Wrong guesses

- **The devices are short of CPU.** They waited: 1.2 of their 3 ms were not CPU time.
- **The parallel apply could go.** [It gains](cores.md#a-second-measurement) in saturation.
- **Batches would warm a follower's caches.** They lost 4 to 9%, perhaps because the entries' own bytes had left the cache by then.
- **Many small cuts would add up.** Of five on the server, one gained measurably.
