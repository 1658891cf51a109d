# The online gate's tail in a storm, on the server

The target is a p99 of 10 ms above the link's minimum. In the storm it was 12 to 16 ms, against 7 ms before it.

The test is `storm.toml` cut to three two-core servers, 1,500 reconnects in 4 s and 160 gate requests a second. That
gives about 640 samples in the storm, so a p99 rests on six of them, and the VM's host was busy in some runs.

## Where a commit waits

A kernel trace of the servers' cores, in microseconds. A commit wakes about ten threads in turn, and each WAL sync wakes
its thread three times.

| | Quiet, p99 | Storm, p99 (longest) | With time slices |
|---|---|---|---|
| The Raft thread waits for a core | 154 | 613 | 446 |
| The WAL thread waits for a core | 137 | 737 (6,186) | 418 (2,350) |
| A worker waits for a core | 226 | 1,570 (6,524) | 1,248 (4,872) |
| WAL sync | 944 | 2,623 (10,064) | 2,069 (5,774) |

**Wrong guess: checkpoints delay the WAL's syncs.** Syncs of 5 to 7 ms also occurred in the intervals with no checkpoint.
They match the longest runs of a worker, which the WAL thread waited behind.

## Options

| Option | Gate p97 and p99 in the storm, ms | Kept |
|---|---|---|
| None, four runs, two of them traced | 8.0 to 11.1, and 11.7 to 17.1 | |
| Raft threads at nice -15 and storage threads at idle priority, one run | 8.3 and 9.9 | no: it needs a privilege, and can starve checkpoints |
| Time slices of 0.1 ms for the Raft threads and 0.5 ms for workers, one traced run | 9.4 and 14.7, against 11.1 and 17.1 under the same trace | yes |

The gate's own figures do not separate the options. The slices are kept for the shorter waits in the trace, which has
thousands of samples. A second run with them was lost to the host, which took 44 s of CPU time from the VM.
