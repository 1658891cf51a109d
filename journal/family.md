# Approvals, groups and sequences

Used as an assistant's builder would, the gate could only refuse a teenager's large purchase, and a grant meant for 10.00 let two
purchases of 90.00 commit. Of a flight, a hotel and a taxi that were queued offline, two were booked. `trip/9 = "booked"` survived a
declined card.

## Stored formats

A submission is stored without a format version, in held actions and in the stores of three releases, and a record is part of each summary.

| Option | Result |
|---|---|
| New versions of both, with a decoder at each place that stores one | Not built: five decoders, and more bytes for every action |
| Trailing optional fields | Not built: a store appends the submitter to a submission, so the end is not the end |
| A submission with later fields starts with an empty request id, and other state has items of its own | Chosen. Other actions keep their bytes and hashes, and records are unchanged |

## Approvals

An answer only stores a verdict with the content hash, and marks the hold as due. Deciding within the request would have attributed the
action's writes to the approver, and ignored the submitter's backlog. The verdict has the request's nonce, because a repetition after a
failover would otherwise fail with "already committed".

The gate lists the pending approvals. Reading the replica would work offline, but a partial replica lacks them, and the answer needs the cloud anyway.

Three things were missing from the first plan:

- `http-token` may set the policy on an owner's device, so the assistant could have dropped the rule. That now needs the approval token.
- A payload leaves its device only for an approval, and the device's policy may be outdated. The gate then holds the action with a
  cause that asks for the payload, and nobody can approve before it has arrived.
- The submitter's own offline share can be what its approved purchase lacks. A pending amount is therefore kept out of the shares.

## Groups

| Option | Result |
|---|---|
| Each action is sent alone, and held until the last arrives | Not built: every group would be logged as held, and several partial groups could fill the index |
| One request, answered with every record | Not built: a store that has adopted some replies reports half a commit after a restore |
| One request, decided through the log | Chosen. The decisions are one transaction everywhere. They follow the download, and each permit costs a round trip |

The transaction has no savepoints, so every action is checked against the same state before any is applied. Each budget is first
reserved and then charged once, with its sum: after a charge the ledger rebalances, and could grant the next action's money to a holder.

A webhook enters the outbox when its predecessor has succeeded. Listing all at once would have made 99 dispatchers poll through a quorum.

## `writes_on_success`

If only the authority applied them, an offline escrow purchase would not show them. If only the recorder of the outcome did, a report
by another device would lack them. So the submitter applies them with its own outcome, the authority otherwise, and a receipt tells
each of the other. Concurrent reports by the submitter and another device leave two equal versions in conflict.

## Allowances

| Option | Result |
|---|---|
| Charge and grant in the child and in each ancestor | Not built: every refund, write-off, late spend and merge would have to keep several ledgers in step |
| A ledger keeps its own amounts, and a level sums its descendants when it is read | Chosen. A ledger has totals by day, week and month, so the periods may differ. A flag spares other budgets the search |

Children divide their parent's escrow before its own holders, whose automatic split would otherwise take all of it. That division
depends on no share, or two splits could undo each other at every sync. After a restore nothing is granted until all totals are rebuilt.

## Cost and tests

`valgrind --tool=callgrind --toggle-collect='*contract::begin_request*' gate_cost`, dev profile, 60,000 actions that use none of this:
47,046 instructions an action before and 47,302 after, or 0.5% more.

The simulator's kind `family` ran 520 seeds in 11 combinations with failovers, restores, removals, copies and damage, without a
violation. Its first failures were its own: it recorded reads of keys that its history omits, and read a store under repair.

## Seeds 2320000000 to 2320001999

15 of these 2,000 seeds failed at 0aa1bec9, from six causes. The 520 earlier seeds had been too few.

