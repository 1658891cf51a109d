# Resuming by bytes, and finding the cloud

Measured on one shared 32-core VM at a load average of 50 to 190. Byte counts and link-bound times do not depend on that
load. CPU times do, and latencies are unusable.

## Problem

The unit of progress was a whole message. A 256 KiB chunk outlasted a 5 s session at 0.4 Mbit/s, and a 1 MiB value never
crossed. With no disconnection at all, 300 KB on 64 kbit/s was unsent after 200 s: a sender cannot see its bytes move behind
a buffer, so the device took the silence for a failure and replaced the connection.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Smaller batches on slow links | A value or transaction cannot be divided. The round trip does not reveal a slow link: a throttled loopback proxy has none. |
| The sender fragments every large message | Every reconnect would pay a copy, and a permit for each fragment. |
| Content-defined chunks | A changed prefix changes a compressed column entirely, and every message would have to be hashed. |
| The receiver previews a slow frame, and the sender rebuilds the message | Chosen. A frame that arrives within 500 ms takes the old path. The hash of the prefix makes every stored byte a mere cache. |

Three details were needed. The fields that change between sessions (`required_head`, the upload's cursor, a request's id)
moved to the end of their messages. The receiver returns where the message ended, because the log or the backlog has grown
since. And TLS records start at 1,300 bytes, because a full one takes 4 s at 32 kbit/s and none of it is usable earlier.

## Results

| `short-sessions.toml`, seed | Incomplete reconnects | Download amplification | Upload amplification |
|---|---|---|---|
| 20270201 | 0 | 0.82 | 0.63 |
| 7 | 0 | 0.81 | 0.59 |
| 8 | 0 | 0.80 | 0.63 |

The totals are below 1 because most sessions are empty and each has an allowance of 8,000 bytes. At half scale, the worst
single reconnect had 1.12 down and 1.73 up.

On `storm-capacity.toml` at scale 0.5, server CPU per reconnect was 6.34 ms before the change and 6.28 ms after it. A second
pair gave 10.8 ms and 7.9 ms; the machine was saturated, and the run before the change timed out in its final sync. Upload
amplification rose from 1.09 to 1.10, which is the overhead of a device's 4 KiB TLS records.

## Wrong guesses

- The simulator found remainders whose prefix was gone, in 13 of 2,500 seeds. The first guess was a batch sent ahead of
  `Welcome`. That hole was real, but closing it fixed neither of the two seeds known then. One cause was the 7-day expiry,
  which ran in the round that offered the prefix. The other is a session that the device has left and that still delivers
  the message. That costs one reconnect, and is accepted.
- The first `hard-to-reach.toml` had a slow phone and a slow watch in each household, and showed watches 14 to 21 s over
  their minimum with 60 KB of excess download. That matches one value that the phone uploaded meanwhile, which the metric
  does not count as required. With one slow uploader per household the worst excess is 3.5 s.
- Resetting the backoff at `Synchronized` looked right, but an empty exchange reaches it too. Resetting it only on progress
  would keep the 15 s delay of an outage through the next failover. So unproductive sessions have a delay of their own.

## Behind a load balancer

With one shared address, two of three sessions are relayed. On the same workload that raised server CPU per reconnect from
6.53 to 8.42 ms, and from 6.11 to 7.51 ms in a second pair. A profile showed no hot spot in the relay: half of all time is in
the kernel, and copies and AES-GCM take about 4% each. So the relay was left alone, and `{node}` in a public address lets
a device reach its leader through the balancer. In two pairs of concurrent runs on a later build, that lowered the cost from
9.71 to 7.62 ms and from 10.76 to 9.47 ms. A run without a balancer between them took 7.57 ms. The balancer is the fleet
runner's; the HAProxy line in the operations guide has not been run.

Splicing the TCP stream at the first node was considered. It saves the cryptography, but needs a connection between nodes
for each device, and a new TLS handshake at each leader change.
