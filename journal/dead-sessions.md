# Dead sessions and the connection limit

In `workloads/dead-sessions.toml`, 3,220 devices were refused for good by three idle nodes with 7,576 connections each. A device could
leave four dead sessions, a relayed session counted three times (two ends of its stream and the socket), and the refusal came before the
new session could replace an old one.

## The checker's violations were the lockout

A run of 0.3.0 had 1,290 violations in 84 households, all of P1. The checker lists 585 of them, up to 20 for each household, and each
says that a final state lacks a write. With one added fault, a restart of all servers at 79.5 s that frees the dead sessions, the same
binary had no violation, undecided action or divergent replica. So the writes were on their devices, and none was lost.

## Displacement

| Option | |
|---|---|
| One session for each device | Rejected on paper: a hedge would close the session that the device then keeps, and two copies of a store would close each other forever |
| An instance id in `Hello` | Rejected on paper: a restarted application has a new id, so its dead sessions stay |
| **Ping the older sessions, and close those that are silent for 3 s** | Chosen. It needs no identity. The leader resets a relayed stream with its own reason, so that the relaying node closes the socket and does not wait 20 s for a restart |

The ping may wait behind a slow download, so the probe ends if the newer session does, as a cancelled hedge does at once. A second
live copy of the store still ends such a download, which then resumes. A fifth live copy makes the copies take turns, with their backoff.

## Eviction

Only sockets count. At the limit, the longest idle of 32 random connections is evicted: an exact order would put a lock on every read.
The new connection's handshake permit passes to the evicted one, which bounds the descriptors. An evicted device with nothing to send
waits about 10 s, because its return evicts another. Busy connections are evicted after 30 s, or they could lock others out.

| Single runs, three one-core nodes | 0.3.0, load 22 to 32 | After, unoptimized build, load 57 to 91 | Limit |
|---|---|---|---|
| Reconnect p99 from 45 to 72 s | never | 107 ms | 600 ms |
| Longest reconnect of a late household | never | 22 ms | 1,500 ms |
| Hubs' gate p99 | 166 ms | 37 ms | 60 ms |

That workload no longer reaches the limit. In one run at load 180, 30 daemons of one household shared 6 connections. Every action committed,
the last after 93 s, and every effect ran once. Each commit is pushed to all connected devices, so few connections were ever idle.