| Seeds, without 232000 | Cause | Fix |
|---|---|---|
| 0052, 0196, 0210, 0269, 0327, 0416, 1309, 1492, 1671, 1839 | The server queued the log only on a flushed socket. An approver whose replica was behind kept answering decided actions, the replies filled its link, and its replica stayed behind for good. The first guess, a held action that is never due, was wrong: the gate had decided all | A part of the log follows at most 64 replies |
| 0314 | A restore lost a commit that its submitter knew only from the reply. The submitter wrote the record again, but not the `writes_on_success`, so another device's report applied nothing | It writes both |
| 0840 | `depends_on` rejected a commit that only the guard lists, although `action status` shows it | It waits for that commit's report |
| 1071 | A store lost an offline cancellation and its guard, and the workload cancelled each inherited action, as their statuses ask. So `cancelled` was the right answer to the second request. With the guard the same change of reason was a bug: the guard listed every action of the group as cancelled | The guard lists only the cancelled action. The simulator accepts the change only for an inherited action that it has cancelled again |
| 1958 | The workload reported `failed` on a copy, which shows `unknown` while the original is about to start the effect | It reports `failed` only when no store has the action |
| 1481 | The dependency was an orphaned effect, which only its expiry ends. The simulator passed that expiry only after every held action was decided | Dependents of an orphan must be decided after that step |

## Gaps in approvals and allowances

| Gap | Decision | Rejected |
|---|---|---|
| A group of 2 x 4,500 passed a threshold of 5,000 | The spends under equal rules count together, whatever their kinds, and each of them that is not free needs an approval | A sum for each kind: a flight and a hotel with the same rule would pass. One approval for the group: it would bind content that the approver has not been shown |
| `charged` may exceed `above` | It stays recordable. A report gives the action an outcome, so it starts no effect, and a handler only ever sees the declared amount. `overcharged`, its filter and the audit's `unapproved_amount` show the excess | Refusing the report: the money is gone, and the ledger would be wrong |
| A member with an allowance could spend the parent | Within a tree, a member that has allowances spends and holds only those. Owners too | Forbidding only the ancestors: a sibling without a member would be the next way around. Charging the allowance silently: the device's share would be of another budget |
| `--member` took any name | It needs a device or an open invite, or is `cloud` | Only devices: a parent sets the allowance before the child joins |

## Audit

| Option for the authors, times and reads of a decision | Result |
|---|---|
| A second item from the gate | Not built: one more write for every action |
| An item that the submitter writes | Not built: it could be forged, and is absent when the submitter is lost |
| A trailer in the record's item | Chosen. It expires, replicates and is restored with the record |

A trail has at most 1 KiB of reads, and a status names at most 16 changed keys. The first limit was 16 KiB: a record of hundreds of reads
then had 6.8 KB in place of 219 bytes on every device's link, which broke the byte bound of `--links`.
The household sees at most 8 KiB of a payload, and only one that the cloud
has to read anyway. A signed-in member's payload reaches the gate only because the cloud submits for that member, so it is not kept.
The submitter keeps 64 MiB of its own payloads for 90 days. Each page of `action list` reads all recent records, since no index has their order.

Callgrind, release, `gate_cost`, `--toggle-collect='*Authority*prepare_round*'`, 2,000 commits of the cloud service, one build with and without the trail:

| Reads of an action | Without, million instructions | With | More |
|---|---|---|---|
| 1 prefix | 248.6 | 252.4 | 1.5% |
| 8 keys | 393.9 | 478.1 | 21% |

The bound is 3%. In the second row the trail itself was 3.6 points. About 16 were zstd, because the values of such a round passed
`MIN_COMPRESSED_INPUT_BYTES` (1,024). So the authority compresses its own values only from 1,536 bytes. The same method with the dev profile,
in a household of 8 items:

| 8 key reads | Million instructions | More | Bytes of one sampled entry |
|---|---|---|---|
| An empty trail | 785.5 | | 1,126 |
| Compressed from 1,024 bytes | 958.1 | 22% | 533 |
| Compressed from 1,536 bytes, chosen | 800.6 | 1.9% | 1,548 |

