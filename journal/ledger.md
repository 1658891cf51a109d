# The ledger is a function of monotone facts

## Problem

Up to 0.3.0 a ledger held what was charged to its current *period*. A restore makes versions of it concurrent, each with its
own period and its own sums, and the merge had to guess which money both had charged. Five files of such guesses left four
known issues and four leads: write-offs charged twice or dropped, refunds cancelled, and the larger of two overdrafts counted alone.

## Decision

| Fact | Stored in | Merge |
|---|---|---|
| A gated charge and its day, refunds, `charged` | The action's record. The ledger sees only a `ChargeFact` | Union |
| Grants, spends, releases, transfers | The ledger's account, and the holder's counters | Maximum |
| Marks: a holder's spends, write-offs and overdrafts through a day | One item per holder and budget | Maximum per day |

Each unit of a counter belongs to the earliest day whose mark covers it. A write-off marks the holder's inflow, and charges the
part that its outflow does not explain. The ledger caches three sums, and the authority computes them again after any merge.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What identifies a write-off | A mark on the holder's inflow | An id per amount: two logs that write off one share create two ids |
| The cache | The totals of the day, its week and its month: about 12 bytes | A total per day: about 150 bytes more in every gated spend |
| A returning holder | Releases what was written off, and gets a new grant | Reverting the write-off lowers a value, so the revert loses every merge |
| Its gated spend, which arrives before that release | Waits as for a recall | A refusal, where 0.3.0 committed |
| A proof that arrives after its units have a day | Moves nothing | The spend's credits would stay on the other day until the next merge |
| An action that two logs have committed | Charged once, on the later day. A gate's debit also outranks an escrow funding | The first version in the log, which depends on the order of the reports |
| A transfer that no donor has reported | `write-off` refuses, and an earlier one keeps waiting | Subtracting it frees money that the lost holder may have spent, if another was the donor |
| How escrow gets the charges | A projection in the model layer | A trait argument on every function. It was written first, and touched ten call sites of the device |

## Migration

The plan was to give every undated amount the latest day that it can have had. **That does not keep `spent`.** A 0.2.0 budget
that was lengthened earlier in the month would count each holder's spends of all time. So a sole stored version keeps
the difference between its own past totals and the dated facts as `undated_totals`.

The property tests found four mistakes in the first conversion:

| Mistake | Effect | Fix |
|---|---|---|
| It ignored the periods that 0.3.0 had recorded for write-offs | A returning holder's release freed nothing | Read them |
| It dropped an old write-off of a holder that had a share again | A longer period lacked it | `forfeits` marks |
| It took a late version's write-off mark from today's counters | A later transfer was dated too early | The part above the version's own bound counts today |
| It guessed whose write-off 0.1.0 had charged to its period | A merge dropped 10 of 10 from the day | No guess: the amount is undated |

A write-off of an earlier release cannot simply become a mark if its holder has a share again. The holder's next spends would
explain the write-off and leave the share whole. Such an amount counts as outflow instead.

The first conversion gave no day to what a 0.2.0 ledger had left undated, and trusted its past totals. An oracle on the real programs
showed two errors. After 0.1.0 and then 0.2.0 in one month, `spent` was 1,387 of 1,489, because those totals begin at the first upgrade.
And a credit of such a spend moved no money.

| Option | Result |
|---|---|
| Divide the past totals among the units | An inference, which credits make ambiguous |
| The last day that the past totals do not cover | Passed the property tests, and gave 659 of 728 on the real programs: an overcharge under 0.2.0 adds a total for a day of 0.1.0 |
| Chosen: the day before the current period, as for 0.1.0 | The dated sum is an upper bound. If it does not exceed the old total, that is exact. Otherwise a longer period is refused, also after 0.2.0 alone |

What remains, until the month of the upgrade ends, is a period that 0.2.0 had already lengthened. It gets the overcharge of any undated
spend and no refund, so `spent` is an upper bound, and no refusal says so.

## Tests

`crates/homestate-core/tests/escrow_model` runs the real gate and escrow code. A history has up to 40 steps and four logs, with
refunds, `charged`, transfers, write-offs, clock proofs, rolled back stores and repeated actions. Each log becomes the cloud's in
turn, and merges the others in every order. `spent` of the day, the week and the month must equal that of an oracle which dates each
unit from the raw events. The suite runs 256 histories, and `PROPTEST_CASES` raises that.

The native rules passed 6,863 histories at the first attempt. The next one was the oracle's mistake: it applied the proof of a rolled
back store to the same unit of the store's other history.

## Cost

`cargo run --release -p homestate-server --example gate_cost`, 8 keys in an empty household, on a 32-core AMD EPYC VM: the median
evaluation took 27.0 to 28.7 µs before and 27.7 to 42.3 µs after, in three alternating runs each (medians 27.3 and 28.5). The host was
noisy, and the difference lies within the earlier range. A gated spend still writes only its record and the ledger. A report of escrow
spends also writes the holder's marks.

**The source did not shrink.** The change added 1,764 lines and removed 1,634. The estimate was 400 fewer. The migration has 361 lines,
and the refusal of a write-off with its options in each interface about 100.
