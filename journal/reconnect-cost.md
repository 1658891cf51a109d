# The cost and the tail of a reconnect

Unless stated, figures are from two 8-core VMs (AMD EPYC, shared hosts), with one core per server. "Capacity" is
`storm-capacity.toml` at scale 0.3 for 8 s. "Storm" is `storm.toml` at scale 0.1 on three servers, with a 30 s window.
The two VMs differ by up to a factor of two from run to run, so only figures from the same VM are compared, and a
difference under 10% means little. `release-0.1.0.md` has the full-size figures.

## Roofline

One capacity reconnect moves about 150 KB up and 600 KB down.

| Work | Amount | Least CPU, ms |
|---|---|---|
| TLS handshake with two certificates | 1 | 0.3 |
| Encryption and decryption | 1.35 MB | 0.2 |
| Validation (zstd) | 250 KB | 0.2 |
| Socket copies | 1.35 MB | 0.7 |
| WAL and household file, three replicas | 0.9 MB | 0.9 |
| Gate, three actions | 3,000 keys scanned | 0.1 |
| Total | | 2.4 |

The amounts are ours; the rates are the starting design's estimates and this profile's. The disk needs 0.9 MB and about
four syncs per reconnect over the three nodes, so one 250 MB/s disk under all three caps the rate near 280 a second.

## Where the time goes

The first profile was flat: no symbol above 5%, and half of the time in the kernel. By thread, per reconnect: request
workers 2.8 ms, Raft 2.4 ms, WAL 1.3 ms, household files 0.5 ms. A reconnect made 43 context switches, 47 `recv` calls,
26 `writev` calls and 64 page faults. On these VMs a wakeup and a fresh page each cost far more than on bare metal, and
the roofline counts neither.

## Server CPU

| Change | VM 1, ms | VM 2, ms | Kept |
|---|---|---|---|
| Start | 10.2, 8.8, 9.8 | 7.2, 7.7, 7.3 | |
| Read-ahead under TLS, one `writev` per chunk, no read barrier for `Welcome`, and mimalloc | 13.2 | 8.3 | no |
| The same with glibc's allocator, and batches decoded without a copy | 8.7, 9.9 | 6.7, 6.9 | yes |

These four changes were not timed one by one. Raft's context switches fell from 4,300 to 3,200 per run, which is the
read barrier.

- **Wrong guess: the allocator.** mimalloc cut page faults from 18,000 to 3,200 but doubled the resident memory with
  huge pages, and system time rose. Without huge pages it faulted twice as often as glibc. Preloaded into the devices of
  a storm it gained nothing: 47.2 s against 48.0 s.
- **Wrong guess: `perf record -p` shows the truth.** It put 10% in `finish_task_switch` and raised the total by a third.
  Sampling the cores instead does not.
- zstd level 3 was 14% of the devices' CPU in a storm. Level 1 is used; its gain was not separated from the noise.

### Switches, each alone

Commit 815f931 has each option behind an environment variable. An idle 32-core VM, 500 capacity reconnects at the full
workload's rate, three runs. All rows after the first have fat link-time optimization.

| Option | ms per reconnect | Why it is not kept |
|---|---|---|
| Start | 5.38, 5.27, 4.87 | |
| Fat link-time optimization | 5.05, 5.19, 4.81 | Minutes of serial build time for 3% |
| `O_DIRECT` for the WAL | 4.95, 4.82, 4.88 | Within the noise, and a follower's catch-up would read the disk on the Raft thread |
| Appends to the second follower wait for a tick or 256 KiB | 5.07, 4.85, 4.86 | Within the noise |
| The same with 1 MiB | 4.75, 4.78, 4.64 | It puts 1 MiB ahead of a gate entry, four times the cap |
| Bulk proposals wait for a 20 ms slot that all nodes share | 4.98, 4.73, 4.60 | Held decisions' p99 rose from 54 to 70 ms |
| One worker thread on two cores | 4.59, 4.62, 4.87 | Workers do half of the work, so it lowers the peak rate |
| aws-lc-rs instead of ring | 5.30, 5.38, 5.18 | Slower |
| glibc with huge pages and one arena | 5.35, 4.79, 4.97 | No gain |
| jemalloc | 5.06, 4.96, 5.05 | No gain |
| jemalloc with huge pages | 5.26, 4.68, 5.24 | No gain |
| `O_DIRECT`, 1 MiB, one worker, aws-lc-rs and jemalloc with huge pages | 4.68, 4.73, 4.49 | |

