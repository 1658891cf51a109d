# Where a gate commit's time goes

The targets for three nodes and 64 real devices are 15,000 commits a second, 11,000 per server CPU second, and a median of 4 ms.
**All three are missed.** The machine is an idle 32-core AMD EPYC VM, whose [cores are hardware threads](cores.md#a-second-measurement).

| | [Before](cost-of-0.4.0.md), runs of 10 s | After, runs of 8 s | After, one run of 6 s in another VM |
|---|---|---|---|
| Commits a second | 6,807, 6,490, 6,739 | 8,396, 8,083, 7,500 | 8,364 |
| Per server CPU second | 4,040, 3,760, 4,044 | 3,813, 3,606, 3,230 | 4,777 |
| p50, ms | 8.9, 9.3, 9.0 | 7.4, 7.6, 8.1 | 7.3 |

These runs did not alternate. Those of 8 s had the timestamps below, and a host that took 16 s from the third. The run of 6 s barely reaches the indexing threshold. So **no
gain in CPU time is shown.** The devices changed in two ways: a waiter for a decision no longer needs a thread, and a guard without spends is not hashed at each step.

## The servers' 250 µs

Shares of 68,000 samples with call stacks, at 0aa1bec9 with thin clients on a loaded machine, scaled to the idle machine's 250 µs. The limit is from a prototype of the I/O alone, and an estimate of the logic.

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

## The closed loop's 7.6 ms

Means of timestamps in a temporary build, in the first run above.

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

## Options

| Option | Commits a second | Per CPU second | p50, ms | Kept |
|---|---|---|---|---|
| Cycles of 3.5 ms, with mimalloc preloaded in the devices | 8,806 | 4,955 | 7.1 | The cycle |
| The same with 1.75 ms | 8,996 | 3,935 | 6.6 | no |
| The same with 1 ms | 8,367 | 3,172 | 7.1 | no |
| Cycles of 3 ms, against the runs of 8 s above | 8,609, 8,206 | 3,773, 3,478 | 7.0, 7.4 | no |
| Cycles of 2.6 ms | 8,550 | 3,609 | 7.0 | no |
| mimalloc in the servers too, against the first row | 8,931 | 5,393 | 7.0 | no: 0% with thin clients, and -1 to +10% in five paired runs |
| Thin link-time optimization, with thin clients, against 5,841 | | 5,331 | | no |

## What stands in the way

- **The cycle trades the targets against each other.** A commit costs about 155 µs, and 170 µs divided by the cycle's length in ms. So free syncs and wakeups would give 6,500 per CPU second.
- **A shorter cycle gains no latency.** What it saves in the wait for the cycle appears in the devices' two handoffs to the blocking pool, which grew from 1.4 to 2.2 ms at 2.6 ms.
  Their cause is not known. The 64 devices share one pool and its mutex, which no real device does. That is the next thing to test.
- **No part of the 155 µs exceeds an eighth.** By the profile, followers that store entries undecoded would save 2%, indexing on one replica 2%, a decoded ledger between rounds 1%, and no allocation
  at all 9%. The households are in 24 shards, so one Raft entry cannot serve many. None of these was built. The target needs a second implementation of the common
  commit, from the request's bytes to the entry's, beside the general gate.

## Wrong guesses

- **The devices are short of CPU.** They wait: 1.2 of their 3 ms are not CPU time.
- **The parallel apply could go.** [It gains](cores.md#a-second-measurement) in saturation.
