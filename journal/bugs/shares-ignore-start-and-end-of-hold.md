# The shares did not follow the start and the end of a held spend

**Found by.** A model's reading of the code, and for the end of a hold a model tester of the core.

**Symptom.** If a release reached the gate a round before its `fresh_from` spend, it was granted back, and the spend was refused
as `over_budget` once its submitter was offline. After such a spend was cancelled, a connected submitter's share stayed 0.

**Cause.** The ledger only withheld grants for a held amount, and only when something else updated it.

**Fix.** The start and the end of such a hold reconcile the ledgers, and what the free pool lacks for the spend is recalled from
its submitter.

**Test.** `release_that_reaches_the_gate_a_round_before_its_held_spend_is_recalled_again` and
`connected_device_gets_its_share_back_when_its_held_spend_is_cancelled` failed without the fix. The script
`ended-hold-keeps-share-withheld` passes.

**Cost.** Two more reconciliations for each action that waits for `fresh_from` or the outbox.

The same recall fixed `second-held-spend-releases-nothing`, a later find. Its test,
`second_spend_that_awaits_fresh_from_recalls_its_submitters_share_too`, was not run without the fix.
