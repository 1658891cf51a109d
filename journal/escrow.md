# Escrow

## Problem

Devices must spend offline without ever exceeding a household's limit, with no trusted device clock and with stores
that get restored and copied. Among the safe designs, the best denies the fewest offline spends and strands the least.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| State | One ledger item per budget, written by the authority, and one item of cumulative counters per holder | A message per grant or release needs its own deduplication and relay. Counters merge by maximum |
| Who is granted money | Connected holders only | A grant to an unreachable device cannot be taken back, since a peer may deliver it. Repeated re-splits would leave each offline device with the maximum of its targets |
| Holder identity | A random id per store and guard. A device's newest holder gets its target | The device id lets a copy spend the same share. "The holder that synchronized last" makes two live copies recall from each other forever |
| The guard's key | The holder id, with the store's path inside | By path alone a moved store loses its share. By id alone a copy on the same machine shares the guard |
| The period of a late spend | The holder stores two (period end, cumulative spend) pairs that its monotonic clock proves | A period per spend needs a write by the authority per escrow action |
| A write-off | Charged to the current period | Returning it to the pool overspends if the device had spent it |
| A negative balance | No grant until it is covered | Raising the grant to cover it looked harmless, but a transfer that arrives later is then spent twice |
| Fleet-wide revocation | One record in the cluster map. A household applies it when it is active | The metadata group does one write, whatever the device count |

## Weighted against equal splitting

`cargo run --release -p homestate --example escrow_split`: five devices, online and offline spells with a mean of one
day, 2.4 purchases a day with a median of 500, 56 days. The rank-r device buys in proportion to r^-s (Zipf s).

The first rule made shares almost proportional to demand (weight = demand + a tenth of the mean). **It was worse than
an equal split in 9 of 12 cases**, by up to a factor of 3.3 (0.9% against 3.0% denied under even demand at a cap of 24,000).
A light user's share fell below one purchase, and a two-week sample of demand is noisy.

Denied offline spends at a cap of 12,000, on 30 tuning households, for weight = (demand + b x mean)^p:

| Rule | Zipf 2 | Zipf 1 | Zipf 2, shuffled every 14 days | Even |
|---|---|---|---|---|
| Equal | 14.7% | 9.0% | 12.3% | 7.0% |
| p = 1, b = 0.1 (first rule) | 10.3% | 12.3% | 16.6% | 13.2% |
| p = 0.33, b = 0.1 | 8.0% | 7.5% | 10.8% | 7.4% |
| p = 0.5, b = 0.1 | 6.7% | 7.9% | 10.6% | 8.2% |
| p = 0.5, b = 0.5 | 8.0% | 7.4% | 11.0% | 7.5% |
| p = 0.66, b = 0.5 | 6.9% | 7.2% | 10.8% | 7.8% |
| **p = 1, b = 1** | 6.6% | 7.4% | 10.9% | 7.8% |

The guess was that a square root would win, as in safety stock. Half equal and half proportional does as well, with
integers only. On 100 other households (stranded is the mean amount that offline devices hold):

| Demand | Cap | Offline spends | Denied, equal | Denied, weighted | Stranded, equal | Stranded, weighted |
|---|---|---|---|---|---|---|
| uneven (Zipf 2) | 6000 | 6840 | 33.9% | 23.6% | 2633 | 2509 |
| uneven (Zipf 2) | 12000 | 6840 | 14.6% | 7.3% | 5379 | 5293 |
| uneven (Zipf 2) | 24000 | 6840 | 3.3% | 1.2% | 11180 | 11146 |
| uneven (Zipf 1) | 6000 | 6658 | 25.8% | 24.4% | 2592 | 2565 |
| uneven (Zipf 1) | 12000 | 6658 | 8.3% | 6.8% | 5345 | 5332 |
| uneven (Zipf 1) | 24000 | 6658 | 1.2% | 1.0% | 11189 | 11192 |
| Zipf 2, shuffled every 14 days | 6000 | 6880 | 33.4% | 31.8% | 2618 | 2578 |
| Zipf 2, shuffled every 14 days | 12000 | 6880 | 14.2% | 13.1% | 5368 | 5341 |
| Zipf 2, shuffled every 14 days | 24000 | 6880 | 3.2% | 3.2% | 11171 | 11134 |
| even | 6000 | 6681 | 21.9% | 24.4% | 2565 | 2572 |
| even | 12000 | 6681 | 5.8% | 6.6% | 5332 | 5338 |
| even | 24000 | 6681 | 0.6% | 0.6% | 11193 | 11187 |

The aim of halving the denials is met only under strongly uneven demand with a cap of at least 12,000. Under even demand
the weights cost up to 2.5 points. Stranded money barely changes: it follows the time spent offline, not the split.

## The model

`crates/homestate-core/tests/escrow_model` runs the real gate and escrow functions under `stateright`: two devices,
spends, transfers, recalls, a rollover, lost and replayed messages, and one restore of a device or the cloud. Replicas
merge as states, so the sync protocol and the device's permit logic are outside it; the random schedules in
[the gate's journal](gate.md) cover those. Every trace of four steps is checked
(71,822 states), and random traces of 40 steps up to 100,000 states. Deeper exhaustive runs were not made.

It must find three seeded bugs. Breadth-first search found reclaiming by timeout and ignoring the guard in four steps
each, but did not reach a missing restore hold within two minutes. Random walks found the three after 63, 1,281 and
222,957 states, so the test uses those.

## Disk syncs

Under `strace`, an offline spend syncs the store's WAL and the guard before its effect. The guard overwrites one of
two slots in place, because a rename would need two syncs. The first commit after an open adds two more, for SQLite's
new WAL header and its directory, so a one-shot command makes four.

## Fleet-wide revocation

One run of `measure_revocation`: six nodes, 20,000 devices with stores in `/dev/shm`, 5,000 of them partitioned. The
32-core VM had a load average of 100 to 160 from other work, so these are upper bounds.

| | p50 | p99 | Maximum |
|---|---|---|---|
| Revocation reaches a connected device | 1,323 ms | 1,734 ms | 1,891 ms |
| Re-split reaches it | 1,201 ms | 1,915 ms | 2,009 ms |
| Gate, quiet | 12 ms | 32 ms | 59 ms |
| Gate, during the revocation | 1,060 ms | 1,829 ms | 1,935 ms |
| Gate, during the re-split | 597 ms | 1,585 ms | 1,654 ms |

9,003 offline spends committed, none beyond a share, and every ledger matched. The 2 s aim was missed by 9 ms for the
re-split, and **the aim of a gate p99 within twice its quiet value was missed by far**. The gated actions ran in the same
processes as the releasing devices, so the run cannot tell a slow server from a saturated load generator. A second run
with the probes in their own process failed for a reason that was not diagnosed, and that variant was not kept.

A node pushes to at most 1,000 active households a second. With 2 million households on 300 nodes, all active, that is
about 7 s by arithmetic, not by measurement.

## Prior art

- Bounded counters, as search excerpts of [a lesson on escrow and rights transfer](https://jepemo.github.io/lessons/crdts-and-coordination-avoidance/011.html)
  and of [kuilt's BoundedCounter](https://tractat-us.github.io/kuilt/guide/crdt-bounded-counter.html). Taken: per-replica
  rights, and a transfer matrix of grow-only counters. Added: an authority, since periods, refunds and lowered limits
  change the total, and a guard, since a restored replica's counter does not only grow. Left: borrowing from a peer
  automatically when a share runs low.
- A search for O'Neil's escrow method, the demarcation protocol and Mobisnap returned none of them, so the design was not
  checked against those papers.