**Wrong guess: wakeups are half of the cost.** On a busy machine the profile said so, and I expected these switches to
reach 3.3 ms together. On an idle one no switch gains more than 7%. What remains follows the bytes: a reconnect's 150 KB
is written six times and crosses a socket seven times, and the kernel zeroes and copies each of those pages. Reaching
4 ms needs fewer copies, such as a WAL that doubles as the households' tail files. That was not built.

An idle cluster's heartbeats are about 0.2 ms of the capacity workload's figure, because it divides 20 s of CPU time by
1,000 reconnects. That workload stays below the indexing threshold; `storage.md` has the amortized cost.

### A fix that tripled the cost

4f106b3 corrected a needless refusal after a cloud restore, by comparing the versions of every key that the scan had
found changed. That lookup decompresses the records that hold the key's values, and a held action's keys have nearly
always changed. No test counts such work, and the workload was not run after the fix.

The figures below are from 350 capacity reconnects on a 32-core VM whose host was busy. One binary gave 5.9 and 7.1 ms
a quarter of an hour apart, so the small gains are read from the profile, which inflates them by about a fifth.

| Change | Before | After | Kept |
|---|---|---|---|
| Compare versions only for a read that precedes a recovery | 20.0 ms | 6.3 ms | yes |
| Queue payloads for a socket by reference | 232 us in the copy | under 60 us; the encryption now takes the cache misses | yes |
| No keepalive timer for a permit that is granted at once | 69 us, nearly all in waking the other worker | not in the profile | yes |
| The last two, the time slices and the devices' early upload together | 6.35 ms | 5.90 ms | |
| A checkpoint at every 8 MiB, so that the WAL reuses its files in a burst | 6.57, 7.48 ms | 6.98, 7.04 ms | no |
| `fallocate` for a new WAL file | 6.57, 7.48 ms | 6.75, 7.47 ms | no |

**Wrong guess: the last two would save 0.3 to 0.4 ms.** In isolation a synced 112 KB append cost 330 us of CPU to a
growing file, 226 us after `fallocate`, 191 us to a reused file and 166 us with `O_DIRECT`.

What remains, in us per reconnect under the profiler:

| Work | us |
|---|---|
| WAL on three nodes: write and sync | 1,055 |
| Raft's sockets and TLS | 670 |
| The Raft threads' other work, mostly wakeups | 790 |
| Sending the download | 520 |
| Accepting the connection, and its handshake | 500 |
| Household files on three nodes | 370 to 600 |
| Receiving, validating and encoding the upload | 540 |
| Gate | 220 |
| The workers' other work: wakeups, the allocator, and stacks that the profiler could not attribute | 1,370 |

With 2.7 times the writes, deletes, prefix reads and smaller households, a reconnect cost 15.5 ms, of which 3.9 ms was
indexing.

## The tail of the storm

| Storm, VM 2 | Before | Adaptive window and packed keys |
|---|---|---|
| Reconnect excess p99, ms | 375, 395 | 221 |
| Reconnect excess max, ms | 1,178, 1,226 | 384 |
| Held decision excess p99, ms | 251, 272 | 124 |
| Upload amplification | 1.53, 1.53 | 1.19 (1.23 on VM 1) |
| Download amplification | 1.13, 1.14 | 1.03 (1.04 on VM 1) |

VM 1 was disturbed during its run of the new version, and gave 369 ms against 397 ms. The download figure is the packed
keys alone, since the window does not affect it.

The slowest samples were the same devices in every run, so the cause was not load. There were three:

1. The uploader switched to a 1 MB window whenever one batch held a single device's writes. A hub's relayed history
   comes in long runs per device, so a watch queued seconds of data that the hub had already delivered.
2. The fixed 48 KB window for relayed history was below a hub's bandwidth-delay product.
3. A batch was 10 to 20% larger than the required bytes, which on a watch's link is hundreds of milliseconds. Storing
   keys uncompressed had been a deliberate choice (`log.md`); they are now compressed on slow links only.

## Weeks offline

A few laptops waited 5 s for their held decisions.

