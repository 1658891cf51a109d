# What 0.4.0 costs against 0.3.0

Do the new features cost a household that does not use them? The target is at most 3%.

`bench/run --systems homestate --repeats 1 --scale 0.5` ran three times on each commit, alternately, 0.3.0 first, with no warm-up,
on an otherwise idle 32-core AMD EPYC VM. Each commit used its own release build and its own copy of the benchmark. Every run exited 0.

| | 0.4.0 (761b13e9) | 0.3.0 (984b730) | Change of the median |
|---|---|---|---|
| Server CPU per reconnect, `storm-capacity`, ms | 6.12, 5.41, 5.65 | 4.63, 5.02, 5.27 | +13% |
| Gate commits per server CPU second | 4,040, 3,760, 4,044 | 4,705, 4,512, 3,755 | -10% |
| Gate commits per second | 6,807, 6,490, 6,739 | 6,747, 6,491, 5,858 | +4% |
| Gate latency p50, ms | 8.88, 9.31, 8.96 | 8.98, 9.32, 10.26 | -4% |
| Gate latency p99, ms | 18.4, 19.6, 18.9 | 18.7, 19.7, 22.8 | -4% |
| Wall time of the run, s | 79.4, 79.7, 79.8 | 74.1, 75.1, 80.2 | |
| Time that the VM's CPUs waited for the host's (`vcpu_wait_s`), s | 5.0, 4.3, 3.0 | 0.9, 10.5, 25.0 | |

- A reconnect misses the target: every run of 0.4.0 costs more than every run of 0.3.0.
- The gate's CPU cost probably misses it too. The median lies within the range of 0.3.0 only because of that release's third run, which waited 25 s for the host.
- The gate's rate and latency are within the range of 0.3.0.

The cause was not profiled. The commits also differ in the server's threads and TLS, so these runs do not separate the features' cost from that of other changes.

An earlier comparison, of aaff50d1, ran on a contended host: 5.05 to 5.61 ms per reconnect against 4.78 to 6.88, and 2,324 to 4,476 commits per
CPU second against 2,612 to 4,369. It could not have shown a change of this size, so part of the cost may precede that commit.
