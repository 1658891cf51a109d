# Overload: waiting before TLS

## Problem

`storm-waves.toml` offers three one-core servers 600, 900, 1,200 and 5,000 reconnects a second. The last wave completed at
60% of the peak rate, against a target of 90%. The counts showed where the rest went: 11,167 sessions were refused after
their handshake, and 13,797 were relayed by a node that did not lead their shard.

## Causes

| Cause | Change |
|---|---|
| Handshakes had priority until 512 households waited, the same count at which sessions are refused. So the queue settled at that count | Their share falls to 1/8 from 128 waiters, and to 1/32 from 256 |
| With a low descriptor limit, `max_handshake_count` filled before the queue shed anything. Further devices heard nothing in the listen queue, and dialed another node | The queue's limit is 7/8 of `max_handshake_count`. Background handshakes are shed first |
| A device that had waited 5 s, or was shed, dialed another node, whose newest-first queue served it at once and relayed it back | A node sheds a handshake after 4 s. A device that had its first byte dials it again, and the others only every sixth time |

The three were not measured alone. Not built: a third priority in ALPN for dials to a node other than the leader, which
needs no rule against a node that never serves, but costs a connection for each of them.

## Results

Two pairs of runs, all beside compilers at a load of 30 to 136. The runner lagged by 11 to 277 ms at p99, so the counts
are more reliable than the rates. The first pair ran one after the other, and the second side by side on 16 cores each.

| | Before | After | Before | After |
|---|---|---|---|---|
| Relayed sessions | 13,797 | 79 | 11,541 | 347 |
| Sessions refused after TLS | 11,167 | 0 | 9,088 | 0 |
| Silences after which a production device would open a second connection | 9,602 | 31 | 7,678 | 179 |
| Other failed dials and connections | 2,602 | 48,029 | 3,109 | 40,727 |
| Completed per second at 900, 1,200 and 5,000 | 789, 755, 474 | 714, 605, 505 | 572, 724, 537 | 600, 743, 675 |
| The last wave's share of the peak | 60% | 71% | 74% | 91% |
| Server CPU per reconnect at 600 and 5,000, ms | 3.7, 6.1 | 3.8, 5.2 | 3.7, 5.5 | 3.8, 4.4 |
| Online gate p99 in the last wave, ms | 149 | 30 | 41 | 23 |

The target is not shown to hold: contention lowers the peak too, and by CPU time the shares after the change are 72% and
86%. The shed dials are the likely remainder, but were not profiled.

## A queue in order of arrival

With those changes the last wave still completed at 74 to 80% of the peak, and its first devices waited longest. Profiles of the second and
the last wave, scaled to equal time for the handshakes' cryptography, differed by 28 in 100:

| Cause | Added |
|---|---|
| The households' tasks, Raft and sends. Shedding separates a household's devices, so they share fewer rounds | 10.5 |
| 35,000 shed connections: accept, the `ClientHello`, and close | 5 |
| Checkpoints and household files, which a wave of 5 s defers until it has ended | 4.5 |
| The allocator | 4 |
| The rest | 4 |

The node shed devices for two reasons, and neither is needed. It had no descriptor for them, although each was about to get a connection slot. And a
device left after 5 s without a byte.

| Design | Verdict |
|---|---|
| The device states how long it has waited, and the node serves the oldest | Not built. No starvation, but as many retries |
| The node tells a shed device when to return | Not built. One retry for each device, and a wrong estimate of the rate idles the node or overfills it |
| **The device stays connected.** It borrows a free connection slot, and gets a byte every 4 s | Kept. No retry and no estimate |

The bytes are the start of the `ServerHello`. Its first two bytes each go into a record of their own, which makes 15 bytes known in advance and
keeps the stream valid TLS. That limits a wait to 60 s. A node that has granted nothing for 4 s sheds its waiters, and an authenticated connection can evict one.
Relaying nodes and enrollments get no such bytes, so they count as urgent. Background handshakes get one grant in 64, and had none while a foreground one waited.

`storm-waves.toml` on 8cec55eb and 68cabfaf, side by side on ten cores each of an otherwise idle 32-core AMD EPYC VM, with the cores rotated. A third cluster ran beside them.
The runner lagged by at most 4.4 ms, and the checker had no finding. The second round lost 100 s to the VM's host.

| | Before | After |
|---|---|---|
| Peak of the first three waves, per second | 683, 677, 781 | 682, 718, 779 |
| Completed per second of 5,000 offered | 547, 502, 603 | 676, 636, 756 |
| Share of the peak | 80, 74, 77% | 99, 89, 97% |
| Server CPU per reconnect in that wave, ms | 5.10, 5.59, 4.78 | 4.41, 4.62, 3.95 |
| Longest reconnect excess, s | 33, 34, 33 | 20, 21, 19 |
| Failed dials and connections | 47,952, 51,692, 43,828 | 0, 0, 0 |
| Online gate p99 in that wave, ms | 22, 34, 21 | 22, 23, 21 |

`storm-overload.toml` has production devices, and its wave nearly fits the old queue. In one run each, 06cc3c67 completed 554 a second, or 99% of its peak, and
88980977 451, or 84%. The second lost 24 s to the host, and the first 3 s. Three more runs of 88980977, on another VM, completed
494, 508 and 503, or 93, 94 and 92%. So the queue gains nothing there. In all four, a reconnect of the first wave took 5.0 to 5.1 ms against 4.6 ms in that one run of 06cc3c67, and that wave's
p99 was 1,130 to 1,336 ms against 743, which misses the workload's 1,000. Whether the queue or another change of 0.5.0 causes that was not traced.

**Costs.** A device that arrives in an overload no longer has a chance to be served at once, so a session that is shorter than the queue fails until
the queue shrinks. Not measured: a queue of over 60 s, an overload at the connection limit, and middleboxes that inspect TLS records.