The release profile was not measured again, and its 3.6 points would still miss the bound. The price is about 1 KB for such a commit, in the log until a compaction and on
each device's link. That is near the worst case, since the example's keys are mostly zeros. 1,000 seeds of `--links` from 2350000000 pass with either threshold.
With 12 reads the values take about 1,900 bytes, and are compressed as they would have been without a trail. A threshold for all batches would have enlarged
devices' uploads too. Compressing only for slow links would repeat the work for each device.

The lookups for a refusal's authors and the trail's share of a year's metadata are not measured.

## `not_before`

The gate holds the action, so a failover or a restore treats it like any held action. The wake-up is a marker in the outbox index,
which the server already scans for households with no device online. The expiry counts from the later of the submission and
`not_before`. An approval is asked for only at the due time. A schedule beyond a member's limit of 100 is retried with backoff.
Only the end-to-end tests run the server's wake-up queue. The simulator runs the gate's side.

## Later seeds

| Seed | Cause | Fix |
|---|---|---|
| 2330002181 | A repair created an ended watch again, which made the commit `unverifiable` | An ended watch stays ended |
| 2330000026, 2330002114 | Damage destroyed a refused dependency, and the workload never submitted it again | It does |
| 2340000843 | Damage and a cloud restore destroyed both copies of a success write, and the repair's report named its key | The simulator exempts only the keys that a report names |
| 2340000672 | The `--links` scenario sent 40,313 bytes against a bound of 40,016 | The limit of 1 KiB of reads in a trail |
| 2340001384 | After an override a dependency's writes were applied again, and then the originals returned. The merged record names one set, so the other made the dependent `stale_read` | The writes that any live version of the record names are ignored. That fix was partial, see below |
| 2340003493 | The submitter crashed in an effect that it knew only from the reply, and wrote the record without the `writes_on_success`. A restore lost them, and another device's report of success came before the submitter's | The submitter applies them if they have no receipt |
| 2340002792 | A forgotten schedule was approved and committed after the simulator had passed the expiry of orphaned effects, so it ended without an outcome | The simulator's drain waits until the gate holds no schedule. Its clock step had counted the held schedule as an orphan, but a schedule expires later than the step reaches. The product ends such effects as `not_run` at their expiry |
| 776349, default kinds | A removed device's version had both an untrusted outcome and `contested`. The authority reverted the outcome and kept the flag, but dropped the writes that had caused it, so `changes` was empty | The reverted record keeps those writes |

## Reapplied writes in sequences

Both defects needed a restore that had lost a commit's `writes`, which the authority then applies again with new versions.

| Defect | Cause | Fix | Rejected |
|---|---|---|---|
| A needless `stale_read` of a dependent, as in seeds 2340001384 and 2440003697 | After an override both the new versions and the originals may be live, and `Commit::writes` names one set | The record's trailer keeps every earlier set, and a merge unites them. It costs one byte a record | Reading the record's concurrent versions, which was built: the next outcome supersedes them |
| A key in both `writes` and `writes_on_success` ended as a conflict | The success had superseded only the lost version | The authority retires the reapplied write beside a live success, whichever arrives first | Omitting the key from the report: `Commit::writes` has one version for each write, and an offline success can follow the report |

## Restored, copied and damaged stores

Three of the 300 seeds from 2350000000 failed with `--kinds family,device-restore,guard-restore,device-copy,device-damage`, at 80996a5b too.
Their causes come from reading the traces, and no experiment has confirmed them.

| Seed | Violation | Probable cause |
|---|---|---|
| 2350000102 | A local commit is not `contested` by a concurrent put | The product. The store was restored with its guard, and damaged before it had synchronized. A test confirmed [another cause](simulator.md#all-features-together), which is fixed |
| 2350000164, 2350000282 | A commit is `unverifiable`, although the history gives it no reads | The checker. The action has read its group's or sequence's key, which the history omits, and its store was repaired after the commit |
