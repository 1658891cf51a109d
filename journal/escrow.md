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

## Actions that a restore or a copy forgets

The guard used to list the last 500 local commits, so an older unsynchronized one ran again after a restore. A copy with
no guard ran local actions at once, and repeated even those that the cloud had.

A sync delivers every commit that reached the cloud. It cannot name the others, so something outside the store must.

| Option | Result |
|---|---|
| Count the commits, and hold local actions if the guard is ahead by more than it lists | Rejected. No sync fills the gap, so the hold is either permanent or ends without proof |
| List every commit forever | Rejected. Each guard write grows without bound |
| **List every commit that the cloud may lack** | Chosen. At most as many commits are unconfirmed as writes have no position, so the list is cut to that length with no further state. An entry shrank from 32 to 12 bytes. At 10,000 entries the device holds local actions and forgets none |
| Keep lost commits in a local table after a restore | Rejected. A second restore loses the table. They become items in the log, which the gate reads too |
| A copy waits until the original has synchronized | Rejected. The original is usually a lost phone |
| **A copy waits for its own first sync** | Chosen. Its new guard starts one step ahead, so it is a restored store with no further code. On the same machine it also takes the original's list |

What remains is a copy that cannot read the original's guard. To it, an original that ran an action and never
synchronized looks the same as one that did not.

The guard also lists offline cancellations: the simulator restored a backup that still held the action, which then committed.

Random schedules had opened each backup, which ended its pending effects, so none restored a started effect. With
unopened backups they found no repeated effect. They also allowed a restored store's effect to have no outcome, which
hid two cases: a record that arrives after the first sync, and a restore that the guard cannot see because no effect had
started. Each sync now checks the action records that changed since the last, in place of one scan after a detected restore.

## Two histories of one holder

After a rollback of store and guard together, 0.1.0 compared the action records with the counter whenever the authority
saw concurrent versions of it. That missed three cases of four: a device that merged the versions first hid the fork, and
two runs of one request id are one record.

| Option | Result |
|---|---|
| Mark the fork in the counters, and keep the audit | Rejected. It still counts one request id once, and depends on records that shrink |
| A grow-only counter with an entry per open | Exact, but the command line opens the store for each spend, so every write grows forever |
| A three-way merge from the last common total | Rejected. Two live clones that merge each other's merges count spends again each time |
| **The last 32 histories, and one sum for older ones** | Chosen. Only an entry that the cloud has goes into the sum, so a merge can tell an old entry from a new one |

The first plan made the sum the `spent` counter. Then the guard needs the histories too, which changes a type that
platforms store, and a spend that the guard restored and a peer delivers later counts twice. So `spent` still merges by
maximum, and the histories yield only the overdraft. One case errs against the device: spends that were unsynchronized
when the backup was taken count twice, if 32 later opens spent before the rollback.

A history that spent what the other had released left a debt, and a holder in debt was never granted anything again. Such a
debt is now an overdraft, but only for a holder whose counters have provably forked.

## Former holders

The ledger had 256 accounts and never dropped one. Raising the limit makes every gated spend rewrite more bytes, and
simply dropping an empty account is unsafe: a device that has not heard of a removal can still transfer to it. A settled
account therefore moves to an item of its own and returns if its counters change. One that never had money is dropped.

For a guard that is lost at each start, granting only to a guard that has survived a restart was rejected: a container
that runs two commands passes that test every time. Counting the stranded share against the device's target bounds it
in any case. The price is that a store moved to a new machine has no share until the old one is released or written off.

## A damaged guard

A bad checksum in the newer slot looked like a torn write, so one flipped bit and a store restored by one spend allowed
that spend again. The two differ only in the store: after a torn write it is ahead of the remaining slot. Otherwise the
guard now counts as lost. That alone would strand a share for any flipped bit, so each slot is written twice, within the
same disk sync. The record format is unchanged.

## A change of period

Week to day and back forgot the days in between. The ledger now keeps the charges of ended periods that overlap the
current week or month, combined where no period length tells them apart: about three entries, where one per day would add
about 500 bytes to every gated spend.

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
processes as the releasing devices, so the run could not tell a slow server from a saturated load generator.

The benchmark now gives servers, timed devices and other devices their own cores, and also times clients that have no
store. An earlier attempt at this had failed because the test harness prints a line after 60 s, which was parsed as a result.

The fan-out was 20 households every 20 ms. It is now one household per two worker threads every 2 ms, and a late tick is
not made up. A revocation costs a household about 3.8 rounds (the recall, then the releases) and 0.6 to 1.6 ms of server
CPU over three replicas, so the old rate could take most of a two-thread node.

Every run shared the machine with compilers. Ranges are over three cycles, and times are in ms:

| Devices | Fan-out per node | Load average | Revocation, maximum | Re-split, maximum | Gate p99, quiet | Gate p99, revocation | The same with no store |
|---|---|---|---|---|---|---|---|
| 20,500 | 20 per 20 ms (one cycle) | 48 | 2,272 | 2,067 | 10 | 234 | not measured |
| 20,500 | 1 per 2 ms (one cycle) | 49 | 4,181 | 1,517 | 7 | 619 | not measured |
| 20,500 | 1 per 2 ms | 86 to 100 | 4,622 to 7,410 | 2,426 to 2,926 | 13 to 22 | 606 to 663 | 13 to 20, then 112 to 367 |
| 3,000 | 1 per 2 ms | 31 | 336 to 526 | 269 to 356 | 6 to 10 | 11 to 55 | 5 to 8, then 7 to 21 |

