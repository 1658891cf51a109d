# A slow disk made valid effects `not_run`

**Found by** a model tester of the fixes. The first fix of `slow-sync-outlasts-permit.md` caused it.

**Symptom.** While each sync of the guard took 4 s, held actions committed and their effects ended as `not_run`.

**Cause.** The syncs for the request, the decision and the start used up the permit, and a late effect was ended without a recheck.

**Fix.** The device withdraws the start record and renews the permit, after which only the start's sync remains. It frees the handler's
slot before it wakes the session. `run_action` waits for the renewed effect.

**Test.** `effect_whose_permit_expires_after_its_start_record_runs_only_with_a_new_one` failed before the fix.

**Cost.** While one start takes over 10 s, the effect is renewed until it expires. A daemon's client that is late still records `not_run`.
