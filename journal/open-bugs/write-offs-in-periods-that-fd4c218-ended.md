# A late report misjudges a write-off in a period that fd4c218 ended

This remains of [two](../bugs/late-report-drops-write-off.md) [fixes](../bugs/write-off-cancels-reported-refund.md). A model developer reproduced
both cases with separate processes. Each needs a report after an override, and a budget whose period is lengthened.

fd4c218 recorded no period for a write-off. So `rebuild_past_charges` estimates it as one version's total minus the spends of all versions,
up to the sum of the undated write-offs.

- **The estimate is too low** if each log has spends that the other lacks: `spent` is 610 and not 910 (`late-report-drops-fd4c218-write-off`).
  It was right when only the restored log had ended the period.
- **It is too high** if one version lacks a refund: `spent` is 310 and not 10 (`fd4c218-write-off-cancels-reported-refund`).

Not tried: recording each version's undated amount before the merge, while only its own action records are in the log.
