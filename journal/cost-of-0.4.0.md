# What 0.4.0 costs against 0.3.0

Do the new features cost a household that does not use them? The target is at most 3%. **It is missed,** for a reconnect and for a gate commit.
[Performance](../docs/performance.md#against-postgresql-and-earlier-versions) has every run of the final comparison.

## The final comparison

Three rounds ran bba76eb, 984b730, 452c807f and PostgreSQL 18.6 in that order, with no warm-up, on an otherwise idle 32-core AMD EPYC VM.
Each step was `bench/run --repeats 1 --scale 0.5` for one system and one benchmark, and all 24 exited 0. Each commit used its own release build and its own
copy of the benchmark. Later commits, which change Raft's catch-up, the admission of handshakes and the fleet runner's observers, were not timed.

| Time that the VM's CPUs waited for the host's, s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| bba76eb and 984b730, of 1,040 to 1,090 CPU s | 32.2 | 52.3 | 9.4 |
| 452c807f and PostgreSQL, of about 830 CPU s, or 1,900 with `storm-steady` in round 1 | 25.7 | 0.9 | 0.6 |

- **The cost may be understated,** because the earlier versions waited more. The ranges of 0.4.0 and 0.3.0 do not overlap in either CPU figure, but
  their gaps are about 1%. The three pairs give +12%, +13% and +3% for a reconnect, and -14%, -21% and -12% for the gate.
- **A reconnect costs what it did at the baseline.** Those ranges overlap. The gate commits 2.2 times as much per CPU second.
- **The gate's rate and latency are not comparable with the earlier versions'.** [The benchmark changed](gate-time.md#each-change): each device now has its own runtime.
- **`storm-steady` ran once,** at scale 0.25 with the archive, for lack of time. PostgreSQL's run exceeded the 60 s allowed for it, so there is no ratio.
  At that scale, [a build before 0.2.0](peers.md#the-published-runs) took 7.12 ms and PostgreSQL 38.9 ms on another VM.
- **A smaller scale raises homestate's cost per reconnect,** so the ratio to PostgreSQL is not comparable with [0.2.0's at full scale](measurements.md#020-against-010).

These runs were not profiled. [Earlier profiles](reconnect-accounting.md#where-040s-20-came-from) attribute the largest part of a reconnect's increase to heartbeats,
and [a gate commit's](gate-time.md) to the audit trail.

## Earlier comparisons

`bench/run --systems homestate --repeats 1 --scale 0.5`, alternately. All gate devices shared one runtime on both sides.

| | c652c945 | 0.3.0 | Change of the median |
|---|---|---|---|
| Server CPU per reconnect, `storm-capacity`, ms | 5.80, 6.14, 5.82 | 4.59, 5.08, 4.86 | +20% |
| Gate commits per server CPU second | 3,880, 3,620, 3,565 | 4,674, 4,481, 4,635 | -22% |
| Gate commits per second | 8,356, 8,061, 7,909 | 6,626, 6,502, 6,584 | +22% |
| Gate latency p50, ms | 7.37, 7.58, 7.71 | 9.15, 9.30, 9.20 | -18% |
| Gate latency p99, ms | 13.7, 14.1, 14.9 | 19.1, 19.4, 19.2 | -27% |
| Wall time of the run, s | 79.8, 79.9, 75.0 | 73.9, 74.3, 73.8 | |
| Time that the VM's CPUs waited for the host's, s | 1.2, 3.8, 8.8 | 1.0, 2.3, 2.2 | |

No two ranges overlap in the first five rows. The waits are under 2% of a run's 480 to 530 CPU seconds, and the first pair, which waited least, gives +26% and -17%.

On another VM:

| | 761b13e9 | 0.3.0 | Change of the median |
|---|---|---|---|
| Server CPU per reconnect, ms | 6.12, 5.41, 5.65 | 4.63, 5.02, 5.27 | +13% |
| Gate commits per server CPU second | 4,040, 3,760, 4,044 | 4,705, 4,512, 3,755 | -10% |
| Gate commits per second | 6,807, 6,490, 6,739 | 6,747, 6,491, 5,858 | +4% |
| Gate latency p50, ms | 8.88, 9.31, 8.96 | 8.98, 9.32, 10.26 | -4% |
| Gate latency p99, ms | 18.4, 19.6, 18.9 | 18.7, 19.7, 22.8 | -4% |
| Wall time of the run, s | 79.4, 79.7, 79.8 | 74.1, 75.1, 80.2 | |
| Time that the VM's CPUs waited for the host's, s | 5.0, 4.3, 3.0 | 0.9, 10.5, 25.0 | |

So both CPU costs probably grew between 761b13e9 and c652c945, while the gate's rate and latency improved. No commit was bisected.

A comparison of aaff50d1 ran on a contended host: 5.05 to 5.61 ms per reconnect against 4.78 to 6.88, and 2,324 to 4,476 commits per
CPU second against 2,612 to 4,369. It could not have shown a change of this size, so part of the cost may precede that commit.
