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
