# Earlier and detailed measurements

[Performance](../docs/performance.md) and [Scale](../docs/scale.md) have the current figures and the methods. This file has the comparison
with 0.1.0, superseded runs and detailed tables. Figures are from 0.2.0 or earlier, unless a section names a release.

## Losing a region on 0.3.0

These runs of `region-loss` alternated with [those of 0.4.0](../docs/performance.md#workloads), which preceded df6df8f5.

| Excess over the link's minimum, ms | 0.3.0 |
|---|---|
| Longest online gate wait | 1,377, 1,309, 1,304 |
| Gate p99 before the fault | 80, 78, 79 |
| Gate p99 after the failover | 979, 978, 975 |
| Propagation p99 in the outage | 22,601, 24,314, 21,564 |
| Reconnect p99 | 1,720, 1,724, 1,722 |
| Held decision p99 | 1,720, 1,724, 1,721 |

## 0.2.0 against 0.1.0

The three columns ran alternately on one VM, 0.1.0 with its own copy of the benchmark.

| | homestate | Release 0.1.0 | PostgreSQL 18 |
|---|---|---|---|
| Server CPU per reconnect, `storm-capacity`, ms | 4.44, 4.56, 4.43 | 4.65, 5.21, 5.22 | 28.0, 29.9, 28.1 |
| The same without PostgreSQL's vacuum | | | 23.5, 24.9, 23.4 |
| Server CPU per reconnect, `storm-steady` at scale 0.4, ms | 6.12, 6.55, 6.82 | | 36.5, 40.6, 40.3 |
| The same without PostgreSQL's vacuum | | | 33.8, 36.9, 36.9 |
| Gate commits per server CPU second | 5,984, 5,328, 5,515 | 4,960, 4,213, 4,129 | 3,567, 3,182, 3,459 |
| Gate commits per second | 7,549, 7,100, 7,322 | 8,322, 7,862, 7,747 | 7,220, 6,299, 6,597 |
| Gate latency p50, ms | 8.0, 8.5, 8.2 | 7.6, 7.9, 8.0 | 8.2, 9.5, 9.0 |
| Gate latency p99, ms | 17.7, 18.8, 18.3 | 12.0, 12.8, 13.0 | 22.0, 23.6, 23.3 |

Against release 0.1.0, at the median, a reconnect costs 15% less
and the gate commits 31% more actions per CPU second. Its closed loop is slower: 7% fewer commits a second, and a p99 that is 43% higher.

## `storm-failover` at scale 0.1

On an 8-core VM, reconnect p99 was 158, 159 and 172 ms (target 1,000, met), the longest online gate wait 510, 337 and 599 ms (target 400, met once),
and online gate p99 27 to 30 ms (target 10, missed). The docs keep the run at full scale.

## With the archive

On 0.2.0, `storm` ran at scale 0.1 on an 8-core VM, with the fleet runner's S3 mock (`--archive`, `--store-idle-timeout-s`). Each value is one
run, and the first two rows alternated, as did the last two. Every run passed the checker.

| Archive's store | Idle time | Reconnect p99, ms | Online gate p99 in the storm, ms | Server CPU per reconnect, ms |
|---|---|---|---|---|
| None | | 67, 55, 63 | 17, 13, 12 | 26.9, 22.1, 20.4 |
| 100 ms a request | 7 days | 71, 68, 61 | 12, 10, 7 | 30.0, 26.6, 20.4 |
| Down | 7 days | 64 | 9 | 23.5 |
| 100 ms a request | 10 minutes | 329, 329 | 15, 8 | 27.2, 28.3 |
| Down | 10 minutes | Until the store returns | 12, 13 | 30.2, 39.9 |
| None, at scale 0.25 | | 78, 112, 68 | 14, 22, 10 | 18.9, 22.2, 14.8 |
| 100 ms a request, at scale 0.25 | 7 days | 74, 77, 73 | 10, 13, 10 | 21.0, 20.6, 19.4 |

With the default of 7 days no returning device waits for the archive. With 10 minutes each waits for two or three requests.

An answer to the cloud service waits for two requests, and for the node's next segment, which starts at most every 25 ms. With a
directory, three nodes on one busy machine and a development build, 200 sequential puts had a median of 26 ms, against 3 ms
without an archive.

## The storm on 0.1.0

![Latency over time in the storm on release 0.1.0, in milliseconds, for all cohorts. Values below 0.1 are drawn at 0.1](../docs/images/storm-latency.png)

## Overload

Measured on release 0.1.0. `storm-overload.toml` sends waves of returning devices to three one-core servers. Throughput is
counted from a wave's start until 90% of it has finished.

| Offered reconnects per second | Finished per second | Reconnect p99 |
|---|---|---|
| 600 | 543, 540 | 0.55, 0.52 s |
| 840 | 587, 634 | 3.5, 2.7 s |
| 3,500 | 655, 665 | 10.0, 9.7 s |

In the last wave the online devices' gate p99 was 38 and 35 ms, which met the target of 50 ms. A server's resident memory
peaked at 415 MB.

## What bounds the misses

- **A reconnect's CPU time** has no hot spot. In [the profile](reconnect-cost.md#the-remaining-gap) the disk takes 23%,
  sockets and wakeups 27%, TLS and framing 18%, Raft and the runtime 13%, and validation, the authority and the gate 13%. A
  reconnect with a hundredth of the writes (`storm-small.toml`) costs a third as much.
- **A gate commit's** [profile](gate-cost.md) is flat too: the kernel takes over a third, and evaluating the action a
  tenth. The nodes batch commits in cycles to save CPU time, and a closed-loop client waits a whole number of them.
- **The gate's p99 with a tight budget** is a spend that needs a watch's share, and so waits for its 120 ms round trip.
- **Busy households** ran with two cores for all devices, which [planning refused actions again](held-backlog.md)
  saturates. Their slowest gate request is a hub's during the import.
- **The slowest held decisions in a storm** follow a large backlog that a hub has relayed. The device waits a round trip to learn
  which of those writes the cloud already has.

## Other figures of 0.2.0

These are from 0.2.0 or a build shortly before it, and were not measured again.

| Measure | Result | Target |
|---|---|---|
| `busy-households` at scale 0.25 on 8 cores: gate p99, ordinary households | 15, 16 ms | 10: missed |
| Gate p99, busy households | 441, 482 ms | 100: missed |
| Propagation p99 | 15, 15 ms | 25: met |
| Longest held decision | 1,096, 1,126 ms; up to 3.1 s with a lagging load generator | 1,000: missed |
| Longest reconnect | 1,001, 1,102 ms | 2,000: met |
| A node's user-space memory for each of 19,000 idle connections (the ignored test `measure_idle_connections`) | 10.0, 9.7 KB | 10 KB |

On a VM where a reconnect cost 0.1.0 6.3 ms, an in-memory reconnect cost Loro 5.7 to 8.8 ms and Automerge 90 to 114 ms.

## Growth

On 0.2.0. `scripts/measure-growth.py BINARY` times about 60 operations with 400-byte values and 256 MB for each device process, in one run on a
busy 8-core VM. The last table is from three runs of `scripts/measure-limits.py BINARY` there.
[The cloud's `list`](../docs/performance.md#growth-and-overload) was measured again on 0.4.0.

| Items | 110,000 (46 MB) | 1,100,000 | Ratio |
|---|---|---|---|
| `get`, `put`, `status`, an empty `sync`, actions, budgets | | 0.1 s at most | |
| `import` | 3.1 s, 26 MB | 39 s, 29 MB | 13 |
| `sync` that uploads them | 1.6 s, 31 MB | 29 s, 34 MB | 18 |
| `sync` that downloads them | 0.8 s, 32 MB | 12 s, 34 MB | 15 |
| `sync` that does both, and makes each a conflict | 4.0 s, 37 MB | 77 s, 85 MB | 19 |
| `list` | 1.3 s, 26 MB | 12 s, 38 MB | 10 |
| `list` through a daemon | 1.9 s, 33 MB | 19 s, 44 MB | 10 |
| `export` | 0.8 s, 23 MB | 10 s, 35 MB | 13 |
| `conflicts`, with every item in conflict | 1.4 s, 28 MB | 26 s, 42 MB | 18 |
| The daemon's HTTP `list`, 10,000 items a page | 1.2 s, 68 MB | 13 s, 84 MB | 11 |
| The daemon's `changes`, from the start | 1.6 s, 64 MB | 18 s, 84 MB | 11 |
| The cloud's `changes`, from the start | 7.4 s, 247 MB | 89 s, 411 MB | 12 |
| The cloud's `list` | 3.1 s, 172 MB | Unfinished after 200 s | Over 65 |

| Dimension | Sizes | Operation | Usual size | Ten times it |
|---|---|---|---|---|
| Overwrites of one item | 20,000 and 200,000 | `import` | 0.46 s | 3.9 s |
| | | `sync` that uploads them | 0.43 s | 3.0 s |
| Concurrent versions of one item | 200 and 2,000 | `sync` that uploads them, the slowest | 0.03 s | 0.08 s |
| Devices | 6 and 60 | Any | | 0.04 s at most |
| Unsynced `put` commands | 400 and 4,000 | `list` | 0.02 s | 0.05 s |
| | | The cloud's `changes` | 0.01 s | 0.35 s |
| Past actions | 9,000 and 90,000 | An empty `sync` | 0.03 s | 0.02 s |
| | | `action list` | 0.07 s | 0.92 s |
| | | The daemon's `action/list` | 0.06 s | 0.99 s |

| Load | Result | Target | |
|---|---|---|---|
| 200 concurrent cloud writes of 8 MB | 409 to 601 MB on the largest node. 0 to 31 got 503 with `Retry-After`, and the rest succeeded | Bounded by the budgets | met |
| 500 concurrent lists of 1 MB items | 361 to 387 MB. All succeeded | The same | met |
| 200 unread pages and 100 unfinished bodies | 287 to 430 MB. The bodies' connections were closed after 20 s | Bounded, with timeouts | met |
| 1,100 idle connections to a daemon | `status` takes 2 to 7 ms, and the daemon 27 MB at most | It keeps serving | met |
| A household's gate while the cloud service pages its 110,000 items | p99 5.9 to 8.0 ms, against 5.5 and 6.7 ms when quiet. Beside the build, 76 to 93 ms against 8.5 | Twice the quiet value | met in two runs |
| Paging 110,000 items | The table above | 1.5 s through each interface | met by the command and the daemon's HTTP; missed by the command through a daemon and by the cloud |
| `list`, `import` and `export` of 460 MB | The table above | 100 MB | met |
| An upload that would fill the nodes' disks | Test `household_that_fills_the_disks_affects_only_itself_and_can_be_deleted` | Only that household is affected | met |
| An MCP `recall` of many items | Pages of 48 KB. Test `pages_fit_a_context_and_only_the_last_satisfies_a_required_read` | About 20,000 tokens a page | met |

## Interface latency on 0.1.0

Median / p99 in microseconds, from one serial client, with 250-byte values and a three-node cluster on loopback. A time includes the client's encoding and parsing. `put` includes a disk sync.

These figures come from one run on a 32-core VM that other work loaded heavily (load average 18 to 55). Differences between rows in `put` and in gated actions are mostly noise.

```sh
cargo test --release -p homestate-cli --test end_to_end latency -- --ignored --nocapture
```

| 1,000 items | put | get | list of 20 | gated action |
|---|---|---|---|---|
| Rust library | 1,636 / 8,403 | 127 / 208 | 143 / 285 | 7,828 / 22,070 |
| HTTP, daemon | 4,611 / 20,147 | 313 / 5,057 | 918 / 6,280 | 10,333 / 31,050 |
| HTTP, cloud node | 4,098 / 13,352 | 1,470 / 8,014 | 1,758 / 8,877 | 5,262 / 13,637 |
| MCP, daemon | 12,038 / 27,006 | 2,493 / 10,724 | 4,773 / 14,801 | 30,935 / 53,098 |
| MCP | 15,436 / 22,898 | 12,387 / 19,577 | 15,554 / 22,432 | 27,709 / 53,622 |
| Command, daemon | 17,515 / 34,282 | 13,258 / 27,910 | 12,896 / 24,783 | 38,665 / 69,378 |
| Command | 13,274 / 20,625 | 11,027 / 22,396 | 11,586 / 15,842 | 26,329 / 52,785 |

| 200,000 items (50 MB) | put | get | list of 20 | gated action |
|---|---|---|---|---|
| Rust library | 1,209 / 18,183 | 139 / 245 | 157 / 332 | 7,590 / 13,406 |
| HTTP, daemon | 2,592 / 12,112 | 434 / 1,778 | 1,135 / 4,552 | 16,192 / 36,966 |
| MCP, daemon | 9,101 / 28,342 | 2,851 / 11,269 | 3,329 / 5,730 | 21,263 / 32,564 |
| MCP | 17,732 / 25,243 | 16,822 / 42,188 | 20,214 / 49,726 | 44,198 / 77,672 |
| Command, daemon | 11,735 / 17,794 | 10,584 / 13,415 | 11,341 / 18,619 | 21,612 / 46,731 |
| Command | 14,805 / 30,571 | 13,518 / 23,457 | 13,072 / 23,391 | 32,925 / 78,695 |

From Python on 0.2.0 (`crates/homestate-ffi/tests/python/measure_latency.py`), the median `get` of one hot key takes 18 to 29 us of CPU time, a list of 20 takes 87 to 155 us, and a list of 1,000 takes 2.2 to 4.3 ms (four runs on 20,000 items, load average about 65).

## The stand-in on 0.1.0

`stand-in.toml` has 20,000 devices with skewed clocks in 4,000 households of 20 to 50 MB. It runs on 48 two-core servers
in three zones and 150 one-core machines for the devices.

| Time, s | Script |
|---|---|
| 20 to 90 | 12,000 devices return after three days offline, to cold servers |
| 25 to 70 | At the storm's peak, one zone's 16 servers go silent. They are killed at 60 s and restart at 70 s |
| 105 to 110 | Every household re-splits its escrow while 3,200 devices are partitioned |
| 125 to 145 | Those devices return |

The checker covered 334 million writes, 1.8 million reads, 49,691 commits (18,546 of them offline spends), 48,979
refusals and the final state of 32,000 replicas. Setup takes up to 6 minutes and verification up to 3.5. A server stores
2.6 to 6.4 GB, and a machine with 135 devices needs 3.4 GB of disk and 1.3 GB of memory.

That run's invites ignored zones, and its longest gate wait was 29 s. The latencies below are from a run with the
current invites, the same servers, devices and script, 500 items in each household, and six 8-core machines for the
devices.

| Measure | p50 | p99 | Longest |
|---|---|---|---|
| Online gate, before the storm | 13 ms | 36 ms | 62 ms |
| Online gate, while the zone is gone | 13 ms | 918 ms | 1,362 ms |
| Online gate, from the zone's return on | 11 ms | 33 ms | 223 ms |
| Reconnect in the storm | 57 ms | 910 ms | 3,555 ms |
| Escrow re-split, including the links' round trips | 146 ms | 199 ms | 305 ms |
| Propagation, while the zone is gone | 13 ms | 28 s | 36 s |

That run had no heartbeats, without which an idle device notices a paused server only when it next sends something.

## Partitions and power loss

`storm-external-faults.toml` puts 20,000 devices on six two-core servers. The faults come from outside the processes.

| Fault | Longest online gate wait |
|---|---|
| One server receives nothing for 10 s, twice | 1.1 and 1.2 s |
| What one server sends to the others is lost for 10 s, twice | 1.0 and 1.9 s |
| One server is paused for 10 s | 0.9 s |
| One server loses power for 6 s | 0.6 s |
| All servers lose power for 5 s | 7.5 s |

The checker covered 4.4 million writes, 1.8 million reads, 58,360 commits and the final state of 32,000 replicas.

## Adding and draining a node on 0.1.0

`steady.toml` puts 300 households of 20 MB and 105 gate requests a second on six two-core servers. `cluster add-node`
adds a seventh, which receives 1 GB, and `cluster drain-node` empties it again.

| | Duration | Gate p99 before | Gate p99 during | Longest wait |
|---|---|---|---|---|
| Add | 14 s | 24 ms | 34 ms | 75 ms |
| Drain | 10 s | 23 ms | 38 ms | 213 ms |

## Storm throughput on separate machines

| 6 servers | Run 1 | Run 2 |
|---|---|---|
| Reconnect p99 at 60 a second for each server | 0.34 s | 0.37 s |
| at 80 | 0.53 s | 0.55 s |
| at 100 | 0.47 s | 0.79 s |
| at 120 | 2.3 s | 2.3 s |
| at 140 | 2.7 s | 3.3 s |
| Throughput at 140, reconnects a second | 729 | 702 |
| Throughput in the last wave | 804 | 785 |
| Online gate p99 in the last wave; the target of 50 ms is missed | 70 ms | 59 ms |
| Server CPU per reconnect, over the whole run | 7.3 ms | 7.2 ms |

On release 0.1.0, 24 servers with `--scale 4` reached 0.80 of the linear throughput from 6. Their knee was between 60 and
80, and their throughput in the last wave was 64% of their peak. The likely bound was the slowest server: the machines
differ in speed, and held 14 to 31 replicas each. That size was not measured again.

## Data beyond memory on 0.1.0

In `storm-cold.toml`, three one-core machines each store 7.1 GB and have about 0.5 GB of memory for the server and the
page cache; another process holds the rest. 1,000 devices return to households of 40 MB, while three households write
and act 200 times as often as the others.

| | Run 1 | Run 2 |
|---|---|---|
| Reconnect p50 and p99 | 58 and 314 ms | 72 and 855 ms |
| Online gate p99, before and in the storm | 20 and 22 ms | 20 and 92 ms |
| The busy households' gate p99 in the storm | 39 ms | 118 ms |
| A server's peak resident memory | 63 MB | 67 MB |

Both runs reported an error outside the measured phase: one final sync exceeded 10 s in the first, and setup ended 19 s
late in the second.

## Household size and count on 0.1.0

Server CPU per reconnect for `storm-capacity.toml` with 40 households and three one-core servers, on each of two 8-core
machines. With only 200 reconnects, idle time is a large part of it.

| Households | Machine 1 | Machine 2 |
|---|---|---|
| 2 MB, two runs | 12.8 and 16.8 ms | 8.4 and 12.7 ms |
| 50 MB | 9.8 ms | 5.6 ms |
| 2 MB, beside 4,000 other households | 12.1 ms | 8.6 ms |

## Several machines before 0.2.0

Each figure is one run on separate AMD EPYC VMs with 4 GiB a core and a round trip of at least 2 ms, of 0.1.0 or, where marked †, of a build before 0.2.0.
The checker had no finding. [Real machine faults](real-machine-faults.md) has the faults.

| Workload | Result |
|---|---|
| `storm-external-faults.toml`† | The longest online gate wait is 1.9 s for a one-way partition of a server, 0.9 s for its pause, and 7.5 s when all lose power for 5 s |
| `storm-knee.toml` | p99 passes 1 s at 100 to 120 reconnects a second for each core on 6 servers†, and at 60 to 80 on 24 |
| `storm-cold.toml` | With 7.1 GB and 0.5 GB of memory on each server, reconnect p99 is up to 855 ms and gate p99 92 ms. Both runs exceeded a timeout outside the measured phase |

## Workloads on 0.1.0

On the 32-core VM. The target of 400 ms is stricter than the workload file's criterion.

| Workload | Measure | Result | Target |
|---|---|---|---|
| `storm-failover` | Reconnect p99 | 157, 162 ms | 1,000: met |
| | Longest gate wait | 818, 814 ms | 400: missed |
| | Gate p99 between the faults | 12.7, 9.3 ms | 10: met once |
| `storm-overload` | Gate p99 at 3,500 reconnects a second on three cores | 38, 35 ms | 50: met |
| `weeks-offline` | Storage and download amplification | 1.06 and 1.08 at most | 1.5: met |
| | Reconnect p99 | 538, 523 ms | 1,500: met |
| | Gate p99 | 39, 145 ms | 25: missed |
| | Escrow update p99 | -23, 18 ms; 600 with another seed | 500: met twice |

## Server storage

Run `cargo run --release -- COMMAND` in [`bench/storage`](../bench/storage). The figures are from a 32-core AMD EPYC
VM with ext4 that other jobs were using, as the range of three runs.

**`reconnect [--engine E]`** is storage's share of one reconnect of `storm-capacity.toml` (1,000 writes up): the reads
on one replica, plus three times the writes and deferred work of one. It runs eight storms on 100 households, which
grow from 20,000 to 44,000 items. Each engine has 64 MiB of cache, and the page cache is evicted before each storm.

| Engine | CPU per reconnect | KB written per replica | Cold read of one user key |
|---|---|---|---|
| These files, mean of eight storms | 1.0 to 1.2 ms | 143 | 1.5 to 1.8 ms, with the value |
| These files, `--round-count 52`: deferred keys reach their bound | 4.6 to 6.5 ms | 186 | 1.0 to 1.3 ms, with the value |
| These files, `--erase-round-count 2`: an erase for every 10,000 writes | 37 to 38 ms | 666 | 1.1 ms, with the value |
| fjall, an index entry for each write | 14.8 to 15.7 ms | 467 | 0.8 to 1.3 ms, version only |
| SQLite, an index row for each write | 15.7 to 16.8 ms | 918 | 0.2 ms, version only |
| fjall, no index | 1.2 to 1.4 ms | 277 | |
| SQLite, no index | 1.1 to 1.3 ms | 160 | |

The rows for these files are from an 8-core VM, with 10, 2 and 3 households. Nothing reads their user keys during the
storms, so the first row leaves 60,000 deferred keys to the erase. There, a cold read of the most written key takes 5 ms.

**`aged`**: the erase is the largest cost. On each replica of a household of 100,000 items it takes 0.11 to 0.14 s after 1,000
writes, and 0.32 to 0.34 s after 10,000, which touch nearly every record. With ten times as much data as memory, a cold read takes
1.4 ms and a cold download of 4,000 writes 2.6 ms (one run).

**`checkpoint`**: with 20,000 households, one takes 0.3 to 0.4 ms of CPU, plus about 0.09 ms for each household that changed.

**`paging`**: 110,000 cold items that were written in random order are listed in 1.0 to 1.4 s on the 8-core VM. The
longest fetch takes 0.2 to 0.3 s, and a concurrent lookup for the gate at most 0.1 ms. A household above 256 MiB gets no read-ahead.

**`gate`**: six system lookups and a change scan take 17 µs together, an apply 0.4 µs, and the deferred work 13 to
14 µs per commit and replica. On a cold household with 499 records in its tail the lookups take 1.3 to 3.7 ms.

**`interference`**: while 139 MB are checkpointed, a synced 1 KB append has a p99 of 1.2 to 3.9 ms (four runs on the 8-core VM).

**`year`** runs the authority, this storage and two device stores for ten simulated years, with the default ages. A 50 MB
household gets 1,500 writes, 10 actions and 50 new actors a day, and one device is away for the fifth year. Metadata is every
stored byte except user values and one copy of the live keys. The table has the range of each year's last 100 days, as a share of
the uncompressed live state, from one run. `plot_year.py` draws its output.

![Metadata over ten years](../docs/images/server-metadata.svg)

| Year | Server metadata | Device metadata | Server files | Device files |
|---|---|---|---|---|
| 1 | 14.5 to 16.8% | 28.5 to 31.7% | 57.3 to 63.3% | 73.6 to 79.2% |
| 2 | 18.0 to 19.0% | 33.2 to 35.1% | 60.7 to 65.7% | 79.3 to 84.2% |
| 4 | 20.9 to 22.1% | 36.4 to 38.3% | 63.8 to 68.8% | 81.6 to 86.6% |
| 10 | 26.3 to 27.4% | 45.5 to 46.6% | 69.4 to 74.8% | 90.7 to 95.8% |

The server misses its target of 25% after ten years. With `--max-tombstone-days 240` it has 23.8 to 24.7%, but then every item
that a device creates while it is away for longer than that is flagged. Tombstones level off after 400 days. From then on
a year adds about one point on the server, from actors at about 10 bytes and [summaries](../docs/contracts.md#old-actions) at about 30.

## The device library

Run `cargo run --release -p homestate --example device_benchmark -- MODE DIRECTORY`. Keys are 32 random-order bytes, and
values average 338 bytes. The timings are ranges of three to six runs with disk syncs, on a virtual machine with AMD
EPYC cores: 8 for `catch-up`, and 32 for the rest. Its speed varies by up to 1.5 times.

**`catch-up`** syncs a 50 MB store from a peer over TLS on loopback, while another thread reads a random key every
100 µs. The receiver is a new process each time, and its files are in the page cache.

| | Bootstrap, 135,000 writes | 4,000 writes | 60,000 writes | Target |
|---|---|---|---|---|
| Open and first read, ms | 4.6 to 8.7 (empty) | 4.2 to 4.8 | 3.7 to 4.1 | 20: met |
| Thousand writes a second, with the handshake | 175 to 226 | 102 to 124 | 142 to 172 | 400: missed |
| CPU time, ms | 566 to 708 | 31 to 37 | 337 to 395 | |
| Read p99, ms | 0.25 to 0.55 | 0.38 to 0.63 | 0.28 to 0.72 | 1: met |
| Peak resident memory, MiB, of which 10.0 to 10.8 is code | 18.2 to 18.7 | 13.5 to 14.3 | 17.7 to 18.9 | 12: missed |

The index is the largest cost: with keys in random order, each step reads nearly all of its blocks, for up to 16,000 writes.
A build with `lto = "fat"` and `codegen-units = 1` maps less code, and peaks at 12.6 MiB for 4,000 writes.

**`operations DIRECTORY 20000`** gives the median CPU time, kernel included, of each operation on 20,000 items.

| Operation | CPU time |
|---|---|
| Read 1,000 pending writes for upload | 1.0 to 1.7 ms |
| Assign their positions | 2.7 to 4.3 ms |
| Apply 4,000 writes, with a merge of the index | 9.0 to 13.2 ms |
| The checkpoint after them | 3.7 to 4.9 ms |
| One put | 0.11 to 0.15 ms |
| One received write, or one assigned position | 0.09 to 0.14 ms |
| The first get of an item | 0.07 to 0.09 ms |
| A get of a cached item | 1 µs |
| An empty write and read transaction | 2 to 3 µs |

Repeated reads get cheaper, because the store splits the records that are read often and its item cache grows. In one run on
the 8-core VM, a get of a random item took 86 µs at first, 28 µs after 5,000 gets and 2.7 µs after 100,000.

## Consensus

The outage figures are from 0.4.0. The longest wait for a commit in 40 seeds, in simulated time:

| Fault | Cluster, round trip | Wait |
|---|---|---|
| One node is killed | 6 nodes, 44 ms | 190 ms |
| A zone is lost, and each survivor restarts twice with its own, an old or an empty disk | 6 nodes, 44 ms; 80 ms | 770 ms; 1,060 ms |
| One node is lost, and the same, each restart taking 1 s | 3 nodes, 8 ms | 1,920 ms |

When 2,000 shards on 6 nodes lose a zone, all have witnesses within 2 s, at 5.3 log entries and 2.7 kB of traffic each, and 305 WAL syncs in all. A node that is silent for 2 s costs each of its shards 8 entries, and one that is silent for 600 ms costs none.

An idle simulated node with 8 shards per node sends 40 packets/s in a cluster of 6, and at most 200 in one of 1,000. Each of 990 idle processes on 30 8-core machines took 1.0 to 2.7% of a core and 42 MB, and `cluster status` took up to 205 ms.

```sh not-run
CONSENSUS_SEEDS=0..40 cargo test --release -p homestate-consensus --test simulation outages -- --nocapture
CONSENSUS_SEEDS=100..10000 cargo test --release -p homestate-consensus --test simulation randomized
cargo run --release -p homestate-consensus --example commit_cost -- /tmp 400 64 4
```

## Escrow

Offline spends that were denied, for five devices that are offline half of the time and a cap of 12,000
(`cargo run --release -p homestate --example escrow_split`):

| Demand | Equal split | Automatic split |
|---|---|---|
| One device makes 68% of the purchases | 14.6% | 7.3% |
| One device makes 44% | 8.3% | 6.8% |
| Even | 5.8% | 6.6% |

An offline spend commits three times before its effect: to the store, to the guard, and to the store again. The first commit after an open adds two disk syncs.
Sending new actions to the gate syncs the guard once.

A fleet-wide revocation is one entry in the metadata group. Each node then pushes it to 250 active households a second per
worker thread.

Measured with 20,500 devices and six two-thread nodes. A quarter of the devices are partitioned and spending, none beyond
its share. One run of three cycles, with everything on an otherwise idle 32-core AMD EPYC VM
(`cargo test --release -p homestate-cli --test server -- --ignored --nocapture measure_revocation`):

| Phase | Reaches every connected device, s | Gate p99 at a device, ms | Gate p99 at a client with no store, ms |
|---|---|---|---|
| Quiet | | 5.1, 6.0, 5.5 | 4.1, 4.4, 4.0 |
| Revocation | 1.62, 1.62, 1.63 | 13.8, 7.6, 10.2 | 5.6, 7.1, 9.0 |
| Re-split | 1.62, 1.62, 1.62 | 5.8, 5.3, 5.0 | 4.9, 4.2, 4.0 |

The targets are 2 s, and a gate p99 within twice its quiet value. One revocation of the three missed the second target at
a device, and another at a client with no store. A command's p99 is over about 325 actions.

## Evaluating a commit

The leader evaluates a commit with a grant and a spend in 20 to 27 µs for one prefix read, and 23 to 60 µs for 8 key reads, with 8 or
50,000 items (`cargo run --release -p homestate-server --example gate_cost`, an 8-core VM, three runs). An old read adds a scan of the keys
written since.
