# Large uploads and slow links

All figures are single runs on one shared 32-core VM at a load average of 30 to 120, so only large differences mean
anything. Byte counts do not depend on the load.

## Problem

`weeks-offline.toml` missed its reconnect, gate and escrow criteria. The suspected cause was that a returning laptop's
upload queued on the watch's 3 Mbit/s link ahead of an escrow recall.

At scale 0.1, the watch's propagation samples were 1.6 to 2.7 s late just after three of the ten laptops returned. To
make recalls common, the *short* variant below has 16 households with 2,000 memory items, a weekly budget of 30,000 of
which 70% is escrowed, 60 actions a minute, twice the laptop's backlog, and both escrow events within a 10 s reconnect
window. Its median held decision then took 5.2 s, which is the recall timeout.

## Changes

| Short variant, ms | Start | + fragments and early ledgers | + elided values |
|---|---|---|---|
| Reconnect excess p50, max | 5,021, 6,202 | 1,487, 2,387 | 511, 942 |
| Gate excess p99 | 3,594 | 160 | 81 |
| Escrow update excess, max | 7,807 | 1,738 | 735 |
| Upload amplification | 2.68 | 2.67 | 1.23 |
| Load average | 73 | 97 | 45 |

Fragments and early ledgers were not timed apart: an early ledger cannot overtake a full socket buffer, and a recall in
the log does not gain from fragments. The last column also has unrelated work on the device's store.

| `weeks-offline.toml`, p99 in ms | Before, scale 0.1 | After, scale 0.18 | After, scale 0.3 | Target |
|---|---|---|---|---|
| Reconnect excess | 5,532 | 547 | 499 | 1,500 |
| Gate excess | 340 | 27 | 154 | 25 |
| Escrow update excess | -130 | -192 | -113 | 500 |
| Upload amplification, total | 2.23 | 1.08 | 1.10 | |

The first run had idle-priority devices on a saturated machine, which inflates its latencies. The full size was not
run: at that load its history would have passed the setup timeout. The gate's p90 is 13 to 16 ms. Its p99 is the second
slowest of under 200 samples, and the slowest did not recur between the two runs. Three of them took 144 to 196 ms,
which fits a recall from the watch, but that was not confirmed.

### Fragments

| Option | Why not |
|---|---|
| `TCP_NOTSENT_LOWAT` or a small send buffer | Bounds neither a proxy's buffer nor the receiver's |
| A second connection for replies | Shares the bottleneck's queue, and doubles the idle connections |
| Smaller chunks | A stored record would be decompressed and encoded again for each receiver, and each chunk costs the device a sync |
| **Acknowledged fragments of the encoded chunk** | Chosen: one copy. It reuses the uploader's window |

A reconnect's own download has no window, because slow start would cost it round trips. Links of at most 20 ms have
none either, so `storm-capacity.toml` pays nothing.

### Early ledgers

Recalling at `Hello`, before the upload enters the log, would fix the held spend but not a revocation that comes a
second later. Sending ledger writes as writes without a position would split their transactions. So the ledger's value
travels as a hint that only the escrow code reads. A device drops it at its next `Welcome`, since a restored cloud may
have lost it.

### Elided values

A superseded put is uploaded as `Retire`, within a run that becomes one transaction. By an estimate from the key
distribution, a single 384 KiB batch would have saved only half of what a whole backlog does, so a run grows to 4 MiB
before elision. A run of several actors is unsafe: a replica that already holds one actor's writes keeps their
transaction boundaries, and could relay a prefix that ends after a missing value. So a device that restarts often, or
relays others' writes, gains little.

## Forwarding stored batches against dropping superseded values first

A download forwards stored records, unless over half of the bytes are superseded (15% if it is staged anyway). The
short variant, with that decision forced:

| | Always forward | Default | Always drop first |
|---|---|---|---|
| Download amplification | 1.35 | 1.27 | 1.05 |
| Server CPU for the whole run, s | 8.9 | 8.3 | 9.7 |

Dropping first saves 22% of the bytes. Its CPU cost is within the noise here, where 16 reconnects are a small part of the
run. It also makes the catch-up staged, so nothing is visible until its end. The threshold was left as it is. Dropping
values from live pushes was not built, since the uploader now drops them once for every receiver.

## The storm's tail

`storm.toml` at scale 0.1. The slowest held decisions were phones, laptops and hubs that uploaded 100 to 500 KB of
relayed history. Their window started at 32 KiB, and did not grow when a commit took longer than its 20 ms allowance.
The first three rows ran at the same time, each on 8 or 9 cores.

| Initial window | Allowance | Least window | Held decision p99 | Reconnect p99 | Upload amplification |
|---|---|---|---|---|---|
| 32 KiB | 20 ms | 8 KiB | 213 ms | 262 ms | 1.21 |
| **4,000 KiB / round trip in ms** | **40 ms** | **8 KiB** | 127 ms | 198 ms | 1.22 |
| The same | 40 ms | A quarter of the initial | 127 ms | 220 ms | 1.25 |
| 10,000 KiB / round trip in ms | 40 ms | Half of the initial | 198 ms, at twice the load | 271 ms | 1.36 |

The chosen row gave 197 and 260 ms, and 198 and 260 ms, in two later runs at a load average of 85 to 110. The target of
100 ms for held decisions is still missed.

**Wrong guess: the slowest reconnects wait for a sibling's later upload in the same chunk.** A chunk now ends at the head
that the session began with, and a test shows that this case is fixed. But the slowest watches did not move. They
download 1.2 to 1.3 times their 300 KB of required bytes, which is 200 ms on their link. Not tried: dropping superseded
values at a lower threshold on slow links, and starting the download while the upload is still running.

At 9e4b577, after the last change to chunk boundaries, `short-sessions.toml` and `hard-to-reach.toml` met every criterion on an
8-core VM, in one run each.
