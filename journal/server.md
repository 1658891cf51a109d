# The node: tasks, forwarding and admission

The budgets were 16 KB and no wake-ups per idle connection, 150 µs of CPU per gate commit over three nodes, and a gate
p99 of 10 ms while the same cores serve a storm.

Every figure below is one run of `crates/homestate-cli/tests/server/measurements.rs` on a 32-core VM that other builds
shared. Unless a number is given, an alternative was rejected by reasoning and never built.

## One task per household, which owns its sockets

A task per connection needs a lock on the authority and two more wake-ups per request: connection to driver, and back.
A household has few connections, so its driver polls all of them itself. A gate request then wakes one task twice.
Dead peers are left to TCP keepalive and `TCP_USER_TIMEOUT`, so there is no timer per connection.

| Measurement | Setup | Result |
|---|---|---|
| 19,000 idle connections in 3,800 households | one node, consensus replaced by a stub that applies at once | 14.1 KB of anonymous memory each, household state included; no CPU tick in 20 s |
| Gate commits, 64 clients, no reads and no debit | the same stub, load average about 12 | 58 µs of CPU each |
| The same | three real nodes, with `perf` attached for 4 of the 10 s, load average above 20 | 206 µs each, p50 3.8 ms, p99 18 ms |

In the last run, workers took 43% of the samples, the Raft thread 33% and the WAL thread 20%. The kernel took 48%,
mostly in context switches. The driver's own code was about 1%. The 150 µs budget is missed, and the remaining cost is
in thread hand-offs, not in the driver.

## Storage reads run on the worker

Moving each round to a blocking thread would add two wake-ups to every gate request to protect against the rare cold
read. Instead storage reads with `RWF_NOWAIT` and calls `block_in_place` only when it would really wait.

## One forwarded connection per session

Multiplexing proxied sessions over a shared connection saves a handshake, but needs flow control of its own, and one
slow device would block others. Leaders return to fixed nodes and devices keep hints, so proxying should be rare, and
the simple form won. The cost of a proxied reconnect is not measured. When the leader changes, the proxy closes with
a new hint, because a session cannot continue without a new `Hello`.

## Admission: the first version limited nothing

The first version gave each bulk step a permit, two per worker, and granted one at once if it was free. Its unit tests
passed. But a step is synchronous, so a permit was held only while a worker ran it: one was always free, no queue
formed, and overload was never detected. Handshakes had no admission at all.

Offering 5,000 catch-ups of about 500 KB per second to a node on one core exposed it: 184 per second finished, gate p99
was 1.1 s, the three nodes held 1.85 GB, and the client ran out of descriptors. The load average was between 47 and
89, so the run shows a collapse and not a capacity. The cause was found by reading the code afterwards.

Now a task yields after it gets its permit, so other tasks find the permits taken and queue outside the runtime.
Handshakes take permits too. Under overload they get one grant in eight, newest first, and the oldest are closed
unanswered. Unit tests check the ordering. **The overload measurement has not been repeated since**, so the target of
90% of peak throughput and a gate p99 under 50 ms at five times capacity is unverified.

## Idempotent creation

Hashing the external id to a shard breaks when shards are added. Probing earlier shard counts lets two nodes with
different counts create two households. So a directory log on one of the initial shards reserves a random household id
first. It costs one more commit per creation.

## Test ports

Choosing ports that are free at the moment made 2 of 6 parallel test runs fail while starting a cluster. The suspected
cause was two launchers choosing one block before either node had bound it. After the launcher began to hold a socket
in each block, 10 of 10 runs passed.
