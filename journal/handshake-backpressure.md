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

One run each, beside compilers at a load of 100 to 136, so only the counts compare.

| | Before | After |
|---|---|---|
| Relayed sessions | 13,797 | 79 |
| Sessions refused after TLS | 11,167 | 0 |
| Silences after which a production device would open a second connection | 9,602 | 31 |
| Dials that ended without a session | 2,602 | 48,029 |
| Completed per second, by wave | 619, 789, 755, 474 | 619, 714, 605, 505 |
| Server CPU per reconnect by wave, ms | 3.7, 3.4, 3.7, 6.1 | 3.8, 4.0, 4.6, 5.2 |
| Online gate p99 in the last wave, ms | 149 | 30 |
