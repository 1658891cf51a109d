# A household returns with one history, and books during an import

Fleet figures are three alternating runs of 0aa1bec9 and b198a8d6 on an idle 32-core VM. *Timed tests* are those in
`crates/homestate/tests/actions/slow_links`: real stores and a real authority on a virtual clock, with links that have a delay and a bandwidth,
and with free CPU time. They repeat exactly, so the options were compared there.

## Five uploads of one history

`household-return.toml` at scale 0.3: 7,500 relayed writes in the mean household, and five devices within a second.

| | Before | After | Limit |
|---|---|---|---|
| Reconnect excess p50, ms | -16, -18, -16 | -26, -34, -19 | |
| p90 | 115, 117, 115 | 108, 106, 114 | |
| p99 | 372, 367, 366 | 225, 228, 234 | 0 |
| Upload amplification | 2.11, 2.11, 2.09 | 1.60, 1.60, 1.61 | 1 |

**Wrong guess:** that the seconds of tail in earlier runs were the protocol's. At a load average of 90, scale 0.2 had a p99 of
2.8 s before and 1.3 s after, and an amplification of 2.43 and 1.62. Late acknowledgements had kept duplicate uploads going, but most of that tail was CPU time.

All devices send nearly the same sequence, so a second uploader adds nothing. Timed tests, in percent of the hub's bytes alone:

| Arrivals | A device pauses once it has lost a race | Also `Welcome` announces an uploader | Also a shorter queue and a longer credit |
|---|---|---|---|
| All at once | 137 | 100 | 100 |
| Fastest first, 70 ms apart | 133 | 100 | 100 |
| Two phones, then the hub | 147 | 114 | 115 |
| Slowest first, 150 ms apart | 176 | 165 | 151 |
| Five equal links of 3 Mbit/s with a round trip of 16 ms | 454 | 224 | 174 |

A phone beside an uploader with 200 kbit/s and a short round trip loses 229 ms of 1,489 to its pause.

| Option | Verdict |
|---|---|
| A timer ends the pause | Rejected. A busy node would end every pause at once. A ping waits in the same rounds as the upload |
| The authority appoints the uploader | Rejected. It knows round trips and not bandwidths, so a device could wait for a slow link |
| Each device uploads a part | Not built. The authority would buffer parts out of causal order, and a slow device's part would delay the rest |

### What stands in the way of 1.3

One uploader alone sent 1,195 KB for 820 KB required, or 1.46 times. That is superseded values and the headers of their writes. They
cannot be left out: the write that supersedes one is usually another device's, the authority may find it unauthorized, and
it then replaces nothing. The authority could ask for the values in that case, but the backlog would have to be one
transaction, which a faster device cannot take over. The other 0.14 is in flight when a faster device arrives. The slowest
reconnects are the largest households', whose excess is about the transfer time of that 46%.

## A booking during an import

`booking-during-import.toml`: 20,000 items in transactions of 1,000, which are about 170 KB each. In ms:

| | Before | After |
|---|---|---|
| Gate excess p99 | 54, 60, 66 | 20, 33, 29 |
| Wait beyond a round trip p99, laptops | 665, 665, 657 | 68, 95, 99 |
| Hubs | 171, 291, 198 | 49, 86, 86 |
| Phones, which only download | 124, 137, 124 | 32, 39, 42 |
| Propagation excess p99 | 516, 556, 515 | 865, 1,105, 919 |

The metric subtracts the upload time of the device's unsent writes, and so hid the importer's wait. The other rows include lost packets.

**The price is the import's speed,** and with it that of the writes behind it. A transaction above the window leaves only when the
previous one is acknowledged. In the timed tests, with an import of 2.6 MB:

| Link, items per transaction | Longest wait: without overtaking | With it | Import, ms: without | With it |
|---|---|---|---|---|
| Hub, 20 | 588 | 33 | 750 | 719 |
| Hub, 500 | 618 | 39 | 780 | 1,138 |
| Laptop, 20 | 1,286 | 34 | 1,451 | 1,455 |
| Phone, 20 | 3,355 | 32 | 3,562 | 4,030 |

| Question | Chosen | Rejected |
|---|---|---|
| The window's rule | Scale by the target latency over the measured one | Doubling within a band. By arithmetic its band was 45 to 92 ms of queue on a phone |
| The base latency | The lowest answer of the session, `BacklogConfirmed` included | The handshake's round trip lacks a commit across regions. The first batch's latency includes its transmission, and gave waits of 84 ms |
| The allowance | 20 ms | 15 ms made the phone's import take 4,300 ms for the same longest wait |
| A token names writes that the gate lacks | The gate removes them, if it has the submitter's cursor | The device does not know the last delivered write of every actor |
| Which actions | Live ones without writes, relations, an idempotency key or a send deadline, whose spend the free pool covers | A backlog may hold the counters and records of other stores, on which any decision can depend |

**A mistake:** the first check of the free pool used the budget's status, which already counts the device's pending release. The
spend then overtook the release that it needed.

### What stands in the way

- A message is not divided, so an action waits for one transaction: 45 ms on the hub's link and 90 on the laptop's. `import` saves up to 8 MiB
  as one, which is about a second. Fragments of an upload would fix that and the import's speed. They need the node's byte accounting
  and resumption, which now follow whole frames.
- Saving a transaction holds the store's lock, about 25 ms for 1,000 items, and an action takes that lock about six times.
- Requests leave in order, so an action that cannot overtake holds back later ones.

### Overtaking and the checker

The checker took a commit to deliver its submitter's whole past, and so reported P2 for a replica that lacked an overtaken write: seed 61 with
`--max-round-bytes 1 --max-batch-bytes 1`. No promise was broken, because the action had no writes and had not read that key.
[The review](replaced-tests/round-trips.md) has the new rule.

## The other workloads

One run each with seed 8801, at a load average of 100 to 150, so only the checks and the bytes mean anything. Each passed the checker.

| Workload, scale | Criteria that do not depend on the load | Latencies |
|---|---|---|
| `short-sessions`, 0.2 | All met: amplification 0.82 down and 0.80 up | |
| `storm`, 0.04 | Met: 1.03 down and 1.02 up | All missed: reconnect p99 340 ms |
| `storm-failover`, 0.04 | | Reconnect p99 581 ms and longest gate wait 511 ms, within the limits. Gate p99 256 ms |
| `weeks-offline`, 0.05 | Met: storage 0.93, download 1.37 | Reconnect p99 879 ms, within the limit. Gate p99 109 ms |
| `tight-budget`, 0.2 | Met: coverage 1 | Gate p90 72 ms and p99 148 ms |
| `busy-households`, 0.25 | | The load generator lagged by 3.5 s |
| `fleet-resplit`, 0.3 | Met: coverage 1 | All within the limits |
