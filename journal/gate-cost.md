# The server CPU of a gate commit

The target is 4 times PostgreSQL's commits per server CPU second, about 7,700 on this VM, or 130 µs per commit over
three nodes. The first measurement was 1,840, the same as PostgreSQL's.

## Roofline

| Work per commit | µs |
|---|---|
| Receive the request and send the reply: two system calls and TLS | 20 |
| Evaluate it (80,000 instructions under callgrind) | 25 |
| Raft, the WAL's index and the apply on three replicas | 20 |
| Write, index and compact the record on three replicas (`storage.md`) | 40 |
| Total with free syncs, packets and wakeups | 105 |

A WAL sync costs 150 to 400 µs of CPU on these VMs, whatever its size, and a thread that wakes on a cold core takes tens
of microseconds more. With about one entry per sync, those were two thirds of the profile. So the target needs at least
20 commits per sync, and little else to spare.

## Options

Commit 815f931 has each option behind an environment variable, and `bench/variants` there runs them. An idle 32-core VM,
64 clients for 4 s, three runs. All rows after the first have fat link-time optimization. The clients limited the rate to
about 5,400 commits a second.

| Option | Commits per CPU second | Kept |
|---|---|---|
| Start | 1,873, 1,804, 1,841 | |
| Fat link-time optimization | 1,962, 1,920, 1,985 | no |
| The Raft thread works in cycles of 1 ms | 2,881, 2,906, 2,968 | |
| Cycles of 2 ms | 3,399, 3,348, 3,652 | yes |
| Cycles of 2 ms, with an extra wakeup when the sync ends | 3,336, 3,136, 3,398 | no: no gain |
| Appends to the second follower wait for a tick | 2,179, 2,303, 2,300 | no: the gate loses the faster of two disks |
| Cycles of 2 ms and jemalloc | 3,298, 3,812, 3,527 | no: within the noise |
| Cycles of 2 ms and one worker thread instead of two | 3,643, 3,772, 3,691 | no: it halves the peak rate of requests |
| Cycles, `O_DIRECT`, the late follower, one worker and jemalloc | 3,996, 4,162, 3,859 | |

The clients' p99 did not rise with the cycles (20 to 21 ms against 23 to 27 ms), because the clients' own CPU time
dominated it. A cycle starts only above 2,000 entries a second on a node, so a quiet node adds no delay.

## Two thirds of the clients were proxied

The profile showed HTTP/2 symbols, which only a relayed session uses. A new device connected to a random node, and a
session moved to the leader only when it was idle, which a closed-loop client never is. So every row above pays for a
relay on two thirds of its commits. The enrollment reply now names the leader.

## Wrong guesses

- I planned to hold proposals while a round is in flight, as Nagle's algorithm does. That batches a leader's own
  entries, but each node also follows two others, so its WAL would still sync continuously.
- Callgrind on the whole server first showed 73% of the instructions in TLS handshakes. The slowed servers had made the
  clients hedge, which was the retry overload of `retry-overload.md` and not the gate.