- **Wrong guess: the gate's scans.** Each held action scanned all writes since the laptop's cursor, so one scan now
  serves them all. The median held decision did not move (330 ms against 342 ms, on different VMs), nor did the tail.
  The change stays because it bounds the work by the history instead of by its product with the action count.
- Logging showed a recall that timed out because one connected holder did not release. The likely cause, not confirmed:
  the laptop's upload, 2.4 times its required bytes because superseded values are sent too, queues on the watch's
  3 Mbit/s link ahead of the recall. Propagation and escrow updates have the same tail. Sending the other devices only
  the live part of a large upload, or sending recalls outside the log, was not tried then. `slow-links.md`
  continues from here.

## Counting a reconnect against the prototype

The target was 2.4 to 3 ms, about twice the prototype of the I/O. **It is missed: the product costs 2.5 to 3 times the
prototype in the same minutes.** The changes below take about 14% from the executor in a heavy reconnect, together with
that hour's work on the gate, and nothing measurable from a small one.

All runs are on one 8-core VM, with one core per server. One binary cost 7.8 to 14.8 ms there within an hour, so totals
compare only with their neighbours. The devices' CPU time follows the VM's speed, and "share" is the executors' time in
percent of it.

| Name | Run |
|---|---|
| Heavy | `storm-capacity.toml` at scale 0.3 for 7 s, with 4,000 items per household. Idle time and 9 s of deferred work are divided by 300 reconnects, not 1,000 |
| Small | `storm-small.toml` at scale 0.3, with a 5 s window |
| Storm | `storm.toml` at scale 0.05 on three servers, with a 15 s window |

### What a heavy reconnect does

Under `strace`, at bb127d8: one round, one Raft entry and one WAL write per node. It sends 790 KB in 19 calls, of which 5
are large and about 8 are Raft's heartbeats and commit notices, and receives 396 KB in 18. No message was redundant but
the two that are merged below.

| Copies of an uploaded byte in user space | Before | After |
|---|---|---|
| Socket to frame, on the leader and on each follower | 2, or 3 for the first 64 KB | 1 |
| Frame to Raft entry, shared by both followers and the store | 1 | 1 |
| To a socket, for each follower and device | 2, and an allocation per record | 1 |

The entry was already encoded once for both followers, and validation already reused its zstd context and its buffer.

### Each option

