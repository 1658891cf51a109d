# Small spends starved a recall

**Found by** a model tester of the gate under load.

**Symptom.** A spend of 30,000 from a limit of 100,000 was refused as `over_budget` after 5 s, while spends of 1 committed every 5 ms.

**Cause.** A holder was asked for exactly the shortfall. By the time of its release, other spends had made that too little.

**Fix.** When the shortfall outgrows a running recall, the holder is asked for the whole amount of the waiting spends. That release covers them
whatever happens to the pool. The excess is granted again after the decision.

**Rejected.** Reserving the pool for the oldest spend would make each small one wait for the slowest holder, and behind abandoned reservations.

**Siblings.** Groups and allowances recall through the same split, and the largest reserved amount of their levels counts.

**Test.** `spends_from_the_free_pool_do_not_starve_a_recall` failed without the fix.

**Cost.** With concurrent spends a holder releases more than is needed, for about one round trip, or until its next sync if it disconnects then.
