# The gate while one of four dense nodes is replaced

On 0.4.0 the longest online gate wait was 5.9 and 7.9 s, and 16 snapshots were abandoned in the first run. The target is 1 s.

## Reproduction

`workloads/dense-replacement.toml`: four one-core servers with 5,600 connections each, and 20,000 foreground devices, of which a tenth run the
library. One server is silent from 5 s, and returns empty at 25 s, so 3,200 devices have no slot. Release builds, on eight cores
of a 32-core VM at a load average of 95 to 140, with a raised priority. The load generator lagged by 14 to 765 ms at p99, so the runner
marks every latency invalid, and only large differences mean anything. The checker passed in every run.

The limit is about 0.5 s for a phone and 0.9 s for a watch: two timeouts of the device, and three round trips.

Wrong guesses:

- **The rebuild.** With 12,000 devices it took 3 s and cost nothing. With 0.9 GB on the node it took 35 s, and the longest wait meanwhile was 482 ms.
- **Refusals at the limit.** No run had one. Some connection is always idle.

## Where the time went

The three survivors, over three runs each:

| | Before | After |
|---|---|---|
| From 6 to 9 s, as the silent node's devices arrive: handshakes a second | 1,600 to 2,400 | 1,500 to 1,600 |
| CPU | 68 to 85% | 54 to 69% |
| From 10 to 21 s, at the limit: handshakes a second | 1,700 to 1,800 | 230 |
| CPU | 74 to 82% | 30 to 36% |
| Mean wait of a handshake for its permit | 91 to 191 ms | 1 ms |
| Mean round, with its commit | 5 to 8 ms | 5 to 8 ms |

The rounds never were slow. The last requests were those of devices without a connection, which waited for a handshake.

| Cause | Where | Change |
|---|---|---|
| An evicted device returned within a second, and evicted the next. The survivors spent half of their time on that | Light devices only: the library waits about 10 s | They wait as the library does |
| An action arrived during an idle dial, which stayed in the queue, behind every newer one | Light devices only: the library dials again as urgent | They do so too |
| An action arrived after an idle hedge, and the next timeout was seconds away | Both | The hedge is repeated at once, as urgent |
| An evicted device with an action dialed the other nodes first, the silent one among them | Both | An urgent dial returns to the evicting node |

So most of the wait was the runner's: its light devices did not follow the library, and their churn delayed the library's devices too.
The first three changes were not timed apart.

## Result

Gate excess in ms, of about 5,040 requests, and of the 310 by the library. Before is b45489b7, and the first six runs alternated.

| | p50 | p90 | p99 | Longest | Above 1 s | The library's longest | Generator lag, p99 | Server CPU, s |
|---|---|---|---|---|---|---|---|---|
| Before | 14 | 521 | 1,854 | 6,342 | 261 | 4,406 | 765 | 96 |
| | 18 | 409 | 935 | 8,088 | 40 | 1,739 | 236 | 109 |
| | 13 | 128 | 564 | 4,082 | 13 | 1,315 | 147 | 100 |
| The first three changes | 10 | 31 | 534 | 1,965 | 7 | 1,728 | 171 | 66 |
| | 8 | 17 | 541 | 1,759 | 9 | 1,154 | 14 | 74 |
| | 11 | 49 | 424 | 1,862 | 12 | 1,862 | 53 | 65 |
| All four changes | 6 | 12 | 169 | 688 | 0 | 481 | 14 | 68 |
| | 9 | 24 | 556 | 2,087 | 8 | 996 | 144 | 67 |
| | 11 | 35 | 174 | 737 | 0 | 513 | 18 | 67 |

The last three ran in a row, half an hour later, with the same servers as the three before. The fourth change cut the longest wait from 10 to 25 s
from 1,220 to 1,759 ms to 274 ms. Two runs meet the target. The third missed it in the two seconds in which the silent node's devices
arrive, while the generator lagged ten times as much. Its waits were not traced, and no run on an idle machine or at the original size was made.

## The abandoned snapshots

No run here abandoned one. Three senders open twelve transfers, the recipient has four slots, and one that waited for a slot counted as
stalled after 60 s. Two rounds of eight would be 16, which is a guess. The recipient now answers `Busy`
(`snapshot_that_waits_for_a_slot_is_not_abandoned`), and the log names the cause of each abandonment.

## On an idle machine

06cc3c67 and 42a14dfe ran the workload alternately on an idle 32-core VM, each with its own runner. The runner lagged by less than 1 ms, and no run had a finding.

| Longest gate wait, ms | 0.4.0 | Now |
|---|---|---|
| From 4 to 25 s | 10,262, 10,435, 11,079 | 678, 678, 678 |
| From 25 to 45 s | 2,525, 272, 1,253 | 265, 125, 258 |

The target of 1 s is met at this size. Much of the gain is that the runner's light devices now dial as the library does. In the last run the servers had 32 s of deferred work, against under 2 s in the others; that is not traced.