| Option | Gain | Kept |
|---|---|---|
| [Records protected in place](tls.md#the-record-layer) (24e13b7) | Share 14.9, 15.9, 15.8 before; 14.1, 16.0, 15.7 after. In profiles, records fell from 1.15 times the validation's time to 0.90, 1.04 and 1.06. An idle connection took 8.6 KB, against 10.0 and 11.0 on another machine before; at a88c261 it took 10.0 and 9.7, for an untraced reason | yes |
| One read per frame, and one pass to encode it. The ticket shares the first reply's write, and a short last chunk that of its predecessor. A device's own upload is assigned as a whole | Together, share 14.8, 15.2 before; 14.6, 14.6 after. In the profile, the assignment's 80 us and the sizing pass's 55 are gone. Not timed one by one | yes |
| One live connection for two nodes | In the storm's profile, receiving Raft packets fell from 475 to 200 us, and sending rose from 784 to 844, at equal time for handshakes. Four fifths of a receive had been TCP's own acknowledgement | yes |
| `TCP_DEFER_ACCEPT`, preloaded | Small: 22 to 25 switches against 26, but 3.02, 3.35, 3.25 ms against 2.97, 2.92, 2.98 | no |
| glibc with a larger thread cache and 1 MiB of padding | Small: 2.54, 2.74, 2.52 ms against 2.65, 2.62, 2.71, and 12 MB more memory | no |
| glibc with one arena and no trimming; also with huge pages | 47 and 6 faults against 59; 9.48 against 8.83 ms, and 11.41 against 12.58, once each | no |
| mimalloc with huge pages, preloaded | 3 faults, but 12.9 and 11.8 ms against 7.6 and 8.3, and three times the memory | no |
| aws-lc-rs | Only its primitives were timed: 256 KiB sealed in 23 to 26 us against 49 to 52, X25519 in 41 to 45 against 89 to 99, signatures equal. That bounds the gain at 170 us, or 2%. Its first random number takes 52 to 75 ms | no |
| Fat link-time optimization with one codegen unit | Small: share 32.1, 32.5, 31.4 against 33.8, 34.8, 32.8. Heavy: 14.3, 15.1, 16.8 against 15.1, 17.9, 17.7. The last step alone took over 7 CPU minutes on one core | as the profile `production` |
| Tickets that survive a device's restart | About 220 us by the profile, for four devices in five. rustls 0.23 cannot construct a client's ticket from bytes | not built |
| A pool of buffers | See below | not built |

| bb127d8 against a88c261, which also has that hour's storage and gate changes | Before | After |
|---|---|---|
| Heavy, ms | 14.76, 10.04, 12.59 | 13.73, 9.02, 13.26 |
| Heavy, share | 20.2, 17.3, 19.0 | 17.0, 14.6, 16.8 |
| Heavy, page faults; context switches | 54 to 62; 35 | 61; 39 to 42 |
| Small, ms | 3.28, 3.75, 4.02 | 3.71, 3.93, 3.80 |
| Small, share | 35.8, 35.1, 37.8 | 36.0, 36.4, 36.0 |
| Storm, with the shared connection on a86c199: ms | 10.68, 12.40, 13.35 | 11.03, 11.06, 12.43 |
| The same: gate p99 in the storm, ms | 9.2, 8.5, 20.8 | 8.9, 9.4, 16.1 |
| The same: reconnect p99, ms | 63, 86, 58 | 83, 87, 85 |

The storm's reconnect tail is worse in two of three pairs. Its cause is not traced.

- **Wrong guess: the copies are the cost.** Removing half of them gained 2 to 3%. A copy from the processor's cache takes
  5 us for a whole upload; what the profile shows as `memmove` is the first touch of cold memory, which some step must make.
- **Wrong guess: a pool removes the page faults.** They are not churn but growth: after a cold start the leader's cache
  keeps every upload. A fault costs 2.9 us for a page that the guest has used before, and 17 us for one that the host must
  supply. A huge page usually needs the host, which is why mimalloc loses. A pool could only move that cost to the node's start.
- **A small reconnect costs a third of a heavy one.** Its 2.7 ms in a profile are the handshake 0.58, the WAL 0.45, socket
  calls 0.44, Raft 0.25, and no other part above 0.16.
- **Idle CPU time with 19,000 connections was the scrub,** 42 ms a second for 3,800 small households. The connections cost next to none.
  At a88c261 an idle cluster cost 10.7 ms a second against 6.3 before, from the stall alarm. e881535 changed that after these runs.

### The remaining gap

Profiles of a88c261 and of the prototype at 50 reconnects a second, minutes apart, in a slow period of the VM. Without the
profiler the prototype's two designs then cost 3.8 to 3.9 and 3.9 to 4.4 ms; in a fast period, 2.1 and 3.1. Its page faults
are left out, since the profile includes its start.

| us per heavy reconnect, three nodes | Product | Prototype, best | Prototype with two writes, ring and no tickets |
|---|---|---|---|
| WAL and household files; for the product, with their threads' other work | 2,203 | 575 | 1,457 |
| Kernel: sending, with the receivers' wakeups | 1,551 | 944 | 1,031 |
| Kernel: receiving | 275 | 363 | 320 |
| Kernel: accepting, `epoll` and wakeups; the monitor | 686 | 485 | 616 |
| Page faults | 315 | | |
| Handshake 796, records 555 and frames 301; for the prototype, all of its user time | 1,652 | 1,401 | 1,972 |
| Raft | 668 | | |
| The runtime, the executor and the household's task | 572 | | |
| Validation | 533 | | |
| The authority and its reads | 345 | | |
| The gate, for three actions | 339 | | |
| Indexing of system keys, and the scrub | 275 | | |
| Total | 9,414 | 3,768 | 5,396 |

Of the 5.6 ms above the best prototype, 2.7 are work that it does not do, 1.6 the disk, 0.6 sending, and 0.7 the rest.

## A saturated VM, 86d276d against 9e4b577

`storm-capacity.toml` at scale 0.4, with servers and devices on one 8-core VM, in three alternating runs:

| | 86d276d | 9e4b577 |
|---|---|---|
| Server CPU per reconnect, ms | 11.43, 11.15, 12.06 | 9.58, 11.51, 11.10 |
| `reconnect_excess_ms` p99 | 3,018, 2,372, 2,471 | 3,093, 3,853, 3,611 |

The CPU ranges overlap. The p99 is worse in each pair, and the cause is not traced.
