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
