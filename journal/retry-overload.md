# Retry overload

With 20,000 devices on six two-core servers, gate waits reached 33 to 66 s after a fault, although the
handshakes of all devices are about a second of CPU per node ([run 4](real-machine-faults.md)). Separately, a
wave of reconnects above capacity completed at less than half the peak rate.

All runs below are single runs on one shared 32-core machine, with three one-core servers. Other work kept its
load between 15 and 150, so counts are more reliable than times.

## What multiplied the load

| Cause | Change |
|---|---|
| A leader change closed every session of the shard, and the hint sent all devices to one node | The node sends `Restart`, and the next session runs on the same connection |
| Each relayed session made its own TLS handshake with the leader, in the devices' queue, with a 1 s timeout and a retry every 25 ms for 3 s, even after its device had left | Relayed sessions are HTTP/2 streams on one connection per leader |
| A device hedged to every node within about 3 s, so one device cost up to six handshakes and five relays | Later hedges wait 4 and 9 times as long, and two shed handshakes end the round |
| Idle devices retried as urgently as those with an action | They wait up to 1 s, hedge after 2 s, and mark their handshake in ALPN, which the node reads before any cryptography |
| A handshake was computed after its client had closed the socket | The node watches the socket while the handshake waits |
| A new action did not end a backoff of up to 15 s | It gets an attempt at once |
| The round trip was measured across the node's handshake queue, which slowed later failover and turned on compression | It is the shorter of the TCP and TLS handshakes |
| The hedge delays reset after every answer, so a slow node was hedged at every request | They halve every 10 s |
| Six of a node's eight shards had the same successor | Placement balances successors: at most four of eight |
| A backlog's small frames and held actions bypassed admission and delayed the permits of handshakes | They take a permit after the first 4 KiB |
| A device that waited for admission saw silence, connected again and repeated its upload | The node sends it a keepalive each second |

## Faults

`workloads/failover-online.toml`: 8,000 online devices. The longest gate wait by time of submission, before
(cf8b423) and after the first commit (ce97325, without the later hedge delays, permits and keepalives), at load 15 to 34:

| During | Before | After |
|---|---|---|
| The first 3.5 s, after all devices connect | 10.1 s | 12 ms |
| Partition of one server from the others | 6.7 s, still in that overload | 1.7 s (one sample above 1 s) |
| Pause of one server | 2.6 s | 0.9 s |
| Its end | 1.5 s | 0.4 s |
| Kill of one server | 2.1 s | 0.4 s |
| Kill of all servers, down for 4 s | 16.7 s | 5.4 s |
| Until 99% of devices had caught up after that | 13.0 s | 5.1 s |

Before, the devices' retries also saturated the load generator (lag 8.8 s at p99, against 2 ms after), so its
column overstates what the servers alone would cause.

`storm-failover.toml --scale 0.2` on ce97325, at load 44 to 72: reconnect p99 479 ms, longest gate wait 1.1 s, in the pause.
The first hedge then moved from 2 to 1.7 intervals; that run was not repeated.

Each change alone, switched off in the final version, with a kill of one server and then of all:

| Off | One server | All servers | Load generator lag, p99 |
|---|---|---|---|
| Restart on the connection | 0.6 s | 6.0 s | 115 ms |
| Skipping abandoned handshakes | 0.4 s | 5.5 s | 36 ms |
| Background reconnects | invalid | invalid | 3.9 s |
| Nothing | invalid | invalid | 8.8 s |

The load was 60 to 135, and two runs starved. The two valid ones show only that neither of those changes carries the
gain alone. Multiplexing has no switch and was not measured alone, nor were the smaller changes.

## A wave above capacity

The last wave of `storm-knee.toml`, as 4,000 devices in 2 s, about five times capacity, beside 300 online devices.

| Version | Handshakes completed | Abandoned | Relayed sessions | Last reconnect | Online gate p99 in the first 9 s | Load |
|---|---|---|---|---|---|---|
| After the first commit | 6,049 | 8,712 | 1,620 | 16.5 s | 1.7 s | 65 to 93 |
| Final | 6,267 | 5,396 | 2,623 (a) | 10.1 s | 1.0 s | 114 to 156 |
| Final, again (b) | 4,979 | 8,555 | 667 | 20.8 s | 0.3 s | 62 to 114 |
| Without permits for small frames (b) | 6,173 | 8,796 | 1,839 | 16.7 s | 1.0 s | 84 to 117 |
| Without keepalives (b) | 6,706 | 10,339 | 3,977 (a) | 21.5 s | 0.4 s | 83 to 105 |
| One permit per worker, not two (b) | 5,315 | 9,263 | 984 | 17.1 s | 0.8 s | 109 to 135 |

(a) A leader changed during the run. (b) Half the cores, beside a second run.

The load generator lagged by 0.6 to 1.1 s in every run, so the times do not rank the versions. In the four comparable
runs, each of the two changes avoids more than a thousand handshakes. About two handshakes per device are still
abandoned, at the cost of a TCP connection each.

The target of a 50 ms gate p99 at five times capacity is missed: the median alone is 50 to 70 ms. The likely bound is
the one core, on which a gate request waits for the worker's queue twice and for three Raft threads. Halving the
permits did not clearly help.

## Hedges against a busy node

A profile of such a wave put a fifth of the servers' time in hedges: second handshakes, their closing, and relays for the
ones that won. A device could not tell a queued handshake from a paused node, because keepalives start only after TLS.

| Option | |
|---|---|
| A longer hedge delay | It delays every failover |
| A byte of our own before TLS | Middleboxes that parse TLS may close the connection |
| A `change_cipher_spec` record, which TLS 1.3 ignores | The device would have to strip it, since no version is negotiated yet |
| The first byte of the server's answer, sent early (chosen) | It is always 22, so the stream is unchanged |

A node sends it when 16 handshakes wait, and the device then hedges after 5 s. Only the chosen option was built. With
3,500 devices in 1.2 s on three one-core servers, and the machine otherwise idle:

| | Reconnects per second, until 90% had finished | Server CPU per reconnect, ms | Online gate p50 and p99, ms | Peak RSS, MB |
|---|---|---|---|---|
| Before, two runs | 571, 518 | 5.9, 8.0 | 13 and 97, 15 and 123 | 209, 209 |
| After, one run | 670 | 5.2 | 11 and 43 | 163 |

The later binary also has the devices' early upload. A third run before the change, disturbed by the host, gave 369.

## Not done

- **TLS session resumption** saves only the signatures, needs a ticket key that all nodes share, and skips the check of
  the certificate's expiry. The overload came from the number of handshakes, not from their cost.
- **Shorter pings from idle devices.** A ping costs a quorum round. TCP keepalive finds a lost machine within 21 s
  without waking the node, but a paused process still delays propagation to its idle devices for up to 60 s.

## Wrong guess

A relay first restarted the session whenever its upstream ended. After the leader had closed a session for bad input,
the connection then stayed open for the restart's 20 s timeout. The leader now ends a stream to close the session, and
resets it to have the session restarted.
