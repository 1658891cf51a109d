# The figures of release 0.1.0

These were measured shortly before the release, at the commits named below. Servers and devices shared one otherwise idle
32-core AMD EPYC VM with one disk, and every workload passed the history checker. `docs/performance.md` has the current
figures.

## Workloads

The first figure in each cell is from commit fb4c4fd. The second is from 8f4d4ad, which lacks one fix for cloud
restores. The VM's host took 0.4 cores on average from the first `storm` and `storm-failover` runs.

| Workload | Measure | Result | Target | |
|---|---|---|---|---|
| `storm` | Reconnect p99 | 102, 106 ms | 250 ms | met |
| | Held decision p99 | 95.6, 100.3 ms | 100 ms | met in one run |
| | Online gate p99, before the storm | 9.3, 9.0 ms | 10 ms | met |
| | Online gate p99, in the storm | 13.7, 12.8 ms | 10 ms | missed |
| | Propagation p99 | 10.9, 10.3 ms | 25 ms | met |
| | Upload amplification | 1.08, 1.08 | 1.5 | met |
| | Download amplification | 0.95, 0.94 | 1.5 | met |
| `storm-failover` | Reconnect p99 | 157, 162 ms | 1,000 ms | met |
| | Longest online gate wait | 818, 814 ms | 1,000 ms | met |
| | Online gate p99, between the faults | 12.7, 9.3 ms | 10 ms | met in one run |
| `storm-capacity` | Server CPU per reconnect, three replicas | 6.8 ms | 4 ms | missed |
| | Reconnect p99 | 40 ms | 1,000 ms | met |
| `weeks-offline` | Storage amplification, worst replica | 1.06, 1.06 | 1.5 | met |
| | Download amplification | 1.07, 1.08 | 1.5 | met |
| | Reconnect p99 | 538, 523 ms | 1,500 ms | met |
| | Gate p99 | 39, 145 ms | 25 ms | missed |
| | Escrow update p99 | -23, 18 ms | 500 ms | met |

![Latency over time in the storm, in milliseconds, for all cohorts. Values below 0.1 are drawn at 0.1](../docs/images/storm-latency.png)

## Against the baseline

Commit 8f4d4ad and the [baseline](baseline.md) ran alternately on a second VM of the same size, on which the
same work takes about a fifth less CPU time. The storm is `storm.toml` with `peer_sync = "none"`. Each commit uses its
own fleet runner.

| | Baseline | homestate |
|---|---|---|
| `storm-capacity`: server CPU per reconnect, ms | 6.0, 5.6, 5.3 | 4.9, 5.2, 5.1 |
| `storm-capacity`: reconnect p99, ms | 76, 68, 69 | 42, 44, 44 |
| Storm: reconnect p99, ms | 788, 438, 670 | 139, 141, 139 |
| Storm: held decision p99, ms | 739, 215, 614 | 10, 16, 9 |
| Storm: online gate p99, ms | 15.0, 13.2, 23.0 | 9.6, 12.6, 9.0 |
| Storm: server CPU, s | 142, 129, 142 | 139, 153, 126 |
| Storm: device CPU, s | 567, 529, 558 | 328, 353, 305 |

## Peers

Three alternating runs on the first VM, at 8f4d4ad. PostgreSQL 18 has two synchronous standbys. Loro and Automerge keep one
copy in memory, with no network. [The peer benchmarks](../bench/README.md) say what each guarantees and how it is tuned.

| | homestate | PostgreSQL | Loro | Automerge | Target |
|---|---|---|---|---|---|
| Server CPU per reconnect, ms | 6.5, 6.3, 6.3 | 27.8, 28.9, 30.9 | 7.7, 5.7, 8.8 | 90, 91, 114 | A tenth of PostgreSQL's: missed |
| Gate commits per server CPU second | 4,105, 3,584, 3,035 | 2,058, 2,208, 1,979 | | | 4 times PostgreSQL's: missed |
| Gate commits per second, 64 clients | 8,311, 7,663, 6,541 | 4,241, 4,557, 3,986 | | | |
| Gate p99, ms | 12, 13, 19 | 34, 32, 36 | | | |

## Overload

`storm-overload.toml` sends waves of returning devices to three one-core servers. Throughput is counted from a wave's
start until 90% of it has finished. The two runs are of the same two commits.

| Offered reconnects per second | Finished per second | Reconnect p99 |
|---|---|---|
| 600 | 543, 540 | 0.55, 0.52 s |
| 840 | 587, 634 | 3.5, 2.7 s |
| 3,500 | 655, 665 | 10.0, 9.7 s |

In the last wave the online devices' gate p99 was 38 and 35 ms, against a target of 50 ms. A server's resident memory
peaked at 415 MB.

## Idle connections

19,000 idle connections take 16.7 KB each in user space, which misses the target of 16 KB. Three nodes use 0.0135 cores
with them and 0.0125 without. By extrapolation, 100,000 take under a hundredth of a core. One run:

```sh not-run
cargo test --release -p homestate-cli --test server -- --ignored --nocapture measure_idle_connections
```

An idle node of `homestate cluster up` uses 0.6% of a core in a cluster of 6, 1.0% in one of 25 and 2.0% in one of 100.

## What bounded the misses

- **A reconnect's CPU time** has no hot spot. An upload is written six times and crosses a socket seven times, and the
  estimate for that work alone is 2.4 ms. Thread wakeups, disk syncs and page faults, which are expensive on a VM, are
  much of the rest. `storm-capacity` stays below the indexing threshold; [amortized indexing](../docs/storage.md#measurements)
  adds about 2 ms, and more in a larger household. [The journal](reconnect-cost.md) has the profile.
- **A gate commit's** [profile](gate-cost.md) is flat too: half is in the workers and half in replication
  and storage.
- **The gate's p99** includes spends that must recall escrow from every connected holder, which takes 150 to 170 ms
  with a watch online. They are about 0.5% of the storm's samples and 1% of those of `weeks-offline`.
- **The slowest held decisions** follow a large backlog that a hub has relayed. The device waits a round trip to learn
  which of those writes the cloud already has.
