# Light devices and the storm of 300,000

## Problem

The target is 300,000 devices in two minutes. A production device costs the runner 1.1 MB, 0.5 MB of store and 14 ms of
setup, so 128 GB held about 60,000, and no run had more than 97,200.

## Options

Only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| Who speaks the protocol? | The core's `Session` over a `Replica` without storage, with the library's `Route`, `DialPlan`, `Backoff` and `Liveness` | Messages written by hand, like the gate benchmark's thin client: no window, elision, packing or staged catch-up, and each new wire field twice |
| What does a device remember? | One model per household, with about 60 bytes for each write, and one flag per write and device | A running hash per device: a write that supersedes another needs that one's hash, and the gate's check needs positions |
| Where do values come from? | The seed, at each upload. Length and CRC-32 are kept | Stored batches: their boundaries depend on the session's window |
| How is the link emulated? | Inside the stream, on the device's own task | The production devices' forwarding task, whose four buffers keep up to 64 KB each |
| Who checks? | The model, while messages arrive | History files: 25 million writes, each read by five devices |

A write that is compacted before any device receives it has no known position. The check of decisions then uses the
positions of its actor's neighbouring writes as bounds, and counts the decisions for which that matters
(`light.decisions_beside_compacted_writes`). No run has had one.

A socket that is bound to a source address with port 0 would reserve that port against every other `connect` of the
machine, so the runner sets `IP_BIND_ADDRESS_NO_PORT`.

## The first full run

`storm-300k.toml` at 63e74ad8, once, on 32 AMD EPYC cores with 128 GB. 33 servers shared 18 cores.

| | |
|---|---|
| Setup, cold start, verification | 99 s, 18 s, 39 s |
| Checked | 24.8 million writes, 847,228 decisions and 506,880 replicas of light households; 640 households by the history checker. No finding |
| Reconnect excess p50, p99, longest | 7 ms, 342 ms, 9.2 s. The 3,000 production devices alone: 19 ms, 346 ms, 2.0 s |
| Online gate excess p99, longest | 155 ms, 5.2 s |
| Online gate samples above 50 ms | 1,828 of 2,839 from 60 to 80 s; none of 5,341 before 40 s |
| Servers | 1,544 CPU s, or 5.1 ms per reconnect; 506 MB at most; 19 GB stored; 130 to 230 MB/s written |
| Runner | 1,132 CPU s; 80 KB per device, production devices included; lag 5.8 ms at p99 |
| Machine | 2.2 stolen cores on average, and 8 to 21% steal from about 45 to 95 s, with under 10% idle |

The slow samples fall in the interval of the most steal time, in which peers timed out and 81 Raft terms passed. One run
cannot separate that from the servers' own load. A tenth of the size, beside compilers, had no election.

A profile of 10 s was flat. The executor has 80% of the servers' time, storage writes 12% and the WAL 8%. Wake-ups are
about a fifth, and glibc's allocator and page faults about a tenth.

The history has 100 writes and 4 actions a day for each household, a third and a half of `storm.toml`'s, and the preload
100 items, not 500. With `storm.toml`'s, three replicas would need an estimated 60 GB, all of the machine's free disk.

## Wrong guesses

- Production devices kept the idle priority of their stores. Beside light devices and compilers, their reconnect p99 was
  11.9 s, against 0.19 s for all devices. They now run at normal priority in such a worker.
- Setup's concurrency followed the workers' threads. On three servers that exceeded `max_http_connection_count`, and
  requests timed out in the listen queue. It now follows the server count.

## Cached setups

A run with `--setup-cache` saves the stopped cluster, the closed stores, the histories and the runner's state, and then
starts from the copy, also the first time. So a first and a later run measure the same state. Held actions are submitted
again, as after a power loss. An entry depends on the runner's binary, whose state it holds, but not on the server's, so
`--server-program` can compare two servers on one entry.

| Setup, beside compilers | Generated | Copied |
|---|---|---|
| `storm-waves.toml`, 29,100 devices | 44 s, 53 s | 3.7 s, 4.4 s |
| `weeks-offline.toml --scale 0.02` | 124 s | 3.1 s |
| `busy-households.toml --scale 0.25` | 189 s | 2.8 s |

## The runner's lag beside busy households

The lag reached 1.6 s. The suspect was the device library, but it does not block its runtime: its futures make their
store calls on the blocking pool. Both causes were in the runner.

1. Each device's observer, the repeated submissions and the sample at a link's return called the store on a runtime
   thread. Those calls now run on the applications' pool. `perf` samples in SQLite on runtime threads fell from 59 of
   3,308 to 0 of 3,363.
2. A household with any outage ran its stores at idle priority, and the runtime's threads share locks with those. Only
   households that are offline as a whole do so now.

Wrong guess: that the first change was enough. With it alone, one run lagged by 41 s at p99, against 20 s before.

`busy-households.toml --scale 0.25` with a fifth of the history and 75 s, one run each, beside compilers at a load of 90
to 180:

| | Lag p99 | Gate p99 of the busy household |
|---|---|---|
| Before | 2,563 ms | 25.8 s |
| Both changes | 8 ms | 551 ms |

Verification also timed out in two of these runs, because the checker scanned all events for each action to find the
copies of its store. With an index, a history of 119 MB takes 12 s.
