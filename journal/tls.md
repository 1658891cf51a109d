# TLS: resumption, the crypto library and idle memory

A prototype of the server's I/O gained 5 to 17% from resumption and 4 to 13% from aws-lc-rs. An idle connection took
16.7 KB against a target of 10. Figures are from an 8-core VM whose speed drifted by 25% within minutes.

## Each option alone

`handshake_cost` in `homestate-net` gives a node's CPU time per connection over loopback, kernel included, with both
sides on one core, in three alternating runs. Each row adds to the one above.

| | Full handshake, µs | Resumed, µs | Full, with 150 KB up and 600 KB down, µs | Kept |
|---|---|---|---|---|
| `tokio-rustls`, ring | 329, 372, 368 | | 977, 941, 998 | |
| rustls's unbuffered API with a buffer per thread; one ticket | 399, 322, 297 | 185, 165, 151 | 741, 726, 555 | yes |
| aws-lc-rs | 360, 325, 292 | 248, 172, 137 | 845, 675, 624 | no |

`storm-capacity.toml` at scale 0.3 resolved none of this. In server ms per reconnect, in the order run: old stream 7.39,
unbuffered 7.78, with tickets 7.66, with aws-lc-rs 8.19; then 9.04, 9.54 and 8.50. The unbuffered stream was 5% worse in
both rounds, but each came later in a rising drift. In one profile of each, all samples were 2.92 (old) and 2.89 (new)
times those of the user code that did not change. So the microbenchmark's gain in bulk transfer, 3% of a reconnect, is unconfirmed.

- **Resumption** saves about 150 µs, or 2% of a heavy reconnect and half of a handshake. rustls cannot
  serialize a client's ticket, so it ends with the process. The fleet runner therefore lets only hubs resume.
- **aws-lc-rs** gained nothing, and is a large C build. ring already uses VAES here, and
  is 7% of the servers' samples in all. The experiment only replaced `crypto::ring` in the provider, so it has no commit.
- **The full handshake** was already minimal: chains of one certificate, X25519 and P-256.
  Not built: skipping the issuer's signature by a MAC in the certificate. It would save one verification, about 1% of
  a reconnect, with a construction of our own.

## Ticket keys and checks

| Option | Verdict |
|---|---|
| Random keys in the cluster map, rotated by a leader | Needs a writer, a record and a rule for each restore. Erasing old keys would protect no traffic, since a resumed session exchanges fresh keys |
| **Daily keys derived from the device issuer's key** | Chosen. Every node has them, and replacing the issuer voids them. Whoever has that key can already act as any device |

rustls gives the ticketer opaque bytes, so a ticket cannot be bounded by its certificate's expiry. The node checks that
after the handshake, and closes before it sends the next ticket. The device then loses one attempt, and its next, full
handshake gets the alert that makes it renew.

## Idle memory

`measure_idle_connections`, 19,000 connections, summed over three nodes. It includes each household's five writes.

| Change | KB per connection |
|---|---|
| Start, measured earlier on another VM | 16.7 |
| No 4 KiB read buffer in rustls; a session's reply queue is freed and its inbox shrunk (together over 2 KB in a heap profile) | 11.1 |
| Sessions boxed in their map, and the inbox freed; debug build on a loaded machine | 11.0, 10.0 |

By the heap profile, 3.7 KB of the rest is rustls's state, keys and the peer's certificate, and about 3 KB is those writes
in storage and in Raft's cache. Only a record layer of our own would shrink the first.

## The device

A catch-up of 4,000 writes into 135,000 items takes about 30 ms:

| Step | ms |
|---|---|
| Handshake, `Hello` and the sender's first chunk | 6.5 |
| Validate and store the chunks | 3.5 |
| Wait for a chunk after the last | 2.2 |
| Sort the keys, and read nine tenths of the index's 1,700 blocks | 10.5 |
| Commit 255 pages | 5.5 |
| Finish | 1.5 |

- The wait is removed: 114,000 to 139,000 writes a second before, and 130,000 to 144,000 after, in four alternating runs.
- 400,000 a second allows 10 ms, and the steps outside the index already take 17. The index's profile is flat. It could
  skip the base only by storing updates blindly, but conflicts and the byte counts need each key's old row.
- Of 14.6 to 20 MiB, 9.7 is mapped code. The heap peaks at 4.7 to 7.6 MB: 2.5 of page cache and up to 1.9 of buffered
  updates. A page cache of 512 KiB saved 0.7 to 2.4 MiB. It is not the default, since memory misses 12 MiB with it too.

**The guard's sync** before a new action is sent: `measure_guard_latency` gives a p50 from submission to decision of 3.87,
4.02 and 3.67 ms, against 3.32, 2.97 and 3.15 ms with a guard in memory. It stays. If the request left first, a power loss
could lose the guard's update, and a restored snapshot would then cancel offline what the gate has committed. If it ran
beside the store's commit, a crash could leave the guard ahead, which reads as a restore.

## The record layer

Since 24e13b7 rustls runs only the handshake and the key schedule, through its `kernel` interface, which exists for
callers that protect records themselves. Its unbuffered API still allocated and copied every record, and kept the
handshake's state. The price is 250 lines of our own for nonces, key updates and alerts. They are tested against rustls's
own record layer with both cipher suites, and with authentic but invalid records. [The gain](reconnect-cost.md#each-option)
in CPU time is small; the memory is the reason to keep it.

An independent model-labelled review against RFC 8446, section 5, and rustls 0.23.49 kept it. It found no fault in the
nonces, the key limit (2^23 records, half of rustls's), padding, truncation or the handover, and added tests for padding
and for our client against a rustls server. It fixed three omissions:

- rustls limits consecutive empty records, warnings and key updates, and we did not. A client of the enrollment protocol
  needs no certificate, and could have had a 64 KiB message copied once for each of its one-byte fragments. At most 64
  consecutive records may now carry no data.
- An invalid `KeyUpdate` request got `unexpected_message`, not `illegal_parameter`.
- A fatal alert could follow our own `close_notify`.

The same review covered the Raft connection that serves both directions (8fe66d5). On a saturated link each received
packet let more output join the pending write, so it never ended, and the connection timed out every 10 s.

## The record layer against `tokio-rustls`

`record_cost` in `homestate-net` alternates the two on one thread of a loaded Xeon VM, through memory. Each figure covers both ends, and an
exchange is one frame in each direction. Only our side has a client certificate to keep.

| | Our record layer | `tokio-rustls` |
|---|---|---|
| Idle connection, KiB | 7.3, 7.1, 7.2 | 16.8, 16.8, 16.8 |
| Exchange of 500 bytes, µs of CPU | 1.9, 2.1, 2.2 | 3.0, 3.3, 3.4 |
| Exchange of 150 KB, µs of CPU | 115, 127, 133 | 190, 192, 201 |

It stays. The CPU time is about 1% of a gate commit, but 5 KiB for each end is half of what an idle connection costs a node.