**Both aims are missed at full size, and these runs do not show that the new rate is better.** In a run of 10,500 devices
that was sampled every 0.4 s, the timed devices' four cores had no idle time during a revocation, although that process
got only one of them: other programs moved there when the workers became busy. The servers used under 4.5 of their 9
cores, and their mean round rose from 2 ms to 6 to 19 ms. The small run has the same rate per node and far less delay,
which points to the machine. Only a run on an idle one can settle it.

No run overspent. Each command added one entry to the metadata group's log, with 3,000, 10,500 or 20,500 devices.

By arithmetic, 10 million devices are 2 million households and still one entry. With all of them active, 300 nodes of 16
threads each push to 6,700 in 1.7 s, and 100 such nodes need 5 s.

### On an idle machine

One run of three cycles each, 20,500 devices. The small run had pointed the right way: the seconds of delay were the
machine's. Both commands take the 1.62 s that the fan-out rate sets (once 1.71 s).

| Gate, ms | Quiet p50 | Revocation p50 | Quiet p99 | Revocation p99 | Ratio of the p99s | The same with no store |
|---|---|---|---|---|---|---|
| Start | 3.1, 3.2, 3.9 | 7.1, 7.2, 7.9 | 4.1, 4.3, 4.9 | 10.7, 11.5, 11.5 | 2.6, 2.7, 2.3 | 2.6, 3.0, 2.6 |
| Batched releases, later cycles | 3.8, 4.2, 4.1 | 4.0, 4.7, 5.8 | 5.1, 6.0, 5.5 | 13.8, 7.6, 10.2 | 2.7, 1.3, 1.9 | 1.4, 1.6, 2.3 |

At the start the median rose by 4 ms while the servers used under half of their cores, and a re-split, which is one entry
per household, added nothing. That pointed to the Raft thread's cycles (`gate-cost.md`): at 3.8 rounds per household a
node applies 5,700 entries a second, where a cycle had its full 2 ms. Two changes followed, measured only together:

- For 50 ms after a revocation, a household starts no round for uploads of system writes alone. By arithmetic that is two
  entries per household, 3,000 a second, and a cycle of 1 ms. 100 ms would include slower links, but a device then probes its node.
- A cycle reaches its full length at 6,000 entries a second instead of 4,000, which halves it again.

**The aim is still missed in one cycle of three.** The 13.8 ms arose in the timed devices' process, since the clients
with no store saw 5.6 ms. The 9.0 ms was not explained. The servers' CPU time in a revocation's 5 s did not fall
(10.5 to 13.0 s before and 12.4 to 14.9 s after, against 3.3 to 4.4 s and 4.0 to 4.9 s when quiet): shorter cycles spend
what the fewer entries save.

## A late split with unreachable devices

Targets above the unspent limit shrank in proportion over all devices, and the part of an unreachable one was granted to nobody.

| `fleet-resplit.toml` | Update excess p99, revocation and re-split | Coverage p1 | `over_budget` |
|---|---|---|---|
| Before, scale 0.3 on a loaded machine | 30 s, 44 s | 0.68, 0.73 | 250 |
| **No part for a device that has missed an owner's change** | 488 ms, 88 ms | 1.00, 1.00 | 252 |
| No part for any disconnected device, full size | Met | Met | 442 against 331 |

The last row lets whichever device connects alone take its whole target and leave with it, and recalls that at the next one's idle reconnect.
The chosen rule stores the absent devices in the ledger, so the split does not depend on who else is connected. The two further refusals came with one
stale read fewer. A rule by the session's age was not built: it needs a timer, and a write for each long idle session.

`measure_revocation` ran once afterwards, in a development build at a load average of 150, with 3,000 devices of which 750 were partitioned. No spend exceeded a share.
A revocation took up to 5.8 s and a re-split 2.5 s, which says nothing about the aims. The figures of an idle machine are still those above.

## Prior art

- Bounded counters, as search excerpts of [a lesson on escrow and rights transfer](https://jepemo.github.io/lessons/crdts-and-coordination-avoidance/011.html)
  and of [kuilt's BoundedCounter](https://tractat-us.github.io/kuilt/guide/crdt-bounded-counter.html). Taken: per-replica
  rights, and a transfer matrix of grow-only counters. Added: an authority, since periods, refunds and lowered limits
  change the total, and a guard, since a restored replica's counter does not only grow. Left: borrowing from a peer
  automatically when a share runs low.
- [O'Neil's escrow method](http://www09.sigmod.org/sigmod/dblp/db/journals/tods/ONeil86.html), the abstract only. It
  makes a reservation on an aggregate durable before the commit, so that a long-lived or disconnected transaction
  blocks no other. The same here: the declared amount is debited before the effect and credited afterwards. Left: its
  extension beyond increments. A rule has no quantity to reserve, so it is validated at the gate.
- [The demarcation protocol](https://www.cs.princeton.edu/research/techreps/TR-320-91) (Barbará and Garcia-Molina), the
  abstract only. Sites update within local limits, which change while the global constraint holds at all times. The
  same here: shares are the limits, and a release precedes the grant that it pays for. Left: constraints other than one
  sum per budget.
- [Mobisnap](https://www.usenix.org/legacy/events/mobisys03/tech/full_papers/preguica/preguica_html/index.html)
  (Preguiça et al.), the abstract and the first paragraph. A client that holds enough reservations knows its
  transaction's result offline, and otherwise the server decides. The `escrow` class and its fallback to the gate have
  that shape. Left: leases, because a device's clock cannot be trusted and an external effect cannot be voided when a
  lease ends; and running the transaction's program again at the server.

These three were read after the design was built, and changed nothing in it. Their proofs and details were not read.
