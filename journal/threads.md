# The threads of a node

A commit crossed a Tokio worker, the Raft thread, the WAL thread and back, and a reconnect made 41 context switches. A
prototype of the I/O alone was 22% cheaper on one thread. The goals were 3 ms per heavy reconnect and 8,000 gate commits per
CPU second. **This change reaches neither:** it gains about a third on the gate, and up to a tenth on a reconnect.

All figures are from one 8-core VM whose speed varied by a factor of two within the hour, so only adjacent runs compare. Both
sides are d655253, without and with the change, so later work on TLS, the disk and the gate is in neither.

| Name | Run |
|---|---|
| Capacity | `storm-capacity.toml` at scale 0.3 for 7 s, with 2,000 items per household |
| Gate | The gate benchmark for 3 or 4 s. The three servers share three cores, two each. The clients' five cores limit the rate to 4,000 to 6,400 a second, so the 2 ms cycle is seldom at its full length |
| Storm | `storm.toml` at scale 0.08 on three servers placed as for the gate, with a 12 s window |

## Where the time goes

From samples of the cores, in a slow period of the VM: about twice the best figures. A sample counts for its innermost
function, or for the kernel path that it is in. Two profiles before the change, and one after.

| us per reconnect, three nodes | Before | After | Per gate commit, before | After |
|---|---|---|---|---|
| **By thread** | | | | |
| Workers | 5,435, 5,051 | 9 | 174 | 1 |
| Raft | 2,839, 2,527 | | 149 | |
| Executor | | 7,578 | | 269 |
| WAL | 1,719, 1,473 | 1,590 | 82 | 77 |
| Household files and the scrub | 682, 643 | 705 | 10 | 9 |
| **By cause** | | | | |
| Kernel: files and syncs | 1,633, 1,421 | 1,517 | 53 | 49 |
| Kernel: sending and receiving | 1,751, 1,566 | 1,725 | 52 | 47 |
| Kernel: wakeups, sleeps and `epoll` | 824, 814 | 629 | 56 | 32 |
| Kernel: page faults and mappings | 399, 409 | 353 | 7 | 4 |
| Kernel: the rest | 326, 238 | 281 | 4 | 3 |
| Handshake cryptography | 637, 621 | 610 | 3 | 2 |
| Encryption, rustls and frames | 762, 738 | 713 | 15 | 13 |
| The allocator | 510, 448 | 443 | 39 | 36 |
| `memmove` | 410, 409 | 399 | 15 | 14 |
| The authority, zstd and checksums | 919, 862 | 871 | 31 | 28 |
| Storage | 246, 221 | 211 | 20 | 18 |
| Raft and the WAL's index | 455, 375 | 413 | 39 | 39 |
| The runtime, the executor and the household's task | 721, 569 | 702 | 33 | 27 |
| serde, and generic library code with no known caller | 1,082, 1,003 | 1,016 | 50 | 45 |
| Total | 10,675, 9,694 | 9,884 | 416 | 356 |

**Wrong guess: the unexplained 1 to 2 ms are handoffs.** Wakeups were 8% of a reconnect, and most of them wake a device or
wait for the disk. The rest is spread over what the prototype does not do: the allocator, Raft, the runtime and generic code are
a quarter together. A gate commit is different, with 13% in wakeups before the change.

| Per reconnect | Before | After |
|---|---|---|
| Context switches, of which the WAL thread's are 15 and 14 | 41 | 31 |
| Page faults | 65 to 71 | 58 to 62 |
| System calls under `strace` | 104 | 126, of which 22 set the monitor's timer |

## Designs

| Design | Why not |
|---|---|
| Raft as a task on the multi-threaded Tokio runtime | Not built. A worker wakes a sibling whenever it has two tasks, and nothing puts a heartbeat ahead of a long queue |
| One Tokio worker | Not built. It cannot use a second core, and one long step stops the heartbeats |
| Tokio workers that are held back in a park hook | Not built. A held worker counts as searching, so the runtime skips wakeups that it needs |
| An [executor](../crates/homestate-executor/src/lib.rs) with its own queues, and Tokio only for sockets and timers | Kept |

