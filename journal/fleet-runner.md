# Fleet runner

## Problem

The benchmark puts 20,000 production devices and 6 servers on one 32-core machine and must resolve a 10 ms excess latency. Everything that the runner does competes with what it measures.

All figures below come from a machine on which compilers and other tests ran at the same time (load average 20 to 150). They show causes, not the product's performance.

## Decisions

| Question | Choice | Why |
|---|---|---|
| When are metrics computed? | After the run, from snapshots of each device's version vectors and the runner's own ledger of writes. | The measured phase only appends. Required bytes do not depend on the store's own accounting, and each definition is a pure function with a unit test. |
| How are links delayed? | A dedicated timer thread. | Tokio rounds a deadline up to 1 ms, twice per round trip. The alternative was not measured. |
| How does the drain know that it is done? | It polls the recorded snapshots. | A `sync()` per device would add server CPU to the figure being measured. |
| How are replies dropped? | By a test control in the server. | A first version reset the connection in the link emulator, but under TLS it cannot tell a reply from a pushed write. |
| Are memory limits automatic? | No, `--cgroup-parent`. | Moving servers into a cgroup that the runner picked would take them out of whatever supervises the run. Enforcement has not been run: the development machine had no delegated cgroup. |

## What the first full runs showed

| Observation | Cause | Change |
|---|---|---|
| `storm.toml` exceeded its 300 s setup timeout. | About a quarter of all CPU samples were P-384 arithmetic: the TLS provider's first key exchange group. Setup also reconnected for each pass of a synchronization. | X25519 first, and one connection per synchronization. Together, setup took 112 s on the next run and 73 s on a quieter machine; they were not measured separately. |
| Verification of `storm-capacity.toml` took 56 s. | A replica digest read 500 items at a time, and each read decompressed most of the log (15% of all samples). | Reads of up to 32 MB. |
| One of 20,000 devices never connected. | Found by reading, not reproduced: a standby connection was queued for the step lock inside a future that was not polled while the active session waited behind it. | Each attempt is its own task. |
| Three local writes of 4.3 million failed with "database is locked". | Wrong guess: the 20 ms busy timeout; with 60 s, seven failed in a later run. Transactions began deferred, and SQLite does not wait when one that has read needs the write lock. | `BEGIN IMMEDIATE`, and the longer timeout. |
| The mean gate excess was negative. | Actions that the device refused itself counted as gate samples of about 0 ms minus a round trip. | They give no sample. |
| Load generator lag was 770 ms at p99, and the online cohort's gate p99 in the storm 4.5 s. | A reconnect costs the devices about 35 ms of CPU, so 1,000 a second saturate their 20 cores. Real devices do not share processors. | Households with outages get their own workers, whose store work runs at idle priority: gate p99 22 ms, lag 147 ms (on a less loaded machine, too). |

Wrong guess: more runtime threads than cores would keep the load generator on time. The library already runs store work on the blocking pool, and the remaining lag came from runtime threads that waited for a store's lock.

## Leadership returning to a node

In `storm-failover.toml` the kill itself cost the online devices about 1 s, but the node's return cost up to 8.6 s, with all six servers at 1.5 to 2 cores. Its 8 shards returned at once, so about 3,300 devices reconnected to 2 cores. The likely amplifier, from reading the code: each slow device hedges to the other nodes, and each of those opens another TLS connection to the same leader.

Shards now return one per second. One full run on each side; the later one also contains other speed work, which explains the lower lag:

| | At once | One per second |
|---|---|---|
| Longest online gate excess in the 10 s after the return | 8,619 ms | under 300 ms |
| Longest online gate excess of the run | 8,619 ms | 1,079 ms, during the pause |
| Online gate excess, p99 from 26 to 69 s | 2,300 ms | 30 ms |
| Reconnect excess, p99 | 2,786 ms | 657 ms |
| Server CPU | 305 s | 203 s |
| Load generator lag, p99 | 84 ms | 6 ms |

The remaining 1,079 ms is presumably the device's probe, hedge and new handshake after a silent node. Hedging earlier was not tried.
