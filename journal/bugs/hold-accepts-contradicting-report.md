# A report during a hold overturned a confirmed outcome

**Found by.** A model tester of upgrades and restores, on real processes.

**Symptom.** The cloud service reported `succeeded` for an action whose `failed` only an awaited store had. The budget
was exceeded, and an idempotency key had two live commits. Refunds could exceed a charge likewise.

**Cause.** `restore::check_request` admitted a report or a refund whenever the restored log had the decision.

**Fix.** Both fail throughout the hold. The cloud service gets 503. A device's refund keeps its error, because the sync
protocol has no other. A device's own report stays a local write, as when it is offline.

**Test.** `report_does_not_overturn_an_unreported_outcome` and
`refunds_do_not_exceed_the_charge_beside_an_unreported_one`, which failed without the fix.

**Cost.** Refunds and the service's reports are unavailable during a hold.
