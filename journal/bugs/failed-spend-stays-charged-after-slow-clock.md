# An escrow purchase that failed while cluster time lagged stayed charged

**Found by** two model testers, of the core and of the operator's tools (`failed-spend-stays-charged-after-restart`). It was a regression.

**How it showed.** `action status` said `failed`, and `budget show` kept the amount for the rest of the period.

**Cause.** The credit applied at once, to a ledger that had deferred the spend. It was cut at 0, and noted as given.

**Fix and cost.** [Credits are deferred too](overcharge-lost-under-slow-clock.md).

**Test.** The `failed` case of `reported_charge_of_an_offline_spend_counts_before_the_next_decision`. Both scripts pass.