| Adjacent runs | Before | With the executor |
|---|---|---|
| Gate, commits per CPU second, first version (c3635eb) | 3,588, 4,607 | 5,276, 5,468 |
| Gate, final version, slower VM | 2,305, 2,629 | 2,772, 3,935 |
| Gate, eight threads allowed per node | 1,888, 1,893 | 2,373, 2,324 |
| Context switches per gate commit, in the order of those rows | 3.3, 2.8; 5.0, 3.8; 5.8, 5.4 | 1.7, 1.5; 2.8, 1.6; 3.6, 3.5 |
| Capacity, ms, first version | 5.57 | 5.76 |
| Capacity, ms, final version | 5.96, 7.90 | 5.43, 6.96 |
| Storm, ms per reconnect | 8.95, 9.10, 10.21 | 8.68, 10.30, 11.51, 7.68 |
| Storm, gate p99 in ms | 10.8, 10.2, 11.4 | 10.8, 13.5, 17.9, 10.1 |
| Storm, reconnect p99 in ms | 65, 83, 114 | 85, 110, 123, 62 |
| Storm, the WAL thread's CPU seconds | 1.35, 1.37, 1.56 | 1.45, 1.73, 1.96, 1.23 |
| `storm-overload.toml` at scale 0.3, limited by the devices' cores: ms per reconnect; online gate p99 | 9.48; 32 | 9.39; 26 |

The storm's tail is worse in two of four runs. The WAL thread's code did not change, so its time measures the VM's speed, and
those two runs were the slowest. Relative to it the storm costs 8% less, and the tail is about the same. An earlier pair on a slower
VM gave a gate p99 of 78 ms before and 22 ms after. A quiet machine must settle this.

## Options within the executor

| Option | Result | Kept |
|---|---|---|
| A thread joins when a task has been queued for 1 ms (c3635eb) | In the `scaling` example, with steps of 20 us, 2, 4 and 8 threads used 0.9, 0.9 and 1.3 cores | no |
| A thread joins when the queue has not been empty for 2 ms | 1.6, 3.4 and 6.2 cores; 1.9, 3.8 and 7.5 with steps of 200 us | yes |
| The monitor wakes every 5 ms, or 50 ms when idle (c3635eb) | 113 us and 2.7 switches per reconnect | no |
| The monitor waits on a timer that busy threads postpone | 3 us in the monitor, and the 22 system calls above | yes |
| The executor writes the WAL itself if it has no other task (46fd0e8) | Gate 4,071 and 3,636 against 4,803 and 4,056. Capacity 6.80 against 6.74 ms, with 35 switches against 31. Storm 11.9 against 13.4 ms, once | no |
| The same, but another thread always takes over the tasks | Gate 3,663 and 3,836 | no |
| glibc with one arena, 4 MiB of padding and no trimming | Capacity 5.69 against 5.76 ms, with 54 faults against 67 | no |
| mimalloc with huge pages | 4 faults per reconnect, but 9.06 against 6.80 ms, once | no |
| mimalloc without them | Gate 2,779 and 3,971 against 2,772 and 3,935. The allocator fell from 36 to 29 us, and faults rose from 3 to 5 us | no |

- **Wrong guess: the queue's delay shows saturation.** Admission control keeps two bulk steps per thread in the queue, so the
  delay is short under any load. No benchmark on this VM saturates a server, and only the example showed it.
- **Wrong guess: the thread can wait for a sync.** Syncs of a few milliseconds woke the monitor four times per reconnect,
  and each stall costs more wakeups than the handoff that it saves. So the WAL keeps its thread.
- Most faults survive without trimming, so they are a new process's heap growing. Buffer pools would not remove them, and
  none was built.

## A race that it exposed

Consensus published the led shards, wrote a log line, and then published the shard's leader. A worker that woke in between saw
a shard that the node did not lead yet, and the outbox's sweep never returned to it. The Raft thread's short time slice had
probably kept workers out of that gap. With 12 copies at once, a webhook test then failed 4 times, and none of 24 after the fix.

## Not tried

- One connection per peer for both directions, so that a reply carries the TCP acknowledgement. All of receiving is 4% of a commit.
- Proposals without a boxed future, a channel and a map. No such function reached 0.5% of a commit.
- A saturated server with four or eight cores. The example covers only the schedule.

## The closed loop was slower than release 0.1.0

On 32 cores, fd2f302 committed 19% fewer gated actions a second than the release, with a p99 a third higher
([peers](peers.md)). The comparison above could not show it, because its clients were the limit. The cause was the cycle, which
now also delayed the connections. [The gate's journal](gate-cost.md#aligned-cycles-and-the-steady-state) has the fix.
