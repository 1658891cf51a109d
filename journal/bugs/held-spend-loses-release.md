# A spend that waited for `fresh_from` lost its submitter's release

**Found by** a model tester of the core.

**How it showed.** A gated spend that the free pool and its submitter's release covered was refused as `over_budget` after its hold.

**Cause.** The hold precedes the reservation, so the release was granted back to the submitter, which then disconnected.

**Fix.** No grant takes what the spends that wait for devices or for the outbox need, in their order and as far as the limit covers them.

**Test.** `release_for_a_spend_that_awaits_fresh_from_is_not_granted_again` failed without the fix. The script passes.

**Cost.** Shares may stay below their targets during the hold. A ledger update reads the records of those held actions.
