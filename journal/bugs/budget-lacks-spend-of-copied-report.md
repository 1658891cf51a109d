# A budget's `spent` lacked an action that showed `charged`

**Found by** the simulator, in seed 980085487 on 74af8de8.

**Symptom.** The action had a charge of 111, and the budget still counted that amount as its spender's share.

**Cause.** The ledger charges an escrow spend from its holder's counters. Damage destroyed a peer's copy of those, and the spender was
removed. The repair copied the intact outcome report, which has the whole record.

**Fix.** A record has the holder's counter after its spend. If that exceeds the log's counter, the authority stores it as a lower bound.

**Rejected.** Writing the holder's own item: the originals would then arrive as a fork.

**Test.** `budget_counts_a_spend_of_which_only_the_report_returns` failed without the fix.

**Cost.** The item `\0recorded-spends`, only after such damage. The spend has no proof of its period, so it counts in the current one.
