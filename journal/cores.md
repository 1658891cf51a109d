# A node that uses its cores

The target was six times one core's gate commits on eight cores, without replication. **It is missed, at 3.9 times, and was
4.3 before.** Three replicated nodes of eight cores did gain: they stopped at 74,000 commits a second with half their cores
idle, and now reach 129,000.

## Method

An idle 32-core AMD EPYC VM. The load is the gate benchmark's open loop: 1,024 thin clients, 50 items each, 400,000 actions
offered per second for 3 s. Every reply and each budget's final total are checked. In saturation every client always has one action in flight, so
the traffic is even. **Each row is one run**, so a difference under 10% means little. Runs of one node ran two at a time, on
separate cores and one disk. CPU time includes the checkpoint after the run, so "cores" overstates the use during it.

Commit 90cfd49c has each option behind a variable, and `bench/variants` there runs them. "Before" is d7a987e7. Both were rebased after the runs. A row that names mimalloc preloaded it.

## Options

| Change | Reason |
|---|---|
| Parallel apply | Committed entries and their replies run in one task per shard, for a batch of at least 64. The event loop waits for those tasks before any output that could show the delay |
| Join for a backlog | A thread joins at 16 queued tasks per active thread. The rule of 2 ms without an empty queue restarted at every cycle |
| Raft first | With more than two active threads, the event loop no longer waits for the queue to drain |
| Shorter cycles | A cycle is halved, at most twice, while it would hold more than 128 entries |
| Reads without shared writes | The cluster map, the clock and the storage's shards are read through `arc-swap`. The event feed notifies only if something waits |

| One node | Cores | Commits a second | Per CPU second |
|---|---|---|---|
| Before | 1 | 11,536 | 10,773 |
| **All five changes** | 1 | 13,004 | 12,359 |
| With mimalloc | 1 | 11,581 | 10,808 |
| Before | 8 | 49,890 | 6,979 |
| **All five changes** | 8 | 50,109 | 7,023 |
| Without the parallel apply | 8 | 52,022 | 7,265 |
| Without the join for a backlog | 8 | 50,419 | 7,033 |
| Without Raft first | 8 | 51,120 | 7,139 |
| Without the shorter cycles | 8 | 49,603 | 6,895 |
| With mimalloc | 8 | 50,888 | 6,838 |
| mimalloc, and Raft on an executor of its own | 8 | 53,202 | 7,145 |
| mimalloc, no cycles, and a join at 4 tasks | 8 | 54,007 | 7,280 |
| An executor and a reactor per core, with its shards' households, sockets and apply | 8 | 53,194 | 6,949 |
| The same with mimalloc | 8 | 59,516 | 7,917 |
| The same on current-thread Tokio runtimes | 8 | 61,720 | 7,923 |
| mimalloc, and seven executors with households by hash | 8 | 56,322 | 7,737 |

| Three nodes of eight cores | Commits a second | Per CPU second | Cores of 24 |
|---|---|---|---|
| Before | 74,196 | 6,631 | 11.2 |
| All five changes, with mimalloc | 128,612 | 6,326 | 20.3 |
| mimalloc, and seven executors with households by hash | 135,753 | 6,888 | 19.7 |

| Three nodes of four cores, 4,000 actions a second from 256 uneven clients | Per CPU second | p50 and p99, ms |
|---|---|---|
| All five changes | 2,814 | 3.1, 6.3 |
| An executor per core | 2,155 | 3.0, 5.2 |

**The shared executor stays.** An executor per core gains 6 to 21% in saturation, and commits 23% less per CPU second at a moderate rate,
which is where a node spends its life. Current-thread Tokio runtimes equal the hand-written executor in saturation. They cannot
hand their tasks to another thread when one waits for the disk, which a load of warm households does not show.

The five changes stay for the replicated result. **Which of them causes it is unknown**, because they were removed one at a time only on the single node,
where none matters. That run also had mimalloc, which gained nothing with the shared executor elsewhere and is not used.

## The gate's cycle

Three nodes of two cores, and 64 real devices in a closed loop.

| | Commits a second | Per CPU second | p50 and p99, ms |
|---|---|---|---|
| Before | 6,828 | 4,241 | 8.8, 18.3 |
| All five changes, with mimalloc | 7,012 | 4,447 | 8.5, 18.2 |
| The same with cycles of 1.75 ms | 6,764 | 3,264 | 8.8, 20.7 |
| The same without cycles | 6,538 | 2,307 | 9.1, 21.2 |

So a flush for each gate request would halve the commits per CPU second and gain no latency here, and it was not built.

## Wrong guesses

- **The single node has a serial part.** It already kept seven of eight cores busy. Its loss is CPU time per commit, 81 µs on
  one core and 142 on eight. Only the replicated node, whose event loop also follows two others, left cores idle.
- **Shared locks cause that loss.** Neither the removal of most of them nor a core per shard recovered it. The profile is flat: the
  allocator 11%, wakeups 5.5%, `memmove` 4.5%, and no function of ours above 1.2%. If the VM's eight cores are four with two
  hardware threads each, that would explain it. This was not checked.
- **The closed loop's 9 ms are two cycles.** They remain without cycles. Thin clients see 3 ms, so the rest is probably in the devices.

## The remaining gap

| | Now | Target | Limit |
|---|---|---|---|
| Eight cores against one | 3.9 | 6 | 8 |
| Gate commits per CPU second | 4,447 | About 11,000 | 12,000 to 16,000 |
| Gate commits per second, 64 devices | 7,012 | About 15,000 | |
| Their p50, ms | 8.5 | 4 | |

Not built: a Raft event loop per core, households that move to an executor per core only under load, indexing on one replica,
followers that store entries undecoded, a longer cycle for ungated writes, and an arena for each round.

## A second measurement

The method is the same, with 768 clients of 20 items.

| Three nodes of eight cores, in the order 1, 2, 2, 1 | Commits a second | Per CPU second |
|---|---|---|
| 1. With the parallel apply | 106,488 and 109,260 | 5,799 and 5,723 |
| 2. With the apply in the event loop ("Apply committed entries in the event loop again"), and a few timestamps per entry | 96,486 and 80,738 | 6,247 and 5,495 |

**The parallel apply stays.** It gains 10 to 35% in saturation, and no batch of a lighter load reaches it.

**The VM's cores are hardware threads,** although `lscpu` shows one thread per core. A loop of independent additions takes 243 ms alone. With one copy on each of 8, 16 and 32 cores,
the slowest took 412, 461 and 485 ms. The host moves the cores: in two later runs of eight, the slowest took 357 and 251 ms. So that explains a varying part of the loss on
eight cores, and not all of it. One core against eight gave 10,915 and 31,490 commits a second, or 2.9 times, but the host took 16 s from the cores during the second.
